package writers

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/client"
)

var errEndedSubscriptions = resp.CodedError("UNSUBSCRIBED the subscriptions of the cursor have ended, as at a restart of the agent: send RKV.RECEIVE 0, and then acquire and subscribe again")

// inbox follows the messages that the agent has delivered under one name. It is safe for concurrent use.
//
// A client applies a message in its memory, and then sends the transaction that acknowledges it. If that transaction is
// lost, the next write of the address would save the effect of a message that is delivered again. The agent cannot see a
// lost transaction, but it can see each event that loses one: the close of a connection, and the end of the writer.
// After either, it blocks the address as after a failed commit, unless a write shows that the client is acknowledging in order.
type inbox struct {
	// fileMutex guards file, and is taken before mutex. So no write waits for a sync. A change of writer needs both.
	fileMutex, mutex sync.Mutex
	// writer is the name's newest, or nil. logID is in the cursors of its present subscriptions.
	writer *ringkv.Writer
	logID  string
	// delivered has the addresses with a delivered message that no submitted commit acknowledges. hasDeliveries is set unless it is empty.
	delivered     map[string]*deliveryList
	hasDeliveries atomic.Bool
	deliveryCount uint64
	// file has at least the addresses that the next writer must block.
	file addressFile
}

// deliveryList holds the delivery values of one address, oldest first.
type deliveryList struct {
	deliveries list.List
	byID       map[string]*list.Element
}

type delivery struct {
	id string
	// index numbers the deliveries, and closeCount is the number of connections that had closed by then.
	index, closeCount uint64
}

func (l *deliveryList) removeDelivery(element *list.Element) delivery {
	removed := l.deliveries.Remove(element).(delivery)
	delete(l.byID, removed.id)
	return removed
}

// start makes writer the name's, and blocks the addresses of which an earlier writer may have lost an acknowledgement.
func (i *inbox) start(writer *ringkv.Writer, path string) error {
	i.fileMutex.Lock()
	defer i.fileMutex.Unlock()
	if err := i.file.load(path); err != nil {
		return err
	}
	i.setWriter(writer)
	client.GetTarget(writer).RefuseMail(slices.Collect(maps.Keys(i.file.addresses)))
	return nil
}

func (i *inbox) setWriter(writer *ringkv.Writer) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.writer, i.logID, i.delivered = writer, newLogID(), map[string]*deliveryList{}
}

// stop precedes the close of writer.
func (i *inbox) stop(writer *ringkv.Writer) (err error) {
	i.fileMutex.Lock()
	defer i.fileMutex.Unlock()
	if i.writer == writer {
		err, i.file = i.compactFile(), addressFile{}
		i.setWriter(nil)
	}
	return err
}

// compactFile forgets the addresses whose messages are all acknowledged. The file of a fenced writer belongs to its successor.
func (i *inbox) compactFile() error {
	if len(i.file.addresses) == 0 || i.writer.Err() != nil {
		return nil
	}
	err := i.file.replace(client.GetTarget(i.writer).FilterUnsettled(slices.Collect(maps.Keys(i.file.addresses))))
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.DeleteFunc(i.delivered, func(address string, _ *deliveryList) bool { return !i.file.addresses[address] })
	return err
}

// checkCursor returns the position of cursor, of which the zero value is the start of the subscriptions of writer.
func (i *inbox) checkCursor(writer *ringkv.Writer, cursor Position) (Position, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case writer.Err() != nil:
		return cursor, writer.Err()
	case writer != i.writer || cursor != Position{} && cursor.LogID != i.logID:
		return cursor, errEndedSubscriptions
	}
	return Position{i.logID, cursor.Sequence}, nil
}

// invalidateCursors follows the end of a subscription that no client has asked for.
func (i *inbox) invalidateCursors() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.logID = newLogID()
}

