package security

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// canWriteRecord is CanWriteKey, and also checks the address in an outbox entry. Whichever writer holds the entry later delivers it with its own credential.
func (i *Identity) canWriteRecord(written *record.Record) bool {
	if !i.CanWriteKey(written.Key) {
		return false
	}
	if written.Deleted || !strings.HasPrefix(written.Key, record.OutboxEntryPrefix) || i.CanWriteKey(record.MessagePrefix) {
		return true
	}
	// The authorizer precedes the node's validation, and a delta may depend on bytes that only the node has.
	if written.IsDelta() || !written.MatchesValueLength(written.Value) {
		return false
	}
	isCovered := false
	err := record.WithValue(written.Header, written.Value, func(value []byte) error {
		address, _, ok := record.ParseOutboxEntry(value)
		isCovered = ok && i.CanWriteKey(record.MessagePrefix+address+"/")
		return nil
	})
	return err == nil && isCovered
}
