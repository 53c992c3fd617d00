package writer

import "cmp"

// fairQueue holds waiting keys. The writers take turns, so that a writer with few keys
// does not wait behind another's backlog. A key leaves by unlinking its waitingLink.
type fairQueue struct {
	// turns holds the elements of byWriter, of which some may have become empty.
	turns    list[writerKeys]
	byWriter map[*Writer]*writerKeys
}

type writerKeys struct {
	link   link[writerKeys]
	writer *Writer
	// retries holds the keys whose write has already waited once and then failed. They precede queues, so that a write
	// that meets three refusals in a change of the ring does not wait four times behind the whole backlog.
	retries, queues list[keyQueue]
}

func (f *fairQueue) add(queue *keyQueue) {
	keys := f.byWriter[queue.writer]
	if keys == nil {
		if f.byWriter == nil {
			f.byWriter = map[*Writer]*writerKeys{}
		}
		keys = &writerKeys{writer: queue.writer}
		f.byWriter[queue.writer] = keys
		f.turns.pushBack(&keys.link, keys)
	}
	if queue.failureCount > 0 {
		keys.retries.pushBack(&queue.waitingLink, queue)
	} else {
		keys.queues.pushBack(&queue.waitingLink, queue)
	}
}

// getFirst returns the oldest key of the writer whose turn it is, or nil.
func (f *fairQueue) getFirst() *keyQueue {
	for keys := f.turns.getFirst(); keys != nil; keys = f.turns.getFirst() {
		if first := cmp.Or(keys.retries.getFirst(), keys.queues.getFirst()); first != nil {
			return first
		}
		keys.link.unlink()
		delete(f.byWriter, keys.writer)
	}
	return nil
}

// endTurn passes the turn to the next writer. f must not be empty.
func (f *fairQueue) endTurn() {
	keys := f.turns.getFirst()
	f.turns.pushBack(&keys.link, keys)
}
