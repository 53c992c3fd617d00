// Package staging sends a large value to the other voters' memory, on their bulk streams, before the origin appends its record.
// The proposal then only names the value. So the record is pending for no longer than a small one, and holds up no barrier while its bytes travel.
//
// For example, A sends a value of 1 MiB to B and C as stage 4. Once both have confirmed it, A appends the record, and proposes
// its header with the stage ID 4. See journal/decisions/slow-parts.md.
package staging

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// maxWaitingStageBytes limits the values whose staging has not begun.
	maxWaitingStageBytes = 32 << 20
	// MaxHeldBytes limits the values that a voter holds for one origin. A correct origin leaves far fewer there.
	MaxHeldBytes      = 128 << 20
	maxIdleStageBytes = 4 << 20
	// stragglerFactor times the first voter's transfer is how long the origin waits for the others.
	// For example, after a first confirmation at 10 ms it waits until 40 ms, plus a quarter of the recovery delay.
	stragglerFactor = 4
)

// Config holds a Stager's tuning. See replica.Config.
type Config struct {
	StageBytes, CreditBytes int
	RecoveryDelay           time.Duration
}

// Stager stages this node's values, and holds the neighbors' staged values.
type Stager struct {
	config Config
	node   *role.Node
	loop   eventloop.Loop
	// links has one element for each neighbor whose link is open.
	links []*Link
	// waiting and active are in order of arrival.
	waiting                   deque.Deque[*Stage]
	active                    []*Stage
	waitingBytes, activeBytes int
	lastID                    uint64
	// buffers holds the memory of staged values, in both roles.
	buffers bufferpool.Pool
}

// Stage is one value on its way to the other voters.
type Stage struct {
	id    uint64
	state *role.Range
	value []byte
	// done runs once, when the transfer has ended. It must pass the stage to a proposal, or release it.
	done func(*Stage)
	// recipients have not confirmed the value, and holders have.
	recipients, holders []*exchange.Channel
	// deadline is zero until there is a holder.
	start, deadline time.Duration
}

// New returns a Stager with no link.
func New(node *role.Node, config Config) *Stager {
	return &Stager{config: config, node: node, loop: node.Loop, buffers: bufferpool.Pool{MaxBytes: maxIdleStageBytes}}
}

// NeedsStaging reports whether values of byteCount travel on a bulk stream.
func (s *Stager) NeedsStaging(byteCount int) bool { return byteCount > s.config.StageBytes }

// StageValue queues value for the other voters of state, and reports false if the queue is full.
func (s *Stager) StageValue(state *role.Range, value []byte, done func(*Stage)) bool {
	if s.waitingBytes >= maxWaitingStageBytes {
		return false
	}
	s.lastID++
	s.waiting.PushBack(&Stage{id: s.lastID, state: state, value: value, done: done})
	s.waitingBytes += len(value)
	s.node.MarkActive()
	s.loop.Defer(s.AdvanceStages)
	return true
}

// StageWrite is StageValue for a borrowed request. done gets a copy of the request, which it borrows too.
func (s *Stager) StageWrite(state *role.Range, request wire.Write, done func(*wire.Write, *Stage)) bool {
	request.Record.Value = s.buffers.AppendBytes(nil, request.Record.Value)
	return s.StageValue(state, request.Record.Value, func(finished *Stage) {
		done(&request, finished)
		s.buffers.ReturnBuffer(request.Record.Value)
	})
}

// AdvanceStages ends the stages that wait for nobody, and starts further ones.
func (s *Stager) AdvanceStages() {
	for {
		if index := slices.IndexFunc(s.active, s.isStageFinished); index >= 0 {
			finished := s.active[index]
			s.active, s.activeBytes = slices.Delete(s.active, index, index+1), s.activeBytes-len(finished.value)
			finished.done(finished)
		} else if s.waiting.Len() > 0 && s.activeBytes <= s.config.CreditBytes/2 {
			s.startStage(s.waiting.PopFront())
		} else {
			invariant.Check(len(s.active) > 0 || s.activeBytes == 0 && s.waitingBytes == 0,
				"no stage is active, with activeBytes %d and waitingBytes %d", s.activeBytes, s.waitingBytes)
			return
		}
	}
}

