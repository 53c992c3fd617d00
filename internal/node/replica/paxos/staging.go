package paxos

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// An origin stages a large value: it sends the value to the other voters' memory, on their bulk streams,
// before it appends the record. The proposal then only names the value. So the record is pending for no
// longer than a small one, and holds up no barrier while its bytes travel. See journal/decisions/slow-parts.md.
const (
	// maxWaitingStageBytes limits the values whose staging has not begun.
	maxWaitingStageBytes = 32 << 20
	// maxHeldStageBytes is more than a correct origin ever leaves with one voter.
	maxHeldStageBytes = 2 * maxOpenProposalBytes
	maxIdleStageBytes = 4 << 20
	// stragglerFactor times the first voter's transfer is how long the origin waits for the others.
	stragglerFactor = 4
)

// stage is one value on its way to the other voters.
type stage struct {
	id    uint64
	state *rangeState
	value []byte
	// done runs once, when the transfer has ended. It must pass the stage to a proposal or to releaseStage.
	done func(*stage)
	// recipients have not confirmed the value, and holders have.
	recipients, holders []*channel
	// deadline is zero until there is a holder.
	start, deadline time.Duration
}

// stageQueue holds an origin's stages, in order of arrival.
type stageQueue struct {
	waiting                   deque.Deque[*stage]
	active                    []*stage
	waitingBytes, activeBytes int
	lastID                    uint64
	// buffers holds the memory of staged values, in both roles.
	buffers bufferpool.Pool
}

// channelStages is the staging state of one link.
type channelStages struct {
	// unconfirmedBytes holds the sizes of the values sent and not confirmed, by stage ID.
	unconfirmedBytes map[uint64]int
	// heldValues holds the neighbor's values that no proposal has taken yet, by stage ID.
	heldValues map[uint64][]byte
	heldBytes  int
}

func (v *Voter) needsStaging(value []byte) bool { return len(value) > v.config.StageBytes }

// stageValue queues value for the other voters of state, and reports false if the queue is full.
func (v *Voter) stageValue(state *rangeState, value []byte, done func(*stage)) bool {
	q := &v.stages
	if q.waitingBytes >= maxWaitingStageBytes {
		return false
	}
	q.lastID++
	q.waiting.PushBack(&stage{id: q.lastID, state: state, value: value, done: done})
	q.waitingBytes += len(value)
	v.node.MarkActive()
	v.loop.Defer(v.advanceStages)
	return true
}

// stageWrite is stageValue for a borrowed request, which it then proposes.
func (v *Voter) stageWrite(state *rangeState, connection eventloop.Connection, request wire.Write) bool {
	request.Record.Value = v.stages.buffers.AppendBytes(nil, request.Record.Value)
	return v.stageValue(state, request.Record.Value, func(finished *stage) {
		v.proposeWrite(connection, &request, finished)
		v.stages.buffers.ReturnBuffer(request.Record.Value)
	})
}

// advanceStages ends the stages that wait for nobody, and starts further ones.
func (v *Voter) advanceStages() {
	q := &v.stages
	for {
		if index := slices.IndexFunc(q.active, v.isStageFinished); index >= 0 {
			finished := q.active[index]
			q.active, q.activeBytes = slices.Delete(q.active, index, index+1), q.activeBytes-len(finished.value)
			finished.done(finished)
		} else if q.waiting.Len() > 0 && q.activeBytes <= v.config.CreditBytes/2 {
			v.startStage(q.waiting.PopFront())
		} else {
			return
		}
	}
}

func (v *Voter) startStage(started *stage) {
	q := &v.stages
	q.waitingBytes -= len(started.value)
	q.active, q.activeBytes = append(q.active, started), q.activeBytes+len(started.value)
	started.start = v.loop.Now()
	for _, c := range v.channels {
		// A voter that is far behind fetches the newest version after its next pull instead.
		if started.state.findOutbox(c.peer) != nil && c.peer.IsReachable() && c.stages.countUnconfirmedBytes() < 2*v.config.CreditBytes {
			started.recipients = append(started.recipients, c)
			c.stages.unconfirmedBytes[started.id] = len(started.value)
			c.link.SendBulk(&wire.StagedValue{StageID: started.id, Value: started.value})
			c.peer.ExpectAnswer()
		}
	}
}

