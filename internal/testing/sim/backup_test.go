package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

var allKeys = cut.Selection{Intervals: []wire.ScanInterval{cut.AllKeys}}

// lastSeries gives each export of a test its own.
var lastSeries atomic.Uint64

// takeFirstCut returns a function that starts a new export.
func takeFirstCut(coordinator *cut.Coordinator) func(done func(error)) {
	return func(done func(error)) {
		coordinator.TakeCut(cut.NewExport(1<<63+lastSeries.Add(1)), func(_ cut.Round, err error) { done(err) })
	}
}

// TestBackupsCutChainsOfWritesConsistently issues each write when the one before is saved,
// across ranges, while the exporter's messages reach the nodes at very different times.
func TestBackupsCutChainsOfWritesConsistently(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		for index := range 8 {
			s.settings.keys = append(s.settings.keys, fmt.Sprint("q/", index))
		}
		owner := s.startClient()
		s.requireThat("the ring", owner.isActive)
		owner.openWriter("a", writer.Options{}, func() {})
		s.requireThat("the writer", func() bool { return owner.writer != nil })
		backups := startExporter(s.cluster)
		backups.maxPageDelay = 0
		for s.counts[Backups] < 25 {
			backups.process.StallRandomConnection(drawDuration(s.random, 0, 4*millisecond))
			write := owner.submitWrite(history.Put, pickElement(s.random, s.settings.keys...), 0)
			s.requireThat("the write", func() bool { return write.Outcome == history.Saved })
			require.Less(s.t, len(s.history.Writes), 100_000, "too few backups completed")
		}
		backups.finishBackups()
	})
}

// TestBackupHasWriteThatOnlyItsDeadOriginKnewToBeSaved needs the pending records of the snapshots.
func TestBackupHasWriteThatOnlyItsDeadOriginKnewToBeSaved(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		version := s.acquireVersion(s.a, firstWriter)
		s.Block(s.a.address, s.c.address)
		write := s.startWrite(s.a, firstWriter, history.Put, version)
		s.requireThat("the second voter's record", func() bool {
			state, _ := s.b.node.GetStore().Get(s.key)
			return len(state.Pending) > 0
		})
		s.Block(s.a.address, s.b.address)
		s.requireThat("the acknowledgement", func() bool { return write.Outcome == history.Saved })
		s.advanceTime(microsecond)
		s.stopNode(s.a, killProcess)
		startExporter(s.cluster).finishBackups()
	})
}

// TestCutIsLostWithItsOnlyCopyOfAValue makes an export start over instead of retrying for ever.
func TestCutIsLostWithItsOnlyCopyOfAValue(t *testing.T) {
	runAdjusted(t, func(drawn *settings) { drawn.node.Storage.CacheBytes, drawn.node.Storage.SegmentBytes = 1, 4<<10 }, func(s *scenario) {
		version := s.acquireVersion(s.a, firstWriter)
		putValue := func() manualWrite {
			write := s.startWrite(s.a, firstWriter, history.Put, version)
			s.requireThat("the write", func() bool { return write.Outcome == history.Saved })
			version.Counter++
			return write
		}
		s.Partition([]string{s.c.address}, []string{s.a.address, s.b.address})
		overwritten := putValue()
		process := s.StartProcess("exporter")
		coordinator := cut.NewCoordinator(cut.Config{Loop: process, Network: process, Ring: s.ring, RequestTimeout: 100 * millisecond})
		defer coordinator.Close()
		var results []error
		addResult := func(err error) { results = append(results, err) }
		takeFirstCut(coordinator)(addResult)
		s.requireThat("the cut", func() bool { return len(results) == 1 })
		require.NoError(s.t, results[0])

		for range 32 {
			putValue() // The end of the log, which is in memory, moves past the value.
		}
		require.NoError(s.t, s.a.disk.corruptValue(overwritten.Content.Value))
		coordinator.ReadCut(allKeys, func(_ cut.Page, done func()) { done() }, addResult)
		s.stopNode(s.b, killProcess)
		s.startNode(s.b)
		s.requireThat("the end of the read", func() bool { return len(results) == 2 })
		require.ErrorIs(s.t, results[1], cut.ErrLost)
	})
}