// addDeliveries must succeed before a reply has messages.
func (i *inbox) addDeliveries(writer *ringkv.Writer, messages []ringkv.Message, closeCount uint64) error {
	i.fileMutex.Lock()
	defer i.fileMutex.Unlock()
	if writer != i.writer {
		return errEndedSubscriptions
	}
	addresses := make([]string, len(messages))
	for index := range messages {
		addresses[index] = messages[index].Address
	}
	var err error
	if i.file.isDueForCompaction() {
		err = i.compactFile()
	}
	if err = errors.Join(err, i.file.add(addresses)); err != nil {
		return fmt.Errorf("RKV.RECEIVE needs a writable --state-dir: %w", err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, message := range messages {
		i.findOldestDelivery(message.Address)
		added := i.delivered[message.Address]
		if added == nil {
			added = &deliveryList{byID: map[string]*list.Element{}}
			i.delivered[message.Address] = added
		}
		if added.byID[message.ID] == nil {
			i.deliveryCount++
			added.byID[message.ID] = added.deliveries.PushBack(delivery{message.ID, i.deliveryCount, closeCount})
		}
	}
	i.hasDeliveries.Store(true)
	return nil
}

// findOldestDelivery first drops the leading ones that are no longer pending.
func (i *inbox) findOldestDelivery(address string) (_ delivery, isFound bool) {
	for found := i.delivered[address]; found != nil && found.deliveries.Len() > 0; found.removeDelivery(found.deliveries.Front()) {
		oldest := found.deliveries.Front().Value.(delivery)
		if client.GetTarget(i.writer).IsMessagePending(address, oldest.id) {
			return oldest, true
		}
	}
	delete(i.delivered, address)
	return delivery{}, false
}

// Acknowledgement names a message that a transaction acknowledges.
type Acknowledgement struct{ Address, ID string }

// CheckDeliveries precedes the submission of a write of keys with acknowledgements, or a change of their subscriptions.
// It blocks each key with a message that was delivered before the last of closeCount closes, if the write acknowledges
// none of its messages or only later ones. For example, with messages 1 to 3 delivered, a write may acknowledge 1, or 1 and 2.
func (s *Session) CheckDeliveries(keys []string, acknowledgements []Acknowledgement, closeCount uint64) {
	i := &s.state.inbox
	if !i.hasDeliveries.Load() {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.writer != s.writer {
		return
	}
	newestIndexes := map[string]uint64{}
	for _, acknowledged := range acknowledgements {
		if found := i.delivered[acknowledged.Address]; found != nil && found.byID[acknowledged.ID] != nil {
			newestIndexes[acknowledged.Address] = max(newestIndexes[acknowledged.Address], found.removeDelivery(found.byID[acknowledged.ID]).index)
		}
	}
	for _, key := range keys {
		if oldest, isFound := i.findOldestDelivery(key); isFound && oldest.closeCount < closeCount && (newestIndexes[key] == 0 || oldest.index < newestIndexes[key]) {
			client.GetTarget(i.writer).RefuseMail([]string{key})
		}
	}
	i.hasDeliveries.Store(len(i.delivered) > 0)
}

// ForgetDeliveries returns a function that is safe on any goroutine. Call it once the client has acquired keys, which replaces its state of them.
func (s *Session) ForgetDeliveries(keys []string) func() {
	i, writer := &s.state.inbox, s.writer
	return func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		for _, key := range keys {
			if i.writer == writer {
				delete(i.delivered, key)
			}
		}
	}
}

// Receiver selects the messages of one reply.
type Receiver struct {
	Cursor Position
	// CanReceive reports whether the client may acknowledge the messages of address.
	CanReceive func(address string) bool
	// GetCloseCount returns the number of connections that have closed so far.
	GetCloseCount func() uint64
}

// Receive returns the pending messages after the cursor, and the next cursor. It waits for one until ctx ends.
// It removes no message, so a client whose reply is lost gets them again.
func (s *Session) Receive(ctx context.Context, receiver Receiver) (messages []ringkv.Message, _ Position, _ error) {
	i := &s.state.inbox
	cursor, err := i.checkCursor(s.writer, receiver.Cursor)
	for isLast := false; err == nil && !isLast; isLast = len(messages) > 0 || ctx.Err() != nil {
		messages, cursor.Sequence, err = client.GetTarget(s.writer).ListMessages(ctx, cursor.Sequence)
		messages = slices.DeleteFunc(messages, func(message ringkv.Message) bool { return !receiver.CanReceive(message.Address) })
	}
	if errors.Is(err, ringkv.ErrViewFull) {
		i.invalidateCursors()
	}
	if len(messages) > 0 {
		err = i.addDeliveries(s.writer, messages, receiver.GetCloseCount())
	}
	return messages, cursor, err
}
