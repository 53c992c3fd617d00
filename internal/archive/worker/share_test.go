package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestTTLDelayReachesTheArchiveAndTheNextResync(t *testing.T) {
	value := []byte("1")
	header := record.Header{
		Version: record.Version{Generation: 1, Counter: 1}, ValueLength: 1, Checksum: record.ComputeChecksum(value), Expiry: record.Expiry{ID: 1, TTL: time.Minute},
	}
	page := cut.Page{Records: []record.Record{{Key: "key", Header: header, Value: value}}}
	page.SetTTLDelay("key", 5*time.Second)
	entry, err := new(lane).convertRecord(&page, 0)
	require.NoError(t, err)
	require.InDelta(t, time.Minute, entry.TTL, float64(time.Second))
	require.Equal(t, time.Minute+5*time.Second, entry.TTL+entry.TTLDelay)

	cursor := newBaseCursor(func(yield func(archive.Entry, error) bool) { yield(entry, nil) }, cut.AllKeys.Start)
	defer cursor.close()
	archived, err := cursor.readPage(cut.AllKeys.End)
	require.NoError(t, err)
	require.Equal(t, entry.TTL, archived.Records[0].Expiry.TTL)
	require.Equal(t, entry.TTLDelay, archived.TTLDelays["key"])
}
