package history

import (
	"fmt"
	"slices"
	"time"
)

// This file checks the ownership contract of docs/guarantees.md. It derives who has lost a key from the calls, and reads
// no record. A write of unknown outcome may or may not have applied, so it keeps two bounds: the names that have certainly
// lost the key, which must be refused, and those that may have, which alone may be refused.

// maxListedLosers is the number of names that can lose a key before any other may be refused too.
const maxListedLosers = 4

// loss is a name's certain loss of the key.
type loss struct {
	// last is the name's last write before taken, which is a write of another name.
	last, taken *savedVersion
	// earliestEnd is the first time at which the retention may have passed.
	earliestEnd time.Duration
	// isProofCached means that no later call of the writer of last can have changed its cache.
	isProofCached bool
	// isCacheReset means that a write that keeps the loss may have replaced a cached refusal.
	isCacheReset bool
}

// lossTracker follows one key through its periods.
type lossTracker struct {
	*keyHistory
	retention time.Duration
	certain   map[string]*loss
	possible  map[string]bool
	// everPossible holds every name that possible has had.
	everPossible map[string]bool
	// absentSince is the earliest time since which the key may have been absent, or Never.
	absentSince time.Duration
}

// checkFormerOwners checks that a former owner never writes the key, that only a former owner is refused an absent key, and that conditions hold.
func (k *keyHistory) checkFormerOwners(retention time.Duration) error {
	t := &lossTracker{keyHistory: k, retention: retention, certain: map[string]*loss{}, possible: map[string]bool{}, everPossible: map[string]bool{}, absentSince: Never}
	unexplained := slices.DeleteFunc(slices.Clone(k.writes), func(write *Write) bool { return write.Refusal == "" })
	for _, p := range k.splitIntoPeriods() {
		t.applyUncertainWrites(&p)
		unexplained = slices.DeleteFunc(unexplained, func(refused *Write) bool { return t.explainsRefusal(&p, refused) })
		if p.next == nil {
			break
		}
		if err := t.checkNextWrite(&p); err != nil {
			return err
		}
		t.applyNextWrite(&p)
	}
	if len(unexplained) > 0 {
		return fmt.Errorf("%w: %v failed with %q", ErrWrongRefusal, unexplained[0], unexplained[0].Refusal)
	}
	return nil
}

// mayInherit reports whether an adoption may give write one of the records of p.
func (t *lossTracker) mayInherit(p *period, write *Write) bool {
	return slices.ContainsFunc(p.listStates(Never), func(state keyState) bool {
		return state.isOwned && t.adoptions.mayInherit(write.Writer.Name, state.write.Writer, p.getEnd())
	})
}

// applyPossibleTakeover records every name from which taker may have taken the key in p.
func (t *lossTracker) applyPossibleTakeover(p *period, taker *Write) {
	if !taker.isExplicit() && !t.mayInherit(p, taker) {
		return
	}
	for _, state := range p.listStates(Never) {
		if !state.isHeld() || state.write.Writer.Name == taker.Writer.Name {
			continue
		}
		loser := state.write.Writer.Name
		t.possible[loser], t.everPossible[loser] = true, true
	}
}

func (t *lossTracker) applyUncertainWrites(p *period) {
	for _, write := range p.uncertain {
		name := write.Writer.Name
		if lost := t.certain[name]; lost != nil && write.isExplicit() && !write.keepsLoss() {
			delete(t.certain, name)
		} else if lost != nil {
			lost.isProofCached, lost.isCacheReset = false, lost.isCacheReset || write.keepsLoss()
		}
	}
	if p.endsInLoss() {
		last := p.first.write
		t.certain[last.Writer.Name] = &loss{
			last: p.first, taken: p.next, earliestEnd: Never,
			isProofCached: !slices.ContainsFunc(p.uncertain, func(write *Write) bool { return write.Writer == last.Writer }),
		}
	}
	for _, write := range p.uncertain {
		t.applyPossibleTakeover(p, write)
	}
	for _, state := range p.listStates(Never) {
		if !state.isHeld() && state.write != nil {
			t.absentSince = min(t.absentSince, max(state.write.Start, p.getStart()))
		}
	}
	// A call that began before the delete gains nothing from the retention's end.
	if p.next == nil || t.absentSince == Never {
		return
	}
	for name, lost := range t.certain {
		if end := t.absentSince + t.retention; end <= p.getEnd() && (name != p.next.write.Writer.Name || p.next.write.Start >= t.absentSince) {
			lost.earliestEnd = min(lost.earliestEnd, end)
		}
	}
}

