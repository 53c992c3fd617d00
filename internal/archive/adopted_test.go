package archive

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Adoptions appear and change their owner, and no record is rewritten. Consumers stop within batches, and the second falls behind the thinning.
func TestConsumerOfChangesHasTheOwnersOfItsCut(t *testing.T) {
	for seed := range uint64(6) {
		h := newHistory(t, newMemoryBucket(), seed)
		var cursors [2]string
		owners := [2]map[string]string{{}, {}}
		consumeChanges := func(index, changeLimit int) {
			for batch, err := range h.archive.ReadChanges(t.Context(), ChangesConfig{After: cursors[index], IncludesAdoptedKeys: true}) {
				require.NoError(t, err)
				var previous *Entry
				for entry, err := range batch.Scan(t.Context()) {
					require.NoError(t, err)
					require.True(t, previous == nil || compareEntries(*previous, entry) < 0)
					require.Equal(t, h.states[batch.GetCut().Sequence][entry.Key].Value, entry.Value)
					owners[index][entry.Key], cursors[index], previous = batch.ResolveOwner(entry), batch.GetCursorAfter(entry.Key), &entry
					if changeLimit--; changeLimit == 0 && !batch.IsSnapshot {
						return
					}
				}
				cursors[index] = batch.GetCursor()
				for key, entry := range h.states[batch.GetCut().Sequence] {
					require.Equal(t, batch.ResolveOwner(entry), owners[index][key], "seed %d, cut %d, key %q", seed, batch.GetCut().Sequence, key)
				}
			}
		}
		for step := range uint64(40) {
			if h.random.IntN(4) == 0 {
				adoption := record.Adoption{Name: fmt.Sprint("zone-", h.random.IntN(3)), LastEpoch: h.random.Uint64N(9), Owner: fmt.Sprint("adopter-", step), DecisionEpoch: step}
				h.draft.Adoptions = append(record.Adoptions{adoption}, h.draft.Adoptions...)
			}
			h.publishRandomCuts(1 + h.random.IntN(3))
			maintainArchive(t, h.archive, unlimitedAge, 3*testCutInterval)
			if consumeChanges(0, h.random.IntN(40)); step%10 == 0 {
				consumeChanges(1, 0)
			}
		}
	}
}

func TestKnownAdoptionRepeatsNoKey(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	h.publishCut(Entry{Key: "key", Owner: record.Writer{Name: "zone-1", Epoch: 4}, Value: []byte("x")})
	h.draft.Adoptions = record.Adoptions{{Name: "zone-1", LastEpoch: 4, Owner: "zone-2"}}
	config := ChangesConfig{IncludesAdoptedKeys: true}
	for _, expectedCount := range []int{1, 1, 0} {
		for batch, err := range h.archive.ReadChanges(t.Context(), config) {
			require.NoError(t, err)
			entries, err := collectEntries(batch.Scan(t.Context()))
			require.NoError(t, err)
			require.Len(t, entries, expectedCount)
			config.After = batch.GetCursor()
		}
		h.draft.RetiredNames = append(h.draft.RetiredNames, "other")
		h.publishCut()
	}
}
