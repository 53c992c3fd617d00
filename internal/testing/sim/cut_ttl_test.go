package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// slowLinks delays each command of an archiver to the distant nodes, and each reading of their clocks.
type slowLinks struct {
	*scenario
	archiver                 *archiver
	owner                    *client
	distant                  []*machine
	requestDelay, replyDelay time.Duration
	// areRenewalsFast exempts the requests by which a coordinator reads a clock again.
	areRenewalsFast bool
	// claimTTL is what the voters had left of the TTL of the key at the first snapshot of the last round.
	claimTTL time.Duration
}

// startSlowLinks has no delays yet.
func (s *scenario) startSlowLinks(distant ...*machine) *slowLinks {
	l := &slowLinks{scenario: s, archiver: newArchive(s.cluster).addArchiver(), owner: s.startWriter("owner"), distant: distant}
	l.archiver.requestTimeout = 100 * time.Second
	releaseTimes, claimedCuts := map[string]time.Duration{}, map[uint64]bool{}
	var shouldHold func(from, to string, message wire.Message) bool
	shouldHold = func(from, to string, message wire.Message) bool {
		node, delay, name := "", time.Duration(0), ""
		switch typed := message.(type) {
		case *wire.SnapshotCommand:
			if typed.Action == wire.SnapshotClaim && !claimedCuts[typed.Target.CutID] {
				claimedCuts[typed.Target.CutID], l.claimTTL = true, s.getLowestTTL()-l.getFirstSnapshotDelay()
			}
			if typed.Action != wire.SnapshotDiscard && (typed.Action != wire.SnapshotRenew || !l.areRenewalsFast) {
				node, delay, name = to, l.requestDelay, fmt.Sprint(typed.Target, typed.RequestID)
			}
		case *wire.SnapshotReply:
			if typed.ReplyTime != 0 {
				node, delay, name = from, l.replyDelay, fmt.Sprint(from, typed.ReplyTime)
			}
		}
		if releaseTimes[name] == 0 && slices.Contains(listAddressesOf(l.distant), node) {
			releaseTimes[name] = s.Now() + delay
			s.After(delay, func() { s.HoldMessages(shouldHold) })
		}
		return s.Now() < releaseTimes[name]
	}
	s.HoldMessages(shouldHold)
	return l
}

// getFirstSnapshotDelay returns the time from a claim until a node has it.
func (l *slowLinks) getFirstSnapshotDelay() time.Duration {
	if slices.ContainsFunc(l.machines, func(m *machine) bool { return m.isRunning() && !slices.Contains(l.distant, m) }) {
		return 0
	}
	return l.requestDelay
}

// measureExcess publishes cutCount cuts, none of which may shorten the TTL of the key, and returns the most that one adds.
func (l *slowLinks) measureExcess(cutCount int) (excess time.Duration) {
	l.t.Helper()
	for range cutCount {
		l.publishCut(l.archiver)
		added := l.archiver.records[l.key].Expiry.TTL - l.claimTTL
		require.GreaterOrEqual(l.t, added, time.Duration(0))
		excess = max(excess, added)
	}
	return excess
}

// renewKey gives the key a TTL of an hour, and returns the excess of the cut that stores it.
func (l *slowLinks) renewKey() time.Duration {
	l.putExpiring(l.owner, time.Hour)
	l.advanceTime(time.Second)
	return l.measureExcess(1)
}

// runEachDirection runs steps with roundTrip spent on the requests, and then on the replies.
func runEachDirection(t *testing.T, roundTrip time.Duration, listDistant func(s *scenario) []*machine, steps func(l *slowLinks)) {
	for _, replyDelay := range []time.Duration{0, roundTrip} {
		t.Run(fmt.Sprint(replyDelay, " of ", roundTrip), func(t *testing.T) {
			runDirectedSeeds(t, 1, 3, func(*settings) {}, func(s *scenario) {
				l := s.startSlowLinks(listDistant(s)...)
				l.requestDelay, l.replyDelay = roundTrip-replyDelay, replyDelay
				steps(l)
				l.requestDelay, l.replyDelay = 0, 0
				l.measureExcess(2)
				s.saveThroughClient(l.owner, history.Delete, s.key)
			})
		})
	}
}

func TestSlowRoundTripsLengthenNoTTLInTheCutThatStoresIt(t *testing.T) {
	runEachDirection(t, time.Second, func(s *scenario) []*machine { return s.machines }, func(l *slowLinks) {
		require.LessOrEqual(l.t, l.renewKey(), time.Second)
		require.LessOrEqual(l.t, l.renewKey(), time.Second)
	})
}

