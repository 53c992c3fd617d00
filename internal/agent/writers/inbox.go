package writers

import (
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
// lost, the next write of a key with the address's tag would save the effect of a message that is delivered again. No event
// at the agent marks that loss, so Session.CheckDeliveries refuses every such write while the message is unacknowledged.
type inbox struct {
	// fileMutex guards file, and is taken before mutex. So no write waits for a sync. A change of writer needs both.
	fileMutex, mutex sync.Mutex
	// writer is the name's newest, or nil. logID is in the cursors of its present subscriptions.
	writer *ringkv.Writer
	logID  string
	// delivered is indexed by tag. hasDeliveries is set unless it is empty.
	delivered     map[string]*tagDeliveries
	hasDeliveries atomic.Bool
	// file has at least the addresses that the next writer must block.
	file addressFile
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
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for address := range i.file.addresses {
		i.addDelivery(Acknowledgement{Address: address})
	}
	return nil
}

func (i *inbox) setWriter(writer *ringkv.Writer) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.writer, i.logID, i.delivered = writer, newLogID(), map[string]*tagDeliveries{}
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
	for tag, found := range i.delivered {
		found.removeAddresses(func(address string) bool { return !i.file.addresses[address] })
		i.deleteTagIfEmpty(tag)
	}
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
func (i *inbox) addDeliveries(writer *ringkv.Writer, messages []ringkv.Message) error {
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
		i.addDelivery(Acknowledgement{message.Address, message.ID})
	}
	return nil
}

// Receiver selects the messages of one reply.
type Receiver struct {
	Cursor Position
	// CanReceive reports whether the client may acknowledge the messages of address.
	CanReceive func(address string) bool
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
		err = i.addDeliveries(s.writer, messages)
	}
	return messages, cursor, err
}
