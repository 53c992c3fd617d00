package writer

// AddObserver has observe called with the Result of o before its Handler is, under the rules for a Handler. o must be no copy and no proposal.
func (o *Operation) AddObserver(observe func(Result)) {
	handler := o.Handler
	o.Handler = HandlerFunc(func(result Result) {
		observe(result)
		handler.HandleResult(result)
	})
}

// FindLastOperation returns the newest incomplete operation in the queue of key, or the commit of which that is a member, or nil.
func (w *Writer) FindLastOperation(key string) *Operation {
	queue := w.keys.findQueue(key)
	if queue == nil {
		return nil
	}
	// A cancelled operation that was sent stays in its queue.
	for queued := queue.tail; queued != nil; queued = queued.previous {
		operation := queued
		if queued.commit != nil {
			operation = queued.commit.operation
		}
		if !operation.isDone {
			return operation
		}
	}
	return nil
}
