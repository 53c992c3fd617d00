// Package role holds what the parts of a replica share: the ranges in which the
// node votes or learns, and whether its disk may take part in a quorum.
package role

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/barrier"
	"github.com/helmsgate/ringkv/internal/node/replica/disk"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Node is this node's part in the ring. Package replica changes it, and its parts read it.
type Node struct {
	Loop  eventloop.Loop
	Store *storage.Store
	Disk  *disk.Monitor
	Peers *peer.Set
	Clock barrier.Clock
	// OnSaved reports a new saved record in a range where this node votes.
	OnSaved func(slot ring.Slot, key string, handle storage.Handle)
	// OnTransactionalSaved takes its place for a transactional record.
	OnTransactionalSaved func(slot ring.Slot, key string)
	// MarkActive keeps the replica's timeouts at their fine resolution, which an idle node does without.
	MarkActive func()

	// Ring is nil until the node has joined.
	Ring *ring.Ring
	ID   ring.NodeID
	// Ranges is in slot order.
	Ranges []*Range
	// inconsistentSlots holds the Sequence at which each slot last became inconsistent. See groups.go.
	inconsistentSlots map[ring.Slot]uint64
}

// Trust says how far a voter relies on the disk with which its process started. A learner's is TrustNone.
type Trust uint8

const (
	// TrustNone neither pulls nor answers.
	TrustNone Trust = iota
	// TrustWitnessed has found no evidence of a rollback. It fully pulls its holders, and answers only those that do the same.
	TrustWitnessed
	// TrustFull votes.
	TrustFull
)

// Range is this node's part in one range, for one epoch and role.
type Range struct {
	*ring.Range
	node    *Node
	IsVoter bool
	// IsOutgoing marks the voter that a swap or a removal takes out. It neither votes nor pulls. It serves
	// restoring pulls and, under TrustFull, the full pull of the incoming voter.
	IsOutgoing bool
	// IsIncoming marks the voter that a swap adds, until it has fully pulled two of Previous.
	IsIncoming bool
	Trust      Trust
	// PulledHolders lists, below TrustFull, the nodes of ListHolders that can return no further write to this process.
	PulledHolders []ring.NodeID
	// IsClosed marks a Range that a later ring has replaced.
	IsClosed bool
	// IsEpochDurable says that the ring with this epoch is durable, so that the node can
	// never again accept a proposal in an earlier one.
	IsEpochDurable bool
	// OtherVoters is empty on a learner.
	OtherVoters []*peer.Peer
	Barriers    *barrier.Tracker
	Deadlines   DeadlineStatus
	// LagStart is the loop time from which a voter's lag counts until its first barrier.
	LagStart time.Duration
}

// NewRange returns the node's part in descriptor. It does not add it to Ranges.
func (n *Node) NewRange(descriptor *ring.Range) *Range {
	created := &Range{Range: descriptor, node: n, IsVoter: descriptor.HasVoter(n.ID), Barriers: barrier.NewTracker(&n.Clock, n.Store)}
	incoming, _ := descriptor.FindSwap()
	created.IsIncoming, created.IsOutgoing = incoming == n.ID, descriptor.FindOutgoing() == n.ID
	for _, id := range descriptor.Voters {
		if created.IsVoter && id != n.ID {
			created.OtherVoters = append(created.OtherVoters, n.Peers.FindOrCreate(id))
		} else if created.IsOutgoing {
			n.Peers.FindOrCreate(id)
		}
	}
	return created
}

// ListHolders returns the nodes with which this one, a voter or the outgoing voter, may have saved a write that no other voter has.
// The incoming voter of a swap has saved none with the outgoing one.
func (r *Range) ListHolders() []ring.NodeID {
	holders := slices.DeleteFunc(slices.Clone(r.Voters), func(id ring.NodeID) bool { return id == r.node.ID })
	if outgoing := r.FindOutgoing(); outgoing != 0 && !r.IsOutgoing && slices.Contains(r.Previous, r.node.ID) {
		holders = append(holders, outgoing)
	}
	return holders
}

// CanVote reports whether this node counts toward a quorum of r, which may be nil.
func (r *Range) CanVote() bool {
	return r != nil && r.Trust == TrustFull && r.IsVoter && !r.IsIncoming && !r.IsClosed
}

// HasSuspectedVoter reports whether another voter of r is suspected.
func (r *Range) HasSuspectedVoter() bool {
	return slices.ContainsFunc(r.OtherVoters, (*peer.Peer).IsSuspected)
}

// HasReachableQuorum reports whether enough other voters of r may answer a proposal.
func (r *Range) HasReachableQuorum() bool {
	return slices.ContainsFunc(r.OtherVoters, (*peer.Peer).IsReachable)
}

// AppendPending stores a pending record. On a voter that did not hold it, barriers now wait for
// the record, and the result is its number in Barriers. Otherwise the result is zero.
func (r *Range) AppendPending(pending record.Record) (trackedNumber int) {
	if !r.node.Store.AppendPending(pending) || !r.IsVoter {
		return 0
	}
	return r.Barriers.TrackPending(pending.Key, pending.Version)
}

// AppendSaved stores and exposes a record that a neighbor knows to be saved.
func (r *Range) AppendSaved(slot ring.Slot, saved record.Record) {
	r.node.Store.AppendSaved(saved)
	r.PublishCopied(slot, &saved)
}

// PublishSaved exposes a record that is not transactional, which the caller has stored as saved. handle may be zero.
func (r *Range) PublishSaved(slot ring.Slot, key string, handle storage.Handle) {
	if r.IsVoter {
		r.node.OnSaved(slot, key, handle)
		r.Barriers.HandleSaved(key)
	}
}
