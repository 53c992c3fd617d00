package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

func (s *scenario) startWatching(formatVersion uint8) *client {
	reader := s.startClient()
	reader.process.FormatVersion = formatVersion
	s.requireThat("the ring", reader.isActive)
	reader.toggleKeyWatch(s.key)
	return reader
}

func (s *scenario) awaitViews(reader *client, write *history.Write) {
	s.requireThat("the value in the view", func() bool {
		return slices.ContainsFunc(reader.views, func(sampled *watcher) bool {
			item, _ := sampled.Get(s.key)
			return getItemContent(item) == write.Content
		})
	})
}

func TestClientOfFormatVersion4GetsNoDeltaRecord(t *testing.T) {
	runWithDeltas(t, func(s *scenario, owner *client) {
		s.saveUntil(owner, true)
		previous, current, recordCount := s.startWatching(wire.FormatVersion4), s.startWatching(wire.FormatVersion), 0
		s.onDelivery = func(_, to string, message wire.Message) {
			var records []record.Record
			if reply, isReply := message.(*wire.ReadReply); isReply {
				records = reply.Records
			} else if batch, isBatch := message.(*wire.FeedBatch); isBatch {
				records, _ = parseFeedRecords(batch)
			}
			for index := 0; index < len(records) && to == previous.address; index++ {
				require.False(s.t, records[index].IsDelta())
				recordCount++
			}
		}
		for range 10 {
			write := s.saveUntil(owner, true)
			previous.getKey(s.key)
			s.awaitViews(previous, write)
			s.awaitViews(current, write)
		}
		require.Greater(s.t, recordCount, 10)
		require.Positive(s.t, s.counts[DeltaChanges])
	})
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
