package record

import "encoding/binary"

// A conditional write stores a suffix with its value, which only other conditional writes read. The record is marked Compressed, and its stored bytes are:
//
//	0 | 1 if the value is compressed, or 0 | the value's stored bytes | the suffix | the suffix's length, in 2 little-endian bytes
//
// No S2 block has bytes after a length of 0. So the record needs no flag of its own, whoever copies it keeps the suffix, and
// a decoder that knows no suffix fails instead of returning one. journal/decisions/conditional-writes.md has the reasons.
const (
	// MaxSuffixBytes bounds what a suffix adds to a value's stored bytes.
	MaxSuffixBytes = 1 << 10

	suffixHeadBytes, suffixTailBytes = 2, 2
)

// NamelessWriter is the writer of a conditional write. It has no fence, and owns no key. Voters propose under the zero Writer.
var NamelessWriter = Writer{Epoch: 1}

// SetValueWithSuffix makes r hold value, which is compressed if mayCompress and that pays, and suffix.
func (r *Record) SetValueWithSuffix(value, suffix []byte, mayCompress bool) {
	copyBytes := func(source []byte) []byte {
		return append(make([]byte, suffixHeadBytes, suffixHeadBytes+len(source)+len(suffix)+suffixTailBytes), source...)
	}
	isCompressed := false
	if mayCompress {
		r.Value, isCompressed = CompressValueWith(value, copyBytes)
	} else {
		r.Value = copyBytes(value)
	}
	if isCompressed {
		r.Value[1] = 1
	}
	r.Value = binary.LittleEndian.AppendUint16(append(r.Value, suffix...), uint16(len(suffix)))
	r.Compressed, r.ValueLength, r.Checksum = true, uint32(len(r.Value)), ComputeChecksum(r.Value)
}

// cutSuffix returns stored without its suffix, and that suffix or nil. It sets h.Compressed to describe the result.
func (h *Header) cutSuffix(stored []byte) (value, suffix []byte) {
	if !h.Compressed || h.IsDelta() || len(stored) < suffixHeadBytes+suffixTailBytes || stored[0] != 0 || stored[1] > 1 {
		return stored, nil
	}
	end := len(stored) - suffixTailBytes
	start := end - int(binary.LittleEndian.Uint16(stored[end:]))
	// A compressed value is never empty, which also rules out a second suffix.
	if start < suffixHeadBytes || stored[1] == 1 && stored[suffixHeadBytes] == 0 {
		return stored, nil
	}
	h.Compressed = stored[1] == 1
	return stored[suffixHeadBytes:start:start], stored[start:end]
}

// GetSuffix returns the suffix of r, or nil if it has none.
func (r *Record) GetSuffix() []byte {
	if !r.Compressed {
		return nil
	}
	header := r.Header
	_, suffix := header.cutSuffix(r.Value)
	return suffix
}
