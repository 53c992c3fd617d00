package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/replica/peer"
	"github.com/helmsgate/ringkv/internal/replica/role"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A restored backup looks like an intact disk, so a node distrusts its disk at every start. Each range in which it votes
// goes through the values of role.Trust:
//
//  1. Witnesses compare the last position that they saw in this node's log. That exposes any rollback but the shortest.
//  2. The node fully pulls the other voters, and one that a removal or swap takes out. That returns the writes whose positions they had not stored before their own crash.
//
// With all three voters present, this is exact. Otherwise the controller stands in for the absent ones.
// journal/old-disks.md has the reasons.

// verification is the controller's part in that decision.
type verification struct {
	isConfirmedByController bool
	confirmedAt             time.Duration
}

// ConfirmDisk records that the adopted ring is current, and that the controller knows no position that the log lacks.
func (r *Replica) ConfirmDisk() {
	r.verification = verification{isConfirmedByController: true, confirmedAt: r.node.Loop.Now()}
	r.markActive()
	r.checkVerification()
}

func (r *Replica) handleWitness(neighbor *peer.Peer, witness *wire.Witness) {
	if witness.DiskID == r.diskID && witness.Position != (record.Position{}) {
		if err := r.node.Store.CheckPosition(witness.Position); errors.Is(err, storage.ErrUnknownPosition) {
			r.config.Host.InvalidateDisk(fmt.Errorf("node %d saw entry %d of log epoch %x: %w",
				neighbor.ID, witness.Position.Entry, witness.Position.LogEpoch, err))
			return
		}
		neighbor.Link.HasVerifiedPosition = true
	}
	neighbor.HasConfirmedDisk = neighbor.IsUsable()
	r.checkVerification()
}

// inheritTrust trusts a new voter range if this process has voted in, or copied, each of its slots.
func (r *Replica) inheritTrust(state *role.Range, previousRanges []*role.Range) {
	slotCount := 0
	for _, previous := range previousRanges {
		// Under an outdated ring, a copy may come from an outdated source.
		hasCopied := !previous.IsVoter && r.verification.isConfirmedByController && r.engine.GetProgress(previous).IsCaughtUp
		if previous.Trust == role.TrustFull || hasCopied {
			slotCount += previous.CountSharedSlots(state.Span)
		}
	}
	if slotCount == state.CountSlots() {
		state.Trust = role.TrustFull
	}
}

// checkVerification raises the trust of each range as far as the evidence allows.
func (r *Replica) checkVerification() {
	hasChanged := false
	for _, state := range r.node.Ranges {
		if state.IsVoter && state.Trust == role.TrustNone && r.hasEnoughWitnesses(state) {
			state.Trust, hasChanged = role.TrustWitnessed, true
		}
		if state.IsVoter && state.Trust == role.TrustWitnessed && r.hasRestoredWrites(state) {
			state.Trust, hasChanged = role.TrustFull, true
			r.engine.EndRestoration(state)
			r.engine.RequestPulls(state)
		}
		if state.IsOutgoing && state.Trust == role.TrustNone && r.maySkipAbsentVoters() {
			// A removal may be undone, and its outgoing voter must then restore its own writes.
			if state.Trust, hasChanged = role.TrustFull, true; state.IsRemoving() {
				state.Trust = role.TrustWitnessed
			}
		}
		if state.IsIncoming && r.engine.HasPulledPrevious(state) {
			state.IsIncoming, hasChanged = false, true
			r.engine.RequestPulls(state)
		}
	}
	if hasChanged {
		r.announceRing()
		r.engine.RestartPulls()
	}
}

// maySkipAbsentVoters reports whether the controller has confirmed the disk, and every running neighbor has had time to object.
func (r *Replica) maySkipAbsentVoters() bool {
	return r.verification.isConfirmedByController && r.node.Loop.Now() >= r.verification.confirmedAt+r.config.RequestTimeout/2
}

func (r *Replica) hasEnoughWitnesses(state *role.Range) bool {
	hasAllVoters := !slices.ContainsFunc(state.OtherVoters, func(neighbor *peer.Peer) bool { return !neighbor.HasConfirmedDisk })
	// With two voters, this node alone could have been the source of later ones, and the other voter would not know.
	isRingCurrent := len(state.Previous) == 0 && (len(state.Voters) == ring.ReplicaCount || r.verification.isConfirmedByController)
	return hasAllVoters && isRingCurrent || r.maySkipAbsentVoters()
}

// hasRestoredWrites reports whether the node has fully pulled every connected node with which it may have saved a write of state.
// One that refuses has yet to get the ring or to verify its own disk, and is awaited.
func (r *Replica) hasRestoredWrites(state *role.Range) bool {
	// A removal ends within its epoch.
	holders := slices.DeleteFunc(r.engine.ListSources(state), func(source *peer.Peer) bool {
		return !state.HasVoter(source.ID) && source.ID != state.FindOutgoing()
	})
	// A full node cannot finish a full pull. If another is full too, only their votes for deletes can free space.
	isVoteNeeded := state.IsFull() && slices.ContainsFunc(holders, mayBeFull)
	return !slices.ContainsFunc(holders, func(holder *peer.Peer) bool {
		// A node of format version 2 has no role in a range from which it is being removed.
		canServe := holder.IsUsable() && (!state.IsRemoving() || state.HasVoter(holder.ID) || holder.Link.GetFormatVersion() >= wire.FormatVersion3)
		return !r.engine.IsRestored(state, holder) && (!r.maySkipAbsentVoters() || canServe && !isVoteNeeded)
	})
}

// mayBeFull counts a node of format version 2, which does not report its space.
func mayBeFull(neighbor *peer.Peer) bool {
	space := neighbor.GetSpace()
	return neighbor.IsUsable() && (space.IsDiskFull || space.IsIndexFull || neighbor.Link.GetFormatVersion() < wire.FormatVersion3)
}
