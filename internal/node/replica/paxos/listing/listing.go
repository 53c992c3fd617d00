// Package listing lists the keys that a writer may own, and settles the open promises that could make such a list incomplete.
package listing

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/recovery"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/reservation"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/timeouts"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Config holds the modules that a Lister uses, and its tuning. See paxos.Config.
type Config struct {
	Node           *role.Node
	Fences         *fence.Table
	Reservations   *reservation.Table
	Proposer       *proposer.Proposer
	Recoverer      *recovery.Recoverer
	Timeouts       *timeouts.Estimator
	BatchKeyCount  int
	PromiseTimeout time.Duration
}

// Lister holds a node's waiting listings, for all its ranges.
type Lister struct {
	config    Config
	node      *role.Node
	loop      eventloop.Loop
	store     *storage.Store
	fences    *fence.Table
	proposer  *proposer.Proposer
	recoverer *recovery.Recoverer
	timeouts  *timeouts.Estimator
	ranges    []*rangeState
}

// rangeState is the lister's state for one range epoch.
type rangeState struct {
	*proposer.Range
	promises promiseSettler
}

// canVote is role.Range.CanVote for a state that may be nil.
func (state *rangeState) canVote() bool { return state != nil && state.CanVote() }

// New returns a Lister with no range.
func New(config Config) *Lister {
	node := config.Node
	return &Lister{
		config: config, node: node, loop: node.Loop, store: node.Store,
		fences: config.Fences, proposer: config.Proposer, recoverer: config.Recoverer, timeouts: config.Timeouts,
	}
}

// HandleRanges adopts the ranges of the node, which the proposer has adopted. It refuses the listings that wait in a closed range.
func (l *Lister) HandleRanges() {
	for _, state := range l.ranges {
		if state.IsClosed {
			state.promises.endWaiters(math.MaxInt64, wire.StatusWrongNode)
		}
	}
	role.UpdateStates(&l.ranges, l.node.Ranges, func(current *role.Range) *rangeState {
		return &rangeState{Range: l.proposer.FindEpoch(current.Epoch), promises: promiseSettler{start: l.loop.Now()}}
	})
}

// HandleFence answers once the epochs of request are durable.
func (l *Lister) HandleFence(connection eventloop.Connection, request *wire.Fence) {
	reply := &wire.FenceReply{RequestID: request.RequestID, Status: l.fences.AdmitWriter(request.Writer)}
	for index, next := range request.Following {
		if l.fences.AdmitWriter(next) == wire.StatusFenced {
			reply.FencedIndexes = append(reply.FencedIndexes, uint64(index))
		}
	}
	l.store.Sync(func() {
		if request.ChecksOutbox && reply.Status == wire.StatusOK {
			reply.EmptyOutboxEpochs = l.listEmptyOutboxEpochs(request.Writer)
		}
		connection.Send(reply)
	})
}

// listEmptyOutboxEpochs returns wire.FenceReply.EmptyOutboxEpochs for writer, whose fence is durable.
func (l *Lister) listEmptyOutboxEpochs(writer record.Writer) (epochs []uint64) {
	var page wire.ExtendedListOwnedReply
	if l.listOwnedKeys(ring.Span{Last: ring.SlotCount - 1}, &wire.ListOwned{Writer: writer, Prefix: record.OutboxPrefix}, &page); page.HasMore {
		return nil
	}
	for _, state := range l.ranges {
		hasKey := slices.ContainsFunc(page.Keys, func(key string) bool { return state.Contains(ring.HashKey(key)) })
		if state.canVote() && !hasKey && !l.mayAwaitPromise(state, record.OutboxPrefix) {
			epochs = append(epochs, state.Epoch)
		}
	}
	return epochs
}

// mayAwaitPromise reports whether a listing of prefix needs a round of open promises. That round preempts the slow
// first writes of every name, so an outbox avoids it where it can. See journal/decisions/mass-restart.md.
func (l *Lister) mayAwaitPromise(state *rangeState, prefix string) bool {
	return prefix != record.OutboxPrefix || l.store.HasOpenOutboxPromise(state.Span)
}

