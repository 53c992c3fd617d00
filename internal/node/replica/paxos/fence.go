package paxos

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// FenceWriters stores fences that the controller has decided. A full table skips a new name, all of whose epochs it refuses.
func (v *Voter) FenceWriters(fences []record.Writer) {
	v.RaiseWriterEpochs(slices.DeleteFunc(slices.Clone(fences), func(fence record.Writer) bool { return !v.writers.hasSpaceFor(fence.Name) })...)
}

// isFullyFenced reports whether the ephemeral keys of owner are due: no range can save its writes any more.
func (v *Voter) isFullyFenced(owner record.Writer) bool {
	return v.config.IsFullyFenced(owner, owner.Epoch < v.writers.getFence(owner.Name))
}

// admitWriter records the epoch of writer, and returns StatusOK unless it is fenced, invalid or one name too many.
func (v *Voter) admitWriter(writer record.Writer) wire.Status {
	switch known := v.writers.getFence(writer.Name); {
	case writer.Name == "" || writer.Epoch == 0:
		return wire.StatusInvalid
	case writer.Epoch < known, v.node.Ring != nil && writer.Epoch < v.node.Ring.Recovery.FirstWriterEpoch:
		return wire.StatusFenced
	case !v.writers.hasSpaceFor(writer.Name):
		return wire.StatusNoSpace
	case writer.Epoch > known:
		v.RaiseWriterEpochs(writer)
	}
	return wire.StatusOK
}

// HandleFence answers once the epoch of the request is durable.
func (v *Voter) HandleFence(connection eventloop.Connection, request *wire.Fence) {
	reply := &wire.FenceReply{RequestID: request.RequestID, Status: v.admitWriter(request.Writer)}
	for index, next := range request.Following {
		if v.admitWriter(next) == wire.StatusFenced {
			reply.FencedIndexes = append(reply.FencedIndexes, uint64(index))
		}
	}
	v.store.Sync(func() { connection.Send(reply) })
}

// HandleListOwned answers with one page of the keys that a writer may own, and tells which of the next lists it may skip.
func (v *Voter) HandleListOwned(connection eventloop.Connection, request *wire.ListOwned) {
	reply := &wire.ExtendedListOwnedReply{ListOwnedReply: wire.ListOwnedReply{RequestID: request.RequestID, Status: v.admitWriter(request.Writer)}}
	var fences []record.Writer
	for _, adopted := range append(slices.Clip(request.Following), request.Adopted) {
		if adopted.Name != "" && reply.Status == wire.StatusOK {
			fences = append(fences, record.Writer{Name: adopted.Name, Epoch: adopted.Epoch + 1})
		}
	}
	v.FenceWriters(fences)
	v.store.Sync(func() {
		state := role.FindEpoch(v.ranges, request.RangeEpoch)
		sendPage := func(status wire.Status) {
			if reply.Status = status; status == wire.StatusOK && !state.canVote() {
				reply.Status = wire.StatusWrongNode
			} else if status == wire.StatusOK {
				if v.listOwnedKeys(state, request, reply); !reply.HasMore && len(request.Following) > 0 {
					reply.EmptyCount = v.countEmptyLists(state, request.Following)
				}
			}
			connection.Send(reply)
		}
		// A later page follows the first at the same voter, and in the same range epoch.
		if reply.Status == wire.StatusOK && state.canVote() && request.StartKey == "" {
			v.awaitOpenPromises(state, sendPage)
		} else {
			sendPage(reply.Status)
		}
	})
}

// countEmptyLists returns how many of the first of adopted own no record in state. It examines as many keys as one page does.
func (v *Voter) countEmptyLists(state *rangeState, adopted []record.Writer) int {
	hasPending := map[string]bool{}
	v.store.ScanUnsettled(func(key string) {
		held, _ := v.store.Get(key)
		for _, pending := range held.Pending {
			hasPending[pending.Owner.Name] = true
		}
	})
	budget := 4 * v.config.BatchKeyCount
	for index, last := range adopted {
		isEmpty := !hasPending[last.Name]
		v.store.ScanOwner(last.Name, "", func(_ string, slot ring.Slot, held record.State) bool {
			budget--
			isEmpty = isEmpty && budget >= 0 && (!state.Contains(slot) || held.Saved.Owner.Epoch > last.Epoch)
			return isEmpty
		})
		if !isEmpty {
			return index
		}
	}
	return len(adopted)
}

// listOwnedKeys fills reply with one page. The owner index has the saved records, and the
// unsettled keys, which are few, have the pending ones.
func (v *Voter) listOwnedKeys(state *rangeState, request *wire.ListOwned, reply *wire.ExtendedListOwnedReply) {
	startKey, budget := max(request.StartKey, request.Prefix), 4*v.config.BatchKeyCount
	last := cmp.Or(request.Adopted, record.Writer{Name: request.Writer.Name, Epoch: math.MaxUint64})
	isListed := func(header record.Header) bool {
		return header.Owner.Name == last.Name && header.Owner.Epoch <= last.Epoch
	}
	v.store.ScanOwner(last.Name, startKey, func(key string, slot ring.Slot, held record.State) bool {
		if !strings.HasPrefix(key, request.Prefix) {
			return false
		}
		if budget--; budget < 0 {
			reply.NextKey, reply.HasMore = key, true
			return false
		}
		if state.Contains(slot) && isListed(held.Saved) {
			reply.Keys, reply.LargestValueBytes = append(reply.Keys, key), max(reply.LargestValueBytes, held.Saved.ValueLength)
		}
		return true
	})
	v.store.ScanUnsettled(func(key string) {
		isInPage := key >= startKey && strings.HasPrefix(key, request.Prefix) && (!reply.HasMore || key < reply.NextKey)
		if !isInPage || !state.Contains(ring.HashKey(key)) {
			return
		}
		held, _ := v.store.Get(key)
		if !isListed(held.Saved) && slices.ContainsFunc(held.Pending, isListed) {
			reply.Keys = append(reply.Keys, key)
		}
	})
	slices.Sort(reply.Keys)
}
