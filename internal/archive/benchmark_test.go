package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/datafile"
)

// writeBenchmarkRun stores the run id with entryCount of 20,000 players' keys, whose values compress to about half.
func writeBenchmarkRun(b *testing.B, target *Archive, id runID, entryCount, valueBytes int) {
	source := rand.NewChaCha8([32]byte{byte(id.sequence), byte(id.sequence >> 6), byte(id.sequence >> 12)})
	entries := make([]Entry, entryCount)
	for index := range entries {
		entries[index] = Entry{Key: fmt.Sprintf("player/{%d}/item/%d", source.Uint64()%20_000, source.Uint64()%50), Value: make([]byte, valueBytes)}
		_, _ = source.Read(entries[index].Value[:valueBytes/2])
	}
	slices.SortFunc(entries, compareEntries)
	writer := datafile.NewWriter(target.bucket, id.getFilePrefix(), target.limits)
	for _, entry := range slices.CompactFunc(entries, func(first, second Entry) bool { return first.Key == second.Key }) {
		require.NoError(b, writer.Add(b.Context(), entry))
	}
	run := manifest{Level: id.level, Cut: Cut{Sequence: id.sequence, ClockStart: 1, Time: getCutTime(id.sequence)}}
	if id.level < baseLevel {
		run.After = id.sequence - target.getCutCount(id.level)
	}
	var err error
	run.Files, err = writer.Close(b.Context())
	require.NoError(b, err)
	require.NoError(b, target.createManifest(b.Context(), run))
}

func newBenchmarkArchive(b *testing.B) (*Archive, *memoryBucket) {
	store := newMemoryBucket()
	created, err := createOrOpen(b.Context(), store, descriptor{Format: formatVersion, FanIn: defaultFanIn})
	require.NoError(b, err)
	return created, store
}

func (b *memoryBucket) delayRequests(delay time.Duration) {
	b.readBytes, b.requestCount = 0, 0
	b.beforeRequest = func(string, string) error {
		time.Sleep(delay)
		return nil
	}
}

// The state has the most runs that one base allows, 63 of each level, and each request takes 100 ms.
func BenchmarkReadOnePlayer(b *testing.B) {
	target, store := newBenchmarkArchive(b)
	id := runID{baseLevel, target.getCutCount(baseLevel)}
	writeBenchmarkRun(b, target, id, 30_000, 4000)
	for id.level = topLevel; id.level >= cutLevel; id.level-- {
		for range defaultFanIn - 1 {
			id.sequence += target.getCutCount(id.level)
			writeBenchmarkRun(b, target, id, 2000, 4000)
		}
	}
	store.delayRequests(100 * time.Millisecond)
	for b.Loop() {
		state, err := target.OpenState(b.Context(), id.sequence)
		require.NoError(b, err)
		entries, err := collectEntries(state.Scan(b.Context(), Selection{Prefix: "player/{77}/"}))
		require.NoError(b, err)
		b.ReportMetric(float64(len(entries)), "keys")
	}
	b.ReportMetric(float64(store.readBytes)/1e6/float64(b.N), "MB-read/op")
	b.ReportMetric(float64(store.requestCount)/float64(b.N), "requests/op")
}

// The rate counts the bytes of the 64 cuts' values, before compression.
func BenchmarkCompaction(b *testing.B) {
	for _, test := range []struct {
		entryCount, valueBytes int
		delay                  time.Duration
	}{{20_000, 100, 0}, {4000, 4000, 0}, {4000, 4000, 30 * time.Millisecond}} {
		b.Run(fmt.Sprintf("values=%d/delay=%v", test.valueBytes, test.delay), func(b *testing.B) {
			target, store := newBenchmarkArchive(b)
			for sequence := range uint64(defaultFanIn) {
				writeBenchmarkRun(b, target, runID{cutLevel, sequence + 1}, test.entryCount, test.valueBytes)
			}
			store.delayRequests(test.delay)
			b.SetBytes(int64(defaultFanIn * test.entryCount * test.valueBytes))
			for b.Loop() {
				require.NoError(b, target.compactLevel(b.Context(), cutLevel+1, 0, 1))
				delete(store.objects, runID{cutLevel + 1, defaultFanIn}.getManifestName())
			}
			b.ReportMetric(float64(store.requestCount)/float64(b.N), "requests/op")
		})
	}
}
