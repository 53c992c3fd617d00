package raft

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// witnesses decides when a restarted replica may take part in Raft.
//
// An outdated disk looks like an intact one, so only the write counters of other replicas can expose it. The replica waits until
// it has seen the write counters of one of these:
//
//   - Enough other voters to meet every majority that includes it: both others of 3, or 3 of the other 4.
//   - One up-to-date replica. A replica is up to date while it can rule out that a majority has worked without its knowledge.
//   - The rest of a bare majority, with which it had agreed to ignore the others. See exclusions.
//
// For example, A restarts in a group of 3. If B has kept running and leading, its attestation suffices. After a full stop, A needs both B and C.
// journal/decisions/old-disks.md has the reasons.
type witnesses struct {
	replica    *replica
	timer      eventloop.Timer
	exclusions *exclusions
	// peers is keyed by replica ID.
	peers map[uint64]*witnessState
	// attestingNodes has the nodes whose replicas have attested, also those that joined the group after the applied state.
	attestingNodes map[ring.NodeID]bool
	// inspectedDisks has the disk ID with which each inspected node last answered.
	inspectedDisks map[ring.NodeID]uint64
	isInspecting   map[ring.NodeID]bool

	startedAt                          time.Duration
	isVerified, hasUpToDateAttestation bool
	// lastTerm and lastIndex end the longest log that a peer showed before verifiedAt.
	lastTerm, lastIndex uint64
	verifiedAt          time.Duration
	isWaitLogged        bool

	// isUpToDate was computed at checkedAt. It was last false, for lack of recent messages, at gapAt.
	isUpToDate       bool
	checkedAt, gapAt time.Duration
	// unaccountedAt is the last check at which the messages of any voter were not recent.
	unaccountedAt time.Duration
	// upToDateLeaderAt is the time of the last message from a leader that was up to date, or zero.
	upToDateLeaderAt time.Duration
}

// witnessState is what this process knows of another replica. A zero time means never.
type witnessState struct {
	// hasAttested means that it has sent its write counters, or has lost them with its disk, or was excluded.
	hasAttested bool
	// isSkipped means that Identity.SkipsDiskVerification ended the wait for it, and that it has been silent since.
	isSkipped bool
	// accountedAt is the last time at which it sent its write counters. A refused connection does not
	// account for it: the replica may run behind a firewall, or at another address.
	accountedAt time.Duration
	// offeredIDs has the replicas that it offered to exclude at accountedAt, sorted.
	offeredIDs []uint64
	// refusedAt is the last time at which a connection to its address was refused.
	refusedAt time.Duration
	// followedAt is the last time at which it answered this replica as its leader.
	followedAt time.Duration
	// lastTerm and lastIndex end its log at accountedAt.
	lastTerm, lastIndex uint64
}

func startWitnesses(replica *replica) *witnesses {
	now := replica.config.Loop.Now()
	w := &witnesses{
		replica: replica, peers: map[uint64]*witnessState{}, attestingNodes: map[ring.NodeID]bool{},
		inspectedDisks: map[ring.NodeID]uint64{}, isInspecting: map[ring.NodeID]bool{},
		startedAt: now, checkedAt: now, gapAt: now, isVerified: !replica.isRestarted, exclusions: newExclusions(replica),
	}
	w.timer = replica.config.Loop.After(0, w.handleTimer)
	return w
}

func (w *witnesses) getPeer(id uint64) *witnessState {
	if w.peers[id] == nil {
		w.peers[id] = &witnessState{}
	}
	return w.peers[id]
}

func (w *witnesses) isRecent(at, limit time.Duration) bool {
	return at != 0 && w.replica.config.Loop.Now()-at < limit
}

// handleTimer polls the other voters, unless a leader passes on their write counters.
func (w *witnesses) handleTimer() {
	r, timeout := w.replica, w.replica.getElectionTimeout()
	w.timer = r.config.Loop.After(timeout/ticksPerElectionTimeout, w.handleTimer)
	w.checkUpToDate()
	w.exclusions.handleTimer()
	// A replica that waits for its disk sends no Raft message, and would otherwise be excluded as silent.
	if r.isPersisting || !r.isTicking && !w.isRecent(w.upToDateLeaderAt, timeout/2) {
		r.peers.requestWriteCounters()
	}
	if w.verifyOwnState() {
		return
	}
	for _, id := range w.listAwaitedVoters() {
		w.checkForLostDisk(id, func() { w.getPeer(id).hasAttested = true })
	}
	if !w.isWaitLogged && w.describeWait() != "" {
		w.isWaitLogged = true
		r.config.Logger.Warn("waiting for witnesses of the data directory", "problem", w.describeWait())
	}
}

