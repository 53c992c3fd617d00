package writers

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A standby's progress is in the table, so that the entry which ends a follower's epoch also ends its updates and its right to promote.

// Standby is the part of the Table that a follower writes.
type Standby struct {
	Progress wire.StandbyProgress `json:"Progress"`
	// UpdateEpoch and UpdateNumber identify the last update.
	UpdateEpoch  uint64 `json:"UpdateEpoch"`
	UpdateNumber uint64 `json:"UpdateNumber"`
	// PromoterEpoch is the last epoch that has announced a promotion.
	PromoterEpoch uint64 `json:"PromoterEpoch,omitempty"`
	// Adoptions wait here until the promotion, since adoptionSweep would remove one whose records have yet to arrive.
	Adoptions record.Adoptions `json:"Adoptions,omitempty"`
	// Decided is what the leader's next placement decision merges into the ring.
	Decided ring.Standby `json:"Decided"`
}

// StandbyChange is a wire.ActionSaveStandby or, without an Update, a wire.ActionPromote.
type StandbyChange struct {
	Epoch  uint64              `json:"Epoch"`
	Update *wire.StandbyUpdate `json:"Update,omitempty"`
}

// DescribeStandby returns the answer to wire.ActionGetStandby.
func (t *Table) DescribeStandby() *wire.StandbyState {
	follower, exists := t.Writers.Find(record.StandbyWriterName)
	isOpen := exists && follower.isOpen()
	return &wire.StandbyState{Progress: t.Standby.Progress, HasFollower: isOpen, HasPromoter: isOpen && follower.Epoch == t.Standby.PromoterEpoch, IsPromoted: t.isPromoted()}
}

func (t *Table) isPromoted() bool { return t.standby.Merge(t.Standby.Decided).IsPromoted() }

// runStandbyCommand runs wire.ActionGetStandby, wire.ActionSaveStandby or wire.ActionPromote.
func (r *Registry) runStandbyCommand(command wire.Command, done replyFunc) {
	var change Change
	switch {
	case !r.Table.standby.IsFollowing && !r.Table.isPromoted():
		done(wire.NewFailure(wire.StatusInvalid, "cluster %d is no standby: form one with ringkv init --standby", r.Leader.GetRing().ClusterID))
		return
	case (command.Action == wire.ActionSaveStandby) != (command.StandbyUpdate != nil):
		done(wire.NewFailure(wire.StatusInvalid, "%s needs an update, and no other action takes one", wire.ActionSaveStandby))
		return
	case command.Action != wire.ActionGetStandby:
		change.Standby = &StandbyChange{Epoch: command.Writer.Epoch, Update: command.StandbyUpdate}
	}
	r.Leader.ProposeChange(change, func(reply wire.CommandReply) {
		switch {
		case reply.Status != wire.StatusOK || command.Action == wire.ActionSaveStandby:
		case r.Table.isPromoted() && r.Table.standby.IsFollowing:
			reply = wire.NewFailure(wire.StatusUnavailable, "waiting for the ring that ends the standby")
		default:
			reply.Standby, reply.Epoch = r.Table.DescribeStandby(), r.Table.Writers.Get(record.StandbyWriterName).Epoch
		}
		done(reply)
	})
}

// checkStandbyOpen returns the refusal of an open that the role of the cluster forbids, or nil.
func (t *Table) checkStandbyOpen(change *OpenChange) *wire.CommandReply {
	switch isFollower := change.Name == record.StandbyWriterName; {
	case isFollower && (!t.standby.IsFollowing || t.isPromoted() || change.IsRetirement):
		return new(wire.NewFailure(wire.StatusInvalid, "writer name %q is reserved for the follower of a standby", change.Name))
	case !isFollower && t.standby.IsFollowing && change.IsRetirement:
		return new(wire.NewFailure(wire.StatusInvalid, "the cluster is a standby: retire the name in its primary"))
	case !isFollower && t.standby.IsFollowing:
		return new(wire.NewFailure(wire.StatusStandby, "the cluster is a standby"))
	}
	return nil
}

