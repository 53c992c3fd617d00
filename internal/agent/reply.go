package agent

import (
	"errors"
	"fmt"

	"github.com/tidwall/redcon"

	"github.com/helmsgate/ringkv"
)

// codedError is an error whose text starts with its own RESP error code.
type codedError string

func (e codedError) Error() string { return string(e) }

// errorCodes maps errors to the first word of their replies. The first match counts.
var errorCodes = []struct {
	err  error
	code string
}{
	{ringkv.ErrOutcomeUnknown, "UNKNOWN"},
	{ringkv.ErrDenied, "ERR"},
	{ringkv.ErrNotOwner, "NOTOWNER"},
	{ringkv.ErrNotFound, "NOTFOUND"},
	{ringkv.ErrExists, "EXISTS"},
	{ringkv.ErrFenced, "FENCED"},
	{ringkv.ErrOverloaded, "OVERLOADED"},
	{ringkv.ErrViewFull, "OVERLOADED"},
	{ringkv.ErrUnavailable, "UNAVAILABLE"},
}

// replyBuffer encodes replies. RESP3 differs from RESP2 only in its null and its map.
type replyBuffer struct {
	bytes   []byte
	isRESP3 bool
	// writeLargeValue, if set, must consume bytes, and then value, which is at least flushBytes long.
	writeLargeValue func(value []byte)
}

// reset empties the buffer, and frees one that a large reply has grown.
func (r *replyBuffer) reset() {
	if r.bytes = r.bytes[:0]; cap(r.bytes) > 4*flushBytes {
		r.bytes = nil
	}
}

func (r *replyBuffer) writeOK()                { r.bytes = redcon.AppendOK(r.bytes) }
func (r *replyBuffer) writeStatus(text string) { r.bytes = redcon.AppendString(r.bytes, text) }
func (r *replyBuffer) writeString(text string) { r.bytes = redcon.AppendBulkString(r.bytes, text) }
func (r *replyBuffer) writeInteger(n int64)    { r.bytes = redcon.AppendInt(r.bytes, n) }
func (r *replyBuffer) writeArray(length int)   { r.bytes = redcon.AppendArray(r.bytes, length) }

func (r *replyBuffer) writeBytes(value []byte) {
	if len(value) < flushBytes || r.writeLargeValue == nil {
		r.bytes = redcon.AppendBulk(r.bytes, value)
		return
	}
	r.bytes = fmt.Appendf(r.bytes, "$%d\r\n", len(value))
	r.writeLargeValue(value)
	r.bytes = append(r.bytes, "\r\n"...)
}

func (r *replyBuffer) writeMap(pairCount int) {
	if !r.isRESP3 {
		r.writeArray(2 * pairCount)
		return
	}
	start := len(r.bytes)
	r.writeArray(pairCount)
	r.bytes[start] = '%'
}

func (r *replyBuffer) writeNull() {
	if r.isRESP3 {
		r.bytes = append(r.bytes, "_\r\n"...)
	} else {
		r.bytes = redcon.AppendNull(r.bytes)
	}
}

func (r *replyBuffer) writeError(err error) {
	if coded, isCoded := errors.AsType[codedError](err); isCoded {
		r.bytes = redcon.AppendError(r.bytes, coded.Error())
		return
	}
	code := "ERR"
	for _, candidate := range errorCodes {
		if errors.Is(err, candidate.err) {
			code = candidate.code
			break
		}
	}
	r.bytes = redcon.AppendError(r.bytes, code+" "+err.Error())
}

func (r *replyBuffer) writeValue(item *ringkv.Item) {
	if item.Found {
		r.writeBytes(item.Value)
	} else {
		r.writeNull()
	}
}

// writeItem writes [value or nil, version, lag in microseconds].
func (r *replyBuffer) writeItem(item *ringkv.Item) {
	r.writeArray(3)
	r.writeItemFields(item)
}

// writeOwnedItem writes the fields of writeItem, and then the owner or nil.
func (r *replyBuffer) writeOwnedItem(item *ringkv.Item) {
	r.writeArray(4)
	r.writeItemFields(item)
	r.writeOwner(item)
}

// writeChange writes the key, and then the fields of writeItem.
func (r *replyBuffer) writeChange(item *ringkv.Item) {
	r.writeArray(4)
	r.writeString(item.Key)
	r.writeItemFields(item)
}

// writeOwnedChange writes the fields of writeChange, and then the owner or nil.
func (r *replyBuffer) writeOwnedChange(item *ringkv.Item) {
	r.writeArray(5)
	r.writeString(item.Key)
	r.writeItemFields(item)
	r.writeOwner(item)
}

func (r *replyBuffer) writeOwner(item *ringkv.Item) {
	if item.Owner == "" {
		r.writeNull()
	} else {
		r.writeString(item.Owner)
	}
}

func (r *replyBuffer) writeItemFields(item *ringkv.Item) {
	r.writeValue(item)
	r.writeString(item.Version.String())
	// Rounding up keeps the lag an upper bound.
	r.writeInteger(item.Lag.Microseconds() + min(item.Lag.Nanoseconds()%1000, 1))
}
