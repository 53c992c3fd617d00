package writers

import (
	"cmp"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Every cluster starts its keys at generation 1, and its writers at epoch 1. So before it imports the keys of another, it skips a distance
// in both. That is random, since a backup does not say how far its source has skipped.

const (
	// minImportSkip gives a skip 2^36 possible distances, so a given version of the source matches with a probability of at most 2^-36.
	minImportSkip = 1 << 36
	// epochSkipShift makes the distance of the epochs span thousands of their groups.
	epochSkipShift = 8
)

// Skips is what the Table keeps of wire.ActionSkipVersions, beside Standby.Decided.
type Skips struct {
	LastClusterID uint64 `json:"LastClusterID"`
	// FirstEpoch is the first epoch that was skipped.
	FirstEpoch uint64 `json:"FirstEpoch"`
}

// SkipChange is a wire.ActionSkipVersions.
type SkipChange struct {
	ClusterID    uint64 `json:"ClusterID"`
	RandomNumber uint64 `json:"RandomNumber"`
}

// skipVersions runs wire.ActionSkipVersions.
func (r *Registry) skipVersions(command wire.Command, done replyFunc) {
	if r.Table.formatVersion < wire.FormatVersion6 {
		done(wire.NewFailure(wire.StatusInvalid, "the keys of another cluster need every node to run 0.6 or later"))
		return
	}
	change := &SkipChange{ClusterID: command.ClusterID, RandomNumber: r.Loop.Random().Uint64()}
	r.Leader.ProposeChange(Change{Skip: change}, func(reply wire.CommandReply) {
		if current := r.Table.standby; reply.Status == wire.StatusOK && current.Merge(r.Table.Standby.Decided) != current {
			reply = wire.NewFailure(wire.StatusUnavailable, "waiting for the ring with the new generations")
		}
		reply.Epoch = r.Table.standby.EpochOffset
		done(reply)
	})
}

func (t *Table) applySkip(change *SkipChange) wire.CommandReply {
	decided := t.standby.Merge(t.Standby.Decided)
	switch {
	case t.standby.IsFollowing:
		return wire.NewFailure(wire.StatusInvalid, "the cluster is a standby")
	case t.Skips.FirstEpoch != 0 && change.ClusterID == t.Skips.LastClusterID:
	default:
		distance, err := decided.DrawImportDistance(minImportSkip, change.RandomNumber)
		if err != nil {
			return wire.NewFailure(wire.StatusInvalid, "%v", err)
		}
		epochDistance := distance << epochSkipShift
		if decided.EpochOffset == 0 {
			epochDistance++ // Only a promotion makes the offset even.
		}
		t.Skips = Skips{LastClusterID: change.ClusterID, FirstEpoch: cmp.Or(t.Skips.FirstEpoch, t.LastWriterEpoch+1)}
		t.Standby.Decided.FirstGeneration, t.Standby.Decided.EpochOffset = decided.FirstGeneration+distance, decided.EpochOffset+epochDistance
		t.LastWriterEpoch += epochDistance
	}
	return wire.CommandReply{IsDone: true}
}
