package paxos

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A large commit is staged as one value, which is those of its members in order.

func countValueBytes(proposed *wire.Proposal) (total int) {
	for member := range proposed.ListRecords {
		total += int(member.ValueLength)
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
	} else if len(staged) == countValueBytes(received) {
		for member := range received.ListRecords {
			member.Value, staged = staged[:member.ValueLength], staged[member.ValueLength:]
		}
	}
}
