package cut

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Part is a run of slots with the nodes whose snapshots serve all of it: at least two voters of one epoch.
type Part struct {
	ring.Span
	Voters []ring.NodeID
	// HasChanges says that Voters list the keys that have changed since the archive's last cut. Otherwise the part needs a resync.
	HasChanges bool
	// IntentSlots has the sorted slots in which a voter's snapshot has an intent. Each must be read from one pair of voters: see pinnedPairs.
	IntentSlots []ring.Slot `json:",omitempty"`
}

// answer is what one voter has said about a range.
type answer struct {
	node ring.NodeID
	// invalidSlots is sorted.
	invalidSlots []ring.Slot
	hasChanges   bool
}

// rangeAnswers collects the answers for one epoch of a range.
type rangeAnswers struct {
	span        ring.Span
	answers     []answer
	intentSlots []ring.Slot
	// parts holds the slots that have a quorum, in order.
	parts []Part
}

func selectSlots(slots []ring.Slot, span ring.Span) []ring.Slot {
	return slices.DeleteFunc(slices.Clone(slots), func(slot ring.Slot) bool { return !span.Contains(slot) })
}

// addAnswer takes the reply of node, which lists the range with epoch.
func (r *rangeAnswers) addAnswer(node ring.NodeID, epoch uint64, reply *wire.SnapshotReply) {
	invalidSlots := selectSlots(reply.InvalidSlots, r.span)
	slices.Sort(invalidSlots)
	r.answers, r.parts = append(r.answers, answer{node, invalidSlots, slices.Contains(reply.TrackedEpochs, epoch)}), nil

	// Each invalid slot is a part of its own, so contention on two keys of a range does not rule out two of its voters.
	starts := []int{int(r.span.First), int(r.span.Last) + 1}
	for _, given := range r.answers {
		for _, slot := range given.invalidSlots {
			starts = append(starts, int(slot), int(slot)+1)
		}
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	for index, first := range starts[:len(starts)-1] {
		part := Part{Span: ring.Span{First: ring.Slot(first), Last: ring.Slot(starts[index+1] - 1)}, HasChanges: true}
		if part.Voters = r.listValidVoters(part.First, true); len(part.Voters) < ring.QuorumSize {
			part.Voters, part.HasChanges = r.listValidVoters(part.First, false), false
		}
		r.addPart(part)
	}
	r.intentSlots = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.intentSlots, selectSlots(reply.IntentSlots, r.span)))))
	for index := range r.parts {
		r.parts[index].IntentSlots = selectSlots(r.intentSlots, r.parts[index].Span)
	}
}

func (r *rangeAnswers) listValidVoters(slot ring.Slot, needsChanges bool) (voters []ring.NodeID) {
	for _, given := range r.answers {
		if _, isInvalid := slices.BinarySearch(given.invalidSlots, slot); !isInvalid && (given.hasChanges || !needsChanges) {
			voters = append(voters, given.node)
		}
	}
	return voters
}

// addPart joins added to the last part if two voters serve both. So the invalid slots of one voter leave a range in one part.
func (r *rangeAnswers) addPart(added Part) {
	if len(added.Voters) < ring.QuorumSize {
		return
	}
	if len(r.parts) > 0 {
		last := &r.parts[len(r.parts)-1]
		shared := slices.DeleteFunc(slices.Clone(last.Voters), func(id ring.NodeID) bool { return !slices.Contains(added.Voters, id) })
		if last.Last+1 == added.First && last.HasChanges == added.HasChanges && len(shared) >= ring.QuorumSize {
			last.Last, last.Voters = added.Last, shared
			return
		}
	}
	r.parts = append(r.parts, added)
}

// countSlots returns the number of slots that have a quorum, and of those that need no resync.
func (r *rangeAnswers) countSlots() (quorumCount, trackedCount int) {
	for _, part := range r.parts {
		if quorumCount += part.CountSlots(); part.HasChanges {
			trackedCount += part.CountSlots()
		}
	}
	return quorumCount, trackedCount
}
