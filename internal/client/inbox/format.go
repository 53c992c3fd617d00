// Package inbox delivers messages to whoever owns a key, exactly once. It is client code over ordinary keys:
//
//	inbox/ADDRESS/ID                  a message, and after its acknowledgement a receipt; neither has an owner
//	outbox/ringkv/entry/{TAG}/ID      a message that a commit of TAG has sent, until it is in its inbox
//	outbox/ringkv/marker/{TAG}/ID     the proof that it is there, in the inbox's TAG, until the entry is deleted
//
// It is a deterministic state machine. Call every method on the loop, unless it says otherwise.
// journal/decisions/inbox.md has the safety argument.
package inbox

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Limits, in bytes. A key holds an address and an escaped ID.
const (
	MaxAddressBytes = 512
	MaxIDBytes      = 160
	MaxBodyBytes    = 64 << 10
)

// DefaultDeduplication is how long a receipt lasts.
const DefaultDeduplication = 24 * time.Hour

const (
	// MessagePrefix starts the key of each message and receipt.
	MessagePrefix = record.MessagePrefix
	// OutboxPrefix starts the keys that a writer's outbox owns.
	OutboxPrefix = record.OutboxPrefix
	entryPrefix  = record.OutboxEntryPrefix
	markerPrefix = OutboxPrefix + "marker/"
)

// kind is the first byte of a value under MessagePrefix. No UTF-8 text starts with one.
// A varint follows, and then the body or the reply. In a message that is its receipt's lifetime in milliseconds, and in a receipt Message.generation.
type kind byte

const (
	// kindMessage is replaced by a receipt.
	kindMessage kind = 0xf8 + iota
	// This one, which release 0.5 gives a message with a TTL, means the same.
	_
	// kindTransfer comes from an outbox, which never repeats it. Its acknowledgement deletes it.
	kindTransfer
	kindReceipt
)

// Message is one delivery.
type Message struct {
	Address, ID string
	// Body is read-only.
	Body []byte

	kind          kind
	deduplication time.Duration
	// generation is that of the write that has created the message, which a recovery's copy keeps. It tells the message from a later one with its ID.
	// A receipt has that of its message, or zero if release 0.5 has written it.
	generation uint64
}

var (
	idEscaper   = strings.NewReplacer("%", "%25", "/", "%2F")
	idUnescaper = strings.NewReplacer("%25", "%", "%2F", "/")
)

// GetPrefix returns the prefix of the messages of address. It also covers the messages of a longer address that continues with a slash.
func GetPrefix(address string) string { return MessagePrefix + address + "/" }

// GetKey returns the key of a message. It has the tag of address.
func GetKey(address, id string) string { return GetPrefix(address) + idEscaper.Replace(id) }

func parseKey(key string) (address, id string, ok bool) {
	name, hasPrefix := strings.CutPrefix(key, MessagePrefix)
	slash := strings.LastIndexByte(name, '/')
	if !hasPrefix || slash < 0 {
		return "", "", false
	}
	return name[:slash], idUnescaper.Replace(name[slash+1:]), true
}

func (m *Message) encode() []byte {
	encoded := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(m.Body)), byte(m.kind))
	number := uint64((m.deduplication + time.Millisecond - 1) / time.Millisecond)
	if m.kind == kindReceipt {
		number = m.generation
	}
	return append(binary.AppendUvarint(encoded, number), m.Body...)
}

// parseValue returns a Message without Address and ID, whose kind is zero unless value is a message or a receipt.
func parseValue(value []byte) Message {
	if len(value) == 0 || kind(value[0]) < kindMessage || kind(value[0]) > kindReceipt {
		return Message{}
	}
	number, length := binary.Uvarint(value[1:])
	if length <= 0 {
		return Message{}
	}
	if kind(value[0]) == kindReceipt {
		return Message{Body: value[1+length:], kind: kindReceipt, generation: number}
	}
	deduplication := time.Duration(min(max(number, 1), uint64(record.MaxTTL.Milliseconds()))) * time.Millisecond
	return Message{Body: value[1+length:], kind: kind(value[0]), deduplication: deduplication}
}

// GetToken encodes all of m but its Body, in at most record.MaxKeyBytes.
func (m *Message) GetToken() string {
	identity := append(binary.BigEndian.AppendUint64(nil, m.generation), GetKey(m.Address, m.ID)...)
	return string((&Message{kind: m.kind, deduplication: m.deduplication, Body: identity}).encode())
}