// recordAttestation notes an envelope whose write counters show no rollback, and that was sent after this process
// started. One that waited in a queue since before then says nothing about the writes that followed it.
func (w *witnesses) recordAttestation(envelope *wire.RaftEnvelope) {
	w.getPeer(envelope.From).hasAttested, w.attestingNodes[envelope.Sender.Node] = true, true
	w.hasUpToDateAttestation = w.hasUpToDateAttestation || envelope.IsUpToDate
}

// recordWriteCounters notes an envelope whose write counters show no rollback. isFromLeader and isFromFollower describe its Raft message.
func (w *witnesses) recordWriteCounters(envelope *wire.RaftEnvelope, isFromLeader, isFromFollower bool) {
	peer, now := w.getPeer(envelope.From), w.replica.config.Loop.Now()
	peer.accountedAt, peer.isSkipped = now, false
	peer.lastTerm, peer.lastIndex = envelope.LastTerm, envelope.LastIndex
	if !w.isVerified && w.allowsLog(envelope.LastTerm, envelope.LastIndex) {
		w.lastTerm, w.lastIndex = envelope.LastTerm, envelope.LastIndex
	}
	if isFromLeader && envelope.IsUpToDate {
		w.upToDateLeaderAt = now
	}
	if isFromFollower {
		peer.followedAt = now
	}
}

// checkUpToDate recomputes and returns isUpToDate.
func (w *witnesses) checkUpToDate() bool {
	now, timeout := w.replica.config.Loop.Now(), w.replica.getElectionTimeout()
	others := w.replica.peers.listOtherVoters()
	majority, unaccountedCount, followerCount := (len(others)+1)/2+1, 0, 0
	for _, id := range others {
		if !w.isRecent(w.getPeer(id).accountedAt, timeout) {
			unaccountedCount++
		}
		if w.isRecent(w.getPeer(id).followedAt, timeout) {
			followerCount++
		}
	}
	hasLeader, wasPaused := w.isRecent(w.upToDateLeaderAt, timeout), now-w.checkedAt >= timeout
	if wasPaused || unaccountedCount > 0 {
		w.unaccountedAt = now
	}
	switch w.checkedAt = now; {
	case wasPaused, !hasLeader && (unaccountedCount >= majority || !w.replica.isVoter()):
		w.isUpToDate, w.gapAt = false, now
	// Messages that arrive right after a gap may be as old as the gap.
	case now-w.gapAt > timeout+timeout/ticksPerElectionTimeout && (hasLeader || w.replica.isTicking && followerCount+1 >= majority):
		w.isUpToDate = true
	// This replica has the write counters of both others, which may not reach each other, and then get no leader without its attestation.
	case !w.isUpToDate && w.isVerified && len(others) == 2 && now-max(w.gapAt, w.unaccountedAt) > 2*timeout:
		w.isUpToDate = true
		w.requireLongestLog(others)
	}
	return w.isUpToDate
}

// requireLongestLog starts the rule of allowsCandidate again, for the logs of others. A replica in others that has not seen the
// other's log needs the vote of that one or of this replica. In a group of 5 it would need neither.
func (w *witnesses) requireLongestLog(others []uint64) {
	w.lastTerm, w.lastIndex, w.verifiedAt = 0, 0, w.replica.config.Loop.Now()
	for _, id := range others {
		if peer := w.getPeer(id); w.allowsLog(peer.lastTerm, peer.lastIndex) {
			w.lastTerm, w.lastIndex = peer.lastTerm, peer.lastIndex
		}
	}
}

// checkForLostDisk calls onLost for a voter whose node runs without that replica, on an empty or older disk. It has
// no evidence to give. A node that is further than this replica may instead have discarded its own in an ordinary change,
// or have left the cluster. The replicas of the newest ring must then attest in its place.
func (w *witnesses) checkForLostDisk(id uint64, onLost func()) {
	r := w.replica
	if r.state == nil || r.state.FindReplica(id) == nil {
		return
	}
	node := r.state.Placement.Ring.FindNode(r.state.FindReplica(id).Node)
	if node == nil {
		return
	}
	if current := r.config.Host.GetRing(); current != nil && current.FindNode(node.ID) == nil && w.checkNewestGroup(node.ID, r.state.Placement.Ring.Version+1) {
		onLost()
		return
	}
	w.inspectNode(node.ID, r.peers.findAddress(id), func(reply *wire.InspectReply) {
		hasLostReplica := reply.AppliedIndex <= r.appliedIndex && (reply.DiskID != node.DiskID || reply.RingVersion <= r.state.Placement.Ring.Version)
		if reply.ReplicaID != id && (hasLostReplica || reply.AppliedIndex == 0 && w.checkNewestGroup(node.ID, reply.RingVersion)) {
			onLost()
		}
	})
}

