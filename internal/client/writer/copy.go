package writer

import "github.com/helmsgate/ringkv/internal/protocol/record"

// copyHandler is the Handler of a result of NewCopy. It holds the owner and the lineage, so that no other Operation needs fields for them.
type copyHandler struct {
	HandlerFunc
	owner   record.Writer
	lineage record.Lineage
}

// NewCopy returns the only operation of a writer with record.StandbyWriterName. It replaces any record of key by one that has owner
// and lineage. A nil value deletes the key. done is not called for a member of a commit.
func NewCopy(key string, value []byte, isCompressed bool, timer Timer, owner record.Writer, lineage record.Lineage, done func(Result)) Operation {
	operation := Operation{Kind: KindPut, Key: key, Value: value, IsCompressed: isCompressed, Timer: timer, Handler: copyHandler{done, owner, lineage}}
	if value == nil {
		operation.Kind = KindDelete
	} else if owner.Name == "" {
		operation.Kind = KindRelease
	}
	return operation
}
