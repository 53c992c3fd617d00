package record

import "encoding/binary"

const (
	// MessagePrefix starts the key of each message and receipt.
	MessagePrefix = "inbox/"
	// OutboxPrefix starts the keys that a writer's outbox owns. Each open lists them, so a node keeps their open promises apart.
	OutboxPrefix = "outbox/ringkv/"
	// OutboxEntryPrefix starts the keys of the messages that an outbox has yet to deliver.
	OutboxEntryPrefix = OutboxPrefix + "entry/"
)

// EncodeOutboxEntry returns the value of an entry that sends body to address.
func EncodeOutboxEntry(address string, body []byte) []byte {
	return append(append(binary.AppendUvarint(nil, uint64(len(address))), address...), body...)
}

// ParseOutboxEntry reverses EncodeOutboxEntry. body shares the memory of value.
func ParseOutboxEntry(value []byte) (address string, body []byte, ok bool) {
	addressLength, length := binary.Uvarint(value)
	if length <= 0 || addressLength > uint64(len(value)-length) {
		return "", nil, false
	}
	return string(value[length:][:addressLength]), value[length:][addressLength:], true
}
