package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A restored backup looks like an intact disk, so a node distrusts its disk at every start. Each range in which it votes
// goes through the values of role.Trust:
//
//  1. Witnesses compare the last position that they saw in this node's log. That exposes a disk that could revive purged keys.
//  2. The node fully pulls every holder: each node with which it may have saved a write that the others lack. A holder that
//     it cannot reach is pulled through a third voter (relay.go), or else awaited.
//
// No position stands in for a holder, since others learn of a position only after the write is acknowledged.
// journal/bugs/replication/old-disk-votes.md has the reasons.

// verification is the part of that decision that belongs to no range.
type verification struct {
	isConfirmedByController bool
	confirmedAt             time.Duration
	nextRelay               time.Duration
	isWaitLogged            bool
	// skipsDiskVerification is set by TrustDisk.
	skipsDiskVerification bool
	// lastOwnEpoch is the last range epoch that the disk had stored before it lacked the controller's confirmation.
	// In a later epoch, the node may have been removed and promoted again, and only the controller has its position from then.
	lastOwnEpoch uint64
}

// lastOwnEpochMetadataName holds verification.lastOwnEpoch until the confirmation, since the stored ring changes meanwhile.
const lastOwnEpochMetadataName = "replica/last-own-epoch"

// loadLastOwnEpoch follows the first ring of the process.
func (r *Replica) loadLastOwnEpoch() {
	if stored := r.node.Store.GetMetadata(lastOwnEpochMetadataName); len(stored) == 8 {
		r.verification.lastOwnEpoch = binary.BigEndian.Uint64(stored)
		return
	}
	for _, current := range r.node.Ring.Ranges {
		r.verification.lastOwnEpoch = max(r.verification.lastOwnEpoch, current.Epoch)
	}
	if !r.verification.isConfirmedByController {
		r.node.Store.PutMetadata(lastOwnEpochMetadataName, binary.BigEndian.AppendUint64(nil, r.verification.lastOwnEpoch))
	}
}

// ConfirmDisk records that the adopted ring is current, and that the controller knows no position that the log lacks.
func (r *Replica) ConfirmDisk() {
	r.verification.isConfirmedByController, r.verification.confirmedAt = true, r.node.Loop.Now()
	r.node.Store.DeleteMetadata(lastOwnEpochMetadataName)
	r.markActive()
	r.checkVerification()
}

// TrustDisk records the operator's statement that the disk was not restored from a copy. The process then
// votes without pulling the holders of its writes that are absent, or for which it has no space.
func (r *Replica) TrustDisk() {
	r.verification.skipsDiskVerification = true
	r.markActive()
	r.checkVerification()
}

func (r *Replica) handleWitness(neighbor *peer.Peer, witness *wire.Witness) {
	if !r.checkWitness(neighbor, witness) {
		return
	}
	if witness.DiskID == r.diskID && witness.Position != (record.Position{}) {
		neighbor.Link.HasVerifiedPosition = true
	}
	neighbor.HasConfirmedDisk, neighbor.Link.HasCheckedWitness = neighbor.IsUsable(), true
	r.checkVerification()
	r.engine.RestartPulls()
}

// checkWitness reports whether the log has the position that neighbor saw in it. Otherwise it invalidates the disk.
func (r *Replica) checkWitness(neighbor *peer.Peer, witness *wire.Witness) bool {
	err := r.node.Store.CheckPosition(witness.Position)
	if witness.DiskID == r.diskID && errors.Is(err, storage.ErrUnknownPosition) {
		r.config.Host.InvalidateDisk(fmt.Errorf("node %d saw entry %d of log epoch %x: %w",
			neighbor.ID, witness.Position.Entry, witness.Position.LogEpoch, err))
		return false
	}
	return true
}

// inheritTrust trusts a new voter range if this process has voted in, or copied, each of its slots.
// Otherwise it keeps the holders that the process has pulled for each of them.
func (r *Replica) inheritTrust(state *role.Range, previousRanges []*role.Range) {
	isTrusted := func(previous *role.Range) bool {
		// Under an outdated ring, a copy may come from an outdated source.
		hasCopied := !previous.IsVoter && r.verification.isConfirmedByController && r.engine.GetProgress(previous).WasCaughtUp
		return previous.Trust == role.TrustFull || hasCopied
	}
	isCovered := func(isIncluded func(*role.Range) bool) bool {
		slotCount := 0
		for _, previous := range previousRanges {
			if isIncluded(previous) {
				slotCount += previous.CountSharedSlots(state.Span)
			}
		}
		return slotCount == state.CountSlots()
	}
	if isCovered(isTrusted) {
		state.Trust = role.TrustFull
		return
	}
	holders := state.ListHolders()
	// A holder that left the range unpulled may have passed a write to one that was pulled before.
	hasUnpulledFormerHolder := func(previous *role.Range) bool {
		return slices.ContainsFunc(previous.ListHolders(), func(id ring.NodeID) bool {
			return !slices.Contains(holders, id) && !slices.Contains(previous.PulledHolders, id)
		})
	}
	for _, id := range holders {
		if isCovered(func(previous *role.Range) bool {
			return isTrusted(previous) || slices.Contains(previous.PulledHolders, id) && !hasUnpulledFormerHolder(previous)
		}) {
			state.PulledHolders = append(state.PulledHolders, id)
		}
	}
}

