package feedtest

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

const barrierTimeout = 300 * time.Millisecond

// Node is a feed with a model store and replica. It holds every key, and serves
// the keys of the ranges in which it votes.
type Node struct {
	ID      ring.NodeID
	Address string
	Process *simnet.Process
	Feed    *feed.Feed
	router  eventloop.Router
	// IsIsolated cuts the node off from the other nodes, but not from clients.
	IsIsolated bool
	// IsInconsistent makes every slot count as one that may hold part of a commit.
	IsInconsistent bool
	// IsDiskFailing makes every disk read fail.
	IsDiskFailing bool
	// ExtraBarrierDelay slows every barrier.
	ExtraBarrierDelay time.Duration
	// lentValues are the results of PeekSaved since the last disk read, whose end overwrites them.
	lentValues [][]byte
	// LookupCount counts the calls of PeekSaved.
	LookupCount int

	cluster     *Cluster
	ring        *ring.Ring
	connections []eventloop.Connection
	positions   map[string]position
	// exposedCount is the length of Cluster.writeOrder that barriers have exposed.
	exposedCount int
	barrierStart time.Duration
	head         record.Position
	watchRoom    int
}

// position is how much of a key's history a node has exposed.
type position struct {
	writeCount int
	isPurged   bool
}

// Start starts a new process, which serves nothing before its first barrier.
func (n *Node) Start() {
	n.Process = n.cluster.World.StartProcess(n.Address)
	config := n.cluster.feedConfig
	config.Loop, config.Store, config.Replica = n.Process, n, n
	n.Feed, n.ring, n.connections, n.barrierStart = feed.New(config), n.cluster.Ring, nil, 0
	n.head.LogEpoch++
	n.router = eventloop.Router{}
	n.Feed.AddRoutes(&n.router)
	eventloop.AddRoute(&n.router, func(eventloop.Connection, *wire.LagReport) {})
	n.Feed.HandleRing()
	n.head.Entry++
	n.Process.Listen(n)
	var repeatBarrier func()
	repeatBarrier = func() {
		n.RunBarrier(0, func(bool) {})
		n.exchangeWatchRoom()
		n.Process.After(n.cluster.BarrierInterval, repeatBarrier)
	}
	repeatBarrier()
}

func (n *Node) exchangeWatchRoom() {
	least := math.MaxInt
	for _, other := range n.cluster.Nodes {
		if other != n && other.Process != nil && !other.Process.IsCrashed() {
			least = min(least, other.watchRoom)
		}
	}
	n.watchRoom = n.Feed.ExchangeWatchRoom(least)
}

// SendHint tells the node's clients that suspect is silent.
func (n *Node) SendHint(suspect ring.NodeID) {
	for _, connection := range n.connections {
		connection.Send(&wire.Suspicion{Node: suspect})
	}
}

func (n *Node) runAfter(delay simnet.Delay, callback func()) {
	if n.Process != nil && !n.Process.IsCrashed() {
		n.Process.After(delay.Draw(n.cluster.World.Random()), callback)
	}
}

func (n *Node) adoptRing() {
	n.ring = n.cluster.Ring
	n.router = eventloop.Router{}
	n.Feed.AddRoutes(&n.router)
	eventloop.AddRoute(&n.router, func(eventloop.Connection, *wire.LagReport) {})
	n.Feed.HandleRing()
	n.head.Entry++
	for _, connection := range n.connections {
		connection.Send(&wire.RingUpdate{Version: n.ring.Version, Ring: n.ring})
	}
}

func (n *Node) expose(key string, writeCount int) {
	if writeCount <= n.positions[key].writeCount || writeCount > len(n.cluster.History[key]) {
		return
	}
	n.positions[key] = position{writeCount: writeCount}
	n.head.Entry++
	switch slot := ring.HashKey(key); {
	case n.ring == nil || !n.ring.FindRange(slot).HasVoter(n.ID):
	case n.cluster.History[key][writeCount-1].Transactional:
		n.Feed.HandleTransactionalSaved(slot, key)
	default:
		n.Feed.HandleSavedDelta(slot, key, 0, n.cluster.History[key][writeCount-1].GetFollowedAnchor())
	}
}

// HandleMessage implements eventloop.Handler.
func (n *Node) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if n.router.Dispatch(connection, message) {
		return
	}
	if !slices.Contains(n.connections, connection) {
		n.connections = append(n.connections, connection)
	}
	if n.ring != nil {
		connection.Send(&wire.RingUpdate{Version: n.ring.Version, Ring: n.ring})
	}
}

// HandleClose implements eventloop.Handler.
func (n *Node) HandleClose(connection eventloop.Connection, _ error) { n.Feed.HandleClose(connection) }

// GetRing implements feed.Replica.
func (n *Node) GetRing() *ring.Ring { return n.ring }

// GetBarrierStart implements feed.Replica.
func (n *Node) GetBarrierStart(slot ring.Slot) (time.Duration, bool) {
	return n.barrierStart, n.barrierStart != 0 && n.ring.FindRange(slot).HasVoter(n.ID)
}

// IsSlotConsistent implements feed.Replica.
func (n *Node) IsSlotConsistent(ring.Slot) bool { return !n.IsInconsistent }

// HasCurrentDeadline implements feed.Replica. No time passes for a TTL.
func (*Node) HasCurrentDeadline(string) bool { return true }