// endsInLoss reports whether the name of p.first certainly held the key until another name took it.
func (p *period) endsInLoss() bool {
	if p.first == nil || p.next == nil || !p.listStates(Never)[0].isHeld() {
		return false
	}
	name, next := p.first.write.Writer.Name, p.next
	keepsValue := next.write.Kind.isAcquisition() && next.content.Found && next.content == p.first.content
	return next.write.Writer.Name != name && (keepsValue || !slices.ContainsFunc(p.listStates(Never), func(state keyState) bool {
		return !state.isHeld() && (state.write.Writer.Name == name || state.write.Expired != nil)
	}))
}

func (t *lossTracker) checkNextWrite(p *period) error {
	write := p.next.write
	if write.Condition == IfExists && !p.mayBeLive() || write.Condition == IfAbsent && !p.mayBeAbsent() {
		return fmt.Errorf("%w: %v follows %v", ErrCondition, write, p.first)
	}
	lost := t.certain[write.Writer.Name]
	if lost == nil || write.isExplicit() || p.getEnd() >= lost.earliestEnd && !t.hasCachedProof(lost, p.next) {
		return nil
	}
	return fmt.Errorf("%w: %v, although %v had followed its name's %v", ErrLostKeyWritten, write, lost.taken, lost.last)
}

// hasCachedProof reports whether the writer of next knew of lost, because its value would not have expired or it was refused before.
func (t *lossTracker) hasCachedProof(lost *loss, next *savedVersion) bool {
	write, last := next.write, lost.last.write
	if !write.IsCached || lost.isCacheReset {
		return false
	}
	mayHaveExpired := slices.ContainsFunc(t.writes, func(expiry *Write) bool { return expiry.Expired == last && expiry.Start <= next.knownAt })
	if lost.isProofCached && last.Writer == write.Writer && last.Kind == Put && last.Outcome == Saved && !mayHaveExpired {
		return true
	}
	return slices.ContainsFunc(t.writes, func(refused *Write) bool {
		return refused.Writer == write.Writer && refused.Refusal == NotOwner && !refused.isExplicit() &&
			lost.taken.knownAt < refused.Start && refused.End < min(lost.earliestEnd, write.Start)
	})
}

func (t *lossTracker) applyNextWrite(p *period) {
	write := p.next.write
	t.applyPossibleTakeover(p, write)
	if name := write.Writer.Name; !write.keepsLoss() {
		// Only an acknowledgement ends a cached refusal.
		if delete(t.certain, name); write.Outcome == Saved {
			delete(t.possible, name)
		}
	} else if lost := t.certain[name]; lost != nil {
		lost.isCacheReset = true
	}
	if !write.Kind.clearsOwner() || p.next.content.Found {
		t.absentSince = Never
	}
}

// explainsRefusal reports whether a state that the key may have had in p, during the call, is a reason for its refusal.
func (t *lossTracker) explainsRefusal(p *period, refused *Write) bool {
	if refused.End < p.getStart() || refused.Start > p.getEnd() {
		return false
	}
	return slices.ContainsFunc(p.listStates(refused.End), func(state keyState) bool {
		switch {
		case refused.Refusal == NotFound:
			return refused.Condition == IfExists && !state.isLive
		case refused.Refusal == Exists:
			return refused.Condition == IfAbsent && state.isLive
		case state.isOwned:
			owner := state.write.Writer
			return refused.Kind != Force && (owner.Name != refused.Writer.Name || t.adoptions.mayCover(owner, refused.End)) ||
				state.write.IsProvisional && !refused.isExplicit() && t.mayCountAsLost(state, refused.Writer.Name)
		}
		return refused.Kind == Resume || !refused.isExplicit() && (state.isLive || t.mayCountAsLost(state, refused.Writer.Name))
	})
}

// mayCountAsLost reports whether name may have lost the key in state, or so many others that only its last holder is known not to have.
func (t *lossTracker) mayCountAsLost(state keyState, name string) bool {
	isLastHolder := state.write != nil && state.write.Writer.Name == name && !state.write.keepsLoss()
	return t.possible[name] || len(t.everPossible) > maxListedLosers && !isLastHolder
}