// checkVerification raises the trust of each range as far as the evidence allows.
func (r *Replica) checkVerification() {
	hasChanged := false
	for _, state := range r.node.Ranges {
		if (state.IsVoter || state.IsOutgoing) && state.Trust == role.TrustNone && r.hasEnoughWitnesses(state) {
			state.Trust, hasChanged = role.TrustWitnessed, true
		}
		if state.IsVoter && state.Trust == role.TrustWitnessed && r.hasRestoredWrites(state) && r.isEpochCurrent(state) {
			state.Trust, hasChanged = role.TrustFull, true
			r.engine.EndRestoration(state)
			r.engine.RequestPulls(state)
		}
		// An outgoing voter pulls nothing, so it counts for the incoming one only in place of a lost disk, or by the override.
		if state.IsOutgoing && state.IsSwapping() && state.Trust == role.TrustWitnessed &&
			(r.isWaitOverridden() || slices.ContainsFunc(state.Previous, r.hasLostDisk)) {
			state.Trust, hasChanged = role.TrustFull, true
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

// maySkipAbsentWitnesses reports whether the controller has confirmed the disk, and every running neighbor has had time to object.
func (r *Replica) maySkipAbsentWitnesses() bool {
	return r.verification.isConfirmedByController && r.node.Loop.Now() >= r.verification.confirmedAt+r.config.RequestTimeout/2
}

func (r *Replica) isWaitOverridden() bool {
	return r.verification.skipsDiskVerification && r.maySkipAbsentWitnesses()
}

func (r *Replica) hasEnoughWitnesses(state *role.Range) bool {
	holders := state.ListHolders()
	hasAllHolders := !slices.ContainsFunc(holders, func(id ring.NodeID) bool { return !r.node.Peers.FindOrCreate(id).HasConfirmedDisk })
	needsController := len(holders) < ring.QuorumSize || state.Epoch > r.verification.lastOwnEpoch
	return hasAllHolders && (!needsController || r.verification.isConfirmedByController) || r.maySkipAbsentWitnesses()
}

// isEpochCurrent reports whether no earlier process of this node can have voted in an epoch above state.Epoch.
// With two voters, this node alone could have been the source of later ones, and the other voter would not know.
func (r *Replica) isEpochCurrent(state *role.Range) bool {
	return r.verification.isConfirmedByController || len(state.Previous) == 0 && len(state.Voters) == ring.ReplicaCount
}

// hasRestoredWrites updates state.PulledHolders, and reports whether the node awaits no further holder.
func (r *Replica) hasRestoredWrites(state *role.Range) bool {
	isRestored := true
	for _, holder := range r.listAwaitedHolders(state) {
		if r.hasLostDisk(holder.ID) || r.engine.IsRestored(state, holder) {
			state.PulledHolders = append(state.PulledHolders, holder.ID)
		} else if !r.isWaitOverridden() || holder.IsReachable() && !state.IsFull() {
			isRestored = false
		}
	}
	return isRestored
}

// hasLostDisk reports whether a recovery has retired the disk of node id. That the node has given up its disk does not count:
// a corrupt directory may still hold the only other copy of a write, and an outdated one may be a copy of an intact one.
func (r *Replica) hasLostDisk(id ring.NodeID) bool {
	return r.node.Ring.IsAdmitted(id, ring.RetiredDiskID) && r.maySkipAbsentWitnesses()
}

// isAbsent also holds for a holder that sends a hello with each dial, and receives nothing.
func isAbsent(holder *peer.Peer) bool { return !holder.IsReachable() || !holder.Link.HasCheckedWitness }

// listAwaitedHolders returns the holders of state that this process has yet to pull.
func (r *Replica) listAwaitedHolders(state *role.Range) (awaited []*peer.Peer) {
	for _, id := range state.ListHolders() {
		if !slices.Contains(state.PulledHolders, id) {
			awaited = append(awaited, r.node.Peers.FindOrCreate(id))
		}
	}
	return awaited
}

// ListDiskWaits returns the ranges in which the node counts toward no quorum, because it does not trust its disk.
func (r *Replica) ListDiskWaits() (waits []wire.DiskWait) {
	for _, state := range r.node.Ranges {
		if state.Trust == role.TrustFull || !state.IsVoter && (!state.IsOutgoing || !state.IsSwapping()) {
			continue
		}
		wait := wire.DiskWait{Epoch: state.Epoch}
		// Until then, a running holder may still be connecting.
		if r.maySkipAbsentWitnesses() {
			wait.NeedsSpace = state.IsVoter && state.IsFull()
			for _, holder := range r.listAwaitedHolders(state) {
				if isAbsent(holder) && (state.IsVoter || slices.Contains(state.Previous, holder.ID)) {
					wait.AbsentNodes = append(wait.AbsentNodes, holder.ID)
				}
			}
		}
		waits = append(waits, wait)
	}
	return waits
}

// logDiskWait logs, once, the first wait for an absent holder or for space.
func (r *Replica) logDiskWait() {
	for _, wait := range r.ListDiskWaits() {
		if !r.verification.isWaitLogged && (len(wait.AbsentNodes) > 0 || wait.NeedsSpace) {
			r.verification.isWaitLogged = true
			r.config.Logger.Warn("waiting to fetch the writes that the data directory may lack: start the absent nodes, or free space; "+
				"if that is impossible, see ringkv status",
				"absent_nodes", wait.AbsentNodes, "needs_space", wait.NeedsSpace)
		}
	}
}
