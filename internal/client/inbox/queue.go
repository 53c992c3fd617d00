package inbox

import (
	"container/list"
	"slices"
	"sync"
)

// Queue holds the pending messages of a writer's subscriptions. Its exported methods are safe on any goroutine.
// The view bounds it: each message refers to an entry there.
type Queue struct {
	mutex sync.Mutex
	// pending is indexed by address and ID. A message that has been taken stays in it, so that it is not delivered again.
	pending map[string]map[string]*delivery
	// deliveries holds the same *delivery values, oldest first. TakeMessages has returned those up to takenSequence.
	deliveries                  list.List
	lastSequence, takenSequence uint64
	// expired holds the IDs of the taken messages that have left without a receipt.
	expired expiredIDs
	// ready is created on demand, and closed and cleared at the next delivery.
	ready chan struct{}
}

type delivery struct {
	Message
	sequence uint64
	element  *list.Element
}

// GetSignal returns nil if TakeMessages has any, and otherwise a channel that is closed once it may.
func (q *Queue) GetSignal() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if newest := q.deliveries.Back(); newest != nil && newest.Value.(*delivery).sequence > q.takenSequence {
		return nil
	}
	return q.getReady()
}

// GetChangeSignal returns a channel that is closed at the next delivery.
func (q *Queue) GetChangeSignal() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getReady()
}

func (q *Queue) getReady() <-chan struct{} {
	if q.ready == nil {
		q.ready = make(chan struct{})
	}
	return q.ready
}

// TakeMessages returns the messages that no earlier call has returned.
func (q *Queue) TakeMessages() (messages []Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	messages, q.takenSequence = q.listAfter(q.takenSequence), q.lastSequence
	return messages
}

// ListMessages returns the pending messages that were delivered after sequence, and the sequence of the last delivery. They count as taken.
func (q *Queue) ListMessages(sequence uint64) (_ []Message, lastSequence uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.takenSequence = q.lastSequence
	return q.listAfter(sequence), q.lastSequence
}

func (q *Queue) listAfter(sequence uint64) (messages []Message) {
	for element := q.deliveries.Back(); element != nil && element.Value.(*delivery).sequence > sequence; element = element.Prev() {
		messages = append(messages, element.Value.(*delivery).Message)
	}
	slices.Reverse(messages)
	return messages
}

// RequeueMessages delivers the pending messages of the selected addresses again, in their order.
func (q *Queue) RequeueMessages(isSelected map[string]bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for element, count := q.deliveries.Front(), q.deliveries.Len(); count > 0; count-- {
		moved := element.Value.(*delivery)
		if element = element.Next(); isSelected[moved.Address] {
			q.lastSequence++
			moved.sequence = q.lastSequence
			q.deliveries.MoveToBack(moved.element)
		}
	}
	q.signalReady()
}

// HasMessages reports whether address has a pending message.
func (q *Queue) HasMessages(address string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.pending[address]) > 0
}

// FindMessage returns a pending message of a subscribed address, whether or not it has been taken, unless CheckID refuses its ID.
func (q *Queue) FindMessage(address, id string) (Message, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if found := q.pending[address][id]; found != nil && q.expired.checkID(address, id) == nil {
		return found.Message, true
	}
	return Message{}, false
}

// IsTaken reports whether the pending message of address with id counts as taken.
func (q *Queue) IsTaken(address, id string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	found := q.pending[address][id]
	return found != nil && found.sequence <= q.takenSequence
}

// CheckID returns an error if id may stand for a message of address that has expired since it was taken. A caller
// that keeps only IDs would otherwise acknowledge a new message with that ID in its place.
func (q *Queue) CheckID(address, id string) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.expired.checkID(address, id)
}

// setMessage follows a change of the key of message, which need not be pending. The view may have skipped the end of an earlier message of that key.
func (q *Queue) setMessage(message Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if known := q.pending[message.Address][message.ID]; known != nil {
		if message.isPending() && message.generation == known.generation {
			return
		}
		q.deliveries.Remove(known.element)
		delete(q.pending[message.Address], message.ID)
		// The ID of a transfer is never used again.
		if known.sequence <= q.takenSequence && message.kind != kindReceipt && known.kind != kindTransfer {
			q.expired.addID(message.Address, message.ID)
		}
	}
	if !message.isPending() {
		return
	}
	if q.pending == nil {
		q.pending = map[string]map[string]*delivery{}
	}
	if q.pending[message.Address] == nil {
		q.pending[message.Address] = map[string]*delivery{}
	}
	q.lastSequence++
	added := &delivery{Message: message, sequence: q.lastSequence}
	added.element, q.pending[message.Address][message.ID] = q.deliveries.PushBack(added), added
	q.signalReady()
}

// signalReady needs the mutex.
func (q *Queue) signalReady() {
	if q.ready != nil {
		close(q.ready)
		q.ready = nil
	}
}

func (q *Queue) wakeReceivers() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.signalReady()
}

func (q *Queue) removeAddress(address string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, removed := range q.pending[address] {
		q.deliveries.Remove(removed.element)
	}
	delete(q.pending, address)
	q.expired.removeAddress(address)
}
