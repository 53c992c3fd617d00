package backup

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
)

// importOnePage returns the entries that an import of a source with entries writes.
func importOnePage(t *testing.T, isPartial bool, entries ...Entry) []Entry {
	destination := &memoryDestination{remainingPageCount: unlimited}
	config := ImportConfig{Destination: destination, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int64, int64) {}}
	_, err := importPages(t.Context(), config, pageSource{
		isPartial: isPartial,
		visitPages: func(_ context.Context, visit func([]Entry, int64) error) error {
			return visit(append([]Entry(nil), entries...), 1)
		},
		mayBeSaved: func(int64) (bool, time.Duration) { return false, 0 },
		onSaved:    func(int64) error { return nil },
	})
	require.NoError(t, err)
	return destination.entries
}

func TestImportOmitsTheLastCutThatAnOlderExportHasSaved(t *testing.T) {
	ordinary := Entry{Key: "key", Value: []byte("value")}
	require.Equal(t, []Entry{ordinary}, importOnePage(t, false, Entry{Key: archive.LastCutKey, Value: []byte("{}")}, ordinary))
}

func TestImportOfOneNodesKeysKeepsTheMarker(t *testing.T) {
	marker := Entry{Key: MarkerPrefix + "0", Value: []byte("2030-01-31T14:05:00Z")}
	require.Equal(t, []Entry{marker}, importOnePage(t, true, marker))
}
