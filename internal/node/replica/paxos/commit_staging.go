package paxos

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A large commit is staged as one value, which is those of its members in order. Either all of them omit the anchors that they can, or none does.

func countValueBytes(proposed *wire.Proposal) (total int) {
	for member := range proposed.ListRecords {
		total += len(member.Value)
	}
	return total
}

func (v *Voter) needsCommitStaging(proposed *wire.Proposal) bool {
	return countValueBytes(proposed) > v.config.StageBytes
}

func joinValues(proposed *wire.Proposal) []byte {
	joined := make([]byte, 0, countValueBytes(proposed))
	for member := range proposed.ListRecords {
		joined = append(joined, member.Value...)
	}
	return joined
}

func omitValues(members []record.Record) []record.Record {
	members = slices.Clone(members)
	for index := range members {
		members[index].Value = nil
	}
	return members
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
