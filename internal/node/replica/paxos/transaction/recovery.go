package transaction

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// commitRecovery is one attempt to settle the commit of an overdue intent. It runs
// phase 1 along the cycle, and then completes the commit or aborts it.
type commitRecovery struct {
	Config
	recoverer *Recoverer
	observer  Observer
	state     *proposer.Range
	// keys has the keys for which phase 1 has begun. The first is the overdue one.
	keys    []string
	results map[string]proposer.PrepareResult
	isEnded bool
}

// prepareFrom runs phase 1 for key and, in parallel, for the later members that this node holds.
func (r *commitRecovery) prepareFrom(key string) {
	keys := []string{key}
	for held, _ := r.Store.Get(key); held.GetNewest().IsIntent() && len(keys) < record.MaxCommitKeys; {
		chain := held.GetNewest().Chain
		held, _ = r.Store.Get(chain.NextKey)
		if !held.GetNewest().Version.HasSameOriginal(chain.NextVersion) || chain.NextKey == key || slices.Contains(r.keys, chain.NextKey) {
			break
		}
		keys = append(keys, chain.NextKey)
	}
	for _, added := range keys {
		// Recoveries that began at different members of one commit would preempt each other.
		if other := r.recoverer.recoveries[added]; other != nil {
			other.end(wire.StatusUnavailable)
		}
		r.keys, r.recoverer.recoveries[added] = append(r.keys, added), r
		r.observer.HandleStart(added)
	}
	r.runSteps(len(keys), r.decideOutcome, func(index int, done func(wire.Status)) {
		r.Proposer.ProposePromise(r.state, keys[index], record.Writer{}, true, func(result proposer.PrepareResult) {
			r.results[keys[index]] = result
			done(result.Status)
		})
	})
}

// runSteps starts stepCount steps, and calls next once all have succeeded. A failure ends the recovery.
func (r *commitRecovery) runSteps(stepCount int, next func(), startStep func(index int, done func(wire.Status))) {
	remainingCount, failure := stepCount, wire.StatusOK
	for index := range stepCount {
		startStep(index, func(status wire.Status) {
			if status != wire.StatusOK {
				failure = status
			}
			switch remainingCount--; {
			case remainingCount > 0 || r.isEnded:
			case failure != wire.StatusOK || !r.state.CanVote():
				r.end(failure)
			default:
				next()
			}
		})
	}
}

func (r *commitRecovery) end(status wire.Status) {
	if r.isEnded {
		return
	}
	r.isEnded = true
	for _, key := range r.keys {
		delete(r.recoverer.recoveries, key)
		r.observer.HandleEnd(key, status)
	}
}

func (r *commitRecovery) endWithSuccess() { r.end(wire.StatusOK) }

// decideOutcome follows the cycle from the overdue key, through the results of phase 1. For example, with the overdue intent x 3.5, which names y 2.1:
// the intent y 2.1 completes the commit, a plain y 2.2 proves that it was committed, and y 2.0 aborts it.
func (r *commitRecovery) decideOutcome() {
	first := r.results[r.keys[0]].Newest
	if !first.IsIntent() {
		r.rewriteAsSaved([]record.Record{first})
		return
	}
	for intents := []record.Record{first}; ; {
		chain := intents[len(intents)-1].Chain
		next, isPrepared := r.results[chain.NextKey]
		switch {
		case chain.NextKey == first.Key:
			r.proposeCopies(intents)
		case !isPrepared:
			r.prepareFrom(chain.NextKey)
		case next.Newest.ProvesCommit(chain.NextVersion):
			r.rewriteAsSaved(intents)
		case next.Newest.IsIntent() && next.Newest.Version.HasSameOriginal(chain.NextVersion):
			intents = append(intents, next.Newest)
			continue
		default:
			r.abortCommit(intents, chain.NextKey)
		}
		return
	}
}

// copyRecord returns source under the generation that phase 1 obtained for its key.
func (r *commitRecovery) copyRecord(source record.Record) record.Record {
	invariant.Check(r.results[source.Key].Generation != 0, "key %q is rewritten without a phase 1", source.Key)
	source.Version = source.GetRecoveredVersion(r.results[source.Key].Generation)
	return source
}

