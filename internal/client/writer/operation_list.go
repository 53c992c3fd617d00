package writer

import "github.com/helmsgate/ringkv/internal/runtime/invariant"

// operationList holds the operations of one key in the order of their submission. It owns Operation.previous and Operation.next.
type operationList struct{ head, tail *Operation }

func (l *operationList) appendOperation(operation *Operation) {
	invariant.Check(l.tail == nil || l.tail.sequence < operation.sequence, "an operation is queued behind a later one")
	if operation.previous = l.tail; l.tail == nil {
		l.head = operation
	} else {
		l.tail.next = operation
	}
	l.tail = operation
}

func (l *operationList) unlinkOperation(operation *Operation) {
	invariant.Check(operation.previous != nil || l.head == operation, "an operation leaves a queue that it is not in")
	if operation.previous == nil {
		l.head = operation.next
	} else {
		operation.previous.next = operation.next
	}
	if operation.next == nil {
		l.tail = operation.previous
	} else {
		operation.next.previous = operation.previous
	}
	operation.previous, operation.next = nil, nil
}

// findLastReplacement returns the last operation whose record can stand for o and all between, which may be o itself.
func (o *Operation) findLastReplacement() *Operation {
	for o.next.canReplace(o) {
		o = o.next
	}
	return o
}
