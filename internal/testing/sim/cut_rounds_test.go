package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// getLowestTTL returns the least that a running voter has left of the TTL of the key, up to an hour.
func (s *scenario) getLowestTTL() time.Duration {
	lowest := time.Hour
	for _, m := range s.listVoters(s.key) {
		if m.isRunning() {
			lowest = min(lowest, m.node.GetStore().GetRemainingTTL(s.key, s.getState(m).Saved.Expiry))
		}
	}
	return lowest
}

// requireArchivedTTL publishes a cut, whose TTL for the key must be what the voters have left, or up to a second more.
func (s *scenario) requireArchivedTTL(w *archiver) {
	s.t.Helper()
	s.publishCut(w)
	expected := s.getLowestTTL()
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

// A standby's deadlines run through an outage in which both the nodes' TTLs and the age stand still. Only a new entry corrects them.
func TestResyncStoresEveryTTLAgainOnlyAfterAGapInTheAge(t *testing.T) {
	for name, test := range map[string]struct {
		disturb func(w *archiver)
		hasGap  bool
	}{
		"no clock is in common": {hasGap: true, disturb: func(w *archiver) { w.base.Clocks = nil }},
		"the clocks are ahead, and no changes are known": {hasGap: true, disturb: func(w *archiver) {
			for index := range w.base.Clocks {
				w.base.Clocks[index].Time -= time.Hour
			}
			w.incarnation++
		}},
		"only the changes are unknown": {disturb: func(w *archiver) { w.incarnation++ }},
	} {
		t.Run(name, func(t *testing.T) {
			runDirectedSeeds(t, 2, 3, func(*settings) {}, func(s *scenario) {
				w, owner := s.startArchiver(), s.startWriter("owner")
				var keys []string
				for index := range 12 {
					s.key = fmt.Sprint("q/", index)
					keys, s.settings.keys = append(keys, s.key), append(s.settings.keys, s.key)
					s.putExpiring(owner, time.Hour)
				}
				s.publishCut(w)
				// The resync does not compare this field, and a new entry resets it.
				for _, key := range keys {
					marked := w.records[key]
					marked.IsEphemeral = true
					w.records[key] = marked
				}
				test.disturb(w)
				w.budgetBytes = 1
				for cutCount := len(w.cuts); len(w.cuts) == cutCount; {
					s.publishCut(w)
				}
				require.Positive(s.t, s.counts[IncompleteCuts])
				for _, key := range keys {
					require.Equal(s.t, test.hasGap, !w.records[key].IsEphemeral, "whether %s was stored again", key)
					s.saveThroughClient(owner, history.Delete, key)
				}
				s.publishCut(w)
				require.False(s.t, w.base.HasAgeGap)
			})
		})
	}
}

// delayClockReplies holds the next replyCount readings of the clock of each node but the first, for delay. The answer to a claim of w is one.
func (s *scenario) delayClockReplies(w *archiver, replyCount int, delay time.Duration) {
	w.requestTimeout = 2 * delay
	w.closeCoordinator()
	type reading struct {
		address   string
		replyTime time.Duration
	}
	releaseTimes, replyCounts := map[reading]time.Duration{}, map[string]int{}
	var shouldHold func(from, to string, message wire.Message) bool
	shouldHold = func(from, _ string, message wire.Message) bool {
		reply, isReply := message.(*wire.SnapshotReply)
		if !isReply || reply.ReplyTime == 0 || from == s.machines[0].address {
			return false
		}
		held := reading{from, reply.ReplyTime}
		if releaseTimes[held] == 0 && replyCounts[from] < replyCount {
			releaseTimes[held], replyCounts[from] = s.Now()+delay, replyCounts[from]+1
			s.After(delay, func() { s.HoldMessages(shouldHold) })
		}
		return s.Now() < releaseTimes[held]
	}
	s.HoldMessages(shouldHold)
}

// holdMessagesFor holds the messages that isSelected accepts until duration has passed. A request of w outlasts that.
func (s *scenario) holdMessagesFor(w *archiver, duration time.Duration, isSelected func(from, to string) bool) {
	w.requestTimeout = 5 * duration
	w.closeCoordinator()
	s.HoldMessages(func(from, to string, _ wire.Message) bool { return isSelected(from, to) })
	s.After(duration, func() { s.HoldMessages(func(string, string, wire.Message) bool { return false }) })
}

func TestConsecutiveLateRoundsLengthenNoArchivedTTL(t *testing.T) {
	const delay = 2 * time.Second
	for name, delayRound := range map[string]func(s *scenario, w *archiver){
		"one late reply":    func(s *scenario, w *archiver) { s.delayClockReplies(w, 1, delay) },
		"four late replies": func(s *scenario, w *archiver) { s.delayClockReplies(w, 4, delay) },
		"two late snapshots": func(s *scenario, w *archiver) {
			s.holdMessagesFor(w, delay, func(_, to string) bool { return to == s.b.address || to == s.c.address })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDirectedSeeds(t, 3, 3, func(*settings) {}, func(s *scenario) {
				w, owner := s.startArchiver(), s.startWriter("owner")
				for range 2 {
					// The TTL is stored by a late round, and then runs down through a late one and a timely one.
					s.putExpiring(owner, time.Hour)
					s.advanceTime(time.Second)
					for range 2 {
						delayRound(s, w)
						s.requireArchivedTTL(w)
					}
					s.requireArchivedTTL(w)
				}
				s.saveThroughClient(owner, history.Delete, s.key)
			})
		})
	}
}

