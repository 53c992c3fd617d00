package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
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
// C then returns only with the help of both, so they exclude it only if it seems dead or has lost its ranges.
//
// Three replicas of five ignore both others. Each stops once either partner has withdrawn, so only both partners together attest.
// journal/bug-refused-connection.md has the reasons.
type exclusions struct {
	replica *raftReplica
	// known has the newest state of each replica, which all pass on. This replica's own is durable.
	known map[uint64]wire.Exclusion
	// changedAt is the last change of the stored state, and followingAt the last check at which this replica was no leader.
	changedAt, followingAt time.Duration
}

// storedExclusion is a replica's own state.
type storedExclusion struct {
	wire.Exclusion
	PartnerID uint64 `json:"PartnerID"`
	// SecondPartnerID is zero with 3 replicas.
	SecondPartnerID uint64 `json:"SecondPartnerID,omitempty"`
}

// newStoredExclusion takes one or two partners, and as many sorted excluded replicas.
func newStoredExclusion(number uint64, partners, excluded []uint64) storedExclusion {
	stored := storedExclusion{PartnerID: partners[0], Exclusion: wire.Exclusion{Number: number, ExcludedID: excluded[0]}}
	if len(partners) > 1 {
		stored.SecondPartnerID, stored.SecondExcludedID = partners[1], excluded[1]
	}
	return stored
}

func listNonzeroIDs(ids ...uint64) []uint64 {
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })
}

func listExcluded(exclusion wire.Exclusion) []uint64 {
	return listNonzeroIDs(exclusion.ExcludedID, exclusion.SecondExcludedID)
}

func (s storedExclusion) listPartners() []uint64 {
	return listNonzeroIDs(s.PartnerID, s.SecondPartnerID)
}

