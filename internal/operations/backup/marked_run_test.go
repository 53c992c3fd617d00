package backup

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// unmarkableDestination is a cluster with a full node, or one whose credential does not cover the markers.
type unmarkableDestination struct{ Destination }

func (unmarkableDestination) ListMarkers(context.Context) ([]Marker, error) { return nil, nil }
func (unmarkableDestination) WriteMarker(context.Context, Marker) error     { return errCannotMark }

func TestNoRunChangesKeysWithoutItsMarker(t *testing.T) {
	run := markedRun{Marker: newMarker("player/", "backup", true), destination: unmarkableDestination{}, timeout: time.Minute, logger: slog.New(slog.DiscardHandler)}
	hasWritten := false
	require.Error(t, run.execute(t.Context(), func() error {
		hasWritten = true
		return context.Canceled
	}))
	knownissue.Expect(t, "writes without a marker", func(t require.TestingT) { require.False(t, hasWritten, "writes without a marker") })
}

// markerDestination holds markers by key. Each of their processes has stopped.
type markerDestination struct {
	Destination
	markers map[string]Marker
}

func (markerDestination) HasRunStopped(context.Context, Marker) (bool, error) { return true, nil }

func (d markerDestination) ListMarkers(context.Context) ([]Marker, error) {
	return slices.Collect(maps.Values(d.markers)), nil
}

func (d markerDestination) WriteMarker(_ context.Context, marker Marker) error {
	d.markers[marker.key] = marker
	return nil
}

func (d markerDestination) DeleteMarker(_ context.Context, key string) error {
	delete(d.markers, key)
	return nil
}

func TestExactRunKeepsTheMarkerOfARunThatHasRestartedMeanwhile(t *testing.T) {
	stopped, restarted := newMarker("player/1", "backup", false), newMarker("player/2", "backup", false)
	destination := markerDestination{markers: map[string]Marker{stopped.key: stopped, restarted.key: restarted}}
	run := markedRun{Marker: newMarker("player/", "cut", true), isExact: true, destination: destination, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, run.execute(t.Context(), func() error {
		restarted.writerName = "second-attempt"
		return destination.WriteMarker(t.Context(), restarted)
	}))
	require.Equal(t, map[string]Marker{restarted.key: restarted}, destination.markers)
}