// publishLateCut makes w accept its next round however late that ends, since it repeats only the first late one.
func (s *scenario) publishLateCut(w *archiver) {
	w.requestTimeout = 10 * time.Second
	w.closeCoordinator()
	s.setSyncTime(time.Second)
	s.publishCut(w)
	s.setSyncTime(millisecond)
	s.advanceTime(2 * time.Second)
}

// archivePendingPut publishes a cut whose snapshots have a put with a TTL of an hour, which is saved a second later.
func (s *scenario) archivePendingPut(w *archiver, owner *client) {
	isNode := func(address string) bool {
		return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.address == address })
	}
	s.publishLateCut(w)
	// The only pair of voters then includes the origin of the put.
	s.stopNode(s.c, killProcess)
	s.putExpiring(owner, time.Minute)
	s.HoldMessages(func(from, to string, _ wire.Message) bool { return isNode(from) && isNode(to) })
	s.After(time.Second, func() { s.HoldMessages(func(string, string, wire.Message) bool { return false }) })
	put := owner.submitTimedPut(s.key, writer.Timer{TTL: time.Hour})
	s.advanceTime(50 * millisecond)
	s.publishCut(w)
	require.Equal(s.t, history.Saved, s.awaitOutcome(put))
}

func TestPutThatIsSavedLongAfterItsCutNeitherGainsNorLosesTTL(t *testing.T) {
	runDirectedSeeds(t, 3, 3, func(*settings) {}, func(s *scenario) {
		w, owner := s.startArchiver(), s.startWriter("owner")
		s.archivePendingPut(w, owner)
		require.Greater(s.t, w.records[s.key].Expiry.TTL+w.ttlDelays[s.key], time.Hour+900*millisecond)
		require.InDelta(s.t, time.Hour+time.Second/2, w.records[s.key].Expiry.TTL, float64(time.Second/2))
		s.requireArchivedTTL(w)
		s.saveThroughClient(owner, history.Delete, s.key)
	})
}

// A renewal after the snapshots is in no cut, so a TTL that ran down until the end of the round would be one that the key never had.
func TestLateRoundShortensNoTTLBelowThatOfItsSnapshots(t *testing.T) {
	const flushTime = 2 * time.Second
	for name, readTTL := range map[string]func(s *scenario, w *archiver) time.Duration{
		"archive": func(s *scenario, w *archiver) time.Duration {
			s.publishCut(w)
			return w.records[s.key].Expiry.TTL
		},
		"export": func(s *scenario, _ *archiver) time.Duration {
			// An export stores no margin, and its snapshots follow the put by a few round trips.
			return s.exportKey().Expiry.TTL + 50*millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDirectedSeeds(t, 2, 3, func(*settings) {}, func(s *scenario) {
				w, owner := s.startArchiver(), s.startWriter("owner")
				s.publishLateCut(w)
				s.putExpiring(owner, time.Hour)
				s.setSyncTime(flushTime)
				startTime := s.Now()
				ttl := readTTL(s, w)
				require.GreaterOrEqual(s.t, s.Now()-startTime, flushTime/2)
				require.GreaterOrEqual(s.t, ttl, time.Hour)
				require.LessOrEqual(s.t, ttl, time.Hour+time.Second)
				s.setSyncTime(millisecond)
				s.advanceTime(2 * flushTime)
				s.saveThroughClient(owner, history.Delete, s.key)
			})
		})
	}
}

