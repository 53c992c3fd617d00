package inbox

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Mail is the acknowledgements and sends of a batch. It is used on the caller's goroutine.
type Mail struct {
	acks []writer.Operation
	// addresses has the address of each acknowledgement.
	addresses []string
	sends     []Message
	// guards has the sends of SendOnce, without their bodies.
	guards []Message
	// err describes the first invalid acknowledgement or ID.
	err error
}

// Ack adds the acknowledgement of message, and copies reply.
func (m *Mail) Ack(message Message, reply []byte) {
	ack, err := NewAck(message, reply)
	if err == nil && slices.ContainsFunc(m.acks, func(earlier writer.Operation) bool { return earlier.Key == ack.Key }) {
		err = fmt.Errorf("%w: the batch acknowledges message %.64q twice", writer.ErrInvalid, message.ID)
	}
	m.acks, m.addresses, m.err = append(m.acks, ack), append(m.addresses, message.Address), cmp.Or(m.err, err)
}

// Send adds a message, and copies body.
func (m *Mail) Send(address string, body []byte) {
	m.sends = append(m.sends, Message{Address: address, Body: slices.Clone(body)})
}

// SendOnce is Send in a commit that also creates a guard: a key without an owner that lasts for deduplication, and fails
// any later commit of the tag that sends id to address. So a caller may repeat the commit without knowing its outcome.
func (m *Mail) SendOnce(address, id string, body []byte, deduplication time.Duration) {
	err := checkID(id)
	if slices.ContainsFunc(m.guards, func(earlier Message) bool { return earlier.Address == address && earlier.ID == id }) {
		err = fmt.Errorf("%w: the batch sends message %.64q to %.64q twice", writer.ErrInvalid, id, address)
	}
	m.guards, m.err = append(m.guards, Message{Address: address, ID: id, deduplication: deduplication}), cmp.Or(m.err, err)
	m.Send(address, body)
}

// GuardPrefix starts the key of each guard. It is outside OutboxPrefix, whose keys have an owner.
const GuardPrefix = "outbox/ringkv-sent/"

func newGuard(tag string, sent Message) writer.Operation {
	digest := sha256.Sum256([]byte(GetKey(sent.Address, sent.ID)))
	key := formatOutboxKey(GuardPrefix, tag, hex.EncodeToString(digest[:16]))
	return writer.NewOverwrite(key, []byte{}, writer.Timer{TTL: sent.deduplication}, func(newest record.Record) error {
		if newest.IsLive() {
			return fmt.Errorf("%w: an earlier commit has been saved, and has sent message %.64q to %.64q", writer.ErrExists, sent.ID, sent.Address)
		}
		return nil
	})
}

// GetCount returns the number of keys that m adds to a commit.
func (m *Mail) GetCount() int { return len(m.acks) + len(m.sends) + len(m.guards) }

// Commit is a commit with mail.
type Commit struct {
	// Writes are the application's, without their values, and any acknowledged address that they omit. A failure blocks their keys.
	Writes  []writer.Operation
	entries []writer.Operation
	handler writer.Handler
	mailbox *Mailbox
}

// NewCommit returns the members of a commit of writes and m. newID returns a unique ID without a slash. checkKey, unless nil, tests
// whether the writer may write a key. The Commit is valid after an error too.
func (m *Mail) NewCommit(writes []writer.Operation, newID func() string, checkKey func(string) error) (*Commit, []writer.Operation, error) {
	created, members := &Commit{Writes: make([]writer.Operation, len(writes))}, slices.Concat(writes, m.acks)
	isWritten := make(map[string]bool, len(writes))
	for index := range writes {
		created.Writes[index].Key, isWritten[writes[index].Key] = writes[index].Key, true
	}
	for _, address := range m.addresses {
		if !isWritten[address] && ring.HasTag(address) {
			created.Writes = append(created.Writes, writer.Operation{Key: address})
		}
	}
	if m.err != nil {
		return created, nil, m.err
	}
	for index, address := range m.addresses {
		if !isWritten[address] || isWritten[m.acks[index].Key] {
			return created, nil, fmt.Errorf("%w: a batch with an Ack must write the address %.64q, and not the message's key", writer.ErrInvalid, address)
		}
	}
	if len(writes) == 0 {
		return created, nil, fmt.Errorf("%w: a batch with a Send must also write a key", writer.ErrInvalid)
	}
	if !ring.HasTag(writes[0].Key) {
		return created, nil, fmt.Errorf("%w: key %.64q has no {tag}, which a batch with an Ack or a Send needs", writer.ErrInvalid, writes[0].Key)
	}
	for _, sent := range m.sends {
		id := newID()
		entry, err := NewEntry(ring.GetTag(writes[0].Key), id, sent.Address, sent.Body)
		if err == nil && checkKey != nil {
			// The entry would never leave the outbox.
			err = cmp.Or(checkKey(GetKey(sent.Address, id)), checkKey(formatOutboxKey(markerPrefix, ring.GetTag(sent.Address), id)))
		}
		if err != nil {
			return created, nil, err
		}
		created.entries, members = append(created.entries, entry), append(members, entry)
	}
	for _, sent := range m.guards {
		members = append(members, newGuard(ring.GetTag(writes[0].Key), sent))
	}
	return created, members, nil
}

// SetOperation wraps the Handler of operation, whose members were passed to NewCommit. Pass operation to Mailbox.Submit.
func (c *Commit) SetOperation(operation *writer.Operation) {
	c.handler, operation.Handler = operation.Handler, c
	operation.BlockKeysOnFailure()
}

// HandleResult implements writer.Handler.
func (c *Commit) HandleResult(result writer.Result) {
	if result.Err != nil {
		c.mailbox.unsubscribeWrites(c)
	}
	c.mailbox.Outbox.startEntries(c.entries, result.Err)
	c.entries, c.Writes = nil, nil
	c.handler.HandleResult(result)
}

// Submit is writer.Writer.Submit for any operation. A release or a delete ends the subscription of its key, unless it fails.
func (m *Mailbox) Submit(operation *writer.Operation) {
	if commit, hasMail := operation.Handler.(*Commit); hasMail {
		commit.mailbox = m
		m.Outbox.addEntries(commit.entries)
	}
	if len(m.subscriptions)+len(m.suspended) > 0 {
		for key := range operation.ListRelinquishedKeys {
			if m.subscriptions[key] != nil || m.suspended[key] != nil {
				m.suspendSubscription(key, operation)
			}
		}
	}
	m.config.Writer.Submit(operation)
}

// suspendSubscription ends the subscription of address, and starts it again if release fails and the writer still owns address.
// The caller may have dropped the messages that it had taken, so they are delivered again.
func (m *Mailbox) suspendSubscription(address string, release *writer.Operation) {
	m.Unsubscribe(address)
	m.suspended[address] = release
	release.AddObserver(func(result writer.Result) {
		if m.suspended[address] != release {
			return
		}
		if delete(m.suspended, address); result.Err != nil {
			m.startSubscription(address, 0)
		}
	})
}

// RefuseCommit takes the place of the submission of a commit that has failed before.
func (m *Mailbox) RefuseCommit(refused *Commit) {
	m.config.Writer.BlockKeys(refused.Writes)
	m.unsubscribeWrites(refused)
}

func (m *Mailbox) unsubscribeWrites(failed *Commit) {
	for index := range failed.Writes {
		m.endSubscription(failed.Writes[index].Key, writer.ErrBlocked)
	}
}
