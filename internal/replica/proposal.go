package replica

import (
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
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
	// voterCount is the number of voters that may still accept.
	voterCount          int
	isAccepted, isEnded bool
	// appended locates a record, and acceptor is the first voter that accepted it.
	appended appendedRecord
	acceptor ring.NodeID

	// A record's result goes to client or, in a recovery, to onEnd.
	client    eventloop.Connection
	requestID uint64
	// onEnd receives StatusOK, StatusPreempted or StatusUnknown.
	onEnd func(status wire.Status)
	// voterRecord is the accepting voter's newest record, if newer than the origin's.
	voterRecord *record.Record
	voterFloor  uint64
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
func (r *Replica) proposeRecord(state *rangeState, p *proposal) {
	p.appended = r.appendPending(state, p.Record)
	r.startProposal(state, p)
}

// proposePromise runs phase 1 for the next generation of key.
func (r *Replica) proposePromise(state *rangeState, key string, proposer record.Writer, needsValue bool, done func(prepareResult)) {
	held, _ := r.store.Get(key)
	generation := held.Promise + 1
	r.store.AppendPromise(key, generation)
	p := &proposal{
		Proposal: wire.Proposal{Proposer: proposer, Promise: generation, Record: record.Record{Key: key, Header: held.GetNewest()}},
		slot:     ring.HashKey(key),
	}
	p.onEnd = func(status wire.Status) {
		held, _ := r.store.Get(key)
		result := prepareResult{generation: generation, newest: record.Record{Key: key, Header: held.GetNewest()}}
		result.floor = max(p.voterFloor, r.store.GetFloor(p.slot))
		switch {
		case status == wire.StatusUnknown:
			result = prepareResult{status: wire.StatusUnavailable}
		case status != wire.StatusOK || held.Promise != generation:
			result = prepareResult{status: wire.StatusPreempted}
		case p.voterRecord != nil && p.voterRecord.Version.Compare(result.newest.Version) > 0:
			result.newest = *p.voterRecord
		case needsValue && result.newest.ValueLength > 0:
			r.readRecord(result.newest, func(newest record.Record, err error) {
				if result.newest = newest; err != nil {
					result = prepareResult{status: wire.StatusUnavailable}
				}
				done(result)
			})
			return
		}
		done(result)
	}
	r.startProposal(state, p)
}

// readRecord loads the value of a record that the store holds.
func (r *Replica) readRecord(held record.Record, done func(record.Record, error)) {
	records := []record.Record{held}
	r.store.ReadValues(records, func(errs []error) {
		if errs != nil {
			done(held, errs[0])
			return
		}
		done(records[0], nil)
	})
}

func (r *Replica) startProposal(state *rangeState, p *proposal) {
	p.start = r.loop.Now()
	r.stats.OpenProposals++
	r.openProposalBytes += getProposalBytes(&p.Proposal)
	r.enqueueProposal(state, p)
	r.markActive()
}

// enqueueProposal gives p a new ID, so that only votes in the epoch of state count.
func (r *Replica) enqueueProposal(state *rangeState, p *proposal) {
	p.ID, p.RangeEpoch = r.firstProposalID+uint64(r.proposals.Len()), state.Epoch
	p.state, p.voterCount, p.isAccepted, p.voterRecord = state, 0, false, nil
	r.proposals.PushBack(p)
	for _, s := range state.streams {
		if r.isReachable(s.peer) {
			s.unsentProposals.PushBack(p)
			p.voterCount++
		}
	}
	r.scheduleFlush()
}

// restartProposals moves the open proposals of closed ranges to the new epoch,
// so that a ring change costs writers no retry.
func (r *Replica) restartProposals() {
	firstID, count := r.firstProposalID, uint64(r.proposals.Len())
	for id := firstID; id < firstID+count; id++ {
		p := r.findProposal(id)
		if p == nil || !p.state.isClosed {
			continue
		}
		held, _ := r.store.Get(p.Record.Key)
		if state := r.findRange(p.slot); r.canVote(state) && p.Promise == 0 && !isSuperseded(held, p.Record.Version) {
			r.proposals.Set(int(id-r.firstProposalID), nil)
			r.enqueueProposal(state, p)
		} else {
			r.endProposal(p, wire.StatusUnknown)
		}
	}
}

func (r *Replica) findProposal(id uint64) *proposal {
	if id < r.firstProposalID || id-r.firstProposalID >= uint64(r.proposals.Len()) {
		return nil
	}
	return r.proposals.At(int(id - r.firstProposalID))
}

// getProposalKey returns the key of an open proposal, or "".
func (r *Replica) getProposalKey(id uint64) string {
	if p := r.findProposal(id); p != nil {
		return p.Record.Key
	}
	return ""
}

// handleDurable completes the accepted proposals up to lastID, which are now durable here.
func (r *Replica) handleDurable(lastID uint64) {
	for r.durableID < lastID {
		r.durableID++
		if p := r.findProposal(r.durableID); p != nil && p.isAccepted {
			r.endProposal(p, wire.StatusOK)
		}
	}
	r.scheduleFlush()
}

func (r *Replica) handleVotes(neighbor *peer, exchange *wire.Exchange) {
	if exchange.CreditBytes > 0 {
		neighbor.link.usedCreditBytes -= exchange.CreditBytes
		r.scheduleFlush()
	}
	r.store.PrefetchKeysForChange(len(exchange.Votes), func(index int) string { return r.getProposalKey(exchange.Votes[index].ID) })
	for _, vote := range exchange.Votes {
		if sent := &neighbor.link.sentRecords; sent.Len() > 0 && sent.Front().id == vote.ID {
			if p := sent.PopFront().proposal; vote.IsAccepted {
				r.holders.addHolder(&p.appended, neighbor.id)
			}
		}
		p := r.findProposal(vote.ID)
		switch {
		case p == nil || p.isAccepted:
		case vote.IsAccepted:
			p.isAccepted, p.acceptor = true, neighbor.id
			p.voterRecord, p.voterFloor = vote.Newest, vote.Promise
			if p.ID <= r.durableID {
				r.endProposal(p, wire.StatusOK)
			}
		default:
			if p.voterCount--; p.voterCount == 0 || p.state.hasSuspectedVoter() {
				// The next attempt must pass the voter's promise, which may be a floor
				// that no log entry would bring here.
				if vote.Promise > 0 && r.canVote(p.state) {
					r.store.AppendPromise(p.Record.Key, vote.Promise)
				}
				r.endProposal(p, wire.StatusPreempted)
			}
		}
	}
}

func (r *Replica) expireProposals(now time.Duration) {
	r.trimProposals()
	for r.proposals.Len() > 0 && now-r.proposals.Front().start >= r.config.RequestTimeout {
		r.endProposal(r.proposals.Front(), wire.StatusUnknown)
	}
	for _, neighbor := range r.peers {
		for _, s := range neighbor.streams {
			// The neighbor fetches what it misses, at the newest version.
			for s.unsentProposals.Len() > 0 && s.unsentProposals.Front().isEnded && !r.isFlushScheduled {
				s.unsentProposals.PopFront()
			}
		}
	}
}

func (r *Replica) trimProposals() {
	for r.proposals.Len() > 0 && r.proposals.Front() == nil {
		r.proposals.PopFront()
		r.firstProposalID++
	}
}

func (r *Replica) endProposal(p *proposal, status wire.Status) {
	p.isEnded = true
	r.proposals.Set(int(p.ID-r.firstProposalID), nil)
	r.trimProposals()
	r.stats.OpenProposals--
	r.openProposalBytes -= getProposalBytes(&p.Proposal)
	if status == wire.StatusOK && p.Promise != 0 {
		r.stats.Prepares++
	} else if status == wire.StatusOK {
		r.stats.WritesSaved++
		r.stats.SaveLatency.Add(r.loop.Now() - p.start)
		r.markAppendedSaved(p.state, &p.appended, p.slot, p.Record.Key, p.Record.Version)
		r.holders.addHolder(&p.appended, p.acceptor)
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
