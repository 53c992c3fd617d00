package writer

import "github.com/helmsgate/ringkv/internal/protocol/record"

// copyHandler is the Handler of a result of NewCopy. It holds the owner, so that no other Operation needs a field for that.
type copyHandler struct {
	HandlerFunc
	owner record.Writer
}

// NewCopy returns the only operation of a writer with record.StandbyWriterName. It replaces any record of key by one that has owner,
// and no former owner. A nil value deletes the key. done is not called for a member of a commit.
func NewCopy(key string, value []byte, isCompressed bool, timer Timer, owner record.Writer, done func(Result)) Operation {
	operation := Operation{Kind: KindPut, Key: key, Value: value, IsCompressed: isCompressed, Timer: timer, Handler: copyHandler{done, owner}}
	if value == nil {
		operation.Kind = KindDelete
	} else if owner.Name == "" {
		operation.Kind = KindRelease
	}
	return operation
}
