package antientropy

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// The sole voter of a range can repair a value only from a learner, and no learner can catch up without that value.
// If none has it, the range stays without a quorum until an operator accepts the loss of the key.

const maxUnreadableKeys = 1024

// hasSoleVoter reports whether this node alone decides the records of the range.
func (state *rangeState) hasSoleVoter() bool {
	return state.CanVote() && len(state.Voters) == 1 && !state.IsChanging()
}

// isLastReachableVoter reports whether this node is the sole voter, or one of two with the other unreachable.
// In the second case it only lists its unreadable keys, and a recovery that abandons the other makes it the sole voter.
func (state *rangeState) isLastReachableVoter() bool {
	return state.hasSoleVoter() ||
		state.CanVote() && len(state.Voters) == ring.QuorumSize && !state.IsChanging() && !state.OtherVoters[0].IsReachable()
}

// isMerging reports whether this node and one other are all that is left of the range, and have yet to pull each other.
func (state *rangeState) isMerging() bool {
	return state.IsVoter && len(state.Voters) == ring.QuorumSize && len(state.Previous) == ring.QuorumSize
}

// isMergeBlockedBy reports whether the other voter has asked in vain for key. The two may save writes, so key must not have changed since.
func (e *Engine) isMergeBlockedBy(state *rangeState, key string) bool {
	held, _ := e.store.Get(key)
	return state.isMerging() && slices.Contains(state.unreadable[key], state.OtherVoters[0].ID) && e.repairs.versions[key] == held.GetNewest().Version
}

// recordReads notes which of records, whose values learner lacks, could not be read. errs is the result of [storage.Store.BorrowValues].
func (state *rangeState) recordReads(learner ring.NodeID, records []record.Record, errs []error) {
	failedKeys := map[string]bool{}
	for index, err := range errs {
		if err != nil && !errors.Is(err, storage.ErrNotHeld) && !vfs.IsOutOfDescriptors(err) {
			failedKeys[records[index].Key] = true
		}
	}
	for index := range records {
		key := records[index].Key
		if learners, isKnown := state.unreadable[key]; !failedKeys[key] {
			delete(state.unreadable, key)
		} else if !slices.Contains(learners, learner) && (isKnown || len(state.unreadable) < maxUnreadableKeys) {
			state.unreadable[strings.Clone(key)] = append(learners, learner)
		}
	}
}

// repairFromLearners fetches the corrupt values of keys from each learner, and notes which lack them too. A full learner never asks for a value.
func (e *Engine) repairFromLearners(state *rangeState, keys []wire.HeldKey) {
	for _, id := range state.Learners {
		if learner := e.node.Peers.Find(id); learner != nil && learner.IsReachable() {
			peer.SendRequest(learner, state.Epoch, &wire.Fetch{Keys: keys}, func(reply *wire.FetchReply) {
				e.handleRepairReply(reply, func() { e.recordLearnerValues(state, id, reply) })
			})
		}
	}
}

// recordLearnerValues notes which keys of reply are still corrupt after the repair from learner.
func (e *Engine) recordLearnerValues(state *rangeState, learner ring.NodeID, reply *wire.FetchReply) {
	for _, source := range reply.States {
		if _, isCorrupt := e.repairs.versions[source.Key]; !isCorrupt {
			delete(state.unreadable, source.Key)
		} else if learners, isKnown := state.unreadable[source.Key]; isKnown && !slices.Contains(learners, learner) {
			state.unreadable[strings.Clone(source.Key)] = append(learners, learner)
		}
	}
}

// canServeRepair reports whether this node is a learner, and request can only come from repairFromLearners, which merges nothing.
// An outgoing voter becomes a learner within its epoch, so a restoring fetch, or a fetch by the swap's incoming voter, may still arrive.
func (state *rangeState) canServeRepair(request wire.PeerRequestMessage) bool {
	fetch, isFetch := request.(*wire.Fetch)
	return isFetch && !fetch.IsRestoring && !state.IsVoter && !state.IsOutgoing && len(state.Voters) < ring.ReplicaCount
}

// isUnreadable reports whether every running learner is known to lack a value of key. Any other may hold an intact copy.
func (e *Engine) isUnreadable(state *rangeState, key string) bool {
	learners := state.unreadable[key]
	return len(learners) > 0 && (state.isLastReachableVoter() || e.isMergeBlockedBy(state, key)) && !slices.ContainsFunc(state.Learners, func(id ring.NodeID) bool {
		if learner := e.node.Peers.Find(id); state.isMerging() && (learner == nil || !learner.IsReachable()) {
			return false // It copies the other voter, which lacks the value.
		}
		return e.node.Ring.FindNode(id).State.IsRunning() && !slices.Contains(learners, id)
	})
}

// ListUnreadableKeys returns, sorted, the known keys that keep a range from getting a second running voter.
func (e *Engine) ListUnreadableKeys() (keys []string) {
	for _, state := range e.ranges {
		keys = slices.AppendSeq(keys, maps.Keys(state.unreadable))
	}
	slices.Sort(keys)
	keys = slices.DeleteFunc(keys, func(key string) bool { return !e.isUnreadable(role.FindSlot(e.ranges, ring.HashKey(key)), key) })
	return keys[:min(len(keys), maxUnreadableKeys)]
}

// DeleteUnreadableKeys saves a tombstone for each of keys that is still unreadable in a range with a sole voter or a merge, and returns those.
func (e *Engine) DeleteUnreadableKeys(keys []string) (deleted []string) {
	for _, key := range keys {
		slot := ring.HashKey(key)
		state := role.FindSlot(e.ranges, slot)
		held, exists := e.store.Get(key)
		if state == nil || !exists || !state.hasSoleVoter() && !state.isMerging() || !e.isUnreadable(state, key) {
			continue
		}
		newest := held.GetNewest()
		version := record.Version{Generation: max(held.Promise, newest.Version.Generation) + 1, Counter: 1}
		tombstone := record.Header{Version: version, Deleted: true, Transactional: newest.Transactional, Lineage: record.Lineage{FormerOwners: newest.Lineage.FormerOwners}}
		state.AppendSaved(slot, record.Record{Key: key, Header: tombstone})
		delete(state.unreadable, key)
		e.config.Logger.Warn("deleted a key that has no readable copy, for ringkv recover", "key", key, "version", newest.Version)
		deleted = append(deleted, strings.Clone(key))
	}
	return deleted
}