// proposeCopies proposes the whole commit again.
func (r *commitRecovery) proposeCopies(intents []record.Record) {
	copies := make([]record.Record, len(intents))
	for index := range intents {
		copies[index] = r.copyRecord(intents[index])
	}
	for index := range copies {
		chain := *copies[index].Chain
		chain.NextVersion = copies[(index+1)%len(copies)].Version
		copies[index].Chain = &chain
	}
	proposed, slot := wire.Proposal{Record: copies[0], Members: copies[1:]}, ring.HashKey(copies[0].Key)
	propose := func(staged *staging.Stage) {
		if !r.state.CanVote() || !r.Registers.CanAcceptIntents(r.state.Range, slot, &proposed) {
			staged.Release()
			r.end(wire.StatusPreempted)
			return
		}
		r.recoverer.stats.CommitsCompleted++
		r.Proposer.ProposeOwnCommit(r.state, &proposed, staged, r.end)
	}
	if !r.Stager.NeedsCommitStaging(&proposed) {
		propose(nil)
	} else if !r.Stager.StageValue(r.state.Range, staging.JoinValues(&proposed), propose) {
		r.end(wire.StatusOverloaded)
	}
}

// rewriteAsSaved rewrites each of records by itself. They are no intents, or their commit is committed.
func (r *commitRecovery) rewriteAsSaved(records []record.Record) {
	r.runSteps(len(records), r.endWithSuccess, func(index int, done func(wire.Status)) {
		if records[index].Version.IsZero() {
			done(wire.StatusOK)
			return
		}
		rewritten := r.copyRecord(records[index])
		rewritten.Chain = nil
		r.Proposer.ProposeOwnRecord(r.state, rewritten, done)
	})
}

// abortCommit first has the record of witnessKey chosen, after which no quorum can find the whole commit.
// For example, y 2.0 is saved again as generation 3, which supersedes an intent y 2.1 that the third voter may hold.
func (r *commitRecovery) abortCommit(intents []record.Record, witnessKey string) {
	r.recoverer.stats.CommitsAborted++
	found := r.results[witnessKey]
	witness := r.copyRecord(found.Newest)
	if found.Newest.Version.IsZero() {
		witness = newAbsenceRecord(witnessKey, min(found.Floor, found.Generation), found.Generation)
	}
	restoreAll := func() {
		r.runSteps(len(intents), r.endWithSuccess, func(index int, done func(wire.Status)) { r.restoreSaved(intents[index], done) })
	}
	r.runSteps(1, restoreAll, func(_ int, done func(wire.Status)) {
		if witness.IsIntent() && !r.Registers.CanAcceptIntents(r.state.Range, ring.HashKey(witnessKey), &wire.Proposal{Record: witness}) {
			done(wire.StatusPreempted)
			return
		}
		r.Proposer.ProposeOwnRecord(r.state, witness, done)
	})
}

// newAbsenceRecord returns a tombstone in generation for a key with no record. Its original tells writers
// that the key has had no saved record from absentSince on.
func newAbsenceRecord(key string, absentSince, generation uint64) record.Record {
	version := record.Version{Generation: absentSince}.GetCopyVersion(generation)
	return record.Record{Key: key, Header: record.Header{Version: version, Deleted: true, Transactional: true}}
}

// restoreSaved writes the newest saved record of a quorum over intent. If the witness
// descends from the commit, that record is the member itself, and otherwise its predecessor.
func (r *commitRecovery) restoreSaved(intent record.Record, done func(wire.Status)) {
	r.Proposer.ReadQuorumSaved(r.state, intent.Key, func(status wire.Status, saved record.Record) {
		isBehind := saved.Version.Compare(intent.Chain.Previous) < 0
		if status != wire.StatusOK || !r.state.CanVote() || isBehind && !intent.Chain.WasAbsent {
			done(wire.StatusUnavailable)
			return
		}
		r.Proposer.ProposePromise(r.state, intent.Key, record.Writer{}, false, func(result proposer.PrepareResult) {
			if result.Status != wire.StatusOK || !result.Newest.IsIntent() || !result.Newest.Version.HasSameOriginal(intent.Version) {
				done(result.Status)
				return
			}
			if isBehind || saved.Version.IsZero() {
				saved = newAbsenceRecord(intent.Key, intent.Version.GetOriginal().Generation, result.Generation)
			} else {
				saved.Version = saved.GetRecoveredVersion(result.Generation)
			}
			r.Proposer.ProposeOwnRecord(r.state, saved, done)
		})
	})
}
