package paxos

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// commitRecovery is one attempt to settle the commit of an overdue intent. It runs
// phase 1 along the cycle, and then completes the commit or aborts it.
type commitRecovery struct {
	voter *Voter
	state *rangeState
	// keys has those for which phase 1 has begun. The first is the overdue one.
	keys    []string
	results map[string]prepareResult
	isEnded bool
}

func (v *Voter) recoverCommit(state *rangeState, key string) {
	if v.commits.recoveries == nil {
		v.commits.recoveries = map[string]*commitRecovery{}
	}
	recovery := &commitRecovery{voter: v, state: state, results: map[string]prepareResult{}}
	recovery.prepareFrom(key)
}

// prepareFrom runs phase 1 for key and, in parallel, for the later members that this node holds.
func (r *commitRecovery) prepareFrom(key string) {
	v, keys := r.voter, []string{key}
	for held, _ := v.store.Get(key); held.GetNewest().IsIntent() && len(keys) < record.MaxCommitKeys; {
		chain := held.GetNewest().Chain
		held, _ = v.store.Get(chain.NextKey)
		if held.GetNewest().Version.GetOriginal() != chain.NextVersion.GetOriginal() || chain.NextKey == key || slices.Contains(r.keys, chain.NextKey) {
			break
		}
		keys = append(keys, chain.NextKey)
	}
	for _, added := range keys {
		// Recoveries that began at different members of one commit would preempt each other.
		if other := v.commits.recoveries[added]; other != nil {
			other.end(wire.StatusUnavailable)
		}
		r.keys, v.commits.recoveries[added], v.recoveringKeys[added] = append(r.keys, added), r, true
	}
	r.runSteps(len(keys), r.decideOutcome, func(index int, done func(wire.Status)) {
		v.proposePromise(r.state, keys[index], record.Writer{}, true, func(result prepareResult) {
			r.results[keys[index]] = result
			done(result.status)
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
			case failure != wire.StatusOK || !r.state.canVote():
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
		delete(r.voter.commits.recoveries, key)
		r.voter.endRecovery(r.state, key, status)
	}
}

func (r *commitRecovery) endWithSuccess() { r.end(wire.StatusOK) }

// decideOutcome follows the cycle from the overdue key, through the results of phase 1.
func (r *commitRecovery) decideOutcome() {
	first := r.results[r.keys[0]].newest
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
		case next.newest.ProvesCommit(chain.NextVersion):
			r.rewriteAsSaved(intents)
		case next.newest.IsIntent() && next.newest.Version.GetOriginal() == chain.NextVersion.GetOriginal():
			intents = append(intents, next.newest)
			continue
		default:
			r.abortCommit(intents, chain.NextKey)
		}
		return
	}
}

// copyRecord returns source under the generation that phase 1 obtained for its key.
func (r *commitRecovery) copyRecord(source record.Record) record.Record {
	source.Version = source.GetRecoveredVersion(r.results[source.Key].generation)
	return source
}

// proposeCopies proposes the whole commit again.
func (r *commitRecovery) proposeCopies(intents []record.Record) {
	v, copies := r.voter, make([]record.Record, len(intents))
	for index := range intents {
		copies[index] = r.copyRecord(intents[index])
	}
	for index := range copies {
		chain := *copies[index].Chain
		chain.NextVersion = copies[(index+1)%len(copies)].Version
		copies[index].Chain = &chain
	}
	proposed, slot := wire.Proposal{Record: copies[0], Members: copies[1:]}, ring.HashKey(copies[0].Key)
	propose := func(staged *stage) {
		if !r.state.canVote() || !v.canAcceptIntents(r.state, slot, &proposed) {
			v.releaseStage(staged)
			r.end(wire.StatusPreempted)
			return
		}
		v.stats.CommitsCompleted++
		p := v.proposals.newProposal()
		p.Proposal, p.slot, p.stage, p.onEnd = proposed, slot, staged, r.end
		v.proposeCommit(r.state, p)
	}
	if !v.needsCommitStaging(&proposed) {
		propose(nil)
	} else if !v.stageValue(r.state, joinValues(&proposed), propose) {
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
		r.voter.rewriteRecord(r.state, rewritten, done)
	})
}

// abortCommit first has the record of witnessKey chosen, after which no quorum can find the whole commit.
func (r *commitRecovery) abortCommit(intents []record.Record, witnessKey string) {
	r.voter.stats.CommitsAborted++
	found := r.results[witnessKey]
	witness := r.copyRecord(found.newest)
	if found.newest.Version.IsZero() {
		witness = newAbsenceRecord(witnessKey, min(found.floor, found.generation), found.generation)
	}
	restoreAll := func() {
		r.runSteps(len(intents), r.endWithSuccess, func(index int, done func(wire.Status)) { r.restoreSaved(intents[index], done) })
	}
	r.runSteps(1, restoreAll, func(_ int, done func(wire.Status)) {
		if witness.IsIntent() && !r.voter.canAcceptIntents(r.state, ring.HashKey(witnessKey), &wire.Proposal{Record: witness}) {
			done(wire.StatusPreempted)
			return
		}
		r.voter.rewriteRecord(r.state, witness, done)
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
	v, original := r.voter, intent.Version.GetOriginal()
	v.readQuorumSaved(r.state, intent.Key, func(status wire.Status, saved record.Record) {
		isBehind := saved.Version.Compare(intent.Chain.Previous) < 0
		if status != wire.StatusOK || !r.state.canVote() || isBehind && !intent.Chain.WasAbsent {
			done(wire.StatusUnavailable)
			return
		}
		v.proposePromise(r.state, intent.Key, record.Writer{}, false, func(result prepareResult) {
			if result.status != wire.StatusOK || !result.newest.IsIntent() || result.newest.Version.GetOriginal() != original {
				done(result.status)
				return
			}
			if isBehind || saved.Version.IsZero() {
				saved = newAbsenceRecord(intent.Key, original.Generation, result.generation)
			} else {
				saved.Version = saved.GetRecoveredVersion(result.generation)
			}
			v.rewriteRecord(r.state, saved, done)
		})
	})
}
