package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
)

// refusalPenalty is how long a node that cannot take writes is tried last.
const refusalPenalty = 100 * time.Millisecond

// origin is what the Dispatcher knows of one node.
type origin struct {
	id ring.NodeID
	// requests holds the outstanding requests, oldest first.
	requests         list[request]
	outstandingBytes int
	// waitingQueues holds the keys that chose this node when it was at its limit.
	waitingQueues list[keyQueue]
	lastReplyAt   time.Duration
	refusedUntil  time.Duration
}

// health orders origins from the best choice to the worst.
type health int

const (
	healthGood health = iota
	// healthSlow means that a request has been outstanding for over the hedge delay.
	healthSlow
	// healthSuspected means suspected by the session, or silent for over the hedge delay.
	healthSuspected
	healthRefusing
)

func (d *Dispatcher) getOrigin(id ring.NodeID) *origin {
	target := d.origins[id]
	if target == nil {
		target = &origin{id: id}
		d.origins[id] = target
	}
	return target
}

// getSilence returns how long the node has had a request and answered none.
func (o *origin) getSilence(now time.Duration) time.Duration {
	oldest := o.requests.getFirst()
	if oldest == nil {
		return 0
	}
	return now - max(oldest.sentAt, o.lastReplyAt)
}

func (d *Dispatcher) getHealth(target *origin, now time.Duration) health {
	delay := d.hedging.getDelay()
	switch oldest := target.requests.getFirst(); {
	case now < target.refusedUntil:
		return healthRefusing
	case target.getSilence(now) >= delay || d.session.IsSuspected(target.id):
		return healthSuspected
	case oldest != nil && now-oldest.sentAt >= delay:
		return healthSlow
	default:
		return healthGood
	}
}

func (d *Dispatcher) isFull(target *origin) bool {
	return target.requests.length >= d.config.MaxNodeRequests || target.outstandingBytes >= d.config.MaxNodeBytes
}

// findCentralVoter returns the index of the voter in whose arc slot lies most centrally.
// All clients then use one origin for a slot, so that a node exchanges proposals
// and votes with two neighbors instead of four. See journal/write-path.md.
func (d *Dispatcher) findCentralVoter(voters []ring.NodeID, slot ring.Slot) (bestIndex int) {
	if current := d.session.GetRing(); current != d.arcRing {
		d.arcs, d.arcRing = current.GetTargetArcs(), current
	}
	bestMargin := -2
	for offset := range voters {
		index := (int(slot) + offset) % len(voters)
		if margin := d.arcs[voters[index]].GetMargin(slot); margin > bestMargin {
			bestIndex, bestMargin = index, margin
		}
	}
	return bestIndex
}

// chooseOrigin returns the best connected voter at which queue has no attempt
// outstanding, or nil. Among equals the slot decides.
//
// Only a node that has answered on its connection is chosen, so a write that
// reaches no node fails definitely.
func (d *Dispatcher) chooseOrigin(queue *keyQueue, now time.Duration) (best *origin, bestHealth health) {
	voters := d.session.GetRing().FindRange(queue.key.slot).Voters
	preference := d.findCentralVoter(voters, queue.key.slot)
	// The direction alternates, so that both other voters share a failed node's load.
	step := 1
	if queue.key.slot%2 == 1 && len(voters) == ring.ReplicaCount {
		step = ring.ReplicaCount - 1
	}
	bestRank := 0
	for index := range voters {
		id := voters[(preference+index*step)%len(voters)]
		if !d.session.IsConnected(id) {
			d.session.Connect(id)
			continue
		}
		if queue.findAttempt(id) >= 0 {
			continue
		}
		candidate := d.getOrigin(id)
		candidateHealth := d.getHealth(candidate, now)
		rank := 2 * int(candidateHealth)
		if d.isFull(candidate) {
			rank++
		}
		rank += 2 * (int(healthRefusing) + 1) * queue.countRefusals(id)
		if rank == 0 {
			return candidate, healthGood
		}
		if best == nil || rank < bestRank {
			best, bestHealth, bestRank = candidate, candidateHealth, rank
		}
	}
	return best, bestHealth
}

// resumeWaitingQueues sends for waiting keys while target has capacity.
func (d *Dispatcher) resumeWaitingQueues(target *origin) {
	for target.waitingQueues.length > 0 && !d.isFull(target) {
		target.waitingQueues.getFirst().advance()
	}
}

// redirectWaitingQueues lets every key that waits for target choose again.
func (d *Dispatcher) redirectWaitingQueues(target *origin) {
	for range target.waitingQueues.length {
		target.waitingQueues.getFirst().advance()
	}
}
