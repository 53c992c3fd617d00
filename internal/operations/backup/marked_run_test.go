package backup

import (
	"context"
	"log/slog"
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
