package writer

import "github.com/helmsgate/ringkv/internal/record"

// acknowledgement holds the operations of a saved batch until the client's own reads
// reflect its record, which is almost always at once.
type acknowledgement struct {
	writer     *Writer
	operations []*Operation
	// result is that of the first operation.
	result Result
	// lastVersion is that of the saved record, which the last operation gets.
	lastVersion record.Version
	// onVisible is completeOperations, bound once.
	onVisible func()
}

func (d *Dispatcher) newAcknowledgement() *acknowledgement {
	free := d.freeAcknowledgement
	if free == nil {
		free = &acknowledgement{}
		free.onVisible = free.completeOperations
	}
	d.freeAcknowledgement = nil
	return free
}

func (a *acknowledgement) completeOperations() {
	for index, operation := range a.operations {
		if index == len(a.operations)-1 {
			a.result.Version = a.lastVersion
		}
		a.writer.completeOperation(operation, a.result)
		a.result.Version.Counter++
		a.result.WasLive = operation.Kind != KindDelete
	}
	a.writer.dispatcher.freeAcknowledgement = a
	clear(a.operations)
	*a = acknowledgement{operations: a.operations[:0], onVisible: a.onVisible}
}
