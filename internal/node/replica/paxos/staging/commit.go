package staging

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A large commit is staged as one value, which joins the values of its members in order. Either all of them omit the anchors that they can, or none does.
// For example, members of 40 and 50 KiB are one stage of 90 KiB, which a voter splits by the lengths in their headers.

func countValueBytes(proposed *wire.Proposal) (total int) {
	for member := range proposed.ListRecords {
		total += len(member.Value)
	}
	return total
}

// NeedsCommitStaging reports whether the values of proposed together travel on a bulk stream.
func (s *Stager) NeedsCommitStaging(proposed *wire.Proposal) bool {
	return s.NeedsStaging(countValueBytes(proposed))
}

// JoinValues returns the value by which the commit proposed is staged.
func JoinValues(proposed *wire.Proposal) []byte {
	joined := make([]byte, 0, countValueBytes(proposed))
	for member := range proposed.ListRecords {
		joined = append(joined, member.Value...)
	}
	return joined
}

// splitValues gives the records of received their parts of a staged value, or none if its length is wrong.
func splitValues(received *wire.Proposal, staged []byte) {
	if len(received.Members) == 0 {
		received.Record.Value = staged
		return
	}
	wholeBytes, omittableBytes := 0, 0
	for member := range received.ListRecords {
		wholeBytes, omittableBytes = wholeBytes+int(member.ValueLength), omittableBytes+member.GetOmittableBytes()
	}
	omitsAnchors := len(staged) != wholeBytes
	if omitsAnchors && len(staged) != wholeBytes-omittableBytes {
		return
	}
	for member := range received.ListRecords {
		length := int(member.ValueLength)
		if omitsAnchors {
			length -= member.GetOmittableBytes()
		}
		member.Value, staged = staged[:length], staged[length:]
	}
}
