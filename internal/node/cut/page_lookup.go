package cut

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// The archive reads twice a second at any load, so its pages are small: a request of a client waits for one at each node that it passes.
	maxArchivePageBytes = 256 << 10
	// prefetchCount keys fit the CPU's cache until their lookup.
	prefetchCount = 64
)

// candidate is a key that a page may list. If isKnown, the reader has knownVersion of it.
type candidate struct {
	wire.ScanPosition
	knownVersion record.Version
	isKnown      bool
}

func compareCandidates(a, b candidate) int { return a.Compare(b.ScanPosition) }

// pageLookup builds the archive's pages. It reuses its lists, which would otherwise make more garbage than all writes do.
type pageLookup struct {
	candidates, changed, merged []candidate
	records                     []record.Record
}

// lookUpPage is listPage for the keys of trees from the cut since on, and of request.Known. It also lists an absent key, unless that is known.
func (l *pageLookup) lookUpPage(snapshot Snapshot, request *wire.ReadSnapshot, trees []*changeTree, since wire.CutNumber) (records []record.Record, end wire.ScanPosition) {
	maxCount := min(request.MaxKeyCount, maxPageKeys)
	end, l.records = l.listCandidates(request, trees, since, maxCount), l.records[:0]
	remainingBytes := maxArchivePageBytes
	for index, next := range l.candidates {
		if next.Compare(end) >= 0 {
			break
		}
		if index == maxCount || remainingBytes <= 0 {
			end = next.ScanPosition
			break
		}
		if index%prefetchCount == 0 {
			snapshot.PrefetchKeys(min(prefetchCount, len(l.candidates)-index), func(offset int) string { return l.candidates[index+offset].Key })
		}
		if header := snapshot.FindRecord(ring.Slot(next.Slot), next.Key); !next.isKnown || header.Version.Compare(next.knownVersion) > 0 {
			l.records = append(l.records, record.Record{Key: next.Key, Header: header})
			remainingBytes -= getRecordBytes(request, next.Key, &header)
		}
	}
	return slices.Clone(l.records), end
}

// listCandidates sets l.candidates, in order. They are complete up to the result.
func (l *pageLookup) listCandidates(request *wire.ReadSnapshot, trees []*changeTree, since wire.CutNumber, maxCount int) wire.ScanPosition {
	interval := request.Interval
	l.candidates = l.candidates[:0]
	for _, known := range request.Known {
		if position := wire.GetScanPosition(known.Key); position.Compare(interval.Start) >= 0 {
			l.candidates = append(l.candidates, candidate{position, known.Version, true})
		}
	}
	slices.SortFunc(l.candidates, compareCandidates)
	for _, tree := range trees {
		l.changed, interval.End = tree.appendKeys(l.changed[:0], interval, since, maxCount)
		l.candidates, l.merged = appendUnion(l.merged[:0], l.candidates, l.changed, compareCandidates), l.candidates
	}
	return interval.End
}

// appendUnion appends the union of two sorted lists to merged. Of two equal elements it keeps the one of preferred.
func appendUnion[T any](merged, preferred, other []T, compare func(a, b T) int) []T {
	for len(preferred) > 0 && len(other) > 0 {
		order := compare(preferred[0], other[0])
		if order > 0 {
			merged = append(merged, other[0])
		} else {
			merged, preferred = append(merged, preferred[0]), preferred[1:]
		}
		if order >= 0 {
			other = other[1:]
		}
	}
	return append(append(merged, preferred...), other...)
}
