package standby

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// testArchive has one key, whose value is the number of its cut.
type testArchive struct {
	*archive.Archive
	t         *testing.T
	loop      *transport.Loop
	publisher *archive.Publisher
}

func newTestArchive(t *testing.T) *testArchive {
	source, err := archive.OpenForCluster(t.Context(), t.TempDir(), 1)
	require.NoError(t, err)
	publisher, err := source.NewPublisher(t.Context())
	require.NoError(t, err)
	loop := transport.NewLoop()
	t.Cleanup(loop.Close)
	return &testArchive{source, t, loop, publisher}
}

func (a *testArchive) publishCuts(count int) {
	for range count {
		sequence := a.publisher.GetLastCut().Sequence + 1
		output := a.NewFileWriter(sequence)
		require.NoError(a.t, output.Add(a.t.Context(), archive.Entry{Key: "key", Value: []byte{byte(sequence)}}))
		files, err := output.Close(a.t.Context())
		require.NoError(a.t, err)
		_, err = a.publisher.Publish(a.t.Context(), archive.Draft{Time: time.Now(), Files: files})
		require.NoError(a.t, err)
	}
}

func (a *testArchive) openStream(progress wire.StandbyProgress, follows bool) *stream {
	return openStream(a.t.Context(), a.loop, a.Archive, progress, follows, nil)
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
	require.Equal(t, first.EndCursor, merged.StartCursor)

	progress.StartedSequence = 3 * maxMergedBatches
	_, err := receiveResult(t.Context(), a.openStream(progress, false).pages)
	require.ErrorIs(t, err, io.EOF, "an archive that ends before that cut gives no page")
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
