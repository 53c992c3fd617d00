package ringkv

import (
	"cmp"
	"context"
	"fmt"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"slices"
	"time"
)

// This file has what the agent and the C library need of messages beyond the public methods.

// SendOnce is Batch.Send in a commit that fails with ErrExists if one with its tag has sent id to address within deduplication.
func (writerAccess) SendOnce(batch *Batch, address, id string, body []byte, deduplication time.Duration) {
	batch.mail.SendOnce(address, id, body, deduplication)
}

// StartCall is Client.Call of caller up to the save of the message.
func (clientAccess) StartCall(ctx context.Context, caller *Client, address, id string, body []byte, options []SendOption) (waitForReply func() ([]byte, error), _ error) {
	return caller.startCall(ctx, address, id, body, options)
}

// FindSpan returns the slots of the range that has key.
func (clientAccess) FindSpan(caller *Client, key string) (span ring.Span) {
	caller.loop.Call(func() { span = caller.session.GetRing().FindRange(ring.HashKey(key)).Span })
	return span
}

// StartSubscribe orders a Writer.Subscribe before the caller's later calls. done runs on the loop.
func (a writerAccess) StartSubscribe(address string, done func(error)) {
	w := a.writer
	finish := func(err error) {
		if w.client.loop.RemoveWaiter(); err != nil {
			err = fmt.Errorf("subscribe to %.64q: %w", address, convertRefusal(address, err))
		}
		done(err)
	}
	w.client.loop.AddWaiter()
	if !w.client.loop.Call(func() { w.mailbox.Subscribe(address, w.client.config.Timeout, finish) }) {
		finish(errClientClosed)
	}
}

// ListMessages is Writer.Receive for a caller that may lose the result. It returns the pending messages that were delivered
// after sequence, and the sequence of the last delivery. It returns none once ctx has ended, but always looks first.
func (a writerAccess) ListMessages(ctx context.Context, sequence uint64) (messages []Message, lastSequence uint64, _ error) {
	for w := a.writer; ; {
		ready := w.mailbox.Queue.GetChangeSignal()
		if err := cmp.Or(w.Err(), w.mailbox.TakeOverflow()); err != nil {
			return nil, 0, fmt.Errorf("receive: %w", err)
		}
		// An earlier asynchronous release must have ended its subscription.
		w.client.loop.Call(w.takeSubmitted)
		listed, lastSequence := w.mailbox.Queue.ListMessages(sequence)
		for _, message := range listed {
			messages = append(messages, convertMessage(message))
		}
		if messages != nil || ctx.Err() != nil {
			return messages, lastSequence, nil
		}
		select {
		case <-ready:
		case <-w.Done():
		case <-ctx.Done():
		}
	}
}

// RequeueMessages makes ListMessages return the pending messages of the selected addresses again, after every earlier sequence.
func (a writerAccess) RequeueMessages(isSelected map[string]bool) {
	a.writer.mailbox.Queue.RequeueMessages(isSelected)
}

// FilterUnsettled returns those of addresses that have a pending message, or are blocked after a failed commit. It overwrites addresses.
func (a writerAccess) FilterUnsettled(addresses []string) []string {
	w := a.writer
	w.client.loop.Call(func() {
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return !w.core.IsBlocked(address) && !w.mailbox.Queue.HasMessages(address) })
	})
	return addresses
}

// IsBlocked reports whether the writes of key fail until it is acquired, as after a failed commit.
func (a writerAccess) IsBlocked(key string) (isBlocked bool) {
	a.writer.client.loop.Call(func() { isBlocked = a.writer.core.IsBlocked(key) })
	return isBlocked
}

// IsMessagePending reports whether address is subscribed, and has a pending message with id, or one that has expired since its delivery.
func (a writerAccess) IsMessagePending(address, id string) bool {
	_, isPending := a.writer.mailbox.Queue.FindMessage(address, id)
	return isPending || a.CheckMessageID(address, id) != nil
}

// GetMessageGeneration returns the number that tells message from the others of its address and ID.
func (writerAccess) GetMessageGeneration(message Message) uint64 {
	return message.received.GetGeneration()
}

// IsMessageTaken reports whether the pending message of address with id has been in a result of ListMessages.
func (a writerAccess) IsMessageTaken(address, id string) bool {
	return a.writer.mailbox.Queue.IsTaken(address, id)
}

// CheckMessageID returns why FindMessage refuses id, if that is because a delivered message with id has expired.
func (a writerAccess) CheckMessageID(address, id string) error {
	return a.writer.mailbox.Queue.CheckID(address, id)
}
