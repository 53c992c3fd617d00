package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/node/cut"
)

// An import of all keys is not atomic. So it saves a marker key before its first write, and deletes it after its last. A cut with a write
// has all that the writing process had saved before, so every restore point and backup from in between has the marker, and is refused.
const (
	// MarkerPrefix starts the marker keys. Their value is the time at which the first unfinished run began, in RFC 3339.
	MarkerPrefix = "ringkv-import/{unfinished}/"
	// An import that may keep other keys does not complete one with DeleteSurplus, so each has its own marker.
	exactMarkerKey = MarkerPrefix + "exact"
	plainMarkerKey = MarkerPrefix + "plain"
)

// errNoSpaceForMarker does not fail an import, which may be what frees the space.
var errNoSpaceForMarker = errors.New("a node has a full disk or index")

func isMarkerKey(key string) bool { return strings.HasPrefix(key, MarkerPrefix) }

// listMarkerKeys returns the markers that the import of source deletes at its end, of which the last is its own.
// It returns none unless the import makes the destination a copy of a whole cluster.
func (c ImportConfig) listMarkerKeys(source pageSource) []string {
	switch {
	case c.Prefix != "" || c.Surplus == KeepSurplus || source.isPartial:
		return nil
	case c.Surplus == DeleteSurplus:
		return []string{plainMarkerKey, exactMarkerKey}
	default:
		return []string{plainMarkerKey}
	}
}

// checkMarker returns an error if entry, of a cut, is a marker.
func (c ImportConfig) checkMarker(entry Entry) error {
	if !isMarkerKey(entry.Key) || entry.IsAbsent || c.AcceptsUnfinished {
		return nil
	}
	return fmt.Errorf("this state is from within an unfinished restore or import, which began at %.40q, so it has only a part of that one's keys: "+
		"choose a point before that time or after its end, or pass --accept-unfinished", entry.Value)
}

// checkStateMarkers is checkMarker for the keys of state.
func (c ImportConfig) checkStateMarkers(ctx context.Context, state *archive.State) error {
	for stored, err := range state.Scan(ctx, archive.Selection{Prefix: MarkerPrefix}) {
		if err == nil {
			err = c.checkMarker(Entry{Key: stored.Key, IsAbsent: stored.IsDeleted, Value: stored.Value})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MarkerWarningSource is a Source that tells the user of an export that an import may refuse its records.
type MarkerWarningSource struct {
	Source
	Logger *slog.Logger
}

// ReadCut implements Source.
func (s MarkerWarningSource) ReadCut(ctx context.Context, selection cut.Selection, writePage func(cut.Page) error) error {
	return s.Source.ReadCut(ctx, selection, func(read cut.Page) error {
		for index := range read.Records {
			if stored := &read.Records[index]; isMarkerKey(stored.Key) && stored.IsLive() {
				s.Logger.Warn("the cluster is within an unfinished restore or import, so this backup may need --accept-unfinished: finish that command, or delete its key", "key", stored.Key)
			}
		}
		return writePage(read)
	})
}

// writeMarker saves the last of markerKeys, if there is one.
func (c ImportConfig) writeMarker(ctx context.Context, markerKeys []string) error {
	if len(markerKeys) == 0 {
		return nil
	}
	err := runWithTimeout(ctx, c.PageTimeout, func(ctx context.Context) error { return c.Destination.WriteMarker(ctx, markerKeys[len(markerKeys)-1]) })
	if errors.Is(err, errNoSpaceForMarker) {
		c.Logger.Warn("cannot mark the cluster as incomplete, so use no backup or restore point from before this command has succeeded", "error", err)
		return nil
	}
	return err
}

func (c ImportConfig) deleteMarkers(ctx context.Context, markerKeys []string) error {
	for _, key := range markerKeys {
		if err := runWithTimeout(ctx, c.PageTimeout, func(ctx context.Context) error { return c.Destination.DeleteMarker(ctx, key) }); err != nil {
			return fmt.Errorf("delete key %q: %w", key, err)
		}
	}
	return nil
}

func (d *clusterDestination) canWriteMarker(key string) bool {
	return d.canUseReleasingName() && d.Identity.CanWriteKey(key)
}

// WriteMarker implements Destination.
func (d *clusterDestination) WriteMarker(ctx context.Context, key string) error {
	switch {
	case !d.canWriteMarker(key):
		return nil // Such a credential imports only a part of the cluster's keys.
	case d.hasFullDisk || d.hasFullIndex:
		return errNoSpaceForMarker
	}
	writer, err := d.addWriter(ctx, d.releasingName)()
	if err != nil {
		return err
	}
	// An interrupted run may still own key.
	existing, err := writer.Acquire(ctx, key, ringkv.Force())
	if err != nil {
		return fmt.Errorf("acquire key %q: %w", key, err)
	}
	if !existing.Found {
		existing.Value = []byte(time.Now().UTC().Format(time.RFC3339Nano))
	}
	_, err = PutReleased(ctx, writer, key, existing.Value)
	return err
}

// DeleteMarker implements Destination.
func (d *clusterDestination) DeleteMarker(ctx context.Context, key string) error {
	if !d.canWriteMarker(key) {
		return nil
	}
	// The read must show the write of WriteMarker.
	d.minReadTime = time.Now()
	items, _, err := d.readKeys(ctx, []string{key})
	if err != nil || !items[0].Found && items[0].Owner == "" {
		return err
	}
	writer, err := d.addWriter(ctx, d.releasingName)()
	if err != nil {
		return err
	}
	return takeAndDelete(ctx, writer, key, ringkv.Force())
}
