package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// exclusions lets two replicas of three restart while the third, C, is dead.
//
// A restarted replica A must rule out that its lost writes formed a majority with C. No failure of a connection proves that. So A
// and its partner B agree beforehand to ignore the Raft messages of C, and neither stops until the other has durably withdrawn.
// While B keeps the exclusion that A finds on its own disk, no later state of A has worked with C, and B attests in its place.
//
// A also stops if B's node runs without its replica, of which B's disk has no record. So a restarted B attests only once A has taken part in Raft again.
//
// C then returns only with the help of both, so they exclude it only if it seems dead or has lost its ranges.
// journal/bug-refused-connection.md has the reasons.
type exclusions struct {
	replica *raftReplica
	// known has the newest state of each replica, which all pass on. This replica's own is durable.
	known map[uint64]wire.Exclusion
	// unconfirmed is the exclusion that was in force on the disk at the start, until it is published in known.
	unconfirmed storedExclusion
	// changedAt is the last change of the stored state, and followingAt the last check at which this replica was no leader.
	changedAt, followingAt time.Duration
}

// storedExclusion is a replica's own state.
type storedExclusion struct {
	wire.Exclusion
	PartnerID uint64 `json:"PartnerID"`
}

func newExclusions(replica *raftReplica) *exclusions {
	now := replica.config.Loop.Now()
	e := &exclusions{replica: replica, known: map[uint64]wire.Exclusion{}, changedAt: now, followingAt: now}
	if own := e.getOwn(); own.ExcludedID != 0 && !own.IsWithdrawn {
		e.unconfirmed = own
	} else if own.Number != 0 {
		e.known[replica.id] = own.Exclusion
	}
	return e
}

func (e *exclusions) getOwn() storedExclusion { return e.replica.storage.header.Exclusion }

func (e *exclusions) listKnown() (known []wire.Exclusion) {
	for _, id := range slices.Sorted(maps.Keys(e.known)) {
		known = append(known, e.known[id])
	}
	return known
}

// compareExclusions orders the states of one replica by age.
func compareExclusions(first, second wire.Exclusion) int {
	getPhase := func(exclusion wire.Exclusion) int {
		switch {
		case exclusion.ExcludedID == 0:
			return 2
		case exclusion.IsWithdrawn:
			return 1
		default:
			return 0
		}
	}
	return cmp.Or(cmp.Compare(first.Number, second.Number), cmp.Compare(getPhase(first), getPhase(second)))
}

// isKeptBy reports whether partner is the state of the partner of s, with the same exclusion in force.
func (s storedExclusion) isKeptBy(partner wire.Exclusion) bool {
	return s.ExcludedID != 0 && partner == wire.Exclusion{ReplicaID: s.PartnerID, Number: s.Number, ExcludedID: s.ExcludedID}
}

// handleEnvelope takes the states in envelope. isFresh says that it was sent after this process started.
func (e *exclusions) handleEnvelope(envelope *wire.RaftEnvelope, isFresh bool) {
	own, others := e.getOwn(), e.replica.peers.listOtherVoters()
	for _, exclusion := range envelope.Exclusions {
		if isFresh && exclusion.ReplicaID == envelope.From && own.isKeptBy(exclusion) {
			e.replica.witnesses.getPeer(own.ExcludedID).hasAttested = true
		}
		if slices.Contains(others, exclusion.ReplicaID) && compareExclusions(exclusion, e.known[exclusion.ReplicaID]) > 0 {
			e.known[exclusion.ReplicaID] = exclusion
		}
	}
	e.advance()
	// Only a verified replica sends Raft messages, so the partner's write counters in envelope are not rolled back.
	if isFresh && len(envelope.Payload) > 0 && envelope.From == e.unconfirmed.PartnerID && e.getOwn() == e.unconfirmed {
		e.known[e.replica.id], e.unconfirmed = e.unconfirmed.Exclusion, storedExclusion{}
	}
}

// handleTimer repeats a withdrawal, and ends it if the partner has lost its replica.
func (e *exclusions) handleTimer() {
	r := e.replica
	if !r.isTicking {
		e.followingAt = r.config.Loop.Now()
	}
	e.advance()
	if own := e.getOwn(); own.IsWithdrawn {
		r.peers.requestWriteCounters()
		r.witnesses.checkForLostDisk(own.PartnerID, func() {
			if !r.isStopped && e.getOwn() == own {
				e.endExclusion(own.Number)
			}
		})
	}
}

