package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
)

// spacingSampleCount is the number of cuts that ReadCutSpacing reads.
const spacingSampleCount = 6

// ReadCutSpacing returns the median time between the last cuts up to newest, so that one outage of the workers does not count.
// It stops at a manifest that is missing or damaged, and returns zero without two cuts.
func (a *Archive) ReadCutSpacing(ctx context.Context, newest uint64) (time.Duration, error) {
	var gaps []time.Duration
	var next Cut
	for offset := range min(spacingSampleCount, newest) {
		run, err := a.readManifest(ctx, runID{cutLevel, newest - offset})
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, ErrDamaged) {
			break
		} else if err != nil {
			return 0, err
		}
		if offset > 0 {
			gaps = append(gaps, next.Age-run.Cut.Age)
		}
		next = run.Cut
	}
	if len(gaps) == 0 {
		return 0, nil
	}
	slices.Sort(gaps)
	return gaps[(len(gaps)-1)/2], nil
}
