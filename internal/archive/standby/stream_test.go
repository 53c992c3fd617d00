package standby

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// testArchive has one key, whose value is the number of its cut.
type testArchive struct {
	*archive.Archive
	t           *testing.T
	loop        *transport.Loop
	publisher   *archive.Publisher
	url         string
	incarnation uint64
	// progress is that of the next cuts.
	progress archive.Progress
}

func newTestArchive(t *testing.T) *testArchive { return openTestArchive(t, t.TempDir()) }

func openTestArchive(t *testing.T, url string) *testArchive {
	source, err := archive.OpenForCluster(t.Context(), url, 1)
	require.NoError(t, err)
	publisher, err := source.NewPublisher(t.Context())
	require.NoError(t, err)
	loop := transport.NewLoop()
	t.Cleanup(loop.Close)
	return &testArchive{source, t, loop, publisher, url, 0, archive.Progress{}}
}

func (a *testArchive) publishCuts(count int) {
	for range count {
		a.publishCut(archive.Entry{Key: "key", Value: []byte{byte(a.publisher.GetLastCut().Sequence + 1)}})
	}
}

// publishCut takes ascending entries.
func (a *testArchive) publishCut(entries ...archive.Entry) {
	output := a.NewFileWriter(a.publisher.GetLastCut().Sequence + 1)
	for _, entry := range entries {
		require.NoError(a.t, output.Add(a.t.Context(), entry))
	}
	files, err := output.Close(a.t.Context())
	require.NoError(a.t, err)
	_, err = a.publisher.Publish(a.t.Context(), archive.Draft{Incarnation: a.incarnation, Time: time.Now(), Files: files, Progress: a.progress})
	require.NoError(a.t, err)
}

func (a *testArchive) openStream(progress wire.StandbyProgress, follows bool) *stream {
	return openStream(a.t.Context(), a.loop, a.Archive, progress, follows, slog.New(slog.DiscardHandler))
}

func (a *testArchive) readPage(s *stream) *follower.Page {
	page, err := receiveResult(a.t.Context(), s.pages)
	require.NoError(a.t, err)
	require.Equal(a.t, []follower.Entry{{Key: "key", Value: []byte{byte(page.Cut.Sequence)}}}, page.Entries)
	return page
}

func TestStreamStartsAtTheCutThatAPredecessorHasStarted(t *testing.T) {
	a := newTestArchive(t)
	a.publishCuts(1)
	first := a.readPage(a.openStream(wire.StandbyProgress{}, false))
	a.publishCuts(2 * maxMergedBatches)
	resumed := a.readPage(a.openStream(wire.StandbyProgress{Cursor: first.StartCursor, StartedSequence: 1}, false))
	require.EqualValues(t, 1, resumed.Cut.Sequence, "a first copy continues at its cut")

	progress := wire.StandbyProgress{Cursor: first.EndCursor, AppliedSequence: 1, StartedSequence: maxMergedBatches + 10}
	merged := a.readPage(a.openStream(progress, false))
	require.GreaterOrEqual(t, merged.Cut.Sequence, progress.StartedSequence)
	var sequences []uint64
	for batch, err := range a.ReadChanges(t.Context(), archive.ChangesConfig{After: merged.StartCursor, Selection: allKeys}) {
		require.NoError(t, err)
		sequences = append(sequences, batch.GetCut().Sequence)
	}
	require.Len(t, sequences, 2*maxMergedBatches)
	require.EqualValues(t, 2, sequences[0], "the start cursor is still at cut 1")

	progress.StartedSequence = 3 * maxMergedBatches
	_, err := receiveResult(t.Context(), a.openStream(progress, false).pages)
	require.ErrorIs(t, err, follower.ErrEndOfStream, "an archive that ends before that cut gives no page")
}

func TestObservationPrecedesTheNextCut(t *testing.T) {
	a := newTestArchive(t)
	a.publishCuts(1)
	s := a.openStream(wire.StandbyProgress{}, true)
	publishedTimes := []time.Duration{0, a.loop.Now()}
	// The last observation shows that the follower learns of absent cuts by its polls.
	for last := (follower.Observation{}); last.NewestSequence < 3; {
		page := a.readPage(s)
		a.publishCuts(1)
		publishedTimes = append(publishedTimes, a.loop.Now())
		for _, last = range page.Observations {
			require.Less(t, last.Time, publishedTimes[last.NewestSequence+1])
		}
		require.Less(t, len(publishedTimes), 200, "no observation after the first")
	}
}

// readWaitingBatches runs the second stage of a stream for which all batches after cursor are waiting.
func (a *testArchive) readWaitingBatches(cursor string) (pages []*follower.Page) {
	s := &stream{ctx: a.t.Context(), prefetchBudget: semaphore.NewWeighted(maxPrefetchedBytes), batches: make(chan result[foundBatch], 2*maxMergedBatches), pages: make(chan result[*follower.Page], 2*maxMergedBatches)}
	sendResult(s.ctx, s.batches, foundBatch{}, s.findBatches(a.Archive, archive.ChangesConfig{After: cursor, Selection: allKeys, Incarnation: a.incarnation}))
	require.ErrorIs(a.t, s.readBatches(), follower.ErrEndOfStream)
	for len(s.pages) > 0 {
		pages = append(pages, (<-s.pages).value)
	}
	return pages
}

