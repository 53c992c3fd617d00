package paxos

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxConfirmationBarriers bounds the barriers of one wait for a saved record. A barrier fully pulls
// only one voter, and what it fetches leaves the slot inconsistent until the next.
const maxConfirmationBarriers = 4

// acquireGeneration is phase 1 for anything but a recovery. If needsSaved, the record that it returns is saved.
//
// A new generation erases the proof that a transactional key's commits were committed. So a quorum
// must first have the key's newest record saved in a consistent slot, and thus all those commits.
func (v *Voter) acquireGeneration(state *rangeState, key string, proposer record.Writer, needsValue, needsSaved bool, done func(prepareResult)) {
	v.proposePromise(state, key, proposer, needsValue, func(result prepareResult) {
		newest := result.newest.Header
		if result.status != wire.StatusOK || !newest.Transactional && (!needsSaved || newest.Version.IsZero()) {
			done(result)
			return
		}
		result.newest.Chain = nil
		finish := func(status wire.Status) {
			if held, _ := v.store.Get(key); status != wire.StatusOK || held.Promise != result.generation ||
				held.Saved.Version != newest.Version && !mayHavePurged(held, newest) {
				result = prepareResult{status: wire.StatusPreempted}
			}
			done(result)
		}
		confirm := func(current *rangeState) {
			switch {
			case current == nil:
				finish(wire.StatusUnavailable)
			case !newest.Transactional:
				finish(wire.StatusOK)
			default:
				v.proposeQuery(current, wire.QueryConfirm, record.Record{Key: key, Header: result.newest.Header}, func(status wire.Status, _ *record.Record) { finish(status) })
			}
		}
		if held, _ := v.store.Get(key); !mayHavePurged(held, newest) || !state.canVote() {
			v.awaitSaved(key, newest, false, maxConfirmationBarriers, confirm)
			return
		}
		v.readQuorumSaved(state, key, func(status wire.Status, saved record.Record) {
			v.awaitSaved(key, newest, status == wire.StatusOK && saved.Version == newest.Version, maxConfirmationBarriers, confirm)
		})
	})
}

// mayHavePurged reports whether a node that holds held for a key can have had the record expected, and purged it.
func mayHavePurged(held record.State, expected record.Header) bool {
	return expected.Deleted && expected.IsPurgeable() && held.GetNewest().Version.IsZero()
}

// awaitSaved passes done the range of key once this node has expected or a newer record saved, and the slot
// is consistent if expected is transactional. It passes nil if that takes more than barrierCount barriers.
//
// A tombstone that isSavedElsewhere, and that a barrier has not brought, was purged here. That counts as saved.
func (v *Voter) awaitSaved(key string, expected record.Header, isSavedElsewhere bool, barrierCount int, done func(*rangeState)) {
	slot := ring.HashKey(key)
	state := v.findVotingRange(slot)
	held, _ := v.store.Get(key)
	isPurged := isSavedElsewhere && barrierCount < maxConfirmationBarriers && mayHavePurged(held, expected)
	switch {
	case state == nil || (isPurged || held.Saved.Version.Compare(expected.Version) >= 0) && (!expected.Transactional || state.IsSlotConsistent(slot)):
		done(state)
	case barrierCount == 0:
		done(nil)
	default:
		v.config.RunBarrier(slot, func(isCompleted bool) {
			if isCompleted {
				v.awaitSaved(key, expected, isSavedElsewhere, barrierCount-1, done)
			} else {
				done(nil)
			}
		})
	}
}

// proposeQuery asks the other voters about subject. Like a promise, it succeeds once
// one has accepted and both logs are durable. done also gets the record in that vote, or nil.
func (v *Voter) proposeQuery(state *rangeState, query wire.Query, subject record.Record, done func(wire.Status, *record.Record)) {
	p := v.proposals.newProposal()
	p.Proposal, p.slot = wire.Proposal{Promise: 1, Query: query, Record: subject}, ring.HashKey(subject.Key)
	p.onEnd = func(status wire.Status) { done(status, p.acceptorRecord) }
	v.startProposal(state, p)
}

func (v *Voter) voteOnQuery(vote unsyncedVote, state *rangeState, received *wire.Proposal) {
	key := received.Record.Key
	if received.Query == wire.QueryConfirm {
		v.awaitSaved(key, received.Record.Header, true, maxConfirmationBarriers, func(current *rangeState) {
			vote.IsAccepted = current == state
			v.queueVote(vote)
		})
		return
	}
	held, _ := v.store.Get(key)
	if held.Saved.Version.Compare(received.Record.Version) <= 0 {
		vote.IsAccepted = true
		v.queueVote(vote)
		return
	}
	v.voteWithRecord(vote, record.Record{Key: key, Header: held.Saved})
}

// readQuorumSaved passes done the newest saved record of key at this node and one other voter.
func (v *Voter) readQuorumSaved(state *rangeState, key string, done func(wire.Status, record.Record)) {
	held, _ := v.store.Get(key)
	v.proposeQuery(state, wire.QuerySaved, record.Record{Key: key, Header: held.Saved}, func(status wire.Status, newer *record.Record) {
		held, _ := v.store.Get(key)
		local := record.Record{Key: key, Header: held.Saved}
		switch {
		case newer != nil && newer.Version.Compare(local.Version) > 0:
			done(status, *newer)
		case status != wire.StatusOK || local.ValueLength == 0:
			done(status, local)
		default:
			v.readRecord(local, func(saved record.Record, err error) {
				if err != nil {
					status = wire.StatusUnavailable
				}
				done(status, saved)
			})
		}
	})
}
