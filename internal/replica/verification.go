package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/replica/peer"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/wire"
)

// verification decides whether a starting node's disk is intact. A restored
// backup looks like a clean disk, so only witnesses can tell. Until they have,
// the node neither votes nor answers.
type verification struct {
	isConfirmedByController bool
}

// ConfirmDisk records that the controller knows no position that the log lacks.
func (r *Replica) ConfirmDisk() {
	r.verification.isConfirmedByController = true
	r.checkVerification()
}

// DistrustCopy makes the node pull, but neither vote nor answer, until AcceptCopy. Witnesses
// alone cannot clear a copied data directory: a power loss erases the last positions that they saw.
// Copies answer each other's pulls, so that a whole cluster can be moved. It must precede SetRing.
func (r *Replica) DistrustCopy() { r.node.IsCopy = true }

// AcceptCopy ends DistrustCopy.
func (r *Replica) AcceptCopy() {
	r.node.IsCopy = false
	r.engine.RestartPulls()
}

// ListMissingWitnesses returns, each once, the nodes that may hold a saved write that this
// voter lacks: those that have not confirmed its log or, once all have, that it has not drained.
func (r *Replica) ListMissingWitnesses() (ids []ring.NodeID) {
	for _, state := range r.node.Ranges {
		for _, neighbor := range state.OtherVoters {
			if !neighbor.HasConfirmedDisk || r.node.IsVerified && !r.engine.HasDrained(state, neighbor) {
				ids = append(ids, neighbor.ID)
			}
		}
		for _, id := range state.Previous {
			// An unfinished removal relies on this node for the writes that it saved with id.
			if state.IsVoter && !state.HasVoter(id) {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r *Replica) handleWitness(neighbor *peer.Peer, witness *wire.Witness) {
	if witness.DiskID == r.diskID && witness.Position != (record.Position{}) {
		if err := r.node.Store.CheckPosition(witness.Position); errors.Is(err, storage.ErrUnknownPosition) {
			r.config.Host.InvalidateDisk(fmt.Errorf("node %d saw entry %d of log epoch %x: %w",
				neighbor.ID, witness.Position.Entry, witness.Position.LogEpoch, err))
			return
		}
	}
	neighbor.HasConfirmedDisk = neighbor.IsUsable()
	r.checkVerification()
}

// checkVerification accepts a confirmation by all other voters, or by the controller
// and the voters that answered within half a RequestTimeout of the start.
func (r *Replica) checkVerification() {
	if r.node.IsVerified || r.node.Ring == nil {
		return
	}
	witnessCount, missingCount := 0, 0
	for _, neighbor := range r.node.Peers.List() {
		if neighbor.HasConfirmedDisk && r.engine.IsFollowing(neighbor) {
			witnessCount++
		} else if r.getRelation(neighbor) == peer.RelationVoter {
			missingCount++
		}
	}
	if r.verification.isConfirmedByController {
		r.node.IsVerified = missingCount == 0 || r.node.Loop.Now() >= r.startTime+r.config.RequestTimeout/2
	} else {
		r.node.IsVerified = missingCount == 0 && witnessCount > 0
	}
	if r.node.IsVerified {
		r.announceRing()
		r.engine.RestartPulls()
	}
}
