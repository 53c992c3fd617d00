package resp

import (
	"errors"
	"fmt"

	"github.com/tidwall/redcon"

	"github.com/helmsgate/ringkv"
)

// FlushBytes is the size at which buffered replies are sent without waiting for more.
const FlushBytes = 64 << 10

// CodedError is an error whose text starts with its own RESP error code.
type CodedError string

func (e CodedError) Error() string { return string(e) }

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
	{ringkv.ErrConflict, "CONFLICT"},
	{ringkv.ErrInboxFull, "OVERLOADED"},
	{ringkv.ErrFenced, "FENCED"},
	{ringkv.ErrOverloaded, "OVERLOADED"},
	{ringkv.ErrViewFull, "OVERLOADED"},
	{ringkv.ErrUnavailable, "UNAVAILABLE"},
}

// Buffer encodes replies. RESP3 differs from RESP2 only in its null and its map.
type Buffer struct {
	Bytes   []byte
	IsRESP3 bool
	// WriteLargeValue, if set, must consume Bytes, and then value, which is at least FlushBytes long.
	WriteLargeValue func(value []byte)
}

// Reset empties the buffer, and frees one that a large reply has grown.
func (r *Buffer) Reset() {
	if r.Bytes = r.Bytes[:0]; cap(r.Bytes) > 4*FlushBytes {
		r.Bytes = nil
	}
}

func (r *Buffer) WriteOK()                { r.Bytes = redcon.AppendOK(r.Bytes) }
func (r *Buffer) WriteStatus(text string) { r.Bytes = redcon.AppendString(r.Bytes, text) }
func (r *Buffer) WriteString(text string) { r.Bytes = redcon.AppendBulkString(r.Bytes, text) }
func (r *Buffer) WriteInteger(n int64)    { r.Bytes = redcon.AppendInt(r.Bytes, n) }
func (r *Buffer) WriteArray(length int)   { r.Bytes = redcon.AppendArray(r.Bytes, length) }

func (r *Buffer) WriteBytes(value []byte) {
	if len(value) < FlushBytes || r.WriteLargeValue == nil {
		r.Bytes = redcon.AppendBulk(r.Bytes, value)
		return
	}
	r.Bytes = fmt.Appendf(r.Bytes, "$%d\r\n", len(value))
	r.WriteLargeValue(value)
	r.Bytes = append(r.Bytes, "\r\n"...)
}

// WriteFlag writes the integer 1 or 0.
func (r *Buffer) WriteFlag(isSet bool) {
	if isSet {
		r.WriteInteger(1)
	} else {
		r.WriteInteger(0)
	}
}

func (r *Buffer) WriteMap(pairCount int) {
	if !r.IsRESP3 {
		r.WriteArray(2 * pairCount)
		return
	}
	start := len(r.Bytes)
	r.WriteArray(pairCount)
	r.Bytes[start] = '%'
}

func (r *Buffer) WriteNull() {
	if r.IsRESP3 {
		r.Bytes = append(r.Bytes, "_\r\n"...)
	} else {
		r.Bytes = redcon.AppendNull(r.Bytes)
	}
}

func (r *Buffer) WriteError(err error) {
	if coded, isCoded := errors.AsType[CodedError](err); isCoded {
		r.Bytes = redcon.AppendError(r.Bytes, coded.Error())
		return
	}
	code := "ERR"
	for _, candidate := range errorCodes {
		if errors.Is(err, candidate.err) {
			code = candidate.code
			break
		}
	}
	r.Bytes = redcon.AppendError(r.Bytes, code+" "+err.Error())
}

func (r *Buffer) WriteValue(item *ringkv.Item) {
	if item.Found {
		r.WriteBytes(item.Value)
	} else {
		r.WriteNull()
	}
}

// WriteItem writes [value or nil, version, lag in microseconds].
func (r *Buffer) WriteItem(item *ringkv.Item) {
	r.WriteArray(3)
	r.writeItemFields(item)
}

// WriteOwnedItem writes the fields of WriteItem, and then the owner or nil.
func (r *Buffer) WriteOwnedItem(item *ringkv.Item) {
	r.WriteArray(4)
	r.writeItemFields(item)
	r.writeOwner(item)
}

// WriteChange writes the key, and then the fields of WriteItem.
func (r *Buffer) WriteChange(item *ringkv.Item) {
	r.WriteArray(4)
	r.WriteString(item.Key)
	r.writeItemFields(item)
}

// WriteOwnedChange writes the fields of WriteChange, and then the owner or nil.
func (r *Buffer) WriteOwnedChange(item *ringkv.Item) {
	r.WriteArray(5)
	r.WriteString(item.Key)
	r.writeItemFields(item)
	r.writeOwner(item)
}

func (r *Buffer) writeOwner(item *ringkv.Item) {
	if item.Owner == "" {
		r.WriteNull()
	} else {
		r.WriteString(item.Owner)
	}
}

func (r *Buffer) writeItemFields(item *ringkv.Item) {
	r.WriteValue(item)
	r.WriteString(item.Version.String())
	// Rounding up keeps the lag an upper bound.
	r.WriteInteger(item.Lag.Microseconds() + min(item.Lag.Nanoseconds()%1000, 1))
}