func TestLateRepliesLengthenNoExportedTTL(t *testing.T) {
	runDirectedSeeds(t, 1, 3, func(*settings) {}, func(s *scenario) {
		l := s.startSlowLinks(s.machines...)
		s.putExpiring(l.owner, time.Hour)
		s.advanceTime(time.Second)
		l.replyDelay = time.Second
		require.InDelta(s.t, s.getLowestTTL(), s.exportKey().Expiry.TTL, float64(100*millisecond))
		s.saveThroughClient(l.owner, history.Delete, s.key)
	})
}

// The age counts from the first snapshot of a round, so the margin must cover the time from there to those of the key's voters.
func TestLateSnapshotsShortenNoTTLInALaterRoundOfAnExport(t *testing.T) {
	runDirectedSeeds(t, 1, 5, func(*settings) {}, func(s *scenario) {
		l := s.startSlowLinks(s.a, s.b, s.c)
		s.putExpiring(l.owner, time.Hour)
		s.advanceTime(time.Second)
		l.requestDelay, l.areRenewalsFast = 500*millisecond, true
		first, stored := s.exportRound(cut.NewExport(1<<63 + lastSeries.Add(1)))
		l.requestDelay = 0
		s.advanceTime(time.Second)
		second, current := s.exportRound(first.GetBase([]wire.ScanInterval{cut.AllKeys}))
		require.False(s.t, second.HasAgeGap)
		excess := stored.Expiry.TTL + first.TTLMargin - (second.Age - first.Age) - current.Expiry.TTL
		require.InDelta(s.t, time.Second/2, excess, float64(time.Second/2))
		s.saveThroughClient(l.owner, history.Delete, s.key)
	})
}

// Each new process gets its reference from the age of the others, so a bias in that would add up.
func TestRestartsOfDistantNodesLengthenNoArchivedTTL(t *testing.T) {
	runDirectedSeeds(t, 1, 3, func(*settings) {}, func(s *scenario) {
		l := s.startSlowLinks(s.machines...)
		l.requestDelay, l.replyDelay = 130*millisecond, 130*millisecond
		l.renewKey()
		initialExcess := l.measureExcess(1)
		for _, m := range slices.Concat(s.machines, s.machines) {
			s.stopNode(m, closeNode)
			l.measureExcess(1)
			s.startNode(m)
			s.waitUntilHealthy()
			l.measureExcess(1)
		}
		require.LessOrEqual(s.t, l.measureExcess(1), initialExcess+100*millisecond)
		s.saveThroughClient(l.owner, history.Delete, s.key)
	})
}

// The clocks of the distant nodes take over, so the age has no gap.
func TestLossOfTheOnlyNearNodeShortensNoArchivedTTL(t *testing.T) {
	testutil.SkipIfShort(t, "many slow rounds")
	runEachDirection(t, time.Second, func(s *scenario) []*machine { return []*machine{s.b, s.c} }, func(l *slowLinks) {
		l.renewKey()
		l.stopNode(l.a, killProcess)
		l.measureExcess(1)
		require.False(l.t, l.archiver.base.HasAgeGap)
		l.renewKey()
		l.startNode(l.a)
		l.waitUntilHealthy()
		l.measureExcess(2)
		l.renewKey()
		l.stopNode(l.a, killProcess)
	})
}

func TestDistantVotersLengthenAnArchivedTTLByAtMostTwoRoundTrips(t *testing.T) {
	const roundTrip = 650 * millisecond
	runEachDirection(t, roundTrip, func(s *scenario) []*machine { return []*machine{s.b, s.c} }, func(l *slowLinks) {
		require.LessOrEqual(l.t, max(l.renewKey(), l.measureExcess(2)), 2*roundTrip+350*millisecond)
	})
}

// One round trip is the limit that journal/decisions/limits.md proves.
func TestDistantVotersLengthenAnArchivedTTLByOneRoundTrip(t *testing.T) {
	var excess time.Duration
	runDirectedSeeds(t, 1, 3, func(*settings) {}, func(s *scenario) {
		l := s.startSlowLinks(s.b, s.c)
		l.replyDelay = 650 * millisecond
		l.renewKey()
		excess = l.measureExcess(2)
		s.saveThroughClient(l.owner, history.Delete, s.key)
	})
	knownissue.Expect(t, "the excess of the archived TTL", func(t require.TestingT) {
		require.LessOrEqual(t, excess, time.Second, "the excess of the archived TTL")
	})
}

func TestCoordinatorThatIsFarFromAllNodesLengthensNoArchivedTTL(t *testing.T) {
	var excess time.Duration
	runDirectedSeeds(t, 1, 3, func(*settings) {}, func(s *scenario) {
		l := s.startSlowLinks(s.machines...)
		l.requestDelay, l.replyDelay = 300*millisecond, 300*millisecond
		l.renewKey()
		excess = l.measureExcess(2)
		s.saveThroughClient(l.owner, history.Delete, s.key)
	})
	knownissue.Expect(t, "the excess of the archived TTL", func(t require.TestingT) {
		require.LessOrEqual(t, excess, time.Second, "the excess of the archived TTL")
	})
}