// ParseToken reverses GetToken, or returns the zero Message.
func ParseToken(token string) Message {
	const generationBytes = 8
	parsed := parseValue([]byte(token))
	address, id, isMessageKey := parseKey(string(parsed.Body[min(generationBytes, len(parsed.Body)):]))
	if !isMessageKey {
		return Message{}
	}
	return Message{Address: address, ID: id, kind: parsed.kind, deduplication: parsed.deduplication, generation: binary.BigEndian.Uint64(parsed.Body)}
}

// GetGeneration returns the number that tells m from the other messages of its Address and ID.
func (m *Message) GetGeneration() uint64 { return m.generation }

func (m *Message) isPending() bool { return m.kind != 0 && m.kind != kindReceipt }

// CheckAddress returns an error unless address can have an inbox.
func CheckAddress(address string) error {
	if err := checkLength("address", len(address), MaxAddressBytes); err != nil || ring.HasTag(address) {
		return err
	}
	return fmt.Errorf("%w: address %.64q has no {tag}", writer.ErrInvalid, address)
}

func checkID(id string) error {
	if id == "" {
		return fmt.Errorf("%w: the ID of a message is empty", writer.ErrInvalid)
	}
	return checkLength("ID", len(id), MaxIDBytes)
}

func checkLength(field string, byteCount, limit int) error {
	if byteCount > limit {
		return fmt.Errorf("%w: %s of %d bytes exceeds the limit of %d", session.ErrTooLarge, field, byteCount, limit)
	}
	return nil
}

// The errors of a commit that acknowledges a message that is no longer pending.
var (
	ErrAcknowledged = fmt.Errorf("%w: the message has been acknowledged", writer.ErrNotFound)
	ErrRemoved      = fmt.Errorf("%w: the message has expired, or has been acknowledged or deleted", writer.ErrNotFound)
)

// NewAck returns the member of a commit that acknowledges message. Its phase 1 must find that very message, so only one such commit is saved,
// whatever any view has shown. For example, if message expires and a new one gets its ID, the commit fails and the new one stays.
func NewAck(message Message, reply []byte) (writer.Operation, error) {
	if !message.isPending() {
		return writer.Operation{}, fmt.Errorf("%w: Ack needs a message that the writer has received", writer.ErrInvalid)
	}
	if err := checkLength("reply", len(reply), MaxBodyBytes); err != nil {
		return writer.Operation{}, err
	}
	key, check := GetKey(message.Address, message.ID), writer.Precondition(func(newest record.Record) error { return requirePending(newest, message.generation) })
	if message.kind == kindTransfer {
		return writer.NewOverwrite(key, nil, writer.Timer{}, check), nil
	}
	receipt := Message{kind: kindReceipt, Body: reply, generation: message.generation}
	return writer.NewOverwrite(key, receipt.encode(), writer.Timer{TTL: message.deduplication}, check), nil
}

// requirePending returns nil if newest is the message that was created in generation.
func requirePending(newest record.Record, generation uint64) error {
	return record.WithValue(newest.Header, newest.Value, func(value []byte) error {
		switch stored := parseValue(value); {
		case stored.kind == kindReceipt:
			return ErrAcknowledged
		case !stored.isPending() || newest.Version.GetOriginalGeneration() != generation:
			return ErrRemoved
		}
		return nil
	})
}

func requireAbsent(newest record.Record) error {
	if newest.IsLive() {
		return writer.ErrExists
	}
	return nil
}

// NewEntry returns the member of a commit of tag that sends body to address. id must be unique, and have no slash.
func NewEntry(tag, id, address string, body []byte) (writer.Operation, error) {
	err := cmp.Or(CheckAddress(address), checkLength("body", len(body), MaxBodyBytes), checkLength("tag", len(tag), MaxAddressBytes))
	value := record.EncodeOutboxEntry(address, body)
	return writer.Operation{Kind: writer.KindPut, Key: formatOutboxKey(entryPrefix, tag, id), Value: value, IsInternal: true}, err
}

var errMalformedEntry = errors.New("the value is no outbox entry")

func parseEntry(value []byte) (address string, body []byte, err error) {
	address, body, ok := record.ParseOutboxEntry(value)
	if !ok {
		return "", nil, errMalformedEntry
	}
	return address, body, CheckAddress(address)
}

func formatOutboxKey(prefix, tag, id string) string { return prefix + "{" + tag + "}/" + id }

func getOutboxID(key string) string { return key[strings.LastIndexByte(key, '/')+1:] }
