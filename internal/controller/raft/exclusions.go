package raft

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// exclusions lets a replica restart while only a bare majority runs: two of 3 replicas, or three of 5.
//
// A restarted replica A must rule out that its lost writes formed a majority with the absent ones. No failure of a connection proves that.
// So A and its quorum peers, the rest of the running majority, agree beforehand to ignore the Raft messages of the absent ones.
// For example, C dies, and A and B each store exclusion 1 of C. A restarts, B shows that it still keeps exclusion 1, and A takes part without C.
//
// Invariant: A ends its exclusion only after a quorum peer has durably withdrawn, or a committed entry has changed the group.
// So while every quorum peer keeps the exclusion that A finds on its own disk, no later state of A has worked with an excluded replica.
// Neither Identity.SkipsDiskVerification nor an empty node at a quorum peer's address ends it, since the quorum peer may run behind a partition.
//
// A quorum peer whose disk is stalled cannot withdraw. So in a group of 3, A also ends its exclusion once the quorum peer has echoed A's durable withdrawal.
// Every later envelope of that process carries the echo, and so attests to nothing. A later process publishes its exclusion
// only after a Raft message of A, which carries the withdrawal too. In a group of 5, that message could come from the second quorum peer.
//
// An excluded replica then returns only with the help of two others. journal/bugs/controller/running-partner-hides-rollback.md has the proofs.
type exclusions struct {
	replica *replica
	// known has the newest state of each replica, which all pass on. This replica's own is durable.
	known map[uint64]wire.Exclusion
	// unconfirmed is the exclusion that was in force on the disk at the start, until it is published in known.
	unconfirmed storedExclusion
	// attestingQuorumPeers has the quorum peers that have kept the stored exclusion since this process started. It counts only until the verification.
	attestingQuorumPeers map[uint64]bool
	// changedAt is the last change of the stored state, and followingAt the last check at which this replica was no leader.
	changedAt, followingAt time.Duration
}

// storedExclusion is a replica's own state.
type storedExclusion struct {
	wire.Exclusion
	QuorumPeerID uint64 `json:"PartnerID"`
	// SecondQuorumPeerID and SecondExcludedID are zero in a group of 3.
	SecondQuorumPeerID uint64 `json:"SecondPartnerID,omitempty"`
	SecondExcludedID   uint64 `json:"SecondExcludedID,omitempty"`
}

func listNonzeroIDs(ids ...uint64) []uint64 {
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })
}

func (s storedExclusion) ListQuorumPeers() []uint64 {
	return listNonzeroIDs(s.QuorumPeerID, s.SecondQuorumPeerID)
}

func (s storedExclusion) listExcluded() []uint64 {
	return listNonzeroIDs(s.ExcludedID, s.SecondExcludedID)
}

func (s storedExclusion) isExcluded(id uint64) bool {
	return id == s.ExcludedID || id == s.SecondExcludedID
}

