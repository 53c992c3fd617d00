package proposer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// proposal is the origin's state for one promise or record.
type proposal struct {
	wire.Proposal
	state *Range
	slot  ring.Slot
	start time.Duration
	// outstandingVoteCount is the number of voters that may still accept, and acceptedCount of those that have.
	outstandingVoteCount, acceptedCount int
	// outboxCount is the number of outboxes that hold the proposal. It is reused when it has ended and is in none.
	outboxCount int
	isEnded     bool
	appended    register.Appended
	// pin holds the value of Record in the log's memory, until the proposal is recycled.
	pin storage.Pin
	// stage is set if the other voters got the value before the proposal.
	stage *staging.Stage
	// expiries, if set, takes the role of Record.
	expiries []wire.ExpiringKey

	// A record's result goes to client or, in a recovery, to onEnd.
	client    eventloop.Connection
	requestID uint64
	// onEnd receives StatusOK, StatusPreempted or StatusUnknown.
	onEnd func(status wire.Status)
	// acceptorRecord is the first accepting voter's newest record, if newer than the origin's.
	acceptorRecord *record.Record
	acceptorFloor  uint64
}

// getSource returns the identity of p in the whole cluster.
func (p *proposal) getSource() register.Source {
	return register.Source{LogEpoch: p.state.proposed.LogEpoch, ID: p.ID}
}

func (pr *Proposer) startProposal(state *Range, p *proposal) {
	invariant.Check(state.CanVote(), "a proposal starts in range epoch %d, in which this node does not vote", state.Epoch)
	p.start = pr.loop.GetTimeUpperBound()
	pr.stats.OpenProposals++
	pr.openProposalBytes += exchange.GetProposalBytes(&p.Proposal)
	pr.enqueueProposal(state, p)
	pr.node.MarkActive()
}

// enqueueProposal gives p a new ID, so that only votes in the epoch of state count.
func (pr *Proposer) enqueueProposal(state *Range, p *proposal) {
	pr.proposals.addProposal(p)
	p.RangeEpoch = state.Epoch
	p.state, p.outstandingVoteCount, p.acceptedCount, p.acceptorRecord = state, 0, 0, nil
	if p.Query == wire.QueryNone {
		p.PreviousID = state.proposed.LastID
		state.proposed.Extend(p.PreviousID, p.ID)
	}
	for _, queue := range state.outboxes {
		if queue.peer.IsReachable() && (p.stage == nil || p.stage.IsHeldBy(queue.peer)) {
			queue.proposals.PushBack(p)
			p.outstandingVoteCount++
			p.outboxCount++
		}
	}
	pr.channels.ScheduleFlush()
}

// RestartProposals moves the open proposals of closed ranges to the new epoch, so that a ring change costs writers no retry.
// For example, proposal 7 of epoch 3 becomes proposal 12 of epoch 4, and a late vote on 7 does not count.
func (pr *Proposer) RestartProposals() {
	for id, lastID := pr.proposals.trimmedID+1, pr.proposals.getLastID(); id <= lastID; id++ {
		p := pr.proposals.findProposal(id)
		if p == nil || !p.state.IsClosed {
			continue
		}
		held, _ := pr.store.Get(p.Record.Key)
		if state := role.FindSlot(pr.ranges, p.slot); state.CanVote() && p.Promise == 0 && !p.Record.IsIntent() &&
			(!register.IsSuperseded(held, p.Record.Version) || p.expiries != nil && pr.canRestartTombstones(state, p.expiries)) {
			pr.proposals.removeProposal(p)
			p.stage.Release() // The first proposal may have taken the value.
			p.stage = nil
			pr.enqueueProposal(state, p)
		} else {
			pr.endProposal(p, wire.StatusUnknown)
		}
	}
}

// ExpireProposals ends the proposals that have had no quorum for the request timeout.
func (pr *Proposer) ExpireProposals(now time.Duration) {
	timeout := pr.timeouts.GetRequestTimeout()
	for p := pr.proposals.findOldest(); p != nil && now-p.start >= timeout; p = pr.proposals.findOldest() {
		pr.endProposal(p, wire.StatusUnknown)
	}
	for _, state := range pr.ranges {
		for _, queue := range state.outboxes {
			// The neighbor fetches what it misses, at the newest version.
			for queue.proposals.Len() > 0 && queue.proposals.Front().isEnded && !pr.channels.IsFlushScheduled() {
				pr.proposals.recycleIfUnused(queue.takeProposal())
			}
		}
	}
}

func (pr *Proposer) endProposal(p *proposal, status wire.Status) {
	invariant.Check(!p.isEnded, "proposal %d ended twice", p.ID)
	invariant.Check(status != wire.StatusOK || pr.isSuccessful(p),
		"proposal %d succeeded with %d acceptances and durableID %d", p.ID, p.acceptedCount, pr.durableID)
	p.isEnded = true
	pr.proposals.removeProposal(p)
	pr.stats.OpenProposals--
	pr.openProposalBytes -= exchange.GetProposalBytes(&p.Proposal)
	invariant.Check(pr.stats.OpenProposals > 0 || pr.openProposalBytes == 0, "no proposal is open, with openProposalBytes %d", pr.openProposalBytes)
	p.stage.Release()
	now := pr.loop.GetTimeUpperBound()
	if status == wire.StatusOK {
		pr.timeouts.AddProposalTime(p.start, now)
	}
	if status == wire.StatusOK && p.Promise != 0 {
		pr.stats.Prepares++
	} else if status == wire.StatusOK && p.expiries == nil {
		pr.stats.WritesSaved++
		pr.stats.SaveLatency.Add(now - p.start)
		pr.registers.MarkSaved(p.state.Range, &p.appended)
	}
	if p.onEnd != nil {
		p.onEnd(status)
	} else {
		if status != wire.StatusOK {
			status = wire.StatusUnknown // The record is appended, so a recovery may still save it.
		}
		pr.reply = wire.WriteReply{RequestID: p.requestID, Status: status, DeltaLimits: pr.store.GetDeltaLimits()}
		p.client.Send(&pr.reply)
	}
	pr.proposals.recycleIfUnused(p)
}
