package simnet

import "time"

// event is a callback of process, or of the World if process is nil.
type event struct {
	process  *Process
	callback func()
	// work is set until the work of a RunBlocking call has run.
	work func()
}

// Stop implements eventloop.Timer.
func (e *event) Stop() { e.callback = nil }

type queueEntry struct {
	time     time.Duration
	sequence uint64
	event    *event
}

func (e *queueEntry) isBefore(other *queueEntry) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap ordered by time, then by insertion. It avoids
// container/heap, which allocates for each entry.
type eventQueue struct {
	entries      []queueEntry
	lastSequence uint64
}

func (q *eventQueue) push(dueTime time.Duration, next *event) {
	q.lastSequence++
	entry := queueEntry{dueTime, q.lastSequence, next}
	index := len(q.entries)
	q.entries = append(q.entries, entry)
	for index > 0 && entry.isBefore(&q.entries[(index-1)/2]) {
		q.entries[index] = q.entries[(index-1)/2]
		index = (index - 1) / 2
	}
	q.entries[index] = entry
}

func (q *eventQueue) pop() queueEntry {
	first, length := q.entries[0], len(q.entries)-1
	last := q.entries[length]
	index := 0
	for child := 1; child < length; child = 2*index + 1 {
		if child+1 < length && q.entries[child+1].isBefore(&q.entries[child]) {
			child++
		}
		if !q.entries[child].isBefore(&last) {
			break
		}
		q.entries[index], index = q.entries[child], child
	}
	q.entries[index] = last
	q.entries = q.entries[:length]
	return first
}