func newExclusions(replica *replica) *exclusions {
	now := replica.config.Loop.Now()
	e := &exclusions{replica: replica, known: map[uint64]wire.Exclusion{}, attestingQuorumPeers: map[uint64]bool{}, changedAt: now, followingAt: now}
	for _, exclusion := range replica.storage.header.PeerExclusions {
		e.known[exclusion.ReplicaID] = exclusion
	}
	if own := e.getOwn(); own.ExcludedID != 0 && !own.IsWithdrawn {
		e.unconfirmed = own
		// The earlier exclusions have ended, although a former quorum peer may still have one on its disk.
		if own.Number > 1 {
			e.known[replica.id] = wire.Exclusion{ReplicaID: replica.id, Number: own.Number - 1}
		}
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

// isKeptBy reports whether quorum peer is the state of a quorum peer of s, with the same exclusion in force.
func (s storedExclusion) isKeptBy(quorumPeer wire.Exclusion) bool {
	return slices.Contains(s.ListQuorumPeers(), quorumPeer.ReplicaID) && quorumPeer.Number == s.Number && quorumPeer.ExcludedID == s.ExcludedID && !quorumPeer.IsWithdrawn
}

// isWithdrawnIn reports whether envelope carries the withdrawal of s, or a later state of its replica.
func (s storedExclusion) isWithdrawnIn(envelope *wire.RaftEnvelope) bool {
	inForce := wire.Exclusion{Number: s.Number, ExcludedID: s.ExcludedID}
	return slices.ContainsFunc(envelope.Exclusions, func(known wire.Exclusion) bool {
		return known.ReplicaID == s.ReplicaID && compareExclusions(known, inForce) > 0
	})
}

// handleEnvelope takes the states in envelope. isFresh says that it was sent after this process started.
func (e *exclusions) handleEnvelope(envelope *wire.RaftEnvelope, isFresh bool) {
	own, others := e.getOwn(), e.replica.peers.listOtherVoters()
	sender := e.replica.witnesses.getPeer(envelope.From)
	sender.offeredIDs = nil
	hasEcho := own.isWithdrawnIn(envelope)
	for _, exclusion := range envelope.Exclusions {
		if exclusion.Number == 0 {
			sender.offeredIDs = append(sender.offeredIDs, exclusion.ExcludedID)
			continue
		}
		if isFresh && !hasEcho && exclusion.ReplicaID == envelope.From && own.isKeptBy(exclusion) {
			e.recordAttestation(envelope.From)
		}
		if slices.Contains(others, exclusion.ReplicaID) && compareExclusions(exclusion, e.known[exclusion.ReplicaID]) > 0 {
			e.known[exclusion.ReplicaID] = exclusion
		}
	}
	if isFresh && hasEcho && own.IsWithdrawn && slices.Equal(own.ListQuorumPeers(), []uint64{envelope.From}) {
		e.endExclusion(own.Number)
	}
	e.advance()
	// Only a verified replica sends Raft messages, so the quorum peer's write counters in envelope are not rolled back.
	if isFresh && len(envelope.Payload) > 0 && slices.Contains(e.unconfirmed.ListQuorumPeers(), envelope.From) &&
		e.replica.witnesses.isVerified && e.getOwn() == e.unconfirmed {
		e.known[e.replica.id], e.unconfirmed = e.unconfirmed.Exclusion, storedExclusion{}
	}
}

// recordAttestation notes that quorumPeerID keeps the stored exclusion. All quorum peers together attest in place of the excluded replicas.
func (e *exclusions) recordAttestation(quorumPeerID uint64) {
	e.attestingQuorumPeers[quorumPeerID] = true
	if own := e.getOwn(); !slices.ContainsFunc(own.ListQuorumPeers(), func(id uint64) bool { return !e.attestingQuorumPeers[id] }) {
		for _, id := range own.listExcluded() {
			e.replica.witnesses.getPeer(id).hasAttested = true
		}
	}
}

// handleTimer polls the others while an exclusion is in force, proposed, or offered by the leader, since two followers otherwise exchange no envelopes.
func (e *exclusions) handleTimer() {
	r := e.replica
	if !r.isTicking {
		e.followingAt = r.config.Loop.Now()
	}
	e.advance()
	own := e.getOwn()
	isProposing := func(id uint64) bool {
		return e.known[id].Number > own.Number && e.known[id].ExcludedID != 0 ||
			id == r.node.BasicStatus().Lead && len(r.witnesses.getPeer(id).offeredIDs) > 0
	}
	if own.ExcludedID != 0 || slices.ContainsFunc(r.peers.listOtherVoters(), isProposing) {
		r.peers.requestWriteCounters()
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
	agreedVoters := slices.Concat(own.ListQuorumPeers(), own.listExcluded())
	hasGroupChanged := len(others) != len(agreedVoters) || slices.ContainsFunc(others, func(id uint64) bool { return !slices.Contains(agreedVoters, id) })
	hasWithdrawn := func(id uint64) bool { return e.known[id].Number >= own.Number && !own.isKeptBy(e.known[id]) }
	switch {
	case hasGroupChanged, slices.ContainsFunc(own.ListQuorumPeers(), e.hasLeftGroup), slices.ContainsFunc(own.ListQuorumPeers(), hasWithdrawn):
		e.endExclusion(own.Number)
	// An unverified replica may run on an outdated copy, while the process of the original keeps the exclusion.
	case !own.IsWithdrawn && r.witnesses.isVerified && slices.ContainsFunc(own.listExcluded(), e.isHeard):
		own.IsWithdrawn = true
		e.storeOwn(own)
	}
}

// hasLeftGroup reports whether the node's ring proves that an entry after the applied ones has removed the voter id.
// Only an excluded replica may be left to send that entry.
func (e *exclusions) hasLeftGroup(id uint64) bool {
	applied, adopted := e.replica.state, e.replica.config.Host.GetRing()
	node, nextVersion := applied.FindReplica(id).Node, applied.Placement.Ring.Version+1
	if adopted == nil || adopted.Version < nextVersion {
		return false
	}
	// The leader may have computed the Controllers of nextVersion before it added id.
	return adopted.FindNode(node) == nil || adopted.Version > nextVersion && !slices.Contains(adopted.Controllers, node)
}

func (e *exclusions) isHeard(id uint64) bool {
	return e.replica.witnesses.isRecent(e.replica.witnesses.getPeer(id).accountedAt, e.replica.getElectionTimeout())
}

// buildOffer returns the exclusion, without a number, to which this replica would now agree, or the zero value.
func (e *exclusions) buildOffer() (offer storedExclusion) {
	r := e.replica
	var heard, silent []uint64
	for _, id := range slices.Sorted(slices.Values(r.peers.listOtherVoters())) {
		if e.isHeard(id) {
			heard = append(heard, id)
		} else {
			silent = append(silent, id)
		}
	}
	// An exclusion vouches for the disk as it is.
	if len(heard) != len(silent) || len(heard) != 1 && len(heard) != 2 || e.getOwn().ExcludedID != 0 ||
		!r.isVoter() || !r.witnesses.isVerified {
		return offer
	}
	offer.QuorumPeerID, offer.ExcludedID = heard[0], silent[0]
	if len(heard) == 2 {
		offer.SecondQuorumPeerID, offer.SecondExcludedID = heard[1], silent[1]
	}
	return offer
}

// startExclusionIfDue answers the withdrawal or the exclusion of one of others, or proposes one.
func (e *exclusions) startExclusionIfDue(others []uint64) {
	r, number := e.replica, e.getOwn().Number
	for _, id := range slices.Sorted(slices.Values(others)) {
		if other := e.known[id]; other.Number > number && other.IsWithdrawn {
			e.endExclusion(other.Number)
			return
		}
	}
	next := e.buildOffer()
	if next.ExcludedID == 0 {
		return
	}
	newest := e.known[slices.MaxFunc(next.ListQuorumPeers(), func(first, second uint64) int { return compareExclusions(e.known[first], e.known[second]) })]
	// A quorum peer with a stalled disk may still publish an exclusion whose withdrawal the excluded replica answered before this one joined.
	hasEnded := e.known[next.ExcludedID] == wire.Exclusion{ReplicaID: next.ExcludedID, Number: newest.Number}
	switch {
	case newest.Number > number && newest.ExcludedID == next.ExcludedID && !hasEnded:
		next.Number = newest.Number
	case e.shouldPropose(next):
		next.Number = max(number, newest.Number) + 1
	default:
		return
	}
	r.config.Logger.Info("excluding absent controller replicas", "addresses", strings.Join(r.peers.listAddresses(next.listExcluded()), ","))
	e.storeOwn(next)
}

// shouldPropose reports whether every quorum peer has offered next, at a time when the replicas to exclude already seemed dead.
// A proposal binds this replica even if no quorum peer accepts it. A wrong result costs only availability.
func (e *exclusions) shouldPropose(next storedExclusion) bool {
	offeredAt := e.replica.config.Loop.Now()
	for _, id := range next.ListQuorumPeers() {
		quorumPeer := e.replica.witnesses.getPeer(id)
		if !slices.Equal(quorumPeer.offeredIDs, next.listExcluded()) {
			return false
		}
		offeredAt = min(offeredAt, quorumPeer.accountedAt)
	}
	return !slices.ContainsFunc(next.listExcluded(), func(id uint64) bool { return !e.seemsDead(id, offeredAt) })
}

// seemsDead reports whether the operator has skipped id, or else this replica leads, and id has refused its connections, lost its
// ranges or been silent for twice Config.DemoteAfter. The silence counts until offeredAt.
func (e *exclusions) seemsDead(id uint64, offeredAt time.Duration) bool {
	r := e.replica
	peer, timeout := r.witnesses.getPeer(id), r.getElectionTimeout()
	// This updates gapAt after a pause of this process, which is no silence of id.
	r.witnesses.checkUpToDate()
	silence := offeredAt - max(peer.accountedAt, e.followingAt, r.witnesses.gapAt)
	return peer.isSkipped ||
		r.isTicking && (silence >= 2*r.config.DemoteAfter || silence >= timeout && (r.witnesses.isRecent(peer.refusedAt, timeout) || e.isDemoted(id)))
}

// isDemoted reports whether the node of replica id is down, and votes in no range.
func (e *exclusions) isDemoted(id uint64) bool {
	applied := e.replica.state
	node := applied.FindReplica(id).Node
	return applied.Placement.Members[node].IsDown &&
		!slices.ContainsFunc(applied.Placement.Ring.Ranges, func(current ring.Range) bool { return current.HasVoter(node) })
}

func (e *exclusions) endExclusion(number uint64) {
	e.storeOwn(storedExclusion{Exclusion: wire.Exclusion{Number: number}})
}

// storeOwn follows next at once, and publishes it once it is durable.
func (e *exclusions) storeOwn(next storedExclusion) {
	r := e.replica
	invariant.Check(compareExclusions(next.Exclusion, e.getOwn().Exclusion) >= 0, "exclusion %+v follows the later %+v", next, e.getOwn())
	next.ReplicaID = r.id
	r.storage.header.Exclusion, e.changedAt = next, r.config.Loop.Now()
	r.storage.header.PeerExclusions = slices.DeleteFunc(e.listKnown(), func(known wire.Exclusion) bool { return known.ReplicaID == r.id })
	r.storage.writeHeader()
	r.config.Store.Sync(func() {
		if !r.isStopped {
			e.known[r.id] = next.Exclusion
			r.peers.requestWriteCounters()
		}
	})
}

// describeWait returns, for an operator, why this replica ignores one that has returned, or "".
func (e *exclusions) describeWait() string {
	r, own := e.replica, e.getOwn()
	if !own.IsWithdrawn || r.config.Loop.Now()-e.changedAt < r.getElectionTimeout() {
		return ""
	}
	return fmt.Sprintf("node %[1]s has worked without %[2]s, and waits for %[3]s to confirm that %[2]s may return: "+
		"start or reconnect %[3]s with its intact data directory; "+availability.RecoveryAdvice,
		r.config.Address, strings.Join(r.peers.listAddresses(own.listExcluded()), " and "), strings.Join(r.peers.listAddresses(own.ListQuorumPeers()), " or "))
}
