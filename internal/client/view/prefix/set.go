// Package prefix holds the watched prefixes of a view (Set), and how far each partition has listed them (Listings).
//
// Call every method on the loop, except where one says otherwise.
package prefix

import (
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Watch is one watched prefix.
type Watch struct {
	Prefix string
	// Span holds the slots that keys under the prefix can have.
	Span       ring.Span
	References table.References
	// Order belongs to the view's index of ordered keys.
	Order Order

	// id is its positive index in Set.watchesByID.
	id uint32
	// listingCount counts the partitions that have yet to list the prefix.
	listingCount int
	// absenceTime is when a listing last showed which keys do not exist.
	absenceTime time.Duration
	// An entry that no watch of a key names is among the members of one prefix.
	// An entry with a value, under a loaded prefix, is a member of that prefix or of a shorter one.
	members table.Members
	// hasSuccessor marks a closing watch whose subscription a later watch of the same prefix has taken over.
	hasSuccessor bool
}

// Order says whether the keys under a prefix are in the view's index of ordered keys.
type Order uint8

// With OrderFilling, only the changed keys are certain to be in the index.
const (
	OrderNone Order = iota
	OrderFilling
	OrderComplete
)

// IsListed reports whether every partition has listed the prefix.
func (w *Watch) IsListed() bool { return w.listingCount == 0 }

// GetAbsenceTime returns when a listing last showed which keys do not exist.
func (w *Watch) GetAbsenceTime() time.Duration { return w.absenceTime }

// GetMemberCount returns the number of entries that count for the prefix.
func (w *Watch) GetMemberCount() int { return w.members.Len() }

// HasSuccessor reports whether the prefix was watched again while w was closing, so that its subscription must stay.
func (w *Watch) HasSuccessor() bool { return w.hasSuccessor }

// Set holds the watched prefixes of a view. Call Reset before its first use.
type Set struct {
	// loaded has an entry for each prefix under which a missing key is known to be absent. Any goroutine reads these two.
	loaded           table.Table
	loadedLengthList atomic.Pointer[prefixes.List]
	// The padding keeps the loop's writes off their cache lines.
	_ [64]byte

	entries         *table.Table
	watchesByPrefix map[string]*Watch
	// watchesByID is nil at index zero and at freeIDs.
	watchesByID            []*Watch
	freeIDs                []uint32
	lengths, loadedLengths prefixes.Lengths
	// closing holds unwatched prefixes that still have members, and so stay subscribed and in watchesByID.
	closing []*Watch
}

// Reset removes every prefix. entries is the view's table.
func (s *Set) Reset(entries *table.Table) {
	s.loadedLengthList.Store(new(prefixes.List))
	s.loaded.Clear()
	s.entries, s.watchesByPrefix, s.watchesByID, s.freeIDs, s.closing = entries, map[string]*Watch{}, []*Watch{nil}, nil, nil
	s.lengths, s.loadedLengths = prefixes.Lengths{}, prefixes.Lengths{}
}

// FindWatch returns nil unless exactly prefix is watched.
func (s *Set) FindWatch(prefix string) *Watch { return s.watchesByPrefix[prefix] }

// ListByID returns a read-only list that has nil elements, and the closing watches too. A watch keeps its index.
func (s *Set) ListByID() []*Watch { return s.watchesByID }

// AddWatch returns the watch of a prefix that has none.
func (s *Set) AddWatch(prefix string) *Watch {
	invariant.Check(s.watchesByPrefix[prefix] == nil, "prefix %q is added twice", prefix)
	for _, other := range s.closing {
		other.hasSuccessor = other.hasSuccessor || other.Prefix == prefix
	}
	added := &Watch{Prefix: prefix, id: uint32(len(s.watchesByID)), Span: query.FindPrefixSpan(prefix)}
	if last := len(s.freeIDs) - 1; last >= 0 {
		added.id, s.freeIDs = s.freeIDs[last], s.freeIDs[:last]
		s.watchesByID[added.id] = added
	} else {
		s.watchesByID = append(s.watchesByID, added)
	}
	added.members, s.watchesByPrefix[prefix] = s.entries.NewMembers(added.id), added
	s.lengths.Add(prefix)
	return added
}

// Publish makes the missing keys under the prefix of watch read as absent.
func (s *Set) Publish(watch *Watch) {
	invariant.Check(watch.IsListed(), "prefix %q is published with %d open listings", watch.Prefix, watch.listingCount)
	s.loadedLengths.Add(watch.Prefix)
	s.loadedLengthList.Store(new(s.loadedLengths.GetList()))
	s.loaded.Insert(table.ComputeTag(watch.Prefix), table.NewAbsentEntry(watch.Prefix, 0), table.State{})
}

// CloseWatch follows the release of the last reference to watch. Its members leave with ReleaseMembers.
func (s *Set) CloseWatch(watch *Watch) {
	invariant.Check(!watch.References.IsWatched(), "prefix %q closes with a reference", watch.Prefix)
	delete(s.watchesByPrefix, watch.Prefix)
	s.lengths.Remove(watch.Prefix)
	if loaded := s.loaded.LookUp(watch.Prefix); loaded.Entry != nil {
		loaded.Remove()
		s.loadedLengths.Remove(watch.Prefix)
		s.loadedLengthList.Store(new(s.loadedLengths.GetList()))
	}
	s.closing = append(s.closing, watch)
}

// HasClosingWatches reports whether ReleaseMembers has work left.
func (s *Set) HasClosingWatches() bool { return len(s.closing) > 0 }

// ReleaseMembers passes up to maxCount members of closing prefixes to other prefixes. It calls onUnwatched for
// each member that nothing watches any more, and onClosed for each prefix that has no member left.
func (s *Set) ReleaseMembers(maxCount int, onUnwatched func(table.Lookup), onClosed func(*Watch)) {
	for ; len(s.closing) > 0; s.closing = s.closing[1:] {
		watch := s.closing[0]
		for ; watch.members.Len() > 0; maxCount-- {
			if maxCount == 0 {
				return
			}
			if member := watch.members.TakeLast(); !s.UpdateMembership(&member) && !member.GetState().References.IsWatched() {
				onUnwatched(member)
			}
		}
		onClosed(watch)
		s.watchesByID[watch.id], s.freeIDs = nil, append(s.freeIDs, watch.id)
	}
}

// ListCoveringWatches yields the watched prefixes of key, loaded or not, shortest first.
func (s *Set) ListCoveringWatches(key string) iter.Seq[*Watch] {
	return func(yield func(*Watch) bool) {
		for prefix := range s.lengths.GetList().ListCandidates(key) {
			if watch := s.watchesByPrefix[prefix]; watch != nil && !yield(watch) {
				return
			}
		}
	}
}

// FindCoveringWatch returns the shortest watched prefix of key, or nil.
func (s *Set) FindCoveringWatch(key string) *Watch {
	for watch := range s.ListCoveringWatches(key) {
		return watch
	}
	return nil
}

// UpdateMembership makes an entry a member of its shortest watched prefix, and reports whether it has one.
func (s *Set) UpdateMembership(found *table.Lookup) bool {
	watch := s.FindCoveringWatch(found.Entry.GetKey())
	if watch != nil && watch.id != found.GetListID() {
		s.RemoveMember(found)
		watch.members.Add(found)
	}
	return watch != nil
}

// RemoveMember takes an entry out of the members of its prefix, if it has one.
func (s *Set) RemoveMember(removed *table.Lookup) {
	if id := removed.GetListID(); id != 0 {
		s.watchesByID[id].members.Remove(removed)
	}
}

// ListKeys yields the keys under prefix that have a value, in no order, if a loaded prefix covers them. Retaining a key keeps its value in memory.
// It visits the members of each prefix that covers prefix, closing or not.
func (s *Set) ListKeys(prefix string) iter.Seq[string] {
	watches := slices.Collect(s.ListCoveringWatches(prefix))
	for _, closing := range s.closing {
		if strings.HasPrefix(prefix, closing.Prefix) {
			watches = append(watches, closing)
		}
	}
	return func(yield func(string) bool) {
		for _, watch := range watches {
			for member := range watch.members.ListEntries {
				if member.IsFound() && strings.HasPrefix(member.GetKey(), prefix) && !yield(member.GetKey()) {
					return
				}
			}
		}
	}
}

// IsLoaded reports whether exactly prefix is published. It is safe on any goroutine.
func (s *Set) IsLoaded(prefix string) bool {
	return s.loaded.Find(table.ComputeTag(prefix), prefix) != nil
}

// IsUnderLoaded reports whether any prefix of key is published. It is safe on any goroutine.
func (s *Set) IsUnderLoaded(key string) bool {
	for prefix := range s.loadedLengthList.Load().ListCandidates(key) {
		if s.IsLoaded(prefix) {
			return true
		}
	}
	return false
}