// exportKey returns the record of s.key in a new export.
func (s *scenario) exportKey() record.Record {
	_, exported := s.exportRound(cut.NewExport(1<<63 + lastSeries.Add(1)))
	return exported
}

// exportRound returns the round of an export that follows base, and the record of s.key at its cut.
func (s *scenario) exportRound(base cut.Round) (round cut.Round, exported record.Record) {
	process := s.StartProcess(fmt.Sprint("exporter-", s.Now()))
	coordinator := cut.NewCoordinator(cut.Config{Loop: process, Network: process, Ring: s.ring, RequestTimeout: 10 * time.Second})
	defer coordinator.Close()
	var results []error
	coordinator.TakeCut(base, func(taken cut.Round, err error) {
		require.NoError(s.t, err)
		round = taken
		coordinator.ReadCut(allKeys, func(page cut.Page, done func()) {
			if index := slices.IndexFunc(page.Records, func(read record.Record) bool { return read.Key == s.key }); index >= 0 {
				exported = page.Records[index]
			}
			done()
		}, func(err error) { results = append(results, err) })
	})
	s.requireThat("the export", func() bool { return len(results) > 0 })
	require.NoError(s.t, results[0])
	return round, exported
}

func TestConsecutiveRoundsOfDistantSnapshotsLengthenNoArchivedTTL(t *testing.T) {
	runDirectedSeeds(t, 3, 3, func(*settings) {}, func(s *scenario) {
		w, owner := s.startArchiver(), s.startWriter("owner")
		s.putExpiring(owner, time.Minute)
		s.publishLateCut(w)
		// Only a opens its snapshot before the renewal.
		isSeparated := func(from, to string) bool {
			return from == s.a.address && to != w.process.GetAddress() || from == w.process.GetAddress() && to != s.a.address
		}
		s.HoldMessages(func(from, to string, _ wire.Message) bool { return isSeparated(from, to) })
		awaitResult := s.startRound(w)
		s.advanceTime(2 * time.Second)
		s.putExpiring(owner, time.Hour)
		s.HoldMessages(func(string, string, wire.Message) bool { return false })
		require.NoError(s.t, awaitResult())
		require.InDelta(s.t, time.Hour+time.Second/2, w.records[s.key].Expiry.TTL, float64(time.Second/2))
		s.requireArchivedTTL(w)
		s.saveThroughClient(owner, history.Delete, s.key)
	})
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
		// c cannot ask b, so only a can tell it that the last write is saved. The cut would rightly fail without that.
		s.advanceTime(100 * millisecond)
		s.stopNode(s.a, killProcess)
		runRound()
	})
}

func TestNodesAskForNoNewCutWhileOneMayKeepNoChanges(t *testing.T) {
	runDirectedSeeds(t, 1, 3, func(drawn *settings) { drawn.node.ChangeSetBytes = 4 << 10 }, func(s *scenario) {
		changeKeys, process := s.startManyKeys(s.startWriter("owner"), 24), s.StartProcess("exporter")
		coordinator := cut.NewCoordinator(cut.Config{Loop: process, Network: process, Ring: s.ring, PageKeyCount: 1})
		defer coordinator.Close()
		var results []error
		awaitResult := func() {
			s.requireThat("the coordinator", func() bool { return len(results) > 0 })
			require.Equal(s.t, []error{nil}, results)
			results = nil
		}
		coordinator.TakeCut(cut.NewExport(1), func(_ cut.Round, err error) { results = append(results, err) })
		awaitResult()
		changeKeys(24)
		for _, version := range []uint8{wire.FormatVersion5, wire.FormatVersion6} {
			for _, m := range s.machines {
				m.node.GetRing().FormatVersion = version
			}
			needsNewCut := false
			coordinator.ReadCut(cut.Selection{Intervals: allKeys.Intervals, Yields: true}, func(page cut.Page, done func()) {
				needsNewCut = needsNewCut || page.NeedsNewCut
				done()
			}, func(err error) { results = append(results, err) })
			awaitResult()
			require.Equal(s.t, version == wire.FormatVersion6, needsNewCut, "format version %d", version)
		}
	})
}
