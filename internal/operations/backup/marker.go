package backup

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// MarkerPrefix starts the key of each Marker.
const MarkerPrefix = "ringkv-import/{unfinished}/"

// markerFormat is that of a marker's value. Its fields are startTime, prefix, source, deletesSurplus and writerName.
const markerFormat = "%s prefix=%q source=%q exact=%t writer=%q"

// Marker describes a run that changes keys in several steps: an import, a restore, or the delete of a prefix.
// The run saves it before its first write, and deletes it after its last. A cut with a write has all that the
// writing process had saved before, so every restore point, backup and standby from in between has the marker.
type Marker struct {
	key string
	// startTime, in RFC 3339, is that of the first attempt.
	startTime string
	// prefix starts every key that the run changes, and source identifies what it copies.
	prefix, source string
	deletesSurplus bool
	// writerName is a name that the latest attempt keeps open.
	writerName string
}

// newMarker returns a marker whose key only a repetition of the same run shares.
func newMarker(prefix, source string, deletesSurplus bool) Marker {
	return Marker{
		key:    fmt.Sprintf("%s%016x", MarkerPrefix, xxh3.HashString(fmt.Sprintf("%q %q %t", prefix, source, deletesSurplus))),
		prefix: prefix, source: source, deletesSurplus: deletesSurplus, startTime: time.Now().UTC().Format(time.RFC3339Nano),
	}
}

// decodeMarker takes a value in another format for that of an exact run of all keys.
func decodeMarker(key string, value []byte) Marker {
	m := Marker{key: key}
	if _, err := fmt.Sscanf(string(value), markerFormat, &m.startTime, &m.prefix, &m.source, &m.deletesSurplus, &m.writerName); err != nil {
		return Marker{key: key, startTime: m.startTime, deletesSurplus: true}
	}
	return m
}

func (m Marker) encode() []byte {
	return fmt.Appendf(nil, markerFormat, m.startTime, m.prefix, m.source, m.deletesSurplus, m.writerName)
}

// String describes the run.
func (m Marker) String() string {
	if m.prefix == "" {
		return fmt.Sprintf("an unfinished restore or import of all keys, which began at %.40q", m.startTime)
	}
	return fmt.Sprintf("an unfinished restore, import or delete of the keys under %.100q, which began at %.40q", m.prefix, m.startTime)
}

// FormatWarning describes the run to the operator of the cluster that has m.
func (m Marker) FormatWarning() string {
	return fmt.Sprintf("the cluster is within %v, so its backups need --accept-unfinished: "+
		"unless that command still runs, repeat it, or abandon it with ringkv delete --prefix %.100q", m, m.key)
}

// overlaps reports whether the run can change a key under prefix.
func (m Marker) overlaps(prefix string) bool {
	return strings.HasPrefix(m.prefix, prefix) || strings.HasPrefix(prefix, m.prefix)
}

// completes reports whether the success of m's run leaves nothing of the earlier run half done.
// isExact says that m's run has verified that the keys under its prefix equal its source.
func (m Marker) completes(earlier Marker, isExact bool) bool {
	return strings.HasPrefix(earlier.prefix, m.prefix) && (isExact || earlier.source == m.source && !earlier.deletesSurplus)
}

func isMarkerKey(key string) bool { return strings.HasPrefix(key, MarkerPrefix) }

// ListMarkers returns the markers that cluster has saved before the call.
func ListMarkers(ctx context.Context, cluster *ringkv.Client) ([]Marker, error) {
	for {
		markers, isComplete, err := readMarkers(ctx, cluster)
		if err == nil && isComplete {
			return markers, nil
		}
		if err == nil {
			err = clock.Sleep(ctx, staleReadDelay)
		}
		if err != nil {
			return nil, fmt.Errorf("list the keys under %q: %w", MarkerPrefix, err)
		}
	}
}

// readMarkers reads the value of each saved marker. isComplete is false if a read was stale, or followed a delete.
func readMarkers(ctx context.Context, cluster *ringkv.Client) (markers []Marker, isComplete bool, err error) {
	for listed, err := range client.GetTarget(cluster).ScanSavedKeys(ctx, MarkerPrefix) {
		if err != nil {
			return nil, false, err
		}
		if !listed.Found {
			continue
		}
		item, err := cluster.Get(ctx, listed.Key)
		if err != nil || !item.Found {
			return nil, false, err
		}
		markers = append(markers, decodeMarker(item.Key, item.Value))
	}
	return markers, true, nil
}

// checkMarker returns an error if entry, of a cut, is the marker of a run that overlaps c.Prefix.
func (c ImportConfig) checkMarker(entry Entry) error {
	if !isMarkerKey(entry.Key) || entry.IsAbsent || c.AcceptsUnfinished {
		return nil
	}
	if marker := decodeMarker(entry.Key, entry.Value); marker.overlaps(c.Prefix) {
		return fmt.Errorf("this state is from within %v, so it has only a part of that one's changes: "+
			"choose a point before that time or after its end, or pass --accept-unfinished", marker)
	}
	return nil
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
				s.Logger.Warn("the cluster is within an unfinished restore or import, or the delete of a prefix, so this backup may need --accept-unfinished: see ringkv status", "key", stored.Key)
			}
		}
		return writePage(read)
	})
}