// HandleListOwned answers with one page of the keys that a writer may own, and tells which of the next lists it may skip. It first makes
// the fences durable. For example, a listing of zone-4 up to epoch 12 raises its fence to 13, so that no later write of it is missed.
func (l *Lister) HandleListOwned(connection eventloop.Connection, request *wire.ListOwned) {
	reply := &wire.ExtendedListOwnedReply{ListOwnedReply: wire.ListOwnedReply{RequestID: request.RequestID, Status: l.fences.AdmitWriter(request.Writer)}}
	var fences []record.Writer
	for _, adopted := range append(slices.Clip(request.Following), request.Adopted) {
		if adopted.Name != "" && reply.Status == wire.StatusOK {
			fences = append(fences, record.Writer{Name: adopted.Name, Epoch: adopted.Epoch + 1})
		}
	}
	l.fences.FenceWriters(fences)
	l.store.Sync(func() {
		state := role.FindEpoch(l.ranges, request.RangeEpoch)
		sendPage := func(status wire.Status) {
			if reply.Status = status; status == wire.StatusOK && !state.canVote() {
				reply.Status = wire.StatusWrongNode
			} else if status == wire.StatusOK {
				if l.listOwnedKeys(state.Span, request, reply); !reply.HasMore && len(request.Following) > 0 {
					reply.EmptyCount = l.countEmptyLists(state, request.Following)
				}
			}
			connection.Send(reply)
		}
		// A later page follows the first at the same voter, and in the same range epoch.
		if reply.Status == wire.StatusOK && state.canVote() && request.StartKey == "" && l.mayAwaitPromise(state, request.Prefix) {
			l.awaitOpenPromises(state, sendPage)
		} else {
			sendPage(reply.Status)
		}
	})
}

// countEmptyLists returns how many of the first of adopted own no record in state. It examines as many keys as one page does.
func (l *Lister) countEmptyLists(state *rangeState, adopted []record.Writer) int {
	hasPending := l.findPendingOwners("")
	budget := 4 * l.config.BatchKeyCount
	for index, last := range adopted {
		isEmpty := !hasPending[last.Name]
		l.store.ScanOwner(last.Name, "", func(_ string, slot ring.Slot, held record.State) bool {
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
func (l *Lister) listOwnedKeys(span ring.Span, request *wire.ListOwned, reply *wire.ExtendedListOwnedReply) {
	startKey, budget := max(request.StartKey, request.Prefix), 4*l.config.BatchKeyCount
	last := cmp.Or(request.Adopted, record.Writer{Name: request.Writer.Name, Epoch: math.MaxUint64})
	// An ephemeral value is never adopted.
	omitsEphemeral := request.OmitsEphemeral || request.Adopted.Name != ""
	isListed := func(header record.Header) bool {
		return header.Owner.Name == last.Name && header.Owner.Epoch <= last.Epoch && (!header.IsEphemeral || !omitsEphemeral)
	}
	l.store.ScanOwner(last.Name, startKey, func(key string, slot ring.Slot, held record.State) bool {
		if !strings.HasPrefix(key, request.Prefix) {
			return false
		}
		if budget--; budget < 0 {
			reply.NextKey, reply.HasMore = key, true
			return false
		}
		if span.Contains(slot) && isListed(held.Saved) {
			reply.Keys, reply.LargestValueBytes = append(reply.Keys, key), max(reply.LargestValueBytes, held.Saved.ValueLength)
		}
		return true
	})
	l.store.ScanUnsettled(func(key string) {
		isInPage := key >= startKey && strings.HasPrefix(key, request.Prefix) && (!reply.HasMore || key < reply.NextKey)
		if !isInPage || !span.Contains(ring.HashKey(key)) {
			return
		}
		held, _ := l.store.Get(key)
		if !isListed(held.Saved) && slices.ContainsFunc(held.Pending, isListed) {
			reply.Keys = append(reply.Keys, key)
		}
	})
	slices.Sort(reply.Keys)
}
