package writers

import (
	"context"
	"errors"
	"fmt"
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
	// fileMutex guards the files, and is taken before mutex. So no write waits for a sync. A change of writer needs both.
	fileMutex, mutex sync.Mutex
	// writer is the name's newest, or nil. logID is in the cursors of its present subscriptions.
	writer *ringkv.Writer
	logID  string
	// delivered is indexed by tag. hasDeliveries is set unless it is empty.
	delivered     map[string]*tagDeliveries
	hasDeliveries atomic.Bool
	// file has at least the addresses that the next writer must block.
	file addressFile
	// protectedFile has at least the keys that isProtected accepts, which the next writer blocks without the rest of their tags.
	protectedFile addressFile
	isProtected   func(key string) bool
}

// start makes writer the name's, and blocks the addresses of which an earlier writer may have lost an acknowledgement,
// and the keys of which a client may repeat an outdated write.
func (i *inbox) start(writer *ringkv.Writer, isProtected func(string) bool, getPath func(kind string) string) error {
	i.fileMutex.Lock()
	defer i.fileMutex.Unlock()
	if err := errors.Join(i.file.load(getPath("addresses")), i.protectedFile.load(getPath("protected"))); err != nil {
		return err
	}
	i.isProtected = isProtected
	i.setWriter(writer)
	client.GetTarget(writer).RefuseMail(slices.Concat(i.file.listAddresses(), i.protectedFile.listAddresses()))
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
		err = errors.Join(i.compactFile(), i.compactProtectedFile())
		i.file, i.protectedFile = addressFile{}, addressFile{}
		i.setWriter(nil)
	}
	return err
}

// compactFile forgets the addresses whose messages are all acknowledged. The file of a fenced writer belongs to its successor.
func (i *inbox) compactFile() error {
	if len(i.file.addresses) == 0 || i.writer.Err() != nil {
		return nil
	}
	err := i.file.replace(client.GetTarget(i.writer).FilterUnsettled(i.file.listAddresses()))
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for tag, found := range i.delivered {
		found.removeAddresses(func(address string) bool { return !i.file.addresses[address] })
		i.deleteTagIfEmpty(tag)
	}
	return err
}

// compactProtectedFile forgets the keys that are neither protected nor blocked.
func (i *inbox) compactProtectedFile() error {
	if len(i.protectedFile.addresses) == 0 || i.writer.Err() != nil {
		return nil
	}
	keys := i.protectedFile.listAddresses()
	protectedKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !i.isProtected(key) })
	return i.protectedFile.replace(append(protectedKeys, client.GetTarget(i.writer).FilterUnsettled(keys)...))
}

// StoreProtectedKeys returns once the name's next writer would block keys.
func (s *Session) StoreProtectedKeys(keys []string) (err error) {
	if len(keys) == 0 {
		return nil
	}
	i := &s.state.inbox
	i.fileMutex.Lock()
	defer i.fileMutex.Unlock()
	if s.writer != i.writer {
		return fmt.Errorf("%w: the name %.64q was opened again", ringkv.ErrFenced, s.writer.Name())
	}
	if i.protectedFile.isDueForCompaction() {
		err = i.compactProtectedFile()
	}
	if err = errors.Join(err, i.protectedFile.add(keys)); err != nil {
		return fmt.Errorf("a transaction with RKV.ACK or RKV.SEND needs a writable --state-dir: %w", err)
	}
	return nil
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
