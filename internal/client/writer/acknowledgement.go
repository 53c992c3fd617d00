package writer

// acknowledgement holds the operations of a saved batch until the client's own reads
// reflect its record, which is almost always at once.
type acknowledgement struct {
	writer     *Writer
	operations []*Operation
	// result is the Result of the first operation, without its version.
	result Result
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
	for _, operation := range a.operations {
		if operation.isDone && !operation.mayHaveOwnRecord {
			// It was cancelled, and a later operation's record stands for it. So it counts as not applied.
			continue
		}
		a.result.Version = operation.version
		a.writer.completeOperation(operation, a.result)
		a.result.WasLive = operation.Kind != KindDelete
	}
	a.writer.dispatcher.freeAcknowledgement = a
	clear(a.operations)
	*a = acknowledgement{operations: a.operations[:0], onVisible: a.onVisible}
}
