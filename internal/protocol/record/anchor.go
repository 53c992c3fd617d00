package record

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/delta"
)

// Anchor describes the first part of the stored bytes of a delta record: the stored bytes of an earlier value of the key,
// to which Header.Compressed applies. The rest is the delta from that value. So the record can be decoded by itself.
//
// The anchor's bytes may be omitted for a receiver that has them. For example, version 3.1 has a value of 1,000 bytes.
// Version 3.2 has a ValueLength of 1,020 and Anchor{3.1, 1000}, and a voter that holds 3.1 gets 20 bytes.
// journal/decisions/deltas.md has the reasons.
type Anchor struct {
	// Version identifies the record with which the writer first sent the anchor: as its whole value, or as its Anchor.
	Version Version
	// Length is zero in a record that is no delta.
	Length, Checksum uint32
}

// MinOmittedAnchorBytes is the size from which a record for a node omits its anchor. The node must then read the anchor
// from its disk, which costs more than receiving and writing a smaller one. Views get deltas of any size.
const MinOmittedAnchorBytes = 4 << 10

// MaxDeltaRecordFactor times the length of its value bounds the stored bytes of a writer's delta record:
// the anchor has at most 4/3 of that length, and the delta at most half of the anchor's.
const MaxDeltaRecordFactor = 2

// maxCheapExpansion bounds the bytes that IsDecodable decodes for each stored byte.
const maxCheapExpansion = 16

// IsDelta reports whether the stored bytes of h are an anchor and a delta.
func (h *Header) IsDelta() bool { return h.Anchor.Length != 0 }

// HasValidAnchor reports whether the Anchor of a delta record leaves a delta, and does not follow the record.
func (h *Header) HasValidAnchor() bool {
	return h.Anchor.Length > 0 && h.Anchor.Length < h.ValueLength && !h.Anchor.Version.IsZero() && h.Anchor.Version.Compare(h.Version) <= 0
}

// GetOfferedAnchor returns the Anchor whose bytes a holder of h has: h.Anchor for a delta record, or else the value itself.
func (h *Header) GetOfferedAnchor() Anchor {
	if h.IsDelta() {
		return h.Anchor
	}
	return Anchor{h.Version, h.ValueLength, h.Checksum}
}

// GetFollowedAnchor returns the version of the anchor of h if that was sent with an earlier record, and otherwise zero.
func (h *Header) GetFollowedAnchor() Version {
	if h.Anchor.Version == h.Version {
		return Version{}
	}
	return h.Anchor.Version
}

// GetOmittableBytes returns the length of the anchor of h if that was sent with an earlier record, and otherwise zero.
func (h *Header) GetOmittableBytes() int {
	if h.GetFollowedAnchor().IsZero() {
		return 0
	}
	return int(h.Anchor.Length)
}

// OmitsAnchor reports whether stored is only the delta of h.
func (h *Header) OmitsAnchor(stored []byte) bool {
	return h.IsDelta() && len(stored) == int(h.ValueLength-h.Anchor.Length)
}

// GetDelta returns the delta in stored, which may omit the anchor, or nil if there is none.
func (h *Header) GetDelta(stored []byte) []byte {
	switch {
	case h.OmitsAnchor(stored):
		return stored
	case h.IsDelta() && h.MatchesValueLength(stored):
		return stored[h.Anchor.Length:]
	}
	return nil
}

// ExtendChecksum returns the Header.Checksum of the bytes that have checksum, followed by data.
func ExtendChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// IsIntact reports whether stored, which may omit the anchor, has the lengths and checksums in h.
func (h *Header) IsIntact(stored []byte) bool {
	if h.OmitsAnchor(stored) {
		return ExtendChecksum(h.Anchor.Checksum, stored) == h.Checksum
	}
	return h.MatchesValueLength(stored) && ComputeChecksum(stored[:h.Anchor.Length]) == h.Anchor.Checksum &&
		ExtendChecksum(h.Anchor.Checksum, stored[h.Anchor.Length:]) == h.Checksum
}

// NeedsDecodingTest reports whether h is a delta record that IsDecodable cannot decode: stored omits the anchor, or stands for far more bytes.
func (h *Header) NeedsDecodingTest(stored []byte) bool {
	if !h.IsDelta() || !h.MatchesValueLength(stored) {
		return h.IsDelta()
	}
	// Decoding reports a length that is malformed.
	anchorLength, _ := GetValueLength(Header{Compressed: h.Compressed}, stored[:h.Anchor.Length])
	valueLength, _ := GetValueLength(*h, stored)
	return anchorLength+valueLength > maxCheapExpansion*len(stored)
}

// IsDecodableFrom reports whether DecompressValue accepts the two parts of the delta record h. It decodes them, since a delta has a checksum of its value.
func (h *Header) IsDecodableFrom(storedAnchor, storedDelta []byte) bool {
	length, err := GetValueLength(*h, storedDelta)
	if err != nil {
		return false
	}
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return WithValue(Header{Compressed: h.Compressed}, storedAnchor, func(anchor []byte) error { return delta.Apply(*buffer, anchor, storedDelta) }) == nil
}

// WithAnchor calls use with the value that the anchor of the delta record h holds, which is valid until use returns.
func (h *Header) WithAnchor(stored []byte, use func(anchor []byte) error) error {
	if !h.MatchesValueLength(stored) {
		return fmt.Errorf("decode version %v: got %d of its %d bytes", h.Version, len(stored), h.ValueLength)
	}
	return WithValue(Header{Version: h.Version, Compressed: h.Compressed}, stored[:h.Anchor.Length], use)
}

// ResolveDelta replaces the stored bytes of a delta record, and their description, by the result of CompressValue
// for its value. It leaves any other record as it is.
func (r *Record) ResolveDelta() error {
	if !r.IsDelta() {
		return nil
	}
	return WithValue(r.Header, r.Value, func(value []byte) error {
		r.Value, r.Compressed = CompressValue(value)
		r.Anchor, r.ValueLength, r.Checksum = Anchor{}, uint32(len(r.Value)), ComputeChecksum(r.Value)
		return nil
	})
}
