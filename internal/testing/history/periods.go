package history

import (
	"slices"
	"time"
)

// period is the part of a key's history from one write that is known to have applied to the next.
type period struct {
	// first is nil before the key's first write, and next is nil after its last.
	first, next *savedVersion
	// uncertain holds the other writes that may have applied in the period.
	uncertain []*Write
}

// listAppliedWrites returns, in version order, the acknowledged writes and the writes of unknown outcome whose value was seen.
func (k *keyHistory) listAppliedWrites() (applied []*savedVersion) {
	isListed := map[*Write]bool{}
	for _, known := range k.savedVersions {
		// An acquisition can be the first to show a value.
		if source := k.writesByValue[known.content.Value]; known.content.Found && source != nil && source.Outcome == Unknown && !isListed[source] {
			isListed[source] = true
			applied = append(applied, &savedVersion{known.version, known.content, known.knownAt, source})
		}
		if known.write != nil {
			applied = append(applied, &known)
		}
	}
	return applied
}

func (k *keyHistory) splitIntoPeriods() []period {
	applied := k.listAppliedWrites()
	// A value is written once. A delete or an acquisition whose reply was lost may also have applied before its version.
	candidates := slices.DeleteFunc(slices.Clone(k.writes), func(write *Write) bool {
		return write.Outcome == Refused ||
			write.Kind.writesValue() && slices.ContainsFunc(applied, func(known *savedVersion) bool { return known.write == write })
	})
	bounds := slices.Concat([]*savedVersion{nil}, applied, []*savedVersion{nil})
	periods := make([]period, len(applied)+1)
	for index := range periods {
		p := &periods[index]
		p.first, p.next = bounds[index], bounds[index+1]
		for _, write := range candidates {
			isInPeriod := write.Start <= p.getEnd() && (p.first == nil || k.mayFollow(write, p.first, Never))
			if isInPeriod && (p.next == nil || write != p.next.write) && (write.Expired == nil || p.mayHaveTimerOf(write.Expired)) {
				p.uncertain = append(p.uncertain, write)
			}
		}
	}
	return periods
}

// getStart and getEnd bound the period from outside.
func (p *period) getStart() time.Duration {
	if p.first == nil {
		return 0
	}
	return p.first.write.Start
}

func (p *period) getEnd() time.Duration {
	if p.next == nil {
		return Never
	}
	return p.next.knownAt
}

// mayHaveTimerOf reports whether the TTL or the ephemeral owner that timed has set may apply in the period.
func (p *period) mayHaveTimerOf(timed *Write) bool {
	switch {
	case slices.Contains(p.uncertain, timed):
		return true
	case p.first == nil || timed.Outcome == Refused || !p.first.content.Found:
		return false
	case timed.Kind == ReleaseKeepingValue && timed.Outcome == Unknown:
		// Its value is unknown, and an acquisition keeps the deadline.
		return p.first.write.Kind.isAcquisition()
	}
	return p.first.content == timed.Content
}

// keyState is a state that a key may have had.
type keyState struct {
	// write has left the state. It is nil for the initial one.
	write *Write
	// A held key has an owner, or a released value.
	isOwned, isLive bool
}

func (s keyState) isHeld() bool { return s.isOwned || s.isLive }

// listStates returns the states that the key may have had in the period, by deadline.
func (p *period) listStates(deadline time.Duration) []keyState {
	states := []keyState{{}}
	if p.first != nil {
		states[0] = keyState{p.first.write, !p.first.write.Kind.clearsOwner(), p.first.content.Found}
	}
	for _, write := range p.uncertain {
		if write.Start > deadline {
			continue
		}
		if isOwned := !write.Kind.clearsOwner(); write.Kind.isAcquisition() {
			// It keeps the value of any other state.
			states = append(states, keyState{write, isOwned, p.mayBeLive()}, keyState{write, isOwned, !p.mayBeAbsent()})
		} else {
			states = append(states, keyState{write, isOwned, write.Kind.writesValue()})
		}
	}
	return states
}

func (p *period) mayBeLive() bool {
	return p.first != nil && p.first.content.Found || slices.ContainsFunc(p.uncertain, func(write *Write) bool { return write.Kind.writesValue() })
}

func (p *period) mayBeAbsent() bool {
	return p.first == nil || !p.first.content.Found || slices.ContainsFunc(p.uncertain, func(write *Write) bool { return write.Kind == Delete })
}
