package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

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
	// deadline ends the wait for neighbors that do not answer.
	deadline time.Duration
}

// ConfirmDisk records that the controller knows no position that the log lacks.
func (r *Replica) ConfirmDisk() {
	r.verification.isConfirmedByController = true
	r.checkVerification()
}

// ListMissingWitnesses returns the other voters of this node's ranges that have not
// confirmed its log, each once.
func (r *Replica) ListMissingWitnesses() (ids []ring.NodeID) {
	for _, neighbor := range r.peers {
		if !neighbor.hasConfirmedDisk && slices.ContainsFunc(neighbor.streams, func(s *stream) bool { return s.state.isVoter }) {
			ids = append(ids, neighbor.id)
		}
	}
	return ids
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
// and the voters that answered before the deadline.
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
		r.verification.isVerified = missingCount == 0 || r.loop.Now() >= r.verification.deadline
	} else {
		r.verification.isVerified = missingCount == 0 && witnessCount > 0
	}
	if r.verification.isVerified {
		r.announceRing()
		r.restartPulls()
	}
}
