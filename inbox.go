package ringkv

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Limits of a message, in bytes. MaxMessageBytes applies to its body and to its reply.
const (
	MaxAddressBytes   = inbox.MaxAddressBytes
	MaxMessageIDBytes = inbox.MaxIDBytes
	MaxMessageBytes   = inbox.MaxBodyBytes
)

// DefaultDeduplication is the default of [DeduplicateFor].
const DefaultDeduplication = inbox.DefaultDeduplication

// ErrInboxFull means that the address of a message with [MaxInboxKeys] is at that limit. The message was not sent.
var ErrInboxFull = errors.New("inbox is full")

// Message is one delivery to the owner of Address. Acknowledge it with [Batch.Ack].
type Message struct {
	Address string
	// ID is the id that was passed to [Client.Send]. A message of [Batch.Send] has a random one.
	ID string
	// Body is read-only.
	Body []byte

	received inbox.Message
}

func convertMessage(received inbox.Message) Message {
	return Message{Address: received.Address, ID: received.ID, Body: received.Body, received: received}
}

// SendOption is an option of [Client.Send] and [Client.Call]: [DeduplicateFor], [TTL] or [MaxInboxKeys].
type SendOption interface {
	applyToMessage(options *sendOptions) error
}

type sendOptions struct {
	inbox.SendOptions
	maxKeyCount int
}

type (
	deduplicationOption time.Duration
	maxInboxKeysOption  int
)

// DeduplicateFor sets how long after its acknowledgement a message's ID is still refused as a duplicate. Choose more than the
// longest time for which the sender can repeat it. Its receipt takes about 200 bytes of the subscriber's memory until then.
func DeduplicateFor(duration time.Duration) SendOption { return deduplicationOption(duration) }

// MaxInboxKeys makes a send fail with ErrInboxFull if its address has keyCount messages and receipts, unless it is a duplicate.
// It counts them first, so concurrent senders can pass the limit.
func MaxInboxKeys(keyCount int) SendOption { return maxInboxKeysOption(keyCount) }

func (o deduplicationOption) applyToMessage(options *sendOptions) error {
	options.Deduplication = cmp.Or(time.Duration(o), -1)
	return nil
}

func (o maxInboxKeysOption) applyToMessage(options *sendOptions) error {
	if options.maxKeyCount = int(o); o <= 0 {
		return fmt.Errorf("%w: the argument of MaxInboxKeys is %d, expected a positive count", ErrInvalid, o)
	}
	return nil
}

func (o PutOption) applyToMessage(options *sendOptions) (err error) {
	options.TTL, err = o.getTTL()
	return err
}

// Send saves a message for whoever owns address, a key with a {tag}, now or later. It needs no Writer. The message is applied
// exactly once however often it is sent, until [DeduplicateFor] after its acknowledgement: a Send whose id the address has seen succeeds, and
// the first body stays. So repeat it after any error. With [TTL], the message expires unless it is acknowledged in that time, which frees its id.
func (c *Client) Send(ctx context.Context, address, id string, body []byte, options ...SendOption) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	_, _, err := c.sendMessage(ctx, address, id, body, options)
	return err
}

// Call is Send that also waits for the acknowledgement, and returns its reply. A duplicate gets the same reply. If ctx ends
// first, or Config.Timeout without a deadline in ctx, the error is ErrOutcomeUnknown and the message stays.
func (c *Client) Call(ctx context.Context, address, id string, body []byte, options ...SendOption) ([]byte, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	waitForReply, err := c.startCall(ctx, address, id, body, options)
	if err != nil {
		return nil, err
	}
	return waitForReply()
}

// startCall returns once the message is saved.
func (c *Client) startCall(ctx context.Context, address, id string, body []byte, options []SendOption) (waitForReply func() ([]byte, error), _ error) {
	key, version, err := c.sendMessage(ctx, address, id, body, options)
	if err != nil {
		return nil, err
	}
	return func() ([]byte, error) {
		reply, err := runWrite(ctx, c, nil, func(done func([]byte, error)) func(error) { return c.sender.WaitForReply(key, version, done) })
		if err != nil {
			return nil, fmt.Errorf("wait for the reply to message %.64q of %.64q: %w", id, address, outcome.NewUnknownError(err))
		}
		return bytes.Clone(reply), nil
	}, nil
}

func (c *Client) sendMessage(ctx context.Context, address, id string, body []byte, options []SendOption) (key string, version record.Version, err error) {
	var settings sendOptions
	for _, option := range options {
		err = cmp.Or(err, option.applyToMessage(&settings))
	}
	message, messageError := inbox.NewOutgoing(address, id, body, settings.SendOptions)
	if err = cmp.Or(err, messageError); err == nil && settings.maxKeyCount > 0 {
		err = c.checkInboxSize(ctx, address, message.Key, settings.maxKeyCount)
	}
	if err == nil {
		version, err = runWrite(ctx, c, nil, func(done func(record.Version, error)) func(error) { return c.sender.Send(message, done) })
	}
	if err != nil {
		err = fmt.Errorf("send message %.64q to %.64q: %w", id, address, convertRefusal(message.Key, err))
	}
	return message.Key, version, err
}

// checkInboxSize returns ErrInboxFull if address has maxKeyCount keys, and key is none of them.
func (c *Client) checkInboxSize(ctx context.Context, address, key string, maxKeyCount int) error {
	prefix, keyCount := inbox.GetPrefix(address), 0
	for item, err := range c.Scan(ctx, prefix, KeysOnly()) {
		if err != nil || item.Key == key {
			return err
		}
		if !strings.Contains(item.Key[len(prefix):], "/") {
			keyCount++
		}
		if keyCount == maxKeyCount {
			break
		}
	}
	if keyCount < maxKeyCount {
		return nil
	}
	// Unlike Get, this read has every saved write.
	_, existing, err := c.Swap(ctx, key, func(Item) (Change, error) { return Change{}, ErrInboxFull })
	if existing.Found {
		return nil
	}
	return err
}

