package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/wire"
)

// verification decides whether a starting node's disk is intact. A restored
// backup looks like a clean disk, so only witnesses can tell. Until they have,
// the node neither votes nor answers.
type verification struct {
	isVerified              bool
	isConfirmedByController bool
	// isCopy is set from DistrustCopy until AcceptCopy.
	isCopy bool
}

// ConfirmDisk records that the controller knows no position that the log lacks.
func (r *Replica) ConfirmDisk() {
	r.verification.isConfirmedByController = true
	r.checkVerification()
}

// DistrustCopy makes the node pull, but neither vote nor answer, until AcceptCopy. Witnesses
// alone cannot clear a copied data directory: a power loss erases the last positions that they saw.
// Copies answer each other's pulls, so that a whole cluster can be moved. It must precede SetRing.
func (r *Replica) DistrustCopy() { r.verification.isCopy = true }

// AcceptCopy ends DistrustCopy.
func (r *Replica) AcceptCopy() {
	r.verification.isCopy = false
	r.restartPulls()
}

// ListMissingWitnesses returns, each once, the nodes that may hold a saved write that this
// voter lacks: those that have not confirmed its log or, once all have, that it has not drained.
func (r *Replica) ListMissingWitnesses() (ids []ring.NodeID) {
	for _, state := range r.ranges {
		for _, s := range state.streams {
			if state.isVoter && (!s.peer.hasConfirmedDisk || r.verification.isVerified && s.drained.time == 0) {
				ids = append(ids, s.peer.id)
			}
		}
		for _, id := range state.Previous {
			// An unfinished removal relies on this node for the writes that it saved with id.
			if state.isVoter && !state.HasVoter(id) {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r *Replica) handleWitness(neighbor *peer, witness *wire.Witness) {
	if witness.DiskID == r.diskID && witness.Position != (record.Position{}) {
		if err := r.store.CheckPosition(witness.Position); errors.Is(err, storage.ErrUnknownPosition) {
			r.host.InvalidateDisk(fmt.Errorf("node %d saw entry %d of log epoch %x: %w",
				neighbor.id, witness.Position.Entry, witness.Position.LogEpoch, err))
			return
		}
	}
	neighbor.hasConfirmedDisk = r.isUsable(neighbor)
	r.checkVerification()
}

// checkVerification accepts the word of all other voters, or of the controller
// and the voters that answered within half a RequestTimeout of the start.
func (r *Replica) checkVerification() {
	if r.verification.isVerified || r.ring == nil {
		return
	}
	witnessCount, missingCount := 0, 0
	for _, state := range r.ranges {
		for _, s := range state.streams {
			if s.peer.hasConfirmedDisk {
				witnessCount++
			} else if state.isVoter {
				missingCount++
			}
		}
	}
	if r.verification.isConfirmedByController {
		r.verification.isVerified = missingCount == 0 || r.loop.Now() >= r.startTime+r.config.RequestTimeout/2
	} else {
		r.verification.isVerified = missingCount == 0 && witnessCount > 0
	}
	if r.verification.isVerified {
		r.announceRing()
		r.restartPulls()
	}
}
