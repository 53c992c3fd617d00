package controller

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxWritersPerEntry keeps an entry, and a wire.FenceBatch, under the size of a Raft message.
	maxWritersPerEntry = 512
	// maxFenceWaiters limits the closes of one name whose replies wait for its fence.
	maxFenceWaiters = 8
)

// fenceTracker sends the fence of each epoch that ends to every node, and commits its confirmation
// once a quorum of every range has stored it. A new leader sends the unconfirmed ones again.
type fenceTracker struct {
	leader *leader
	// pending is keyed by sequence. sequences has the key of each name, which has at most one.
	pending                  btree.Map[uint64, *pendingFence]
	sequences                map[string]uint64
	lastSequence             uint64
	isScheduled, isProposing bool
	// nextForgettingEpoch is the state.LastWriterEpoch from which forgetEndedNames acts again.
	nextForgettingEpoch uint64
}

type pendingFence struct {
	fence   record.Writer
	waiters []func()
}

func newFenceTracker(l *leader) *fenceTracker {
	(&adoptionSweep{leader: l, window: newRequestWindow(l.config)}).scheduleQuery()
	return &fenceTracker{leader: l, sequences: map[string]uint64{}}
}

// loadWriters starts the leases and the fences of the names that have last changed after cursor, for a new leader. It takes one page at a time, since the loop also serves data.
func (l *leader) loadWriters(cursor uint64) {
	var names []string
	next := l.replica.state.getWriterIndex().changes.VisitPage(cursor, func(_ uint64, event wire.WriterEvent) { names = append(names, event.Name) })
	// A replica that has restarted or got a snapshot has not applied every entry itself.
	l.replica.fenceWriters(names)
	for _, name := range names {
		// The nodes, which forward the renewals, need up to a heartbeat interval to follow an announcement.
		l.leases.restartLease(name, l.config.getHeartbeatInterval())
		l.fences.updateFence(name)
	}
	if l.hasLoadedWriters = next == 0; !l.hasLoadedWriters {
		l.config.Loop.After(time.Millisecond, func() {
			if !l.isStopped {
				l.loadWriters(next)
			}
		})
	}
}

// fenceWriters passes the fences of names to this node, from which they spread between neighbors. Every replica does so.
func (r *raftReplica) fenceWriters(names []string) {
	var fences []record.Writer
	for _, name := range names {
		if epoch := r.state.Writers[name].getFence(); epoch != 0 {
			fences = append(fences, record.Writer{Name: name, Epoch: epoch})
		}
	}
	if len(fences) > 0 {
		r.config.Host.FenceWriters(fences)
	}
}

// findFence returns the pending fence of name, or nil.
func (t *fenceTracker) findFence(name string) *pendingFence {
	found, _ := t.pending.Get(t.sequences[name])
	return found
}

// appendFence queues the fence of name, or calls waiters if that is confirmed.
func (t *fenceTracker) appendFence(name string, waiters []func()) {
	current := t.leader.replica.state.Writers[name]
	if current.UnfencedEpoch == 0 {
		for _, waiter := range waiters {
			waiter()
		}
		return
	}
	t.lastSequence++
	t.sequences[name] = t.lastSequence
	t.pending.Set(t.lastSequence, &pendingFence{fence: record.Writer{Name: name, Epoch: current.getFence()}, waiters: waiters})
	t.scheduleStep()
}

// updateFence follows an entry that may have changed name.
func (t *fenceTracker) updateFence(name string) {
	var waiters []func()
	if pending := t.findFence(name); pending != nil {
		if current := t.leader.replica.state.Writers[name]; current.UnfencedEpoch != 0 && current.getFence() == pending.fence.Epoch {
			return
		}
		waiters = pending.waiters
		t.pending.Delete(t.sequences[name])
		delete(t.sequences, name)
	}
	t.appendFence(name, waiters)
}

// waitForFence calls done once the fence of name is confirmed, or at once if too many wait for it.
func (t *fenceTracker) waitForFence(name string, done func()) {
	if pending := t.findFence(name); pending != nil && len(pending.waiters) < maxFenceWaiters {
		pending.waiters = append(pending.waiters, done)
	} else {
		done()
	}
}

// scheduleStep follows any event that may let a fence be sent or confirmed. The delay grows with
// the node count, so that a step's cost is a constant share of the leader's time.
func (t *fenceTracker) scheduleStep() {
	if l := t.leader; !t.isScheduled && t.pending.Len() > 0 {
		t.isScheduled = true
		l.config.Loop.After(l.getVersionInterval(), func() {
			if t.isScheduled = false; !l.isStopped {
				t.sendFences()
				t.confirmFences()
			}
		})
	}
}

// listFences returns up to maxWritersPerEntry of the fences after sequence first, up to last, and the sequence that they cover.
func (t *fenceTracker) listFences(first, last uint64) (fences []record.Writer, covered uint64) {
	t.pending.Ascend(first+1, func(sequence uint64, pending *pendingFence) bool {
		if sequence <= last {
			fences, covered = append(fences, pending.fence), sequence
		}
		return sequence < last && len(fences) < maxWritersPerEntry
	})
	return fences, covered
}

// sendFences keeps one batch outstanding in each session.
func (t *fenceTracker) sendFences() {
	for _, node := range t.leader.getRing().Nodes {
		open := t.leader.getRecord(node.ID).session
		if open == nil || open.storedFenceSequence < open.sentFenceSequence {
			continue
		}
		if fences, covered := t.listFences(open.sentFenceSequence, t.lastSequence); len(fences) > 0 {
			open.sentFenceSequence = covered
			open.connection.Send(&wire.FenceBatch{Sequence: covered, Fences: fences})
		}
	}
}

func (t *fenceTracker) handleReply(connection eventloop.Connection, reply *wire.FenceBatchReply) {
	if open := t.leader.sessions[connection]; open != nil && reply.Sequence == open.sentFenceSequence {
		open.storedFenceSequence = reply.Sequence
		t.scheduleStep()
	}
}

// getStoredSequence returns the sequence up to which a quorum of voters has stored the pending fences.
func (t *fenceTracker) getStoredSequence(voters []ring.NodeID) uint64 {
	sequences := make([]uint64, max(len(voters), ring.QuorumSize))
	for index, id := range voters {
		if node := t.leader.getRecord(id); node != nil && node.session != nil && t.leader.isAdmitted(node.session) {
			sequences[index] = node.session.storedFenceSequence
		}
	}
	slices.Sort(sequences)
	return sequences[len(sequences)-ring.QuorumSize]
}

func (t *fenceTracker) confirmFences() {
	if t.isProposing {
		return
	}
	stored, ranges := t.lastSequence, t.leader.getRing().Ranges
	for index := range ranges {
		if stored = min(stored, t.getStoredSequence(ranges[index].Voters)); ranges[index].IsSwapping() {
			stored = min(stored, t.getStoredSequence(ranges[index].Previous))
		}
	}
	var confirmed []storedWriter
	fences, _ := t.listFences(0, stored)
	for _, fence := range fences {
		confirmed = append(confirmed, storedWriter(fence))
	}
	if t.isProposing = len(confirmed) > 0; t.isProposing {
		t.leader.propose(entry{ConfirmedFences: confirmed}, func(reply wire.CommandReply) {
			// After a failure, the next tick tries again.
			if t.isProposing = false; reply.Status == wire.StatusOK {
				t.scheduleStep()
			}
		})
	}
}
