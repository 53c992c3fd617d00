package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// requireArchivedTTL publishes a cut, whose TTL for the key must be what the voters have left, or up to a second more.
func (s *scenario) requireArchivedTTL(w *archiver) {
	s.t.Helper()
	s.publishCut(w)
	expected := time.Hour
	for _, m := range s.listVoters(s.key) {
		if m.isRunning() {
			expected = min(expected, m.node.GetStore().GetRemainingTTL(s.key, s.getState(m).Saved.Expiry))
		}
	}
	require.GreaterOrEqual(s.t, w.records[s.key].Expiry.TTL, expected)
	require.LessOrEqual(s.t, w.records[s.key].Expiry.TTL, expected+time.Second)
}

func TestArchivedTTLIsWhatTheNodesHaveLeft(t *testing.T) {
	const outage = 4 * time.Second
	restartNodes := func(s *scenario, downtime time.Duration, machines ...*machine) {
		for _, m := range machines {
			s.stopNode(m, closeNode)
		}
		s.advanceTime(downtime)
		for _, m := range machines {
			s.startNode(m)
		}
		s.waitUntilHealthy()
	}
	for name, test := range map[string]struct {
		disturb     func(s *scenario, w *archiver)
		needsResync bool
	}{
		"no worker runs": {disturb: func(s *scenario, w *archiver) {
			w.closeCoordinator()
			s.advanceTime(outage)
		}},
		"every node restarts in turn": {disturb: func(s *scenario, w *archiver) {
			for _, m := range s.machines {
				restartNodes(s, outage/4, m)
				s.requireArchivedTTL(w)
			}
		}},
		"all nodes are down": {needsResync: true, disturb: func(s *scenario, w *archiver) {
			restartNodes(s, outage, s.machines...)
			w.base.Age += outage
			archived := w.records[s.key]
			archived.Expiry.TTL -= outage
			w.records[s.key] = archived
		}},
		"the key's voters are down while others run": {needsResync: true, disturb: func(s *scenario, _ *archiver) {
			restartNodes(s, outage, s.a, s.b, s.c)
		}},
		"the nodes restart while no worker runs": {needsResync: true, disturb: func(s *scenario, _ *archiver) {
			s.advanceTime(outage)
			restartNodes(s, 0, s.machines...)
		}},
		"the last cut has no clocks, and a wrong TTL": {disturb: func(s *scenario, w *archiver) {
			s.advanceTime(outage)
			w.base.Clocks = nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runDirectedSeeds(t, 1, 6, func(*settings) {}, func(s *scenario) {
				w := s.startArchiver()
				s.putExpiring(s.startWriter("owner"), time.Minute)
				s.requireArchivedTTL(w)
				test.disturb(s, w)
				s.requireArchivedTTL(w)
				require.True(s.t, !test.needsResync || s.counts[ArchiveResyncs] > 0)
				for range 20 {
					s.requireArchivedTTL(w)
				}
				s.saveThroughClient(s.startWriter("owner"), history.Delete, s.key)
			})
		})
	}
}

// startManyKeys saves keyCount keys, and returns a function that overwrites or deletes the next count of them.
func (s *scenario) startManyKeys(owner *client, keyCount int) (changeKeys func(count int)) {
	nextIndex := 0
	for index := range keyCount {
		s.settings.keys = append(s.settings.keys, fmt.Sprint("q/", index))
		s.saveThroughClient(owner, history.Put, fmt.Sprint("q/", index))
	}
	return func(count int) {
		for range count {
			s.saveThroughClient(owner, pickElement(s.random, history.Put, history.Put, history.Delete), fmt.Sprint("q/", nextIndex%keyCount))
			nextIndex++
		}
	}
}

// Over the whole copy more keys change than the nodes can remember, and one node dies.
func TestFirstCutAndResyncAreCompletedByChanges(t *testing.T) {
	runDirectedSeeds(t, 2, 3, func(drawn *settings) { drawn.node.ChangeSetBytes = 1 << 10 }, func(s *scenario) {
		changeKeys, w := s.startManyKeys(s.startWriter("owner"), 200), newArchive(s.cluster).addArchiver()
		w.budgetBytes = 1
		completeCopy := func(onThirdRound func()) {
			for roundCount, cutCount := 0, len(w.cuts); len(w.cuts) == cutCount; roundCount++ {
				if roundCount == 2 {
					onThirdRound()
				}
				staleCount := w.base.Stale.CountSlots()
				changeKeys(2)
				s.publishCut(w)
				require.True(s.t, roundCount == 0 || w.base.Stale.CountSlots() < staleCount, "round %d has lost copied slots", roundCount)
			}
		}
		completeCopy(func() {})
		firstCount := s.counts[IncompleteCuts]
		require.Positive(s.t, firstCount)

		changeKeys(100)
		completeCopy(func() { s.stopNode(s.a, killProcess) })
		require.Greater(s.t, s.counts[IncompleteCuts], firstCount)
	})
}

// Only c and b are left for the third cut, and b lacks the last changes. c must list them, although it has missed the cut before.
func TestExportKeepsItsSlotsIfAVoterMissedACutAndAnotherDies(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner, process := s.startWriter("owner"), s.StartProcess("exporter")
		changeKeys := s.startManyKeys(owner, 8)
		records, base := map[string]history.CutRecord{}, cut.NewExport(1)
		runRound := func() {
			coordinator := cut.NewCoordinator(cut.Config{Loop: process, Network: process, Ring: s.ring, RequestTimeout: 200 * millisecond})
			defer coordinator.Close()
			var results []error
			taken := history.Cut{Start: s.Now(), Records: records}
			coordinator.TakeCut(base, func(round cut.Round, err error) {
				require.NoError(s.t, err)
				require.Equal(s.t, base.Stale, round.Stale)
				taken.End, base = s.Now(), round.GetBase([]wire.ScanInterval{cut.AllKeys})
				coordinator.ReadCut(cut.Selection{Intervals: allKeys.Intervals, Since: round.Since}, func(page cut.Page, done func()) {
					for _, read := range page.Records {
						records[read.Key] = history.CutRecord{Content: s.decodeContent(&read), Version: read.Version}
					}
					done()
				}, func(err error) { results = append(results, err) })
			})
			s.requireThat("the round", func() bool { return len(results) > 0 })
			require.NoError(s.t, results[0])
			require.NoError(s.t, s.history.CheckCuts([]history.Cut{taken}))
		}
		runRound()
		changeKeys(3)
		s.Partition([]string{"exporter"}, []string{s.c.address})
		runRound()
		s.Heal()
		s.Partition([]string{s.b.address}, append(listAddressesOf([]*machine{s.a, s.c}), owner.address))
		changeKeys(3)
		s.stopNode(s.a, killProcess)
		runRound()
	})
}