func (s *Stager) startStage(started *Stage) {
	s.waitingBytes -= len(started.value)
	s.active, s.activeBytes = append(s.active, started), s.activeBytes+len(started.value)
	started.start = s.loop.Now()
	for _, link := range s.links {
		c := link.channel
		// A voter that is far behind fetches the newest version after its next pull instead.
		if slices.Contains(started.state.OtherVoters, c.Peer) && c.Peer.IsReachable() && link.countUnconfirmedBytes() < 2*s.config.CreditBytes {
			started.recipients = append(started.recipients, c)
			link.unconfirmedBytes[started.id] = len(started.value)
			c.Link.SendBulk(&wire.StagedValue{StageID: started.id, Value: started.value})
			c.Peer.ExpectAnswer()
		}
	}
}

// isStageFinished has no timeout for the first voter, which stays reachable for as long as bytes arrive there.
func (s *Stager) isStageFinished(active *Stage) bool {
	now := s.loop.Now()
	// Without the straggler, the record is pending until the slower of two disks has it.
	mayEndEarly := len(active.holders) > 0 && now-active.start >= max(s.node.Disk.GetSyncTime(now), active.holders[0].GetSyncTime())
	return mayEndEarly && now >= active.deadline || !slices.ContainsFunc(active.recipients, func(c *exchange.Channel) bool {
		return c.Peer.Link == c.Link && c.Peer.IsReachable() && (!mayEndEarly || !c.Peer.IsSuspected())
	})
}

// HandleExchange applies the confirmations and releases in an Exchange that has arrived on link.
func (s *Stager) HandleExchange(link *Link, received *wire.Exchange) {
	c := link.channel
	for _, id := range received.ReleasedStageIDs {
		s.buffers.ReturnBuffer(link.takeValue(id))
	}
	for _, id := range received.HeldStageIDs {
		delete(link.unconfirmedBytes, id)
		index := slices.IndexFunc(s.active, func(active *Stage) bool { return active.id == id })
		if index < 0 {
			c.ReleaseStage(id)
			continue
		}
		active, now := s.active[index], s.loop.Now()
		active.recipients = slices.DeleteFunc(active.recipients, func(other *exchange.Channel) bool { return other == c })
		if len(active.holders) == 0 {
			active.deadline = active.start + stragglerFactor*(now-active.start) + s.config.RecoveryDelay/4
		}
		active.holders = append(active.holders, c)
	}
	if len(received.HeldStageIDs) > 0 {
		s.AdvanceStages()
	}
}

// GetID returns the ID by which a proposal names the value, or zero for a nil stage.
func (s *Stage) GetID() uint64 {
	if s == nil {
		return 0
	}
	return s.id
}

// HasHolders reports whether any voter has confirmed the value, and still holds it.
func (s *Stage) HasHolders() bool { return len(s.holders) > 0 }

// TakeHolder reports whether the neighbor of c holds the value, which a proposal is about to take from it.
func (s *Stage) TakeHolder(c *exchange.Channel) bool {
	index := slices.Index(s.holders, c)
	if index >= 0 {
		s.holders = slices.Delete(s.holders, index, index+1)
	}
	return index >= 0
}

// IsHeldBy reports whether neighbor has confirmed the value on its present link, and still holds it.
func (s *Stage) IsHeldBy(neighbor *peer.Peer) bool {
	return slices.ContainsFunc(s.holders, func(c *exchange.Channel) bool { return c.Link == neighbor.Link })
}

// Release frees the copies of a value that no proposal will take. s may be nil.
func (s *Stage) Release() {
	if s == nil {
		return
	}
	for _, c := range s.holders {
		c.ReleaseStage(s.id)
	}
	s.holders = nil
}
