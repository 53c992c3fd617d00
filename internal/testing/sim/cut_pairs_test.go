package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Only the snapshot of A has a commit, which is saved afterwards. Each of its keys is a page, and A fails after the first.
func TestCutReadsACommitFromOnePairOfVoters(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		t.Run(fmt.Sprint("resumed ", isResumed), func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				l, owner := s.startInterruptedLedger()
				owner.stop(killProcess)
				intents := s.buildIntents(l, owner)
				s.HoldMessages(func(_, _ string, message wire.Message) bool { return eventloop.IsType[*wire.PullReply](message) })
				storePending(s.a, intents...)
				config := cut.Config{Ring: s.ring, RequestTimeout: 500 * millisecond, PageKeyCount: 1}
				process := s.StartProcess("exporter")
				config.Loop, config.Network = process, process
				coordinator := cut.NewCoordinator(config)
				defer func() { coordinator.Close() }()
				var results []error
				addResult := func(err error) { results = append(results, err) }
				awaitResult := func() error {
					s.requireThat("a result", func() bool { return len(results) > 0 })
					defer func() { results = nil }()
					return results[0]
				}
				var taken cut.Round
				coordinator.TakeCut(cut.NewExport(1), func(round cut.Round, err error) {
					taken = round
					addResult(err)
				})
				s.requireThat("the snapshots", func() bool {
					return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.node.GetCutParticipant().GetSnapshotCount() == 0 })
				})
				s.sendCommit(owner, intents)
				require.NoError(s.t, awaitResult())
				s.Heal()

				var intervals []wire.ScanInterval
				isCommitted := map[bool]int{}
				onPage := func(page cut.Page, done func()) {
					intervals = append(intervals, page.Interval)
					for _, read := range page.Records {
						if index := slices.IndexFunc(intents, func(intent record.Record) bool { return intent.Key == read.Key }); index >= 0 {
							isCommitted[read.Version == intents[index].Version]++
						}
					}
					if len(isCommitted) > 0 && s.a.isRunning() {
						if s.stopNode(s.a, killProcess); isResumed {
							addResult(nil)
							return
						}
					}
					done()
				}
				coordinator.ReadCut(allKeys, onPage, addResult)
				err := awaitResult()
				if isResumed {
					coordinator.Close()
					coordinator = cut.NewCoordinator(config)
					coordinator.ResumeCut(taken, addResult)
					require.NoError(s.t, awaitResult())
					coordinator.ReadCut(cut.Selection{Intervals: cut.ListMissingIntervals(intervals)}, onPage, addResult)
					err = awaitResult()
				}
				require.Len(s.t, isCommitted, 1, "the cut has part of the commit")
				if err == nil {
					require.Equal(s.t, len(intents), isCommitted[false]+isCommitted[true])
				} else {
					require.ErrorIs(s.t, err, cut.ErrLost)
				}
			})
		})
	}
}
