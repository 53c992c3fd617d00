package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The limits in P5 and P6.
const (
	MaxHealthyLag      = time.Second
	MaxConvergenceTime = 30 * time.Second
)

// checkOutcomes checks P1: an acknowledged write is on a quorum of disks, and a
// refused or never requested one is not visible.
func (k *keyHistory) checkOutcomes() error {
	for _, acknowledgement := range k.acknowledgements {
		if acknowledgement.DurableCopies < ring.QuorumSize {
			return fmt.Errorf("%w: version %v was acknowledged at %v with %d durable copies",
				ErrNotSaved, acknowledgement.Version, acknowledgement.Time, acknowledgement.DurableCopies)
		}
	}
	for index := range k.savedVersions {
		known := &k.savedVersions[index]
		if !known.content.Found {
			continue
		}
		if source := k.writesByValue[known.content.Value]; source == nil || source.Start > known.knownAt {
			return fmt.Errorf("%w: no client had written %v", ErrNotSaved, known)
		} else if source.Outcome == Refused {
			return fmt.Errorf("%w: %v comes from the %v", ErrNotSaved, known, source)
		}
	}
	return nil
}

// checkSurvival checks P2: only a later write replaces a saved one.
func (k *keyHistory) checkSurvival() error {
	if earlier, later := k.findReversal(func(earlier, _ *savedVersion) bool { return earlier.content.Found }); later != nil {
		return fmt.Errorf("%w: %v undoes %v", ErrLostWrite, later, earlier)
	}
	newest := k.findNewestVersion(Never)
	for _, final := range k.finalCopies {
		if newest != nil && newest.content.Found && !k.reflects(final.Content, final.Version, Never, newest) {
			return fmt.Errorf("%w: %s ends with %v at version %v, after %v", ErrLostWrite, final.Node, final.Content, final.Version, newest)
		}
	}
	return nil
}

// checkVersionOrder checks P3: a version names one content, versions follow the
// order of calls, and no observer goes back, also not behind its client's writes.
func (k *keyHistory) checkVersionOrder() error {
	if k.conflict != nil {
		return fmt.Errorf("%w: %w", ErrRegression, k.conflict)
	}
	for _, write := range k.writes {
		if bound := k.findNewestVersion(write.Start); write.Outcome == Saved && bound != nil && write.Version.Compare(bound.version) <= 0 {
			return fmt.Errorf("%w: %v began after %v", ErrRegression, write, bound)
		}
	}
	newestByObserver := map[string]*savedVersion{}
	for _, read := range k.reads {
		bound := newestByObserver[read.Observer]
		isOlder := bound != nil && !read.Version.IsZero() && read.Version.Compare(bound.version) < 0
		if isOlder || !k.reflects(read.Content, read.Version, read.End, bound) {
			return fmt.Errorf("%w: %v follows its read of %v", ErrRegression, read, bound)
		}
		if !read.Version.IsZero() {
			newestByObserver[read.Observer] = k.findVersion(read.Version)
		}
		if own := k.findOwnWrite(read); !k.reflects(read.Content, read.Version, read.End, own) {
			return fmt.Errorf("%w: %v misses its client's %v", ErrRegression, read, own)
		}
	}
	return nil
}

// checkCallOrder checks P3 for the overlapping calls of one writer, coalesced ones included:
// every version of a write, acknowledged or read, is below every version of a later call.
func (k *keyHistory) checkCallOrder() error {
	versionsByValue := map[string][]record.Version{}
	for _, known := range k.savedVersions {
		if known.content.Found {
			versionsByValue[known.content.Value] = append(versionsByValue[known.content.Value], known.version)
		}
	}
	highestByWriter := map[record.Writer]savedVersion{}
	for _, write := range k.writes {
		var versions []record.Version
		if write.Kind == Put || write.Kind == Release {
			versions = versionsByValue[write.Content.Value]
		}
		if write.Outcome == Saved {
			versions = append(versions, write.Version)
		}
		// An acquisition's version is also one of the value that it returns.
		if len(versions) == 0 || write.Kind.isAcquisition() {
			continue
		}
		lowest, earlier := slices.MinFunc(versions, record.Version.Compare), highestByWriter[write.Writer]
		if lowest.Compare(earlier.version) <= 0 {
			return fmt.Errorf("%w: %v has version %v, and the earlier %v has version %v", ErrRegression, write, lowest, earlier.write, earlier.version)
		}
		highestByWriter[write.Writer] = savedVersion{version: slices.MaxFunc(versions, record.Version.Compare), write: write}
	}
	return nil
}

