package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
)

// errCannotMark does not fail a run, which may be what frees the space, or all that its credential allows.
var errCannotMark = errors.New("cannot save a marker")

// markedRun keeps a Marker in a destination while a run changes keys.
type markedRun struct {
	Marker
	// isExact is the argument of Marker.completes.
	isExact     bool
	destination Destination
	timeout     time.Duration
	logger      *slog.Logger
}

// execute calls write between the save and the delete of the marker. It also deletes the markers of the
// runs that this one completes, if they began before its first write and their processes have stopped.
func (r markedRun) execute(ctx context.Context, write func() error) error {
	if isMarkerKey(r.prefix) {
		return write() // The operator abandons runs.
	}
	earlier, err := r.listMarkers(ctx)
	if err != nil {
		return err
	}
	err = runWithTimeout(ctx, r.timeout, func(ctx context.Context) error { return r.destination.WriteMarker(ctx, r.Marker) })
	if errors.Is(err, errCannotMark) {
		r.logger.Warn("a backup, restore point or standby from before this command has succeeded can have only a part of its changes, and will not say so", "error", err)
	} else if err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	return r.deleteMarkers(ctx, earlier)
}

func (r markedRun) listMarkers(ctx context.Context) (markers []Marker, err error) {
	err = runWithTimeout(ctx, r.timeout, func(ctx context.Context) (err error) {
		markers, err = r.destination.ListMarkers(ctx)
		return err
	})
	return markers, err
}

// deleteCompletedMarkers ends a run that has found nothing to change.
func (r markedRun) deleteCompletedMarkers(ctx context.Context) error {
	earlier, err := r.listMarkers(ctx)
	if err != nil || len(earlier) == 0 {
		return err
	}
	return r.deleteMarkers(ctx, earlier)
}

// deleteMarkers deletes those of earlier that r completes, and then its own. It warns of the others that overlap it.
func (r markedRun) deleteMarkers(ctx context.Context, earlier []Marker) error {
	earlier = slices.DeleteFunc(earlier, func(other Marker) bool { return other.key == r.key || !other.overlaps(r.prefix) })
	for _, marker := range append(earlier, r.Marker) {
		isComplete := marker.key == r.key
		var err error
		if !isComplete && r.completes(marker, r.isExact) {
			isComplete, err = r.isLastAttemptStopped(ctx, marker)
		}
		if err == nil && isComplete {
			err = runWithTimeout(ctx, r.timeout, func(ctx context.Context) error { return r.destination.DeleteMarker(ctx, marker.key) })
		}
		if err != nil {
			return fmt.Errorf("delete key %q: %w", marker.key, err)
		}
		if !isComplete {
			r.logger.Warn(marker.FormatWarning())
		}
	}
	return nil
}

// isLastAttemptStopped reports whether the process that has saved marker has stopped, and no later attempt has replaced marker.
func (r markedRun) isLastAttemptStopped(ctx context.Context, marker Marker) (bool, error) {
	if hasStopped, err := r.destination.HasRunStopped(ctx, marker); err != nil || !hasStopped {
		return false, err
	}
	current, err := r.listMarkers(ctx)
	return !slices.ContainsFunc(current, func(other Marker) bool { return other.key == marker.key && other != marker }), err
}

func (d *clusterDestination) canWriteMarkers() bool {
	return d.Identity.CanUseWriter(d.markerName) && !d.retiredNames[d.markerName] && d.Identity.CanWriteKey(MarkerPrefix)
}

// ListMarkers implements Destination.
func (d *clusterDestination) ListMarkers(ctx context.Context) ([]Marker, error) {
	if !d.canWriteMarkers() {
		return nil, nil
	}
	return ListMarkers(ctx, d.Client)
}

// WriteMarker implements Destination.
func (d *clusterDestination) WriteMarker(ctx context.Context, marker Marker) error {
	switch {
	case !d.canWriteMarkers():
		return fmt.Errorf("%w: credential %q may not write keys under %q as writer %q", errCannotMark, d.Identity.Name, MarkerPrefix, d.markerName)
	case d.hasFullDisk || d.hasFullIndex:
		return fmt.Errorf("%w: a node has a full disk or index", errCannotMark)
	}
	writer, err := d.addWriter(ctx, d.markerName)()
	if err != nil {
		return err
	}
	// An interrupted attempt may still own the key.
	existing, err := writer.Acquire(ctx, marker.key, ringkv.Force())
	if err != nil {
		return fmt.Errorf("acquire key %q: %w", marker.key, err)
	}
	if marker.writerName = d.markerName; existing.Found {
		marker.startTime = decodeMarker(marker.key, existing.Value).startTime
	}
	_, err = PutReleased(ctx, writer, marker.key, marker.encode())
	return err
}

// HasRunStopped implements Destination.
func (d *clusterDestination) HasRunStopped(ctx context.Context, marker Marker) (bool, error) {
	// A name that this run has opened has no other process.
	if marker.writerName == "" || d.writers[marker.writerName] != nil {
		return true, nil
	}
	if !d.Identity.CanUseWriter(marker.writerName) {
		return false, nil // The nodes refuse the check.
	}
	liveNames, err := d.listLiveWriters(ctx, map[string]bool{marker.writerName: true})
	return len(liveNames) == 0, err
}

// DeleteMarker implements Destination.
func (d *clusterDestination) DeleteMarker(ctx context.Context, key string) error {
	if !d.canWriteMarkers() {
		return nil
	}
	// The read must show the write of WriteMarker.
	d.minReadTime = time.Now()
	items, _, err := d.readKeys(ctx, []string{key})
	if err != nil || !items[0].Found && items[0].Owner == "" {
		return err
	}
	writer, err := d.addWriter(ctx, d.markerName)()
	if err != nil {
		return err
	}
	return takeAndDelete(ctx, writer, key, ringkv.Force())
}