func TestCatchingUpKeepsEachTagWithinOneCommit(t *testing.T) {
	for name, test := range map[string]struct {
		keyFormat                          string
		keyCount, valueBytes, maxPageCount int
	}{
		"many keys":    {"{tag}/%03d/%03d", 30, 1, 6},
		"large values": {"{tag}/%03d/%03d", 1, 1 << 19, 8},
		"many tags":    {"{tag-%d}/%03d", 30, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTestArchive(t)
			a.publishCuts(1)
			cursor := a.readWaitingBatches("")[0].EndCursor
			const cutCount = 24
			for cut := range cutCount {
				entries := make([]archive.Entry, test.keyCount)
				for index := range entries {
					entries[index] = archive.Entry{Key: fmt.Sprintf(test.keyFormat, cut, index), Value: make([]byte, test.valueBytes)}
					_, _ = rand.Read(entries[index].Value)
				}
				a.publishCut(entries...)
			}
			pages, entryCount := a.readWaitingBatches(cursor), 0
			for _, page := range pages {
				keyCounts, byteCounts := map[string]int{}, map[string]int{}
				for _, entry := range page.Entries {
					tag := ring.GetTag(entry.Key)
					keyCounts[tag], byteCounts[tag], entryCount = keyCounts[tag]+1, byteCounts[tag]+len(entry.Key)+len(entry.Value), entryCount+1
					require.LessOrEqual(t, keyCounts[tag], record.MaxCommitKeys)
					require.LessOrEqual(t, byteCounts[tag], record.MaxCommitBytes)
				}
			}
			require.Equal(t, cutCount*test.keyCount, entryCount)
			require.LessOrEqual(t, len(pages), test.maxPageCount, "cuts that fit are still merged")
		})
	}
}

func TestFollowerContinuesWithinAMergeThatCrossesARecovery(t *testing.T) {
	a := newTestArchive(t)
	a.publishCuts(1)
	cursor := a.readWaitingBatches("")[0].EndCursor
	a.publishCuts(2)
	a.incarnation = 5
	a.publishCuts(1)
	require.EqualValues(t, 4, a.readWaitingBatches(a.readWaitingBatches(cursor)[0].StartCursor)[0].Cut.Sequence)
}

func TestStartedCutOfALostHistoryStopsTheFollower(t *testing.T) {
	a := newTestArchive(t)
	a.publishCuts(1)
	cursor, copyURL := a.readWaitingBatches("")[0].EndCursor, t.TempDir()
	require.NoError(t, os.CopyFS(copyURL, os.DirFS(a.url)))
	a.publishCuts(1)
	progress := wire.StandbyProgress{Cursor: a.readWaitingBatches(cursor)[0].StartCursor, AppliedSequence: 1, StartedSequence: 2}
	copied := openTestArchive(t, copyURL)
	copied.publishCuts(2)
	_, err := receiveResult(t.Context(), copied.openStream(progress, false).pages)
	require.ErrorIs(t, err, archive.ErrCursorInvalid)
}

func TestCrowdedSlotSplitsNoSmallTag(t *testing.T) {
	smallTag := ""
	for index := 0; smallTag == "" || ring.HashKey(smallTag) != ring.HashKey("{large}"); index++ {
		smallTag = fmt.Sprintf("{small-%d}", index)
	}
	a := newTestArchive(t)
	a.publishCuts(1)
	cursor := a.readWaitingBatches("")[0].EndCursor
	smallKeys := []string{"a/" + smallTag, "z/" + smallTag}
	entries := []archive.Entry{{Key: smallKeys[0], Value: []byte{1}}}
	for index := range maxPageBytes / entryOverheadBytes {
		entries = append(entries, archive.Entry{Key: fmt.Sprintf("m/{large}/%06d", index), Value: []byte{1}})
	}
	entries = append(entries, archive.Entry{Key: smallKeys[1], Value: []byte{1}})
	a.publishCut(entries...)

	// countSmallKeys returns the count for each page.
	countSmallKeys := func(pages []*follower.Page) (counts []int, entryCount int) {
		for _, page := range pages {
			count := 0
			for _, entry := range page.Entries {
				if entryCount++; slices.Contains(smallKeys, entry.Key) {
					count++
				}
			}
			counts = append(counts, count)
		}
		return counts, entryCount
	}
	pages := a.readWaitingBatches(cursor)
	counts, entryCount := countSmallKeys(pages)
	require.Equal(t, []int{0, 2}, counts)
	require.Equal(t, len(entries), entryCount)
	counts, _ = countSmallKeys(a.readWaitingBatches(pages[1].StartCursor))
	require.Equal(t, []int{0, 2}, counts, "a successor that starts at the last page")
}
