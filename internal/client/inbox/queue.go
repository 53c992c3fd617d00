package inbox

import (
	"container/list"
	"sync"
)

// Queue holds the pending messages of a writer's subscriptions. Its exported methods are safe on any goroutine.
// The view bounds it: each message refers to an entry there.
type Queue struct {
	mutex sync.Mutex
	// pending is indexed by address and ID. A message that has been taken stays in it, so that it is not delivered again.
	pending map[string]map[string]*delivery
	// untaken holds the *delivery of the others, oldest first.
	untaken list.List
	// ready is created on demand, and closed and cleared once untaken has an element.
	ready chan struct{}
}

type delivery struct {
	Message
	element *list.Element
}

// GetSignal returns nil if TakeMessages has any, and otherwise a channel that is closed once it may.
func (q *Queue) GetSignal() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.untaken.Len() == 0 && q.ready == nil {
		q.ready = make(chan struct{})
	}
	return q.ready
}

// TakeMessages returns the messages that no earlier call has returned.
func (q *Queue) TakeMessages() (messages []Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.untaken.Len() > 0 {
		messages = append(messages, q.untaken.Remove(q.untaken.Front()).(*delivery).Message)
	}
	return messages
}

// FindMessage returns a pending message of a subscribed address, whether or not it has been taken.
func (q *Queue) FindMessage(address, id string) (Message, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if found := q.pending[address][id]; found != nil {
		return found.Message, true
	}
	return Message{}, false
}

// setMessage follows a change of the key of message, which need not be pending.
func (q *Queue) setMessage(message Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch known := q.pending[message.Address][message.ID]; {
	case known != nil && !message.isPending():
		q.untaken.Remove(known.element)
		delete(q.pending[message.Address], message.ID)
	case known == nil && message.isPending():
		if q.pending == nil {
			q.pending = map[string]map[string]*delivery{}
		}
		if q.pending[message.Address] == nil {
			q.pending[message.Address] = map[string]*delivery{}
		}
		added := &delivery{Message: message}
		added.element, q.pending[message.Address][message.ID] = q.untaken.PushBack(added), added
		q.signalReady()
	}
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
		q.untaken.Remove(removed.element)
	}
	delete(q.pending, address)
}
