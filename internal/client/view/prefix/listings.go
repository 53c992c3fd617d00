package prefix

import (
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Phase is how far a partition has listed a prefix. It starts at zero and only advances, whatever happens to the stream.
type Phase uint8

const (
	// PhaseSent means that a stream has named every key, though some values may be missing.
	PhaseSent Phase = iota + 1
	// PhaseComplete means that a key with no entry is absent.
	PhaseComplete
)

// DeferredRequestID marks a listing that waits for the stream's reconcile.
const DeferredRequestID = math.MaxUint64

// listing is the state of a prefix before PhaseComplete.
type listing struct {
	// requestID is the request that lists the prefix on the current stream, or DeferredRequestID, or zero.
	requestID uint64
	phase     Phase
}

// Listings holds the prefixes that one partition has not completely listed, which are called open.
type Listings struct {
	set  *Set
	open map[*Watch]listing
}

// NewListings returns the Listings of a partition with no open prefix.
func (s *Set) NewListings() Listings { return Listings{set: s, open: map[*Watch]listing{}} }

// Len returns the number of open prefixes.
func (l *Listings) Len() int { return len(l.open) }

// IsOpen reports whether the partition has yet to list watch.
func (l *Listings) IsOpen(watch *Watch) bool {
	_, isOpen := l.open[watch]
	return isOpen
}

// Add opens a new watch.
func (l *Listings) Add(watch *Watch) {
	invariant.Check(!l.IsOpen(watch), "prefix %q is listed twice in one partition", watch.Prefix)
	l.open[watch] = listing{}
	watch.listingCount++
}

// Remove follows Set.CloseWatch.
func (l *Listings) Remove(watch *Watch) { delete(l.open, watch) }

// GetRequestID returns the last argument of SetRequestID, or zero if watch is not open.
func (l *Listings) GetRequestID(watch *Watch) uint64 { return l.open[watch].requestID }

// SetRequestID names the request that lists watch, which is open.
func (l *Listings) SetRequestID(watch *Watch, requestID uint64) {
	current, isOpen := l.open[watch]
	invariant.Check(isOpen, "request %d lists prefix %q, which is not open", requestID, watch.Prefix)
	l.open[watch] = listing{requestID: requestID, phase: current.phase}
}

// MarkSent follows the last record of the listing of watch, which is open.
func (l *Listings) MarkSent(watch *Watch, now time.Duration) {
	watch.absenceTime, l.open[watch] = now, listing{requestID: l.open[watch].requestID, phase: PhaseSent}
}

// Complete follows the arrival of the last value under watch.
func (l *Listings) Complete(watch *Watch) {
	invariant.Check(l.open[watch].phase == PhaseSent, "the listing of prefix %q completes before it is sent", watch.Prefix)
	delete(l.open, watch)
	watch.listingCount--
}

// HasReached reports whether a listing that has reached phase covers key.
func (l *Listings) HasReached(key string, phase Phase) bool {
	for watch := range l.set.ListCoveringWatches(key) {
		if current, isOpen := l.open[watch]; !isOpen || current.phase >= phase {
			return true
		}
	}
	return false
}

// HasStarted reports whether the stream, once at startedRequest, had started or finished a listing that covers key.
func (l *Listings) HasStarted(key string, startedRequest uint64) bool {
	for watch := range l.set.ListCoveringWatches(key) {
		if startedRequest >= max(l.open[watch].requestID, 1) {
			return true
		}
	}
	return false
}

// Inherit opens what is open in a replaced partition and overlaps span, at the earlier phase. For example, of two
// ranges that merge, one has listed "guild/" and the other has not. The merged range lists it again.
func (l *Listings) Inherit(replaced *Listings, span ring.Span) {
	for watch, inherited := range replaced.open {
		switch current, isOpen := l.open[watch]; {
		case isOpen:
			l.open[watch] = listing{phase: min(current.phase, inherited.phase)}
		case watch.Span.Overlaps(span):
			l.open[watch] = listing{phase: inherited.phase}
			watch.listingCount++
		}
	}
}

// Discard follows the last Inherit from l.
func (l *Listings) Discard() {
	for watch := range l.open {
		watch.listingCount--
	}
}