func newExclusions(replica *raftReplica) *exclusions {
	now := replica.config.Loop.Now()
	e := &exclusions{replica: replica, known: map[uint64]wire.Exclusion{}, changedAt: now, followingAt: now}
	if own := e.getOwn(); own.Number != 0 {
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

// isKeptBy reports whether partner is the state of a partner of s, with the same exclusion in force.
func (s storedExclusion) isKeptBy(partner wire.Exclusion) bool {
	return slices.Contains(s.listPartners(), partner.ReplicaID) &&
		partner == wire.Exclusion{ReplicaID: partner.ReplicaID, Number: s.Number, ExcludedID: s.ExcludedID, SecondExcludedID: s.SecondExcludedID}
}

// handleEnvelope takes the states in envelope. isFresh says that it was sent after this process started.
func (e *exclusions) handleEnvelope(envelope *wire.RaftEnvelope, isFresh bool) {
	own, others := e.getOwn(), e.replica.peers.listOtherVoters()
	for _, exclusion := range envelope.Exclusions {
		if isFresh && exclusion.ReplicaID == envelope.From && own.isKeptBy(exclusion) {
			e.recordKeptExclusion(envelope.From)
		}
		if slices.Contains(others, exclusion.ReplicaID) && compareExclusions(exclusion, e.known[exclusion.ReplicaID]) > 0 {
			e.known[exclusion.ReplicaID] = exclusion
		}
	}
	e.advance()
}

// recordKeptExclusion notes that partnerID kept this replica's exclusion after this process started.
// Once every partner has, they attest in place of the excluded replicas.
func (e *exclusions) recordKeptExclusion(partnerID uint64) {
	w, own := e.replica.witnesses, e.getOwn()
	w.getPeer(partnerID).keptExclusionNumber = own.Number
	if !slices.ContainsFunc(own.listPartners(), func(id uint64) bool { return w.getPeer(id).keptExclusionNumber != own.Number }) {
		for _, id := range listExcluded(own.Exclusion) {
			w.getPeer(id).hasAttested = true
		}
	}
}

// handleTimer repeats a withdrawal, and ends it if a partner has lost its replica.
func (e *exclusions) handleTimer() {
	r := e.replica
	if !r.isTicking {
		e.followingAt = r.config.Loop.Now()
	}
	e.advance()
	if own := e.getOwn(); own.IsWithdrawn {
		r.peers.requestWriteCounters()
		for _, partnerID := range own.listPartners() {
			r.witnesses.checkForLostDisk(partnerID, func() {
				if !r.isStopped && e.getOwn() == own {
					e.endExclusion(own.Number)
				}
			})
		}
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
	members := slices.Concat(own.listPartners(), listExcluded(own.Exclusion))
	hasGroupChanged := len(others) != len(members) || slices.ContainsFunc(members, func(id uint64) bool { return !slices.Contains(others, id) })
	hasWithdrawn := func(id uint64) bool { return e.known[id].Number >= own.Number && !own.isKeptBy(e.known[id]) }
	switch {
	case hasGroupChanged, slices.ContainsFunc(own.listPartners(), hasWithdrawn):
		e.endExclusion(own.Number)
	case !own.IsWithdrawn && slices.ContainsFunc(listExcluded(own.Exclusion), e.isHeard):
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
	var newest wire.Exclusion
	for _, id := range others {
		other := e.known[id]
		if other.Number > number && other.IsWithdrawn {
			e.endExclusion(other.Number)
			return
		}
		if e.isHeard(id) && compareExclusions(other, newest) > 0 {
			newest = other
		}
	}
	// An exclusion vouches for the disk as it is, and a partner of an older format would never withdraw.
	if len(others) != 2 && len(others) != 4 || !r.isVoter() || !r.witnesses.isVerified || r.state.FormatVersion < wire.FormatVersion4 {
		return
	}
	// A follower of five need not hear its second partner.
	excluded, nextNumber := listExcluded(newest), newest.Number
	if newest.Number <= number || len(excluded) == 0 || slices.Contains(excluded, r.id) || slices.ContainsFunc(excluded, e.isHeard) {
		excluded = slices.DeleteFunc(slices.Sorted(slices.Values(others)), e.isHeard)
		nextNumber = max(number, newest.Number) + 1
		if slices.ContainsFunc(excluded, func(id uint64) bool { return !e.seemsDead(id) }) {
			return
		}
	}
	partners := slices.DeleteFunc(slices.Clone(others), func(id uint64) bool { return slices.Contains(excluded, id) })
	if 2*len(excluded) == len(others) && len(partners) == len(excluded) {
		e.storeOwn(newStoredExclusion(nextNumber, partners, excluded))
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

// overrideExclusion ends an exclusion whose partners are all absent, for Config.IsDiskTrusted.
func (e *exclusions) overrideExclusion() {
	hasAttested := func(id uint64) bool { return e.replica.witnesses.getPeer(id).hasAttested }
	if own := e.getOwn(); own.ExcludedID != 0 && !slices.ContainsFunc(own.listPartners(), hasAttested) {
		e.endExclusion(own.Number)
	}
}

// describeWait returns, for an operator, why this replica ignores one that has returned, or "".
func (e *exclusions) describeWait() string {
	r, own := e.replica, e.getOwn()
	if !own.IsWithdrawn || r.config.Loop.Now()-e.changedAt < r.getElectionTimeout() {
		return ""
	}
	joinAddresses := func(ids []uint64, separator string) string {
		var addresses []string
		for _, id := range ids {
			addresses = append(addresses, r.peers.findAddress(id))
		}
		slices.Sort(addresses)
		return strings.Join(addresses, separator)
	}
	return fmt.Sprintf("node %[1]s has worked without %[2]s, and waits for %[3]s to confirm that %[2]s may return: start %[3]s; %[4]s",
		r.config.Address, joinAddresses(listExcluded(own.Exclusion), " and "), joinAddresses(own.listPartners(), " or "), describeOverride(r.config.Address))
}
