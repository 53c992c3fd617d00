package sim

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestSeedsWithDeltasKeepEveryPromise(t *testing.T) {
	const groupCount, seedsPerGroup = 4, 25
	var mutex sync.Mutex
	var counts Counts
	t.Run("seeds", func(t *testing.T) {
		for group := range uint64(groupCount) {
			t.Run(fmt.Sprint(group), func(t *testing.T) {
				t.Parallel()
				for seed := 1 + group*seedsPerGroup; seed <= group*seedsPerGroup+testutil.GetSeedCount(seedsPerGroup); seed++ {
					result := RunWithDeltas(seed, Options{})
					require.NoError(t, result.Err, "go run ./internal/testing/sim/cmd/ringkv-sim -deltas -replay %d", seed)
					mutex.Lock()
					counts.Add(&result.Counts)
					mutex.Unlock()
				}
			})
		}
	})
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	for _, counter := range []Counter{DeltaWrites, DeltaCommits, DeltaChanges, MissingAnchors, Recoveries, Resyncs, Handoffs, Expiries, Backups, Commits, RelayFaults} {
		require.Positive(t, counts[counter], "no seed had any %s", counter)
	}
}

// runWithDeltas runs steps with a writer that has put the key, and whose next put is a delta.
func runWithDeltas(t *testing.T, steps func(s *scenario, owner *client)) {
	runAdjusted(t, func(drawn *settings) { drawn.hasDeltas, drawn.node.Feed.LargeValueBytes = true, 1<<16 }, func(s *scenario) {
		owner := s.startClient()
		s.requireThat("the ring", owner.isActive)
		owner.openWriter("zone", writer.Options{}, func() {})
		s.requireThat("the writer", func() bool { return owner.writer != nil })
		s.saveThroughClient(owner, history.Put, s.key)
		steps(s, owner)
	})
}

// saveUntil puts the key until its newest record is a delta, or no delta.
func (s *scenario) saveUntil(owner *client, isDelta bool) (write *history.Write) {
	for {
		write = s.saveThroughClient(owner, history.Put, s.key)
		sent := s.generationWrites[keyVersion{s.key, record.Version{Generation: write.Version.Generation}}]
		if sent[len(sent)-1].Record.IsDelta() == isDelta {
			return write
		}
	}
}

func TestWriteIsSavedByAVoterThatLacksItsAnchor(t *testing.T) {
	runWithDeltas(t, func(s *scenario, owner *client) {
		s.isolateMachine(s.c)
		s.saveUntil(owner, false)
		s.Heal()
		s.isolateMachine(s.b)
		s.requireFinalContent(s.saveUntil(owner, true).Content)
	})
}