// findOwnWrite returns the newest write of read's client that was acknowledged before it.
func (k *keyHistory) findOwnWrite(read *Read) *savedVersion {
	for index := len(k.savedVersions) - 1; index >= 0 && read.Client != ""; index-- {
		if write := k.savedVersions[index].write; write != nil && write.Client == read.Client && write.End < read.Start {
			return &k.savedVersions[index]
		}
	}
	return nil
}

// checkDeletions checks P4: a value never returns after a tombstone or an absence.
func (k *keyHistory) checkDeletions() error {
	if earlier, later := k.findReversal(func(earlier, _ *savedVersion) bool { return !earlier.content.Found }); later != nil {
		return fmt.Errorf("%w: %v follows %v", ErrRevivedKey, later, earlier)
	}
	if newest := k.findNewestVersion(Never); newest != nil && !newest.content.Found {
		for _, final := range k.finalCopies {
			if !k.reflects(final.Content, final.Version, Never, newest) {
				return fmt.Errorf("%w: %s ends with %v at version %v, after %v", ErrRevivedKey, final.Node, final.Content, final.Version, newest)
			}
		}
	}
	type observation struct{ lastFound, absence *Read }
	observations := map[string]observation{}
	for _, read := range k.reads {
		previous := observations[read.Observer]
		switch {
		case !read.Content.Found:
			observations[read.Observer] = observation{previous.lastFound, read}
		case previous.absence != nil && previous.lastFound != nil && previous.lastFound.Content == read.Content:
			return fmt.Errorf("%w: %v repeats the value from before the %v", ErrRevivedKey, read, previous.absence)
		default:
			observations[read.Observer] = observation{lastFound: read}
		}
	}
	return nil
}

// checkLag checks P5: a read reflects everything saved before its reported lag,
// which is small in a healthy cluster.
func (k *keyHistory) checkLag() error {
	for _, read := range k.reads {
		if read.Lag < 0 || read.IsHealthy && read.Lag >= MaxHealthyLag {
			return fmt.Errorf("%w: %v is outside 0 to %v", ErrLag, read, MaxHealthyLag)
		}
		if bound := k.findNewestVersion(read.End - read.Lag); !k.reflects(read.Content, read.Version, read.End, bound) {
			return fmt.Errorf("%w: %v misses %v", ErrLag, read, bound)
		}
	}
	return nil
}

// checkConvergence checks P6. Voters purge at different times, so a tombstone
// equals an absent key.
func (k *keyHistory) checkConvergence() error {
	if count := len(k.finalCopies); count != 0 && count != ring.ReplicaCount {
		return fmt.Errorf("%w: %d replicas, expected %d", ErrNotConverged, count, ring.ReplicaCount)
	}
	for _, final := range k.finalCopies {
		if first := k.finalCopies[0]; final.Content != first.Content || final.Content.Found && final.Version != first.Version {
			return fmt.Errorf("%w: %s holds %v at version %v, and %s holds %v at version %v",
				ErrNotConverged, first.Node, first.Content, first.Version, final.Node, final.Content, final.Version)
		}
	}
	return nil
}

// checkCatchUp checks P7: after a disk loss, a replica's answers reflect everything
// saved before it, whatever lag they report.
func (k *keyHistory) checkCatchUp(h *History) error {
	for _, loss := range h.DiskLosses {
		bound, reads := k.findNewestVersion(loss.Time), h.Reads[loss.ReadCount:]
		if index := slices.IndexFunc(reads, func(read Read) bool {
			return read.Observer == loss.Observer && read.Key == k.name && !k.reflects(read.Content, read.Version, read.End, bound)
		}); index >= 0 {
			return fmt.Errorf("%w: %v, after a disk loss at %v, misses %v", ErrStaleDisk, &reads[index], loss.Time, bound)
		}
	}
	return nil
}
