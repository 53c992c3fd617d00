// Package exchange collects what the write path sends to a neighbor in one wire.Exchange for each batch of events,
// and limits the proposals that the neighbor has not stored yet to its credit.
//
// For example, if one batch proposes 30 records and a sync ends 20 votes, a neighbor gets one message with the 30 and the 20.
package exchange

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Config holds a Set's environment and tuning.
type Config struct {
	Node *role.Node
	// CreditBytes is a neighbor's credit on a fast disk.
	CreditBytes int
	// OnFlush runs once at the end of each batch of events that has called ScheduleFlush.
	OnFlush func()
	// GetDurableID returns the ID up to which this node's proposals are durable here.
	GetDurableID func() uint64
}

// Set holds one Channel for each neighbor whose link is open.
type Set struct {
	config           Config
	node             *role.Node
	channels         []*Channel
	isFlushScheduled bool
	flushCallback    func()
}

// New returns a Set with no channel.
func New(config Config) *Set {
	s := &Set{config: config, node: config.Node}
	s.flushCallback = func() {
		s.isFlushScheduled = false
		config.OnFlush()
	}
	return s
}

// AddChannel returns a channel on the new link of neighbor.
func (s *Set) AddChannel(neighbor *peer.Peer) *Channel {
	invariant.Check(s.findIndex(neighbor) < 0, "node %d has two channels", neighbor.ID)
	s.channels = append(s.channels, &Channel{Peer: neighbor, Link: neighbor.Link, Anchors: s.node.Store.NewAnchorChecker(false), set: s})
	return s.channels[len(s.channels)-1]
}

// RemoveChannel removes the channel of neighbor, if it has one. What a caller adds to it later is lost.
func (s *Set) RemoveChannel(neighbor *peer.Peer) {
	s.channels = slices.DeleteFunc(s.channels, func(c *Channel) bool { return c.Peer == neighbor })
}

// FindChannel returns the channel of a neighbor whose link is open.
func (s *Set) FindChannel(neighbor *peer.Peer) *Channel { return s.channels[s.findIndex(neighbor)] }

func (s *Set) findIndex(neighbor *peer.Peer) int {
	return slices.IndexFunc(s.channels, func(c *Channel) bool { return c.Peer == neighbor })
}

// List returns the channels, oldest first. The caller must not change the slice.
func (s *Set) List() []*Channel { return s.channels }

// ScheduleFlush makes Config.OnFlush run at the end of this batch of events.
func (s *Set) ScheduleFlush() {
	if !s.isFlushScheduled {
		s.isFlushScheduled = true
		s.node.Loop.Defer(s.flushCallback)
	}
}

// IsFlushScheduled reports whether Config.OnFlush is about to run.
func (s *Set) IsFlushScheduled() bool { return s.isFlushScheduled }

func (s *Set) getCreditBytes() int { return s.config.CreditBytes * s.node.Disk.GetCreditFactor() }

// HasLaggingVoter reports whether a neighbor that still answers has nearly used up its credit, for example 7 of 8 MiB.
// Past its credit it misses proposals, and must fetch them at a higher cost.
func (s *Set) HasLaggingVoter() bool {
	return slices.ContainsFunc(s.channels, func(c *Channel) bool {
		return c.usedCreditBytes > s.getCreditBytes()/4*3 && !c.Peer.IsSuspected()
	})
}

// GetNeighborSyncTime returns the longest recent sync of the neighbor whose disk is the fastest.
func (s *Set) GetNeighborSyncTime() (fastest time.Duration) {
	for _, c := range s.channels {
		if c.syncTime > 0 && (fastest == 0 || c.syncTime < fastest) {
			fastest = c.syncTime
		}
	}
	return fastest
}

// maxKeptCapacity covers the records in flight at a saturated node.
const maxKeptCapacity = 8192

// KeepCapacity keeps a queue that each batch fills and empties from shrinking now and growing again in the next batch.
func KeepCapacity[T any](queue *deque.Deque[T]) { queue.SetBaseCap(min(queue.Cap(), maxKeptCapacity)) }
