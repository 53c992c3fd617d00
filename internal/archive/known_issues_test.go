package archive

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestAdoptionMakesAConsumerReadNoUnrelatedKeys(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	h.archive.limits = datafile.Limits{PageBytes: 4 << 10, FileBytes: 1 << 20}
	entries := []Entry{{Key: "player", Owner: record.Writer{Name: "zone-1", Epoch: 1}, Value: []byte("x")}}
	for range 10_000 {
		entries = append(entries, Entry{Key: fmt.Sprint("unrelated/", h.random.Uint64()), Value: []byte("x")})
	}
	h.publishCut(slices.Clone(entries)...)
	reader := consumer{config: ChangesConfig{Selection: Selection{Prefix: "market/"}, IncludesAdoptedKeys: true}}
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
	h.draft.Adoptions = record.Adoptions{{Name: "zone-1", LastEpoch: 1, Owner: "zone-2"}}
	h.publishCut()
	store.readBytes = 0
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
	knownissue.Expect(t, "read over a byte for each unrelated key", func(t require.TestingT) {
		require.Less(t, store.readBytes, len(entries), "the consumer has read over a byte for each unrelated key")
	})
}

func TestCurrentCursorSurvivesTheLossOfAFileThatItHasPassed(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	h.publishValues(2)
	h.publishCut(Entry{Key: "key", IsDeleted: true})
	var reader consumer
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
	store.deleteFiles(t, runID{cutLevel, 1})
	h.checkNewestState()
	h.publishEmptyCut()
	err := reader.consumeChanges(h, math.MaxInt)
	knownissue.Expect(t, "the archive has no changes from there to its base", func(t require.TestingT) { require.NoError(t, err) })
}

// A follower is such a consumer, and its standby can be promoted only at a whole cut.
func TestConsumerCompletesItsCutAfterARecoveryAndThinning(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	h.publishValues(1)
	var reader consumer
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
	h.publishCut(Entry{Key: "{tag}a", Value: []byte("x")}, Entry{Key: "{tag}b", Value: []byte("x")})
	require.NoError(t, reader.consumeChanges(h, 1))
	h.draft.Incarnation = 5
	h.publishValues(2 * testFanIn)
	maintainArchive(t, h.archive, unlimitedAge, testCutInterval)
	require.ErrorIs(t, reader.consumeChanges(h, math.MaxInt), ErrRecovered)
	knownissue.Expect(t, "the rest of the cut", func(t require.TestingT) { require.Contains(t, reader.table, "{tag}b", "the rest of the cut") })
}