// advance takes the next step of this replica's own state, if there is one.
func (e *exclusions) advance() {
	r, own := e.replica, e.getOwn()
	// Until the log is replayed, the state may name other voters than there are.
	if r.state == nil || r.appliedIndex < r.node.BasicStatus().GetCommit() {
		return
	}
	others := r.peers.listOtherVoters()
	maps.DeleteFunc(e.known, func(id uint64, _ wire.Exclusion) bool { return id != r.id && !slices.Contains(others, id) })
	if own.ExcludedID == 0 {
		e.startExclusionIfDue(others)
		return
	}
	partner := e.known[own.PartnerID]
	hasGroupChanged := len(others) != 2 || !slices.Contains(others, own.ExcludedID) || !slices.Contains(others, own.PartnerID)
	switch {
	case hasGroupChanged, partner.Number >= own.Number && !own.isKeptBy(partner):
		e.endExclusion(own.Number)
	case !own.IsWithdrawn && e.isHeard(own.ExcludedID):
		own.IsWithdrawn = true
		e.storeOwn(own)
	}
}

func (e *exclusions) isHeard(id uint64) bool {
	return e.replica.witnesses.isRecent(e.replica.witnesses.getPeer(id).accountedAt, e.replica.getElectionTimeout())
}

// startExclusionIfDue answers the withdrawal or the exclusion of one of others or, on the leader, proposes one.
func (e *exclusions) startExclusionIfDue(others []uint64) {
	r, number := e.replica, e.getOwn().Number
	for index, partnerID := range others {
		partner, thirdID := e.known[partnerID], others[len(others)-1-index]
		if partner.Number > number && partner.IsWithdrawn {
			e.endExclusion(partner.Number)
			return
		}
		// An exclusion vouches for the disk as it is, and a partner of an older format would never withdraw.
		if len(others) != 2 || !r.isVoter() || !r.witnesses.isVerified || r.state.FormatVersion < wire.FormatVersion4 ||
			!e.isHeard(partnerID) || e.isHeard(thirdID) {
			continue
		}
		next := storedExclusion{PartnerID: partnerID, Exclusion: wire.Exclusion{ExcludedID: thirdID}}
		if partner.Number > number && partner.ExcludedID == thirdID {
			next.Number = partner.Number
		} else if e.seemsDead(thirdID) {
			next.Number = max(number, partner.Number) + 1
		} else {
			continue
		}
		e.storeOwn(next)
		return
	}
}

// seemsDead reports whether this replica leads, and id has refused its connections, lost its ranges or been silent for Config.ReplaceAfter.
// A wrong result costs only availability.
func (e *exclusions) seemsDead(id uint64) bool {
	r := e.replica
	peer, timeout := r.witnesses.getPeer(id), r.getElectionTimeout()
	silence := r.config.Loop.Now() - max(peer.accountedAt, e.followingAt)
	return r.isTicking && (silence >= r.config.ReplaceAfter || silence >= timeout && (r.witnesses.isRecent(peer.refusedAt, timeout) || e.isDemoted(id)))
}

// isDemoted reports whether the node of replica id is down, and votes in no range.
func (e *exclusions) isDemoted(id uint64) bool {
	applied := e.replica.state
	node := applied.findReplica(id).Node
	return applied.Placement.Members[node].IsDown &&
		!slices.ContainsFunc(applied.Placement.Ring.Ranges, func(current ring.Range) bool { return current.HasVoter(node) })
}

func (e *exclusions) endExclusion(number uint64) {
	e.storeOwn(storedExclusion{Exclusion: wire.Exclusion{Number: number}})
}

// storeOwn follows next at once, and publishes it once it is durable.
func (e *exclusions) storeOwn(next storedExclusion) {
	r := e.replica
	next.ReplicaID = r.id
	r.storage.header.Exclusion, e.changedAt = next, r.config.Loop.Now()
	r.storage.writeHeader()
	r.config.Store.Sync(func() {
		if !r.isStopped {
			e.known[r.id] = next.Exclusion
			r.peers.requestWriteCounters()
		}
	})
}

// overrideExclusion ends an exclusion whose partner is absent, for Config.IsDiskTrusted.
func (e *exclusions) overrideExclusion() {
	if own := e.getOwn(); own.ExcludedID != 0 && !e.replica.witnesses.getPeer(own.PartnerID).hasAttested {
		e.endExclusion(own.Number)
	}
}

// describeWait returns, for an operator, why this replica ignores one that has returned, or "".
func (e *exclusions) describeWait() string {
	r, own := e.replica, e.getOwn()
	if !own.IsWithdrawn || r.config.Loop.Now()-e.changedAt < r.getElectionTimeout() {
		return ""
	}
	return fmt.Sprintf("node %[1]s has worked without %[2]s, and waits for %[3]s to confirm that %[2]s may return: start %[3]s; %[4]s",
		r.config.Address, r.peers.findAddress(own.ExcludedID), r.peers.findAddress(own.PartnerID), describeOverride(r.config.Address))
}
