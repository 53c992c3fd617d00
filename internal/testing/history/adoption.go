package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Adoption is one call that asks for the keys of Target.
type Adoption struct {
	Adopter, Target record.Writer
	Start, End      time.Duration
	// IsWon means that the call listed Keys. Any other call may have won too, before it failed.
	IsWon bool
	Keys  []string
}

type adoptions []*Adoption

// covers reports whether the records that name stamp belong to the adoption's target.
func (a *Adoption) covers(stamp record.Writer) bool {
	return stamp.Name == a.Target.Name && stamp.Epoch <= a.Target.Epoch
}

// mayInherit reports whether a chain of calls begun by deadline may have passed the keys of stamp to name.
func (all adoptions) mayInherit(name string, stamp record.Writer, deadline time.Duration) bool {
	holders := []record.Writer{stamp}
	for index := 0; index < len(holders); index++ {
		for _, call := range all {
			if call.Start > deadline || !call.covers(holders[index]) {
				continue
			}
			if call.Adopter.Name == name {
				return true
			}
			if !slices.Contains(holders, call.Adopter) {
				holders = append(holders, call.Adopter)
			}
		}
	}
	return false
}

// mayCover reports whether a call begun by deadline may have taken the keys of stamp from its name.
func (all adoptions) mayCover(stamp record.Writer, deadline time.Duration) bool {
	return slices.ContainsFunc(all, func(call *Adoption) bool { return call.Start <= deadline && call.covers(stamp) })
}

// separates reports whether the keys of stamp were adopted before its name was opened as successor.
func (all adoptions) separates(stamp, successor record.Writer) bool {
	return slices.ContainsFunc(all, func(call *Adoption) bool {
		return call.IsWon && call.covers(stamp) && call.Target.IsFencedBy(successor)
	})
}

// checkWinners checks that no two names win one epoch.
func (all adoptions) checkWinners() error {
	for index, first := range all {
		for _, second := range all[:index] {
			if first.IsWon && second.IsWon && first.Target == second.Target && first.Adopter.Name != second.Adopter.Name {
				return fmt.Errorf("%w: %v and %v both adopted %v", ErrOwnership, first.Adopter, second.Adopter, first.Target)
			}
		}
	}
	return nil
}

// mustList reports whether call is certain to receive the keys of stamp: its target's own, or those that its target has won.
func (all adoptions) mustList(call *Adoption, stamp record.Writer) bool {
	if call.covers(stamp) {
		return true
	}
	// Another call for one of the two names may have taken a part, or passed it through a third.
	isContested := slices.ContainsFunc(all, func(other *Adoption) bool {
		return other != call && (other.Target.Name == call.Target.Name || other.Target.Name == call.Adopter.Name)
	})
	return !isContested && slices.ContainsFunc(all, func(earlier *Adoption) bool {
		return earlier.IsWon && earlier.Target == stamp && call.covers(earlier.Adopter)
	})
}

// checkAdoption checks that a won call has fenced its target, and lists the key of saved unless another write may have replaced it.
func (k *keyHistory) checkAdoption(call *Adoption, saved *savedVersion) error {
	write := saved.write
	if !call.IsWon || !k.adoptions.mustList(call, write.Writer) {
		return nil
	}
	if write.Start > call.End {
		return fmt.Errorf("%w: %v began after the adoption of %v ended at %v", ErrOwnership, write, call.Target, call.End)
	}
	mayBeReplaced := slices.ContainsFunc(k.writes, func(other *Write) bool {
		return (other.Kind.clearsOwner() || !k.adoptions.mustList(call, other.Writer)) && k.mayFollow(other, saved, call.End)
	})
	if !write.Kind.clearsOwner() && !mayBeReplaced && !slices.Contains(call.Keys, k.name) {
		return fmt.Errorf("%w: the adoption of %v by %v (%v to %v) misses %v", ErrOwnership, call.Target, call.Adopter, call.Start, call.End, write)
	}
	return nil
}