func (t *Table) applyStandbyChange(change *StandbyChange) wire.CommandReply {
	follower, update := t.Writers.Get(record.StandbyWriterName), change.Update
	switch {
	case update == nil && t.isPromoted():
	case change.Epoch == 0 || change.Epoch != follower.Epoch || !follower.isOpen():
		return wire.NewFailure(wire.StatusFenced, "epoch %d of the follower has ended", change.Epoch)
	case update == nil && t.Standby.Progress.AppliedSequence == 0 && t.Standby.Progress.StartedSequence == 0:
		return wire.NewFailure(wire.StatusInvalid, "the standby has no cut yet: it needs an archive whose first copy is complete")
	case update == nil && !t.Standby.Progress.IsAtCut():
		return wire.NewFailure(wire.StatusInvalid, "the standby has only a part of cut %d, and needs its archive for the rest", t.Standby.Progress.StartedSequence)
	case update == nil:
		t.applyPromotion(change.Epoch)
	case update.AnnouncesPromotion:
		t.Standby.PromoterEpoch = change.Epoch
	case update.Progress.SourceFirstGeneration >= ring.MaxFirstGeneration:
		return wire.NewFailure(wire.StatusInvalid, "the primary descends from %d promotions, which is the limit: restore it into a new cluster", ring.MaxFirstGeneration/ring.GenerationStep)
	case change.Epoch > t.Standby.UpdateEpoch || update.Number > t.Standby.UpdateNumber:
		t.applyStandbyUpdate(change.Epoch, update)
	}
	return wire.CommandReply{IsDone: true}
}

func (t *Table) applyStandbyUpdate(epoch uint64, update *wire.StandbyUpdate) {
	standby := &t.Standby
	standby.Progress, standby.UpdateEpoch, standby.UpdateNumber = update.Progress, epoch, update.Number
	standby.Decided.FirstGeneration = update.Progress.SourceFirstGeneration + ring.GenerationStep
	if update.Adoptions != nil {
		standby.Adoptions = *update.Adoptions
	}
	for index, name := range slices.Concat(update.OwnerNames, update.RetiredNames) {
		added := Entry{Epoch: t.LastWriterEpoch + 1, State: wire.WriterClosed, ArePriorEpochsInactive: true}
		if index >= len(update.OwnerNames) {
			added = Entry{Epoch: added.Epoch, IsRetired: true}
		}
		current, exists := t.Writers.Find(name)
		if (!exists || added.IsRetired && !current.IsRetired) && name != record.StandbyWriterName && t.reserveWriterEntry(name, added) {
			t.LastWriterEpoch = added.Epoch
			t.setWriter(name, added)
		}
	}
}

// applyPromotion gives every name an epoch above the primary's epochs. So no process of the primary passes IfEpoch, and an adoption of a name covers all of its keys.
func (t *Table) applyPromotion(followerEpoch uint64) {
	standby := &t.Standby
	t.applyEpochEnd(Identity{Name: record.StandbyWriterName, Epoch: followerEpoch}, endByClose)
	// The rest of the group covers the epochs that the primary has issued after the cut.
	standby.Decided.EpochOffset = ring.GetNextGroupVersion(standby.Progress.SourceEpoch, 1)
	t.LastWriterEpoch += standby.Decided.EpochOffset
	for name, current := range t.Writers.All() {
		if current := current; name != record.StandbyWriterName {
			t.LastWriterEpoch++
			current.Epoch = t.LastWriterEpoch
			t.setWriter(name, current)
		}
	}
	t.Adoptions = slices.SortedStableFunc(slices.Values(standby.Adoptions), func(first, second record.Adoption) int { return cmp.Compare(first.LastEpoch, second.LastEpoch) })
	standby.Adoptions = nil
}
