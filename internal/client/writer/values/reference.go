package values

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// anchorState is what the operations with one anchor share.
type anchorState struct {
	// version is the record.Anchor.Version of their records, or zero before the first. Only the loop uses it.
	version record.Version
}

// AnchorReference is zero unless stored bytes are an anchor, or start with one. Only the loop calls its methods.
type AnchorReference struct {
	state *anchorState
	// length is zero in the anchor itself.
	length uint32
}

// DescribeAnchor returns the record.Anchor, without a version, of a record with stored.
func (r AnchorReference) DescribeAnchor(stored []byte) record.Anchor {
	if r.state == nil {
		return record.Anchor{}
	}
	return record.Anchor{Length: r.length, Checksum: record.ComputeChecksum(stored[:r.length])}
}

// AssignVersion follows each new version of sent. The first record of a generation that has an
// anchor's bytes carries them. For example, puts 1 and 2 coalesce, and only 2 is sent, as a delta from 1: it carries
// the anchor, under its own version. Put 3 then names that version, and omits the anchor.
func (r AnchorReference) AssignVersion(sent *record.Record) {
	if r.state == nil {
		return
	}
	if r.state.version.Generation != sent.Version.Generation {
		r.state.version = sent.Version
	}
	if sent.IsDelta() {
		sent.Anchor.Version = r.state.version
	}
}

// GetOmittableBytes returns how many of the stored bytes a record of generation need not carry.
func (r AnchorReference) GetOmittableBytes(generation uint64) int {
	if r.state != nil && r.state.version.Generation == generation {
		return int(r.length)
	}
	return 0
}
