package writers

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxWritersPerEntry keeps an entry under the size of a Raft message.
	maxWritersPerEntry = 512
	// maxFencesPerBatch bounds the time for which a wire.FenceBatch occupies a node's loop.
	maxFencesPerBatch = 2048
	// maxFenceWaiters limits the closes of one name whose replies wait for its fence.
	maxFenceWaiters = 8
)

// fenceTracker sends the fence of each epoch that ends to every node, and commits its confirmation
// once a quorum of every range has stored it. A new leader sends the unconfirmed ones again.
type fenceTracker struct {
	registry *Registry
	// pending is keyed by sequence. sequences has the key of each name, which has at most one.
	pending                  btree.Map[uint64, *pendingFence]
	sequences                map[string]uint64
	lastSequence             uint64
	isScheduled, isProposing bool
	// nextForgettingEpoch is the Table.LastWriterEpoch from which forgetEndedNames acts again.
	nextForgettingEpoch uint64
}

// FenceProgress is the progress of one session of a node with the leader. The zero value suits a new session.
type FenceProgress struct {
	// The node has durably stored the pending fences up to storedSequence.
	sentSequence, storedSequence uint64
}

type pendingFence struct {
	fence   record.Writer
	waiters []func()
}

// FenceNames passes the fences of names to this node, from which they spread between neighbors. Every replica does so.
func (t *Table) FenceNames(host Host, names []string) {
	var fences []record.Writer
	for _, name := range names {
		if epoch := t.Writers.Get(name).getFence(); epoch != 0 {
			fences = append(fences, record.Writer{Name: name, Epoch: epoch})
		}
	}
	if len(fences) > 0 {
		host.FenceWriters(fences)
	}
}

// findFence returns the pending fence of name, or nil.
func (t *fenceTracker) findFence(name string) *pendingFence {
	found, _ := t.pending.Get(t.sequences[name])
	return found
}

// appendFence queues the fence of name, or calls waiters if that is confirmed.
func (t *fenceTracker) appendFence(name string, waiters []func()) {
	current := t.registry.Table.Writers.Get(name)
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
		if current := t.registry.Table.Writers.Get(name); current.UnfencedEpoch != 0 && current.getFence() == pending.fence.Epoch {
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
	if r := t.registry; !t.isScheduled && t.pending.Len() > 0 {
		t.isScheduled = true
		r.Loop.After(r.Leader.GetStepInterval(), func() {
			if t.isScheduled = false; !r.isStopped {
				t.sendFences()
				t.confirmFences()
			}
		})
	}
}

// listFences returns up to maxCount of the fences after sequence first, up to last, and the sequence that they cover.
func (t *fenceTracker) listFences(first, last uint64, maxCount int) (fences []record.Writer, covered uint64) {
	t.pending.Ascend(first+1, func(sequence uint64, pending *pendingFence) bool {
		if sequence <= last {
			fences, covered = append(fences, pending.fence), sequence
		}
		return sequence < last && len(fences) < maxCount
	})
	return fences, covered
}

// sendFences keeps one batch outstanding in each session. Sessions with the same progress share a batch.
func (t *fenceTracker) sendFences() {
	batches := map[uint64]*wire.FenceBatch{}
	for _, node := range t.registry.Leader.GetRing().Nodes {
		connection, progress, _ := t.registry.Leader.FindSession(node.ID)
		if connection == nil || progress.storedSequence < progress.sentSequence {
			continue
		}
		batch := batches[progress.sentSequence]
		if batch == nil {
			batch = &wire.FenceBatch{}
			batch.Fences, batch.Sequence = t.listFences(progress.sentSequence, t.lastSequence, maxFencesPerBatch)
			batches[progress.sentSequence] = batch
		}
		if len(batch.Fences) > 0 {
			progress.sentSequence = batch.Sequence
			connection.Send(batch)
		}
	}
}

// HandleFenceReply handles the reply in the session with progress.
func (r *Registry) HandleFenceReply(progress *FenceProgress, reply *wire.FenceBatchReply) {
	if reply.Sequence == progress.sentSequence {
		progress.storedSequence = reply.Sequence
		r.fences.scheduleStep()
	}
}

// getStoredSequence returns the sequence up to which a quorum of voters has stored the pending fences.
func (t *fenceTracker) getStoredSequence(voters []ring.NodeID) uint64 {
	sequences := make([]uint64, max(len(voters), ring.QuorumSize))
	for index, id := range voters {
		if _, progress, isAdmitted := t.registry.Leader.FindSession(id); isAdmitted {
			sequences[index] = progress.storedSequence
		}
	}
	slices.Sort(sequences)
	return sequences[len(sequences)-ring.QuorumSize]
}

func (t *fenceTracker) confirmFences() {
	if t.isProposing {
		return
	}
	stored, ranges := t.lastSequence, t.registry.Leader.GetRing().Ranges
	for index := range ranges {
		if stored = min(stored, t.getStoredSequence(ranges[index].Voters)); ranges[index].IsSwapping() {
			stored = min(stored, t.getStoredSequence(ranges[index].Previous))
		}
	}
	var confirmed []Identity
	fences, _ := t.listFences(0, stored, maxWritersPerEntry)
	for _, fence := range fences {
		confirmed = append(confirmed, Identity(fence))
	}
	if t.isProposing = len(confirmed) > 0; t.isProposing {
		t.registry.Leader.ProposeChange(Change{ConfirmedFences: confirmed}, func(reply wire.CommandReply) {
			// After a failure, the next tick tries again.
			if t.isProposing = false; reply.Status == wire.StatusOK {
				if len(confirmed) == maxWritersPerEntry {
					t.confirmFences()
				}
				t.scheduleStep()
			}
		})
	}
}

// checkFences needs no commit: a deposed leader knows less, and a fence is never withdrawn.
func (r *Registry) checkFences(owners []record.Writer) wire.CommandReply {
	reply := wire.CommandReply{IsDone: true}
	for _, owner := range owners {
		if r.Table.isFullyFenced(Identity(owner)) {
			reply.FencedWriters = append(reply.FencedWriters, owner)
		}
	}
	return reply
}