// Subscribe delivers the pending and the later messages of address to [Writer.Receive] and [Writer.TakeMessages]. The writer must
// have acquired address, by Acquire, Scan, Adopt or a write. Call it again after each Acquire, which delivers again what is pending.
// A Release or a Delete of address ends the subscription unless it fails, and so does a failed commit of address with an Ack or a Send.
func (w *Writer) Subscribe(ctx context.Context, address string) error {
	timeout := w.client.getTimeout(ctx)
	err := w.client.runOperation(ctx, func(done func(error)) func(error) { return w.mailbox.Subscribe(address, timeout, done) })
	if err != nil {
		return fmt.Errorf("subscribe to %.64q: %w", address, convertRefusal(address, err))
	}
	return nil
}

// Unsubscribe ends the subscription of address, if there is one. Its messages stay.
func (w *Writer) Unsubscribe(address string) {
	w.client.loop.Call(func() { w.mailbox.Unsubscribe(address) })
}

// TakeMessages returns the messages of all subscribed addresses that have arrived since the last call, in no promised order.
// It never waits for the network. A message is delivered again, to any later subscription, until a commit that acknowledges it is saved.
func (w *Writer) TakeMessages() (messages []Message) {
	if w.mailbox.Queue.GetSignal() != nil {
		return nil
	}
	// An earlier asynchronous release must have ended its subscription.
	w.client.loop.Call(w.takeSubmitted)
	for _, taken := range w.mailbox.Queue.TakeMessages() {
		messages = append(messages, convertMessage(taken))
	}
	return messages
}

// Receive is TakeMessages that waits for at least one message. It fails once ctx ends, with its error, or once the writer is closed
// or fenced. It fails with ErrViewFull after the writer's messages and receipts have passed 2 GiB, which ends the largest subscriptions.
func (w *Writer) Receive(ctx context.Context) ([]Message, error) {
	for {
		if err := cmp.Or(w.Err(), w.mailbox.TakeOverflow()); err != nil {
			return nil, fmt.Errorf("receive: %w", err)
		}
		if messages := w.TakeMessages(); messages != nil {
			return messages, nil
		}
		ready := w.mailbox.Queue.GetSignal()
		if ready == nil {
			continue
		}
		select {
		case <-ready:
		case <-w.Done():
		case <-ctx.Done():
			return nil, fmt.Errorf("receive: %w", ctx.Err())
		}
	}
}

// FindMessage returns the message with id, if address is subscribed and the message is pending.
func (w *Writer) FindMessage(address, id string) (Message, bool) {
	found, isPending := w.mailbox.Queue.FindMessage(address, id)
	return convertMessage(found), isPending
}

// GetToken returns what a program in another language must keep of message to acknowledge it.
func (writerAccess) GetToken(message Message) string { return message.received.GetToken() }

// ParseToken returns a Message without a Body. If token is no result of GetToken, its Ack is invalid.
func (writerAccess) ParseToken(token string) Message { return convertMessage(inbox.ParseToken(token)) }

// Ack adds the acknowledgement of message, with the reply for [Client.Call], which may be nil. The batch must also write
// message.Address. At most one commit that acknowledges a message is ever saved: another fails with ErrNotFound.
//
// If a commit with an Ack or a Send fails, for any reason, later writes of its keys fail with ErrNotOwner until they are acquired
// again. They would otherwise save what the message has changed in the program's memory, without the acknowledgement.
func (b *Batch) Ack(message Message, reply []byte) { b.mail.Ack(message.received, reply) }

// Send adds a message to address, which is sent if and only if the commit is saved, and is applied exactly once. The batch
// must also write a key. The message waits in the outbox of the writer's name, which a restart or an adoption resumes.
// The name's credential must cover "outbox/" and the address under "inbox/". See [Batch.Ack] for a failure.
func (b *Batch) Send(address string, body []byte) { b.mail.Send(address, body) }

// submitMail is submitGroup for a batch with an Ack or a Send. cause, unless nil, fails it.
func (w *Writer) submitMail(batch *Batch, isAsync bool, cause error) *Future {
	commit, members, err := batch.mail.NewCommit(batch.operations, rand.Text, w.getPermissions(nil).CheckKey)
	future := w.newCommitFuture(isAsync)
	if len(batch.operations) > 0 {
		future.operation.Key = batch.operations[0].Key
	}
	if err = cmp.Or(cause, err); err == nil {
		err = w.prepareMembers(future, members)
	}
	if err == nil {
		commit.SetOperation(&future.operation)
		err = w.enqueueFuture(future)
	}
	if err != nil {
		clear(members)
		w.client.loop.Call(func() {
			w.takeSubmitted()
			w.mailbox.RefuseCommit(commit)
		})
		future.complete(writer.Result{Err: err})
	}
	w.trackWrite(future, isAsync)
	return future
}

// openMailbox runs on the loop. The outbox of a tool, which may be restoring it, stays as it is.
func (w *Writer) openMailbox(isTool bool) {
	c := w.client
	w.mailbox, w.isTool = inbox.NewMailbox(inbox.Config{Loop: c.loop, Reader: c.reader, Writer: w.core, Logger: c.session.GetLogger()}), isTool
	w.resumeOutbox()
}
