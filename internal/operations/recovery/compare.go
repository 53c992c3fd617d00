package recovery

import (
	"context"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// DifferenceKind says why a record will not be in the recovered cluster.
type DifferenceKind string

const (
	// Suspect is a record of the source whose key another copy may have deleted. It is withheld.
	Suspect DifferenceKind = "withheld-maybe-deleted"
	// SameTag is a record of the source that shares its tag with a Suspect. It is withheld too, so that no commit is split.
	SameTag DifferenceKind = "withheld-same-tag"
	// Newer is a record of another copy that is newer than the source's, or whose key the source lacks.
	Newer DifferenceKind = "newer"
	// Older is a value that a record of the source has superseded.
	Older DifferenceKind = "older"
)

func (k DifferenceKind) isWithheld() bool { return k == Suspect || k == SameTag }

// difference is one record that the recovery removes from the cluster.
type difference struct {
	kind DifferenceKind
	// holder points into copies, which has every copy of the range.
	holder *Copy
	copies []Copy
	key    string
	header record.Header
}

// compareCopies passes the differences between copies[0], the source, and the other copies to visit, in the order by slot, then key.
func compareCopies(ctx context.Context, span ring.Span, copies []Copy, visit func(difference) error) error {
	return visitSlots(ctx, span, copies, func(slot *slotStates) error {
		for _, found := range compareSlot(copies, slot) {
			if err := visit(found); err != nil {
				return err
			}
		}
		return nil
	})
}

func compareSlot(copies []Copy, slot *slotStates) (differences []difference) {
	suspectKeys, suspectTags := map[string]bool{}, map[string]bool{}
	for key, states := range slot.states {
		for index := 1; index < len(copies); index++ {
			if mayHaveDeleted(copies[0].Kind, states[0], copies[index].Kind, states[index], slot.floors[index]) {
				suspectKeys[key], suspectTags[ring.GetTag(key)] = true, true
			}
		}
	}
	for _, key := range slot.listKeys() {
		states := slot.states[key]
		if header := selectRecord(states[0]); suspectKeys[key] || ring.HasTag(key) && suspectTags[ring.GetTag(key)] && isExported(header) {
			kind := SameTag
			if suspectKeys[key] {
				kind = Suspect
			}
			differences = append(differences, difference{kind, &copies[0], copies, key, header})
			// A file has one record for each key, and no other copy saves the one that it shares with the source.
			if saved := states[0].Saved; saved.Version != header.Version && isDurableValue(saved) {
				differences = append(differences, difference{Older, &copies[0], copies, key, saved})
			}
		}
		for index := 1; index < len(copies); index++ {
			header := selectRecord(states[index])
			if kind, isDifferent := classifyRecord(states[0], header); isDifferent {
				differences = append(differences, difference{kind, &copies[index], copies, key, header})
			}
		}
	}
	return differences
}

// listRecords returns the records of state, oldest first.
func listRecords(state record.State) []record.Header {
	if state.Saved.Version.IsZero() {
		return state.Pending
	}
	return append([]record.Header{state.Saved}, state.Pending...)
}

// isDurableValue excludes an ephemeral value, which expires because the recovery ends its writer.
func isDurableValue(header record.Header) bool { return header.IsLive() && !header.IsEphemeral }

// isExported reports whether a backup would hold header: a value, or a key that has an owner and no value.
func isExported(header record.Header) bool {
	return !header.IsEphemeral && (header.IsLive() || header.Owner.Name != "")
}

// selectRecord returns the record that stands for state in a file: its newest value, or else its newest record.
// A value under a pending delete counts, since that delete may be undone.
func selectRecord(state record.State) record.Header {
	for _, header := range slices.Backward(listRecords(state)) {
		if isDurableValue(header) {
			return header
		}
	}
	return state.GetNewest()
}

// mayHaveDeleted reports whether the other copy may have deleted a value of one key that the source can serve.
//
// For example, the source has version 7.2. The other copy has deleted it if it has the tombstone 7.3. If it lacks the key, it may have purged
// that tombstone. A verified voter would have had the tombstone before any purge, and a former voter's purge would have left a floor above 7.
func mayHaveDeleted(sourceKind CopyKind, source record.State, otherKind CopyKind, other record.State, otherFloor uint64) bool {
	// A pending record may be undone, so the oldest value decides.
	sourceRecords, otherRecords := listRecords(source), listRecords(other)
	index := slices.IndexFunc(sourceRecords, isDurableValue)
	if index < 0 {
		return false
	}
	version := sourceRecords[index].Version
	if len(otherRecords) == 0 {
		return sourceKind != VerifiedVoter && (otherKind == Incomplete || otherFloor > version.Generation)
	}
	return slices.ContainsFunc(otherRecords, func(header record.Header) bool {
		return !isDurableValue(header) && header.Version.Compare(version) >= 0
	})
}

// classifyRecord compares a record of another copy with the source's saved one. A pending record of the source may be undone, and does not count.
func classifyRecord(source record.State, other record.Header) (kind DifferenceKind, isDifferent bool) {
	order := other.Version.Compare(source.Saved.Version)
	switch {
	case order == 0 && other.Deleted == source.Saved.Deleted && other.Checksum == source.Saved.Checksum:
		return "", false
	case order < 0:
		return Older, isDurableValue(other)
	default:
		return Newer, isExported(other) || other.Deleted && isDurableValue(selectRecord(source))
	}
}

// countNewestRecords returns, for each of copies, the number of keys of which no other copy has a newer record.
func countNewestRecords(ctx context.Context, span ring.Span, copies []Copy) ([]int, error) {
	counts := make([]int, len(copies))
	err := visitSlots(ctx, span, copies, func(slot *slotStates) error {
		for _, states := range slot.states {
			newest := slices.MaxFunc(states, func(a, b record.State) int { return a.GetNewest().Version.Compare(b.GetNewest().Version) })
			for index, state := range states {
				if state.GetNewest().Version == newest.GetNewest().Version {
					counts[index]++
				}
			}
		}
		return nil
	})
	return counts, err
}
