package feed

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A stream that has no room to name a committed key marks its group as whole. At its turn, such a group has every watched key
// of the slot that has a tag, and the view takes the omitted ones as absent. wire.LoadSlots asks for the same.
// For example, a commit puts {a}gold and deletes {a}offer. The whole group has {a}gold and the unchanged {a}name, so the view drops {a}offer.
// See journal/decisions/unbounded-groups.md.

// listingSliceCount is the number of Config.SliceKeys that one turn of a stream may list. A slot costs at least one of them.
const listingSliceCount = 16

// slotListing adds the keys of one whole group, over any number of turns. The stream's loads wait from its start
// until the group is sent, so the group covers all that its update's StartedRequest has subscribed.
type slotListing struct {
	// target is nil while no listing runs.
	target *group
	// nextKey is the first key that is not yet listed, unless isComplete.
	nextKey    string
	isComplete bool
	// createdCount counts the keys that changes have added meanwhile.
	createdCount int
}

// hasPassed reports whether a change must itself add key, which is in the slot of changed.
func (l *slotListing) hasPassed(changed *group, key string) bool {
	return l.target == changed && (l.isComplete || key < l.nextKey)
}

// mustNameChange reports whether target, the group of key, needs key to send its change. Past the limit it makes target whole instead.
func (f *Feed) mustNameChange(s *stream, target *group, key string) bool {
	q := &s.groups
	switch {
	case q.listing.hasPassed(target, key):
		if q.listing.createdCount++; q.listing.createdCount <= f.config.MaxChangedKeys+record.MaxCommitKeys {
			return true
		}
		// The client has stopped taking updates. The listing starts again at the stream's next turn.
		q.listing = slotListing{}
		f.scheduleLoad(s)
	case target.isWhole:
	case len(q.queuedKeys) < f.config.MaxChangedKeys:
		return true
	default:
		q.markWhole(target)
	}
	return false
}

func (q *groupQueue) markWhole(target *group) {
	if !target.isWhole {
		target.isWhole = true
		q.wholeCount++
	}
}

// queueWholeSlot has s send the group of slot whole.
func (f *Feed) queueWholeSlot(s *stream, slot ring.Slot, reason purpose) {
	target := s.groups.findOrAddGroup(slot)
	s.groups.markWhole(target)
	f.addPurpose(s, target, reason)
}

// advanceListing reports whether target, a whole group, has all its keys. It lists up to about remainingKeys.
func (f *Feed) advanceListing(s *stream, target *group, remainingKeys *int) (isComplete bool) {
	q := &s.groups
	if q.listing.target == nil && *remainingKeys > 0 {
		q.listing.target = target
	}
	if q.listing.target != target {
		return false
	}
	if !q.listing.isComplete && *remainingKeys > 0 {
		var keys []string
		keys, q.listing.nextKey = f.store.ListSlotKeys(target.slot, q.listing.nextKey, *remainingKeys)
		q.listing.isComplete = q.listing.nextKey == ""
		*remainingKeys -= max(len(keys), f.config.SliceKeys)
		for _, key := range keys {
			if !q.queuedKeys[key] && ring.HasTag(key) && f.subscriptions.isWatching(s, target.slot, key) {
				q.addKey(target, strings.Clone(key))
			}
		}
	}
	return q.listing.isComplete
}

// listWholeSlots returns the slots of the whole groups in reading.
func (q *groupQueue) listWholeSlots() (slots []ring.Slot) {
	for _, read := range q.reading {
		if read.isWhole {
			slots = append(slots, read.slot)
		}
	}
	return slots
}