// checkNewestGroup reports whether the node's ring has at least minVersion, and each of its controller replicas has attested
// or runs on another disk. It skips this replica and skipped, and inspects the nodes that are not accounted for.
func (w *witnesses) checkNewestGroup(skipped ring.NodeID, minVersion uint64) bool {
	r := w.replica
	current := r.config.Host.GetRing()
	if current == nil || current.Version < minVersion {
		return false
	}
	isAccounted := true
	for _, nodeID := range current.Controllers {
		diskID := w.inspectedDisks[nodeID]
		if nodeID == skipped || nodeID == r.config.Identity.GetNodeID() || w.attestingNodes[nodeID] || diskID != 0 && !current.IsAdmitted(nodeID, diskID) {
			continue
		}
		isAccounted = false
		w.inspectNode(nodeID, r.config.Addresses.Resolve(nodeID), func(*wire.InspectReply) {})
	}
	return isAccounted
}

// inspectNode passes handle the answer of node id, or of an empty node at its address, unless a request to it is open.
func (w *witnesses) inspectNode(id ring.NodeID, address string, handle func(*wire.InspectReply)) {
	r := w.replica
	if w.isInspecting[id] {
		return
	}
	w.isInspecting[id] = true
	rpc.Call(r.config.Caller, address, &wire.Inspect{}, r.getElectionTimeout(), func(reply *wire.InspectReply, err error) {
		delete(w.isInspecting, id)
		if err != nil || reply.Address != address || reply.Node != 0 && (reply.Node != id || reply.ClusterID != r.storage.header.ClusterID) || reply.DiskID == 0 {
			return
		}
		w.inspectedDisks[id] = reply.DiskID
		handle(reply)
	})
}

func (w *witnesses) listAwaitedVoters() []uint64 {
	return slices.DeleteFunc(w.replica.peers.listOtherVoters(), func(id uint64) bool { return w.getPeer(id).hasAttested })
}

// countMissingWitnesses returns how many more voters must attest, so that the rest form no majority with this replica.
func (w *witnesses) countMissingWitnesses() int {
	majority := (len(w.replica.peers.listOtherVoters())+1)/2 + 1
	return len(w.listAwaitedVoters()) + 1 - (majority - 1)
}

// verifyOwnState reports whether this replica may take part. Unless every voter has attested, it gives the others an
// election timeout to do so.
func (w *witnesses) verifyOwnState() bool {
	if w.isVerified {
		return true
	}
	// Until the log is replayed, the state may name fewer voters than there are.
	if w.replica.appliedIndex < w.replica.node.BasicStatus().GetCommit() {
		return false
	}
	hasState := w.replica.state != nil
	hasWaited := w.replica.config.Loop.Now()-w.startedAt >= w.replica.getElectionTimeout()
	hasEnough := w.hasUpToDateAttestation || hasState && w.countMissingWitnesses() <= 0
	w.isVerified = hasState && len(w.listAwaitedVoters()) == 0 || hasWaited && (hasEnough || w.replica.config.Identity.SkipsDiskVerification())
	w.verifiedAt = w.replica.config.Loop.Now()
	if w.isVerified && !hasEnough {
		for _, id := range w.listAwaitedVoters() {
			w.getPeer(id).isSkipped = true
		}
	}
	return w.isVerified
}

func (w *witnesses) allowsLog(lastTerm, lastIndex uint64) bool {
	return cmp.Or(cmp.Compare(lastTerm, w.lastTerm), cmp.Compare(lastIndex, w.lastIndex)) >= 0
}

// LongestLogTimeouts is how many election timeouts the witness with the longest log has to become the leader.
const LongestLogTimeouts = 8

// allowsCandidate reports whether this replica may support a candidate with that last entry, itself included. A witness
// may hold a committed entry that this disk lost, and have lost the write counter that proves it in its own crash. The limit on
// time lets the others elect a leader if that witness fails.
// For example, A restarts with 10 entries, and its witness B shows 12. For 8 election timeouts, A supports no candidate with fewer than 12.
func (w *witnesses) allowsCandidate(lastTerm, lastIndex uint64) bool {
	return w.allowsLog(lastTerm, lastIndex) || !w.isRecent(w.verifiedAt, LongestLogTimeouts*w.replica.getElectionTimeout())
}

// describeWait returns, for an operator, why this replica takes no part, or "".
func (w *witnesses) describeWait() string {
	r := w.replica
	if r.state == nil || r.config.Loop.Now()-w.startedAt < r.getElectionTimeout() {
		return ""
	}
	if w.verifyOwnState() {
		return w.exclusions.describeWait()
	}
	addresses := r.peers.listAddresses(w.listAwaitedVoters())
	awaited := strings.Join(addresses, " and ")
	if missingCount := w.countMissingWitnesses(); missingCount < len(addresses) {
		awaited = fmt.Sprintf("%d of %s", missingCount, strings.Join(addresses, ", "))
	}
	return fmt.Sprintf("node %[1]s has restarted, and waits for %[2]s to confirm that its disk is not outdated: start %[2]s; %[3]s",
		r.config.Address, awaited, availability.RecoveryAdvice)
}