func (s *channelStages) countUnconfirmedBytes() (total int) {
	for _, byteCount := range s.unconfirmedBytes {
		total += byteCount
	}
	return total
}

// isStageFinished has no timeout for the first voter, which stays reachable for as long as bytes arrive there.
func (v *Voter) isStageFinished(active *stage) bool {
	now := v.loop.Now()
	// Without the straggler, the record is pending until the slower of two disks has it.
	mayEndEarly := len(active.holders) > 0 && now-active.start >= max(v.node.Disk.GetSyncTime(now), active.holders[0].syncTime)
	return mayEndEarly && now >= active.deadline || !slices.ContainsFunc(active.recipients, func(c *channel) bool {
		return c.peer.Link == c.link && c.peer.IsReachable() && (!mayEndEarly || !c.peer.IsSuspected())
	})
}

// handleStageUpdates applies the confirmations and releases in an Exchange from the neighbor of c.
func (v *Voter) handleStageUpdates(c *channel, exchange *wire.Exchange) {
	for _, id := range exchange.ReleasedStageIDs {
		v.stages.buffers.ReturnBuffer(c.stages.takeValue(id))
	}
	for _, id := range exchange.HeldStageIDs {
		delete(c.stages.unconfirmedBytes, id)
		index := slices.IndexFunc(v.stages.active, func(active *stage) bool { return active.id == id })
		if index < 0 {
			v.sendRelease(c, id)
			continue
		}
		active, now := v.stages.active[index], v.loop.Now()
		active.recipients = slices.DeleteFunc(active.recipients, func(other *channel) bool { return other == c })
		if len(active.holders) == 0 {
			active.deadline = active.start + stragglerFactor*(now-active.start) + v.config.RecoveryDelay/4
		}
		active.holders = append(active.holders, c)
	}
	if len(exchange.HeldStageIDs) > 0 {
		v.advanceStages()
	}
}

// takeHolder reports whether the neighbor of c holds the value, which a proposal is about to take from it.
func (s *stage) takeHolder(c *channel) bool {
	index := slices.Index(s.holders, c)
	if index >= 0 {
		s.holders = slices.Delete(s.holders, index, index+1)
	}
	return index >= 0
}

func (s *stage) isHeldBy(neighbor *peer.Peer) bool {
	return slices.ContainsFunc(s.holders, func(c *channel) bool { return c.link == neighbor.Link })
}

// releaseStage frees the copies of a value that no proposal will take. released may be nil.
func (v *Voter) releaseStage(released *stage) {
	if released == nil {
		return
	}
	for _, c := range released.holders {
		v.sendRelease(c, released.id)
	}
	released.holders = nil
}

func (v *Voter) sendRelease(c *channel, stageID uint64) {
	c.outgoing.ReleasedStageIDs = append(c.outgoing.ReleasedStageIDs, stageID)
	v.scheduleFlush()
}

// HandleStagedValue keeps a neighbor's value until its proposal or its release arrives.
func (v *Voter) HandleStagedValue(neighbor *peer.Peer, staged *wire.StagedValue) {
	c := v.findChannel(neighbor)
	c.stages.heldValues[staged.StageID] = v.stages.buffers.AppendBytes(nil, staged.Value)
	c.stages.heldBytes += len(staged.Value)
	if c.stages.heldBytes > maxHeldStageBytes {
		v.node.Peers.Disconnect(neighbor)
		return
	}
	c.outgoing.HeldStageIDs = append(c.outgoing.HeldStageIDs, staged.StageID)
	v.scheduleFlush()
}

// takeValue removes a staged value, and returns it or nil.
func (s *channelStages) takeValue(stageID uint64) []byte {
	value := s.heldValues[stageID]
	delete(s.heldValues, stageID)
	s.heldBytes -= len(value)
	return value
}