// RunBarrier implements feed.Replica.
func (n *Node) RunBarrier(_ ring.Slot, done func(ok bool)) {
	if n.IsIsolated {
		n.Process.After(barrierTimeout, func() { done(false) })
		return
	}
	start, writeCount := n.Process.Now(), len(n.cluster.writeOrder)
	n.runAfter(simnet.Delay{Minimum: n.ExtraBarrierDelay, Maximum: n.ExtraBarrierDelay + time.Millisecond}, func() {
		for ; n.exposedCount < writeCount; n.exposedCount++ {
			key := n.cluster.writeOrder[n.exposedCount]
			n.expose(key, len(n.cluster.History[key]))
		}
		n.barrierStart = max(n.barrierStart, start)
		done(true)
	})
}

// GetHead implements feed.Store. Each exposed record is one entry.
func (n *Node) GetHead() record.Position { return n.head }

// ListLogPositions implements feed.Replica.
func (n *Node) ListLogPositions(slot ring.Slot) (positions []wire.LogPosition) {
	for _, id := range n.ring.FindRange(slot).Voters {
		positions = append(positions, wire.LogPosition{Node: id, Position: n.cluster.Nodes[id-1].head})
	}
	return positions
}

// ListVotedSpans implements feed.Replica.
func (n *Node) ListVotedSpans() (spans []ring.Span) {
	for _, current := range n.ring.Ranges {
		if current.HasVoter(n.ID) {
			spans = append(spans, current.Span)
		}
	}
	return spans
}

func (n *Node) getState(key string) (record.State, bool) {
	held := n.positions[key]
	if held.writeCount == 0 || held.isPurged {
		return record.State{}, false
	}
	return record.State{Saved: n.cluster.History[key][held.writeCount-1].Header}, true
}

func (n *Node) getValue(key string) []byte {
	return n.cluster.History[key][n.positions[key].writeCount-1].Value
}

// PeekSaved implements feed.Store.
func (n *Node) PeekSaved(_ storage.Handle, key string) (saved record.Record, hasValue bool) {
	n.LookupCount++
	state, _ := n.getState(key)
	saved = record.Record{Key: key, Header: state.Saved}
	if saved.ValueLength > 0 && n.cluster.World.Random().Float64() >= n.cluster.DiskReadShare {
		if saved.Value = n.getValue(key); n.cluster.DiskReadShare > 0 {
			saved.Value = slices.Clone(saved.Value)
			n.lentValues = append(n.lentValues, saved.Value)
		}
	}
	if saved.IsDelta() {
		saved.Value = saved.GetDelta(saved.Value)
	}
	return saved, len(saved.Value) == int(saved.ValueLength)
}

// AttachAnchor implements feed.Store.
func (n *Node) AttachAnchor(saved *record.Record) bool {
	if !saved.OmitsAnchor(saved.Value) || n.cluster.World.Random().Float64() < n.cluster.DiskReadShare {
		return false
	}
	saved.Value = n.getValue(saved.Key)
	return true
}

// ReadValues implements feed.Store.
func (n *Node) ReadValues(records []record.Record, done func(errors []error)) {
	var failures []error
	for index := range records {
		if n.IsDiskFailing {
			failures = append(failures, errors.New("checksum mismatch"))
		} else {
			records[index].Value = n.getValue(records[index].Key)
		}
	}
	n.runAfter(n.cluster.DiskDelay, func() {
		for _, value := range n.lentValues {
			invariant.Overwrite(value)
		}
		n.lentValues = nil
		done(failures)
	})
}

// PinValues implements feed.Store.
func (n *Node) PinValues(records []record.Record) storage.PinnedValues {
	for index := range records {
		if records[index].ValueLength > 0 {
			records[index].Value = n.getValue(records[index].Key)
		}
	}
	return feed.PinInMemory(n.Process, records)
}

// ListSlotKeys implements feed.Store.
func (n *Node) ListSlotKeys(slot ring.Slot, startKey string, maxCount int) (keys []string, nextKey string) {
	for _, key := range n.cluster.keysBySlot[slot] {
		if _, isHeld := n.getState(key); isHeld && key >= startKey {
			if len(keys) == maxCount {
				return keys, key
			}
			keys = append(keys, key)
		}
	}
	return keys, ""
}

// ScanKeys implements feed.Store.
func (n *Node) ScanKeys(startKey string, visit func(key string, slot ring.Slot, state record.State) bool) {
	firstIndex, _ := slices.BinarySearch(n.cluster.keys, startKey)
	for _, key := range n.cluster.keys[firstIndex:] {
		if state, isHeld := n.getState(key); isHeld && !visit(key, ring.HashKey(key), state) {
			return
		}
	}
}

// ScanKeysBefore implements feed.Store.
func (n *Node) ScanKeysBefore(endKey string, visit func(key string, slot ring.Slot, state record.State) bool) {
	for _, key := range slices.Backward(n.cluster.keys) {
		if state, isHeld := n.getState(key); isHeld && (endKey == "" || key < endKey) && !visit(key, ring.HashKey(key), state) {
			return
		}
	}
}

// GetRemainingTTL implements feed.Store. No time passes for a TTL.
func (*Node) GetRemainingTTL(_ string, expiry record.Expiry) time.Duration { return expiry.TTL }
