package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// keyHistory is the part of a History that concerns one key.
type keyHistory struct {
	adoptions        adoptions
	name             string
	writes           []*Write
	reads            []*Read
	acknowledgements []Acknowledgement
	finalCopies      []Copy
	writesByValue    map[string]*Write
	// savedVersions is sorted by version, and has one element for each.
	savedVersions []savedVersion
	// conflict describes two observations that disagree about one version.
	conflict error
}

// savedVersion is a version that is known to have been saved.
type savedVersion struct {
	version record.Version
	content Content
	// knownAt is the earliest time at which anyone was told of the version.
	knownAt time.Duration
	// write is the acknowledged write of the version, or nil.
	write *Write
}

func (v *savedVersion) String() string {
	if v.write != nil {
		return v.write.String()
	}
	return fmt.Sprintf("%v at version %v (first seen at %v)", v.content, v.version, v.knownAt)
}

func (h *History) splitByKey() []*keyHistory {
	var keys []*keyHistory
	keysByName := map[string]*keyHistory{}
	getKey := func(name string) *keyHistory {
		key := keysByName[name]
		if key == nil {
			key = &keyHistory{name: name, adoptions: h.Adoptions, writesByValue: map[string]*Write{}}
			keysByName[name], keys = key, append(keys, key)
		}
		return key
	}
	for _, write := range h.Writes {
		key := getKey(write.Key)
		key.writes = append(key.writes, write)
		if write.Kind.writesValue() {
			key.writesByValue[write.Content.Value] = write
		}
		if write.Outcome == Saved && !write.IsCoalesced {
			key.addVersion(savedVersion{write.Version, write.Content, write.End, write})
		}
	}
	for index := range h.Reads {
		read := &h.Reads[index]
		key := getKey(read.Key)
		key.reads = append(key.reads, read)
		key.addVersion(savedVersion{version: read.Version, content: read.Content, knownAt: read.End})
	}
	for _, acknowledgement := range h.Acknowledgements {
		key := getKey(acknowledgement.Key)
		key.acknowledgements = append(key.acknowledgements, acknowledgement)
	}
	for _, final := range h.FinalCopies {
		key := getKey(final.Key)
		key.finalCopies = append(key.finalCopies, final)
		key.addVersion(savedVersion{version: final.Version, content: final.Content, knownAt: Never})
	}
	return keys
}

func (k *keyHistory) searchVersions(version record.Version) (index int, isKnown bool) {
	return slices.BinarySearchFunc(k.savedVersions, version, func(known savedVersion, version record.Version) int {
		return known.version.Compare(version)
	})
}

// findVersion returns the savedVersion of version, or nil.
func (k *keyHistory) findVersion(version record.Version) *savedVersion {
	if index, isKnown := k.searchVersions(version); isKnown {
		return &k.savedVersions[index]
	}
	return nil
}

func (k *keyHistory) addVersion(added savedVersion) {
	if added.version.IsZero() {
		return
	}
	index, isKnown := k.searchVersions(added.version)
	if !isKnown {
		k.savedVersions = slices.Insert(k.savedVersions, index, added)
		return
	}
	known := &k.savedVersions[index]
	if k.conflict == nil && (known.content != added.content || added.write != nil) {
		k.conflict = fmt.Errorf("one version names both %v and %v", known, new(added))
	}
	known.knownAt = min(known.knownAt, added.knownAt)
}

// findNewestVersion returns the newest version that was known before deadline, or nil.
func (k *keyHistory) findNewestVersion(deadline time.Duration) *savedVersion {
	for index := len(k.savedVersions) - 1; index >= 0; index-- {
		if k.savedVersions[index].knownAt < deadline {
			return &k.savedVersions[index]
		}
	}
	return nil
}

// getEarliestTime returns a time before which known was not proposed.
func (k *keyHistory) getEarliestTime(known *savedVersion) time.Duration {
	if known.write != nil {
		return known.write.Start
	}
	if source := k.writesByValue[known.content.Value]; known.content.Found && source != nil {
		return source.Start
	}
	return 0
}

// mayFollow reports whether write may have taken effect after earlier and by deadline.
// A write that ended before another began cannot follow it, whatever its outcome:
// its generation was granted first.
func (k *keyHistory) mayFollow(write *Write, earlier *savedVersion, deadline time.Duration) bool {
	switch {
	case write.Outcome == Refused || write.Start > deadline:
		return false
	case write.Outcome == Saved:
		// An acquisition shares its version with a write of unknown outcome whose value it is the first to show.
		order := write.Version.Compare(earlier.version)
		return order > 0 || order == 0 && earlier.write != nil && earlier.write.Outcome == Unknown
	default:
		return write.MayApplyLate || write.End >= k.getEarliestTime(earlier)
	}
}

// mayBeDeleted reports whether a delete may have replaced earlier by deadline.
func (k *keyHistory) mayBeDeleted(earlier *savedVersion, deadline time.Duration) bool {
	return slices.ContainsFunc(k.writes, func(write *Write) bool {
		return write.Kind == Delete && k.mayFollow(write, earlier, deadline)
	})
}

// reflects reports whether an answer given at answerTime is bound or a later state.
// A nil bound is the initial state.
func (k *keyHistory) reflects(content Content, version record.Version, answerTime time.Duration, bound *savedVersion) bool {
	if bound == nil || version.Compare(bound.version) >= 0 {
		return true
	}
	return !content.Found && (!bound.content.Found || k.mayBeDeleted(bound, answerTime))
}

// findReversal returns the first two versions of which the later undoes
// the earlier and for which isReported returns true. Either the later restores a
// value that the earlier had replaced, or it lacks a value that nobody deleted.
func (k *keyHistory) findReversal(isReported func(earlier, later *savedVersion) bool) (earlier, later *savedVersion) {
	seenValues := map[string]bool{}
	for index := 1; index < len(k.savedVersions); index++ {
		earlier, later = &k.savedVersions[index-1], &k.savedVersions[index]
		seenValues[earlier.content.Value] = true
		if earlier.content == later.content {
			continue
		}
		var isReversed bool
		if source := k.writesByValue[later.content.Value]; !later.content.Found {
			isReversed = !k.mayBeDeleted(earlier, later.knownAt)
		} else if source != nil {
			isReversed = seenValues[later.content.Value] || source.End < k.getEarliestTime(earlier)
		}
		if isReversed && isReported(earlier, later) {
			return earlier, later
		}
	}
	return nil, nil
}
