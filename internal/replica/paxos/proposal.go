package paxos

import (
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/invariant"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/replica/peer"
	"github.com/helmsgate/ringkv/internal/replica/role"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// proposal is the origin's state for one promise or record. It succeeds when it
// is durable here and one other voter has accepted it.
type proposal struct {
	wire.Proposal
	state *rangeState
	slot  ring.Slot
	start time.Duration
	// outstandingVoteCount is the number of voters that may still accept.
	outstandingVoteCount int
	isAccepted, isEnded  bool
	// appended locates a record, and acceptor is the first voter that accepted it.
	appended appendedRecord
	acceptor ring.NodeID
	// stage is set if the other voters got the value before the proposal.
	stage *stage

	// A record's result goes to client or, in a recovery, to onEnd.
	client    eventloop.Connection
	requestID uint64
	// onEnd receives StatusOK, StatusPreempted or StatusUnknown.
	onEnd func(status wire.Status)
	// acceptorRecord is the accepting voter's newest record, if newer than the origin's.
	acceptorRecord *record.Record
	acceptorFloor  uint64
}

// sentRecord is a proposal with the ID that it had when it was sent.
type sentRecord struct {
	id       uint64
	proposal *proposal
}

// prepareResult is the outcome of phase 1.
type prepareResult struct {
	status     wire.Status
	generation uint64
	floor      uint64
	newest     record.Record
}

// getProposalBytes returns the credit that sent uses.
func getProposalBytes(sent *wire.Proposal) int {
	const headerBytes = 128
	return headerBytes + len(sent.Record.Key) + len(sent.Record.Value)
}

// proposeRecord runs phase 2. The caller has checked that the record is not superseded.
func (v *Voter) proposeRecord(state *rangeState, p *proposal) {
	p.appended = v.appendPending(state, p.Record)
	v.startProposal(state, p)
}

// proposePromise runs phase 1 for the next generation of key.
func (v *Voter) proposePromise(state *rangeState, key string, proposer record.Writer, needsValue bool, done func(prepareResult)) {
	held, _ := v.store.Get(key)
	generation := held.Promise + 1
	v.store.AppendPromise(key, generation)
	p := &proposal{
		Proposal: wire.Proposal{Proposer: proposer, Promise: generation, Record: record.Record{Key: key, Header: held.GetNewest()}},
		slot:     ring.HashKey(key),
	}
	p.onEnd = func(status wire.Status) {
		held, _ := v.store.Get(key)
		result := prepareResult{generation: generation, newest: record.Record{Key: key, Header: held.GetNewest()}}
		result.floor = max(p.acceptorFloor, v.store.GetFloor(p.slot))
		switch {
		case status == wire.StatusUnknown:
			result = prepareResult{status: wire.StatusUnavailable}
		case status != wire.StatusOK || held.Promise != generation:
			result = prepareResult{status: wire.StatusPreempted}
		case p.acceptorRecord != nil && p.acceptorRecord.Version.Compare(result.newest.Version) > 0:
			result.newest = *p.acceptorRecord
		case needsValue && result.newest.ValueLength > 0:
			v.readRecord(result.newest, func(newest record.Record, err error) {
				if result.newest = newest; err != nil {
					result = prepareResult{status: wire.StatusUnavailable}
				}
				done(result)
			})
			return
		}
		done(result)
	}
	v.startProposal(state, p)
}

// readRecord loads the value of a record that the store holds.
func (v *Voter) readRecord(held record.Record, done func(record.Record, error)) {
	records := []record.Record{held}
	v.store.ReadValues(records, func(errs []error) {
		if errs != nil {
			done(held, errs[0])
			return
		}
		done(records[0], nil)
	})
}

func (v *Voter) startProposal(state *rangeState, p *proposal) {
	p.start = v.loop.Now()
	v.stats.OpenProposals++
	v.openProposalBytes += getProposalBytes(&p.Proposal)
	v.enqueueProposal(state, p)
	v.node.MarkActive()
}

// enqueueProposal gives p a new ID, so that only votes in the epoch of state count.
func (v *Voter) enqueueProposal(state *rangeState, p *proposal) {
	p.ID, p.RangeEpoch = v.firstProposalID+uint64(v.proposals.Len()), state.Epoch
	p.state, p.outstandingVoteCount, p.isAccepted, p.acceptorRecord = state, 0, false, nil
	v.proposals.PushBack(p)
	for _, queue := range state.outboxes {
		if queue.peer.IsReachable() && (p.stage == nil || p.stage.isHeldBy(queue.peer)) {
			queue.proposals.PushBack(p)
			p.outstandingVoteCount++
		}
	}
	v.scheduleFlush()
}

// restartProposals moves the open proposals of closed ranges to the new epoch,
// so that a ring change costs writers no retry.
func (v *Voter) restartProposals() {
	firstID, count := v.firstProposalID, uint64(v.proposals.Len())
	for id := firstID; id < firstID+count; id++ {
		p := v.findProposal(id)
		if p == nil || !p.state.IsClosed {
			continue
		}
		held, _ := v.store.Get(p.Record.Key)
		if state := role.FindSlot(v.ranges, p.slot); state.canVote() && p.Promise == 0 && !isSuperseded(held, p.Record.Version) {
			v.proposals.Set(int(id-v.firstProposalID), nil)
			v.releaseStage(p.stage) // The first proposal may have taken the value.
			p.stage = nil
			v.enqueueProposal(state, p)
		} else {
			v.endProposal(p, wire.StatusUnknown)
		}
	}
}

func (v *Voter) findProposal(id uint64) *proposal {
	if id < v.firstProposalID || id-v.firstProposalID >= uint64(v.proposals.Len()) {
		return nil
	}
	return v.proposals.At(int(id - v.firstProposalID))
}

// getProposalKey returns the key of an open proposal, or "".
func (v *Voter) getProposalKey(id uint64) string {
	if p := v.findProposal(id); p != nil {
		return p.Record.Key
	}
	return ""
}

// handleDurable completes the accepted proposals up to lastID, which are now durable here.
func (v *Voter) handleDurable(lastID uint64) {
	for v.durableID < lastID {
		v.durableID++
		if p := v.findProposal(v.durableID); p != nil && p.isAccepted {
			v.endProposal(p, wire.StatusOK)
		}
	}
	v.scheduleFlush()
}

// HandleBulkVote counts a vote that carries a large value.
func (v *Voter) HandleBulkVote(neighbor *peer.Peer, message *wire.BulkVote) {
	v.handleVotes(v.findChannel(neighbor), &wire.Exchange{Votes: []wire.Vote{message.Vote}})
}

func (v *Voter) handleVotes(c *channel, exchange *wire.Exchange) {
	if exchange.CreditBytes > 0 {
		c.addUsedCredit(-exchange.CreditBytes)
		v.scheduleFlush()
	}
	v.store.PrefetchKeysForChange(len(exchange.Votes), func(index int) string { return v.getProposalKey(exchange.Votes[index].ID) })
	for _, vote := range exchange.Votes {
		if sent := &c.sentRecords; sent.Len() > 0 && sent.Front().id == vote.ID {
			if p := sent.PopFront().proposal; vote.IsAccepted {
				v.holders.addHolder(&p.appended, c.peer.ID)
			}
		}
		p := v.findProposal(vote.ID)
		switch {
		case p == nil || p.isAccepted:
		case vote.IsAccepted:
			p.isAccepted, p.acceptor = true, c.peer.ID
			p.acceptorRecord, p.acceptorFloor = vote.NewestRecord, vote.GenerationFloor
			if p.ID <= v.durableID {
				v.endProposal(p, wire.StatusOK)
			}
		default:
			p.outstandingVoteCount--
			isQuorumUnlikely := p.outstandingVoteCount == 0 || p.state.HasSuspectedVoter()
			if isQuorumUnlikely {
				// The next attempt must pass the voter's promise, which may be a floor
				// that no log entry would bring here.
				if vote.PromisedGeneration > 0 && p.state.canVote() {
					v.store.AppendPromise(p.Record.Key, vote.PromisedGeneration)
				}
				v.endProposal(p, wire.StatusPreempted)
			}
		}
	}
}

func (v *Voter) expireProposals(now time.Duration) {
	v.trimProposals()
	for timeout := v.GetRequestTimeout(); v.proposals.Len() > 0 && now-v.proposals.Front().start >= timeout; {
		v.endProposal(v.proposals.Front(), wire.StatusUnknown)
	}
	for _, state := range v.ranges {
		for _, queue := range state.outboxes {
			// The neighbor fetches what it misses, at the newest version.
			for queue.proposals.Len() > 0 && queue.proposals.Front().isEnded && !v.isFlushScheduled {
				queue.proposals.PopFront()
			}
		}
	}
}

func (v *Voter) trimProposals() {
	for v.proposals.Len() > 0 && v.proposals.Front() == nil {
		v.proposals.PopFront()
		v.firstProposalID++
	}
}

func (v *Voter) endProposal(p *proposal, status wire.Status) {
	invariant.Check(!p.isEnded, "proposal %d ended twice", p.ID)
	invariant.Check(status != wire.StatusOK || p.isAccepted && p.ID <= v.durableID,
		"proposal %d succeeded with isAccepted %t and durableID %d", p.ID, p.isAccepted, v.durableID)
	p.isEnded = true
	v.proposals.Set(int(p.ID-v.firstProposalID), nil)
	v.trimProposals()
	v.stats.OpenProposals--
	v.openProposalBytes -= getProposalBytes(&p.Proposal)
	v.releaseStage(p.stage)
	now := v.loop.Now()
	if status == wire.StatusOK {
		v.proposalTime.Add(now, v.limitSample(now-p.start))
	}
	if status == wire.StatusOK && p.Promise != 0 {
		v.stats.Prepares++
	} else if status == wire.StatusOK {
		v.stats.WritesSaved++
		v.stats.SaveLatency.Add(now - p.start)
		v.markAppendedSaved(p.state, &p.appended, p.slot, p.Record.Key, p.Record.Version)
		v.holders.addHolder(&p.appended, p.acceptor)
	}
	if p.onEnd != nil {
		p.onEnd(status)
		return
	}
	if status != wire.StatusOK {
		status = wire.StatusUnknown // The record is appended, so a recovery may still save it.
	}
	p.client.Send(&wire.WriteReply{RequestID: p.requestID, Status: status})
}
