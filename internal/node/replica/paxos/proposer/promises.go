package proposer

import (
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// PrepareResult is the outcome of phase 1.
type PrepareResult struct {
	Status     wire.Status
	Generation uint64
	// Floor is the higher of the two voters' generation floors for the key's slot.
	Floor uint64
	// Newest is the newer of the two voters' newest records, saved or pending.
	Newest record.Record
}

// GetNextGeneration returns the generation that this node proposes for a key of which it holds held.
func (pr *Proposer) GetNextGeneration(held record.State) uint64 {
	return max(held.Promise+1, pr.node.Ring.Standby.FirstGeneration)
}

// ProposePromise runs phase 1 for the next generation of key. For example, A holds the promise 4 and the record 4.1, and B holds 4.2 as pending.
// The result is generation 5, with 4.2 as the newest record.
func (pr *Proposer) ProposePromise(state *Range, key string, proposer record.Writer, needsValue bool, done func(PrepareResult)) {
	handle, held := pr.store.Find(key)
	generation := pr.GetNextGeneration(held)
	handle, _ = pr.store.AppendPromiseAt(handle, key, generation)
	p := pr.proposals.newProposal()
	p.Proposal = wire.Proposal{Proposer: proposer, Promise: generation, Record: record.Record{Key: key, Header: held.GetNewest()}}
	p.slot, p.appended = ring.HashKey(key), register.NewPromised(handle)
	if pr.reservations.IsReservedBy(key, held, proposer) {
		p.SetPriority()
	}
	p.onEnd = func(status wire.Status) {
		_, held := pr.store.FindAt(handle, key)
		result := PrepareResult{Generation: generation, Newest: record.Record{Key: key, Header: held.GetNewest()}}
		result.Floor = max(p.acceptorFloor, pr.store.GetFloor(p.slot))
		switch {
		case status == wire.StatusUnknown:
			result = PrepareResult{Status: wire.StatusUnavailable}
		case status != wire.StatusOK || held.Promise != generation:
			result = PrepareResult{Status: wire.StatusPreempted}
		case p.acceptorRecord != nil && p.acceptorRecord.Version.Compare(result.Newest.Version) > 0:
			result.Newest = *p.acceptorRecord
		case needsValue && result.Newest.ValueLength > 0:
			pr.registers.ReadRecord(result.Newest, func(newest record.Record, err error) {
				if result.Newest = newest; err != nil {
					result = PrepareResult{Status: wire.StatusUnavailable}
				}
				done(result)
			})
			return
		}
		done(result)
	}
	pr.startProposal(state, p)
	pr.registers.SetHeadSource(p.getSource())
}

// AcquireGeneration is phase 1 for anything but a recovery. If needsSaved, the record that it returns is saved.
//
// A new generation erases the proof that a key's commits were committed. So for a transactional key, a quorum must first have
// the newest record saved in a consistent slot, and thus all those commits. For example, a commit wrote x and y, and only x is marked saved.
// If a new owner overwrote x first, the recovery of y would find no intent of x, and abort half of the commit.
func (pr *Proposer) AcquireGeneration(state *Range, key string, proposer record.Writer, needsValue, needsSaved bool, done func(PrepareResult)) {
	pr.ProposePromise(state, key, proposer, needsValue, func(result PrepareResult) {
		newest := result.Newest.Header
		if result.Status != wire.StatusOK || !newest.Transactional && (!needsSaved || newest.Version.IsZero()) {
			done(result)
			return
		}
		result.Newest.Chain = nil
		finish := func(status wire.Status) {
			if held, _ := pr.store.Get(key); status != wire.StatusOK || held.Promise != result.Generation ||
				held.Saved.Version != newest.Version && !register.MayHavePurged(held, newest) {
				result = PrepareResult{Status: wire.StatusPreempted}
			}
			done(result)
		}
		confirm := func(current *role.Range) {
			switch {
			case current == nil:
				finish(wire.StatusUnavailable)
			case !newest.Transactional:
				finish(wire.StatusOK)
			default:
				pr.proposeQuery(pr.FindEpoch(current.Epoch), wire.QueryConfirm, record.Record{Key: key, Header: result.Newest.Header}, func(status wire.Status, _ *record.Record) { finish(status) })
			}
		}
		if held, _ := pr.store.Get(key); !register.MayHavePurged(held, newest) || !state.CanVote() {
			pr.registers.AwaitSaved(key, newest, false, confirm)
			return
		}
		pr.ReadQuorumSaved(state, key, func(status wire.Status, saved record.Record) {
			pr.registers.AwaitSaved(key, newest, status == wire.StatusOK && saved.Version == newest.Version, confirm)
		})
	})
}

// proposeQuery asks the other voters about subject. Like a promise, it succeeds once
// one has accepted and both logs are durable. done also gets the record in that vote, or nil.
func (pr *Proposer) proposeQuery(state *Range, query wire.Query, subject record.Record, done func(wire.Status, *record.Record)) {
	p := pr.proposals.newProposal()
	p.Proposal, p.slot = wire.Proposal{Promise: 1, Query: query, Record: subject}, ring.HashKey(subject.Key)
	p.onEnd = func(status wire.Status) { done(status, p.acceptorRecord) }
	pr.startProposal(state, p)
}

// ReadQuorumSaved passes done the newest saved record of key at this node and one other voter.
func (pr *Proposer) ReadQuorumSaved(state *Range, key string, done func(wire.Status, record.Record)) {
	held, _ := pr.store.Get(key)
	pr.proposeQuery(state, wire.QuerySaved, record.Record{Key: key, Header: held.Saved}, func(status wire.Status, newer *record.Record) {
		held, _ := pr.store.Get(key)
		local := record.Record{Key: key, Header: held.Saved}
		switch {
		case newer != nil && newer.Version.Compare(local.Version) > 0:
			done(status, *newer)
		case status != wire.StatusOK || local.ValueLength == 0:
			done(status, local)
		default:
			pr.registers.ReadRecord(local, func(saved record.Record, err error) {
				if err != nil {
					status = wire.StatusUnavailable
				}
				done(status, saved)
			})
		}
	})
}