// A record can reach a node on a connection that it has accepted, or on one that it has dialed.
func TestHoldingNodeStoresNoRecord(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		created, next := s.createKey()
		hold := &wire.SnapshotCommand{
			RequestID: 1, Action: wire.SnapshotHold, Duration: cut.MaxHoldDuration,
			Target: wire.SnapshotTarget{ClusterID: s.ring.ClusterID, Incarnation: s.ring.Incarnation, Node: s.getID(s.c), CutID: 1},
		}
		coordinator := &openCall{}
		connection := s.operator.process.Dial(s.c.address, coordinator)
		connection.Send(hold)
		s.requireThat("the hold", func() bool { return coordinator.hasReply })
		for _, origin := range []*machine{s.a, s.b} {
			s.saveWrite(origin, firstWriter, history.Put, next)
			next.Counter++
		}
		s.advanceTime(50 * millisecond)
		require.Equal(s.t, created.Version, s.getState(s.c).GetNewest().Version)
		connection.Close()
	})
}

// openCall is the handler of a connection that stays open after its reply.
type openCall struct{ hasReply bool }

func (c *openCall) HandleMessage(eventloop.Connection, wire.Message) { c.hasReply = true }
func (*openCall) HandleClose(eventloop.Connection, error)            {}

func TestExportWaitsForACommitThatItsRangeCannotDecide(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l := s.newLedger()
		owner := s.startTeller(l, "owner")
		s.saveBalances(owner, 1, -1)
		s.HoldMessages(func(_, _ string, message wire.Message) bool {
			exchange, isExchange := message.(*wire.Exchange)
			_, isFetchReply := message.(*wire.FetchReply)
			return isFetchReply || isExchange && len(exchange.Proposals) > 0
		})
		stuck := owner.startBalances(2, -2)
		// A voter may still hold the intent of the earlier commit.
		s.requireThat("the same intent on every voter", func() bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool {
				newest := s.getState(m).GetNewest()
				return !newest.IsIntent() || newest.Version != s.getState(s.a).GetNewest().Version
			})
		})
		backups := startExporter(s.cluster)
		s.advanceTime(700 * millisecond)
		require.Equal(s.t, history.Never, stuck.End)
		require.Empty(s.t, backups.cuts)
		s.Heal()
		backups.finishBackups()
		l.checkCuts(backups.cuts)
	})
}

// TestExportStartsOverIfTheRemainingQuorumIsNotInItsCut kills one of the two voters that answered in time for the cut.
func TestExportStartsOverIfTheRemainingQuorumIsNotInItsCut(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		process := s.StartProcess("exporter")
		coordinator := cut.NewCoordinator(cut.Config{Loop: process, Network: process, Ring: s.ring, RequestTimeout: 100 * millisecond, StallTimeout: 5000 * millisecond})
		defer coordinator.Close()
		var results []error
		addResult := func(err error) { results = append(results, err) }
		s.Partition([]string{"exporter"}, []string{s.c.address})
		takeFirstCut(coordinator)(addResult)
		s.requireThat("the cut", func() bool { return len(results) == 1 })
		require.NoError(s.t, results[0])

		s.Heal()
		s.stopNode(s.b, killProcess)
		coordinator.ReadCut(allKeys, func(_ cut.Page, done func()) { done() }, addResult)
		s.requireThat("the end of the read", func() bool { return len(results) == 2 })
		require.ErrorIs(s.t, results[1], cut.ErrLost)
	})
}

// A node has 4 snapshots. One that replaced a snapshot in use would restart that export, which would replace another.
func TestFifthExportWaitsForAFreeSnapshot(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		process := s.StartProcess("exporter")
		awaitResult := func(start func(done func(error))) error {
			var results []error
			start(func(err error) { results = append(results, err) })
			s.requireThat("the result", func() bool { return len(results) == 1 })
			return results[0]
		}
		var coordinators []*cut.Coordinator
		for range 5 {
			coordinator := cut.NewCoordinator(cut.Config{Loop: process, Network: process, Ring: s.ring})
			defer coordinator.Close()
			coordinators = append(coordinators, coordinator)
		}
		running, fifth := coordinators[:4], coordinators[4]
		for _, coordinator := range running {
			require.NoError(s.t, awaitResult(takeFirstCut(coordinator)))
		}
		s.advanceTime(12_000 * millisecond)
		require.ErrorContains(s.t, awaitResult(takeFirstCut(fifth)), "busy with 4 other exports")

		running[2].Close()
		s.advanceTime(11_000 * millisecond)
		require.NoError(s.t, awaitResult(takeFirstCut(fifth)), "the snapshot of an interrupted export is replaced")
		for _, coordinator := range slices.Delete(coordinators, 2, 3) {
			require.NoError(s.t, awaitResult(func(done func(error)) {
				coordinator.ReadCut(allKeys, func(_ cut.Page, onWritten func()) { onWritten() }, done)
			}))
		}
	})
}
