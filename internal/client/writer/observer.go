package writer

// AddObserver has observe called with the Result of o before its Handler is, under the rules for a Handler. o must be no copy and no proposal.
func (o *Operation) AddObserver(observe func(Result)) {
	handler := o.Handler
	o.Handler = HandlerFunc(func(result Result) {
		observe(result)
		handler.HandleResult(result)
	})
}

// FindLastOperation returns the newest queued operation of key, or the commit of which that is a member, or nil.
func (w *Writer) FindLastOperation(key string) *Operation {
	switch queue := w.keys.findQueue(key); {
	case queue == nil || queue.tail == nil:
		return nil
	case queue.tail.commit != nil:
		return queue.tail.commit.operation
	default:
		return queue.tail
	}
}
