package paxos

import (
	"bytes"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// proposal is the origin's state for one promise or record. A promise succeeds when it is durable here and
// at one other voter. A record succeeds when it is durable at any two voters.
type proposal struct {
	wire.Proposal
	state *rangeState
	slot  ring.Slot
	start time.Duration
	// outstandingVoteCount is the number of voters that may still accept, and acceptedCount of those that have.
	outstandingVoteCount, acceptedCount int
	// outboxCount is the number of outboxes that hold the proposal. It is reused when it has ended and is in none.
	outboxCount int
	isEnded     bool
	appended    appendedRecord
	// pin holds the value of Record in the log's memory, until the proposal is recycled.
	pin storage.Pin
	// stage is set if the other voters got the value before the proposal.
	stage *stage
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

// prepareResult is the outcome of phase 1.
type prepareResult struct {
	status     wire.Status
	generation uint64
	floor      uint64
	newest     record.Record
}

// proposalHeaderBytes is the credit that a proposal uses for each key, beside that key and its value.
const proposalHeaderBytes = 128

// getProposalBytes returns the credit that sent uses.
func getProposalBytes(sent *wire.Proposal) int {
	return proposalHeaderBytes + len(sent.Record.Key) + len(sent.Record.Value) + wire.CountRecordBytes(sent.Members)
}

// proposeRecord runs phase 2. The caller has checked that the record is not superseded. lookup is that of its key.
func (v *Voter) proposeRecord(state *rangeState, lookup *storage.Lookup, p *proposal) {
	v.startProposal(state, p)
	var location storage.Location
	p.appended, location = v.appendPending(state, lookup, &p.Record, proposalSource{logEpoch: state.proposed.LogEpoch, id: p.ID})
	// The proposal outlives the buffer in which its value arrived.
	if p.appended.state != nil {
		p.Record.Value, p.pin = v.store.PinValue(location, uint32(len(p.Record.Value)))
	} else {
		p.Record.Value = bytes.Clone(p.Record.Value)
	}
}

// proposePromise runs phase 1 for the next generation of key.
func (v *Voter) proposePromise(state *rangeState, key string, proposer record.Writer, needsValue bool, done func(prepareResult)) {
	handle, held := v.store.Find(key)
	generation := max(held.Promise+1, v.node.Ring.Standby.FirstGeneration)
	handle, _ = v.store.AppendPromiseAt(handle, key, generation)
	p := v.proposals.newProposal()
	p.Proposal = wire.Proposal{Proposer: proposer, Promise: generation, Record: record.Record{Key: key, Header: held.GetNewest()}}
	p.slot, p.appended.handle = ring.HashKey(key), handle
	if reserved, isCurrent := v.reservations.findReservation(key, held); isCurrent && reserved.holder == proposer && v.loop.Now() < reserved.until {
		p.SetPriority()
	}
	p.onEnd = func(status wire.Status) {
		_, held := v.store.FindAt(handle, key)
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
	v.sources.setSource(v.store.GetHead().Entry, proposalSource{logEpoch: state.proposed.LogEpoch, id: p.ID})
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
	p.start = v.loop.GetTimeUpperBound()
	v.stats.OpenProposals++
	v.openProposalBytes += getProposalBytes(&p.Proposal)
	v.enqueueProposal(state, p)
	v.node.MarkActive()
}

// enqueueProposal gives p a new ID, so that only votes in the epoch of state count.
func (v *Voter) enqueueProposal(state *rangeState, p *proposal) {
	v.proposals.addProposal(p)
	p.RangeEpoch = state.Epoch
	p.state, p.outstandingVoteCount, p.acceptedCount, p.acceptorRecord = state, 0, 0, nil
	if p.Query == wire.QueryNone {
		p.PreviousID = state.proposed.LastID
		state.proposed.Extend(p.PreviousID, p.ID)
	}
	for _, queue := range state.outboxes {
		if queue.peer.IsReachable() && (p.stage == nil || p.stage.isHeldBy(queue.peer)) {
			queue.proposals.PushBack(p)
			p.outstandingVoteCount++
			p.outboxCount++
		}
	}
	v.scheduleFlush()
}

// restartProposals moves the open proposals of closed ranges to the new epoch,
// so that a ring change costs writers no retry.
func (v *Voter) restartProposals() {
	for id, lastID := v.proposals.trimmedID+1, v.proposals.getLastID(); id <= lastID; id++ {
		p := v.proposals.findProposal(id)
		if p == nil || !p.state.IsClosed {
			continue
		}
		held, _ := v.store.Get(p.Record.Key)
		if state := role.FindSlot(v.ranges, p.slot); state.canVote() && p.Promise == 0 && !p.Record.IsIntent() &&
			(!isSuperseded(held, p.Record.Version) || p.expiries != nil && v.canRestartTombstones(state, p.expiries)) {
			v.proposals.removeProposal(p)
			v.releaseStage(p.stage) // The first proposal may have taken the value.
			p.stage = nil
			v.enqueueProposal(state, p)
		} else {
			v.endProposal(p, wire.StatusUnknown)
		}
	}
}

// prefetchProposals loads into the CPU cache what ending count proposals will read. count is at most storage.PrefetchCount.
func (v *Voter) prefetchProposals(count int, getID func(index int) uint64) {
	var buffer [storage.PrefetchCount]*proposal
	open := buffer[:0]
	for index := range count {
		if p := v.proposals.findProposal(getID(index)); p != nil {
			prefetch.LoadValue(p)
			open = append(open, p)
		}
	}
	v.store.PrefetchHandles(len(open), func(index int) storage.Handle {
		prefetch.LoadString(open[index].appended.key)
		return open[index].appended.handle
	})
}

// isSuccessful reports whether p has its quorum.
func (v *Voter) isSuccessful(p *proposal) bool {
	return p.acceptedCount > 0 && p.ID <= v.durableID || p.Promise == 0 && p.acceptedCount >= ring.QuorumSize
}

// handleDurable completes the accepted proposals up to lastID, which are now durable here.
func (v *Voter) handleDurable(lastID uint64) {
	for count := 0; v.durableID < lastID; count++ {
		if count%storage.PrefetchCount == 0 {
			v.prefetchProposals(int(min(lastID-v.durableID, storage.PrefetchCount)), func(index int) uint64 { return v.durableID + 1 + uint64(index) })
		}
		v.durableID++
		if p := v.proposals.findProposal(v.durableID); p != nil && p.acceptedCount > 0 {
			v.endProposal(p, wire.StatusOK)
		}
	}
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
	for votes := range slices.Chunk(exchange.Votes, storage.PrefetchCount) {
		v.prefetchProposals(len(votes), func(index int) uint64 { return votes[index].ID })
		v.countVotes(c, votes)
	}
}

func (v *Voter) countVotes(c *channel, votes []wire.Vote) {
	for _, vote := range votes {
		if c.sentExpiries.Len() > 0 && c.sentExpiries.Front().proposalID == vote.ID {
			c.sentExpiries.PopFront()
		}
		p := v.proposals.findProposal(vote.ID)
		switch {
		case p == nil:
		case vote.IsAccepted:
			p.acceptedCount++
			if p.acceptedCount == 1 {
				p.acceptorRecord, p.acceptorFloor = vote.NewestRecord, vote.GenerationFloor
			}
			if v.isSuccessful(p) {
				v.endProposal(p, wire.StatusOK)
			}
		case p.acceptedCount > 0:
		default:
			p.outstandingVoteCount--
			// Of two origins that refuse each other's promise, one yields. The third voter may never decide, if its disk hangs.
			isQuorumUnlikely := p.outstandingVoteCount == 0 || p.state.HasSuspectedVoter() ||
				p.Promise != 0 && vote.PromisedGeneration > 0 && c.peer.ID < v.node.ID
			if isQuorumUnlikely {
				// The next attempt must pass the voter's promise, which may be a floor
				// that no log entry would bring here.
				if vote.PromisedGeneration > 0 && p.expiries == nil && p.state.canVote() {
					v.store.AppendPromise(p.Record.Key, vote.PromisedGeneration)
				}
				v.endProposal(p, wire.StatusPreempted)
			}
		}
	}
}

func (v *Voter) expireProposals(now time.Duration) {
	timeout := v.GetRequestTimeout()
	for p := v.proposals.findOldest(); p != nil && now-p.start >= timeout; p = v.proposals.findOldest() {
		v.endProposal(p, wire.StatusUnknown)
	}
	for _, state := range v.ranges {
		for _, queue := range state.outboxes {
			// The neighbor fetches what it misses, at the newest version.
			for queue.proposals.Len() > 0 && queue.proposals.Front().isEnded && !v.isFlushScheduled {
				v.proposals.recycleIfUnused(queue.takeProposal())
			}
		}
	}
}

func (v *Voter) endProposal(p *proposal, status wire.Status) {
	invariant.Check(!p.isEnded, "proposal %d ended twice", p.ID)
	invariant.Check(status != wire.StatusOK || v.isSuccessful(p),
		"proposal %d succeeded with %d acceptances and durableID %d", p.ID, p.acceptedCount, v.durableID)
	p.isEnded = true
	v.proposals.removeProposal(p)
	v.stats.OpenProposals--
	v.openProposalBytes -= getProposalBytes(&p.Proposal)
	v.releaseStage(p.stage)
	now := v.loop.GetTimeUpperBound()
	if status == wire.StatusOK {
		v.proposalTime.Add(now, v.node.Disk.LimitSample(now-p.start))
	}
	if status == wire.StatusOK && p.Promise != 0 {
		v.stats.Prepares++
	} else if status == wire.StatusOK && p.expiries == nil {
		v.stats.WritesSaved++
		v.stats.SaveLatency.Add(now - p.start)
		v.markSaved(p.state, &p.appended)
	}
	if p.onEnd != nil {
		p.onEnd(status)
	} else {
		if status != wire.StatusOK {
			status = wire.StatusUnknown // The record is appended, so a recovery may still save it.
		}
		v.reply = wire.WriteReply{RequestID: p.requestID, Status: status}
		p.client.Send(&v.reply)
	}
	v.proposals.recycleIfUnused(p)
}
