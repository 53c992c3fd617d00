package archive

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A first cut or a resync that takes longer than the nodes can keep a snapshot is published in steps, as incomplete cuts. Each has the
// changes of the slots that were copied, and some more slots. They are merged like any others, and only readers tell them apart.
// For example, cut 7 is complete, a resync takes the cuts 8 to 40, and 41 is complete. A restore gets 7 or 41, and one batch leads from 7 to 41.

// Progress is what the round after a cut needs to know, beside the Cut. See cut.Round.
type Progress struct {
	// Stale has the slots that the cut has not brought up to date, and Missing those of them that no cut has copied.
	Stale   []ring.Span `json:"stale,omitempty"`
	Missing []ring.Span `json:"missing,omitempty"`
	// Clocks relates Cut.Age to the clocks of some nodes.
	Clocks []wire.NodeClock `json:"clocks,omitempty"`
	// HasAgeGap says that every TTL of the stale slots must be stored again.
	HasAgeGap bool `json:"has_age_gap,omitempty"`
}

// getManifestID returns manifest.ArchiveID for a run that ends at cut. Release 0.5 would restore an incomplete cut, and so must refuse it.
func (a *Archive) getManifestID(cut Cut) uint64 {
	if cut.IsIncomplete {
		return ^a.descriptor.ID
	}
	return a.descriptor.ID
}

// findCompleteCut returns the newest restore point up to sequence, which the catalog lists. It is the zero Cut if there is none.
func (c *catalog) findCompleteCut(ctx context.Context, sequence uint64) (cut Cut, err error) {
	for points := c.listPoints(); ; {
		count := points.findIndex(sequence + 1)
		if count == 0 {
			return Cut{}, nil
		}
		if cut, err = c.readCut(ctx, points.getSequence(count-1)); err != nil || !cut.IsIncomplete {
			return cut, err
		}
		sequence = min(cut.LastComplete, cut.Sequence-1)
	}
}

// findNextCompleteCut returns the first complete cut after incomplete and up to limit at which a run of changes ends, or zero.
func (c *catalog) findNextCompleteCut(ctx context.Context, incomplete Cut, limit uint64) (_ uint64, err error) {
	points := c.listPoints()
	points.sparse = slices.DeleteFunc(points.sparse, func(sequence uint64) bool {
		_, isFound := c.findRun(sequence, topLevel)
		return !isFound
	})
	for end := points.findIndex(limit + 1); incomplete.IsIncomplete; {
		start, next := points.findIndex(incomplete.Sequence+1), Cut{}
		sort.Search(end-start, func(offset int) bool {
			var cut Cut
			if err == nil {
				cut, err = c.readCut(ctx, points.getSequence(start+offset))
			}
			if cut.IsIncomplete && cut.LastComplete == incomplete.LastComplete {
				return false
			}
			next = cut
			return true
		})
		incomplete = next
	}
	return incomplete.Sequence, err
}

// planCompletion returns the runs, the newest first, from the cut after through last. One starts earlier only if thinning has left no other.
func (c *catalog) planCompletion(after, last uint64) (ids []runID, err error) {
	for sequence := last; sequence > after; {
		var id runID
		for candidate := (runID{cutLevel, sequence}); candidate.level <= topLevel; candidate.level++ {
			if c.hasRun(candidate) && (id.sequence == 0 || c.getPreviousCut(candidate) >= after) {
				id = candidate
			}
		}
		if id.sequence == 0 {
			return nil, fmt.Errorf("%w: no run has cut %d", ErrDamaged, sequence)
		}
		ids, sequence = append(ids, id), c.getPreviousCut(id)
	}
	return ids, nil
}
