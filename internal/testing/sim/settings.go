package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/helmsgate/ringkv/internal/client/relays"
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/replica"
	"github.com/helmsgate/ringkv/internal/node/replica/admission"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

const (
	microsecond = time.Microsecond
	millisecond = time.Millisecond
)

// settings is everything that a seed fixes before the run. Timeouts are 10 to 1,000
// times shorter than in production, so that one simulated second has several voter
// changes and purges. Only tuning fields of the product's configurations are set.
type settings struct {
	world         simnet.Config
	node          node.Config
	session       session.Config
	router        router.Config
	writer        writer.Config
	view          view.Config
	relay         relay.Config
	relaySelector relays.Config
	// Of the clients of a cluster with relays, directClientShare dial the nodes.
	relayCount        int
	directClientShare float64

	nodeCount, rackCount, clientCount int
	keys                              []string
	writerNames                       []string
	maxPaddingBytes                   int
	// hasDeltas makes each value an edit of the last one of its key, and has single writes compressed or encoded as deltas.
	hasDeltas bool
	// isStandby forms the cluster as a standby.
	isStandby bool
	// tickInterval, unless zero, gives every client a game loop that polls it, and that stalls now and then.
	tickInterval time.Duration
	// drawsConditions gives a condition to some writes of the random workload.
	drawsConditions bool
	// duration is the time under load and faults.
	duration time.Duration
	// operationInterval and faultInterval are mean gaps.
	operationInterval, faultInterval time.Duration
	// faultDuration is the typical length of a fault.
	faultDuration time.Duration
}

func pickElement[T any](random *rand.Rand, choices ...T) T {
	return choices[random.IntN(len(choices))]
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return simnet.Delay{Minimum: low, Maximum: high}.Draw(random)
}

func drawDelay(random *rand.Rand) simnet.Delay {
	return simnet.Delay{
		Minimum:         20 * microsecond,
		Maximum:         pickElement(random, 200*microsecond, 600*microsecond, 1500*microsecond),
		TailProbability: pickElement(random, 0, 0.005, 0.03),
		Tail:            pickElement(random, 4*millisecond, 15*millisecond),
	}
}

func drawSettings(seed uint64) settings {
	random := rand.New(rand.NewPCG(seed, 1))
	s := settings{
		world: simnet.Config{
			Seed: seed, NetworkDelay: drawDelay(random), BlockingDelay: drawDelay(random),
			BatchDelay:        simnet.Delay{Maximum: pickElement(random, 5*microsecond, 300*microsecond)},
			DeadPeerTimeout:   pickElement(random, 150*millisecond, time.Second),
			SocketBufferBytes: pickElement(random, 64, 1<<16),
			HasClockDrift:     seed/10%2 == 1,
		},
		rackCount:         pickElement(random, 0, 0, 0, 3),
		clientCount:       pickElement(random, 2, 2, 3),
		writerNames:       []string{"a", "b", "c"}[:pickElement(random, 1, 2, 2, 3)],
		maxPaddingBytes:   pickElement(random, 1, 1, 100, 600),
		operationInterval: pickElement(random, 1500*microsecond, 3*millisecond, 6*millisecond),
	}
	// Keys with one tag share a slot, and so a generation floor and a resync page.
	tagCount := pickElement(random, 1, 2, 100)
	for index := range pickElement(random, 1, 1, 2, 2, 3, 4, 8) {
		s.keys = append(s.keys, fmt.Sprintf("%c/{%d}%d", "pq"[index%2], seed%1000*100+random.Uint64N(uint64(tagCount)), index))
	}
	s.drawNodeTuning(random)
	s.drawScale(random, seed)
	s.drawClientTuning(random)
	if seed%1000 == 999 {
		s.useProductionTimeouts()
	}
	// In half of the seeds, the leader sends the fences of opens, as in a large ring.
	s.writer.MaxOwnFences = [...]int{0, 1}[seed/2%2]
	// Edited values have 280 to 600 bytes, so a quarter of the seeds omit only some anchors.
	s.writer.MinOmittedAnchorBytes = [...]int{1, 1, 1, 400}[seed/3%4]
	return s
}

// drawScale divides the seeds by their last digit. A large cluster costs about ten
// times the CPU time of a run in which the voters stay the same.
func (s *settings) drawScale(random *rand.Rand, seed uint64) {
	demoteAfter := pickElement(random, 75*millisecond, 120*millisecond)
	s.nodeCount, s.faultDuration = ring.ReplicaCount, demoteAfter
	switch digit := seed % 10; {
	case digit < 6: // Faults end before any demotion, so the write and read paths meet many.
		demoteAfter, s.faultDuration = 600*millisecond, 20*millisecond
		s.duration = drawDuration(random, 50*millisecond, 200*millisecond)
		s.faultInterval = pickElement(random, 6*millisecond, 15*millisecond, 30*millisecond)
	case digit < 9: // One range loses and regains voters.
		s.duration = drawDuration(random, 200*millisecond, 500*millisecond)
		s.faultInterval = pickElement(random, 25*millisecond, 60*millisecond, 120*millisecond)
		s.operationInterval *= 2
	default: // Several ranges move between nodes.
		s.nodeCount = pickElement(random, 4, 4, 5, 5, 6)
		s.duration = drawDuration(random, 300*millisecond, 800*millisecond)
		s.faultInterval = pickElement(random, 25*millisecond, 60*millisecond, 120*millisecond)
		s.operationInterval *= 2
	}
	s.node.Controller.DemoteAfter = demoteAfter
	s.node.Controller.ReplaceAfter = demoteAfter * pickElement[time.Duration](random, 2, 2, 6)
}

// shortenRetention lets the retention of tombstones end within a run.
func (s *settings) shortenRetention(retention time.Duration) {
	s.node.Storage.TombstoneRetention, s.writer.MaxCreateAge = retention, retention/2
}

func (s *settings) hasShortRetention() bool { return s.node.Storage.TombstoneRetention != 0 }

func (s *settings) allowsVoterChanges() bool { return s.faultDuration >= s.node.Controller.DemoteAfter }

// useProductionTimeouts checks the limits of P5 and P6 against the real timers. Only
// purges and replacements, which take longer than those limits, stay shortened.
func (s *settings) useProductionTimeouts() {
	const timeScale = 25
	s.duration, s.faultInterval, s.operationInterval = timeScale*s.duration, timeScale*s.faultInterval, timeScale*s.operationInterval
	s.faultDuration, s.world.DeadPeerTimeout = 3*time.Second, 0
	s.node.Controller = env.Config{DemoteAfter: 3 * time.Second, ReplaceAfter: 6 * time.Second}
	s.node.Replica = replica.Config{ActivePullInterval: 20 * millisecond, RequestTimeout: time.Second, PurgeDelay: time.Second}
	s.node.Feed, s.node.Storage.RetryDelay = feed.Config{}, 0
	s.session, s.router, s.view, s.writer = session.Config{}, router.Config{}, view.Config{}, writer.Config{RequestTimeout: 10 * time.Second}
}

func (s *settings) drawNodeTuning(random *rand.Rand) {
	segmentBytes := pickElement[int64](random, 4<<10, 16<<10, 16<<10, 32<<10)
	s.node.Storage = storage.Config{
		SegmentBytes:       segmentBytes,
		LogRetentionBytes:  segmentBytes * pickElement[int64](random, 1, 1, 2, 16),
		CacheBytes:         pickElement[int64](random, 1, 1<<10, 16<<10),
		MaxRetainedEntries: pickElement(random, 4, 16, 64, 256),
		MaxConcurrentSyncs: pickElement(random, 0, 1, 3),
		RetryDelay:         20 * millisecond, ScrubInterval: pickElement(random, 500*millisecond, time.Hour),
	}
	pullInterval := pickElement(random, 10*millisecond, 20*millisecond, 20*millisecond)
	s.node.Replica = replica.Config{
		TickInterval: pullInterval / 2, ActivePullInterval: pullInterval,
		IdlePullInterval:   pullInterval * pickElement[time.Duration](random, 1, 2),
		SuspicionTimeout:   pickElement(random, 2*millisecond, 15*millisecond),
		RequestTimeout:     pickElement(random, 60*millisecond, 150*millisecond),
		RecoveryDelay:      pickElement(random, 5*millisecond, 15*millisecond, 60*millisecond),
		PurgeDelay:         pickElement(random, millisecond, 10*millisecond, 40*millisecond),
		ComparisonInterval: pickElement(random, 400*millisecond, time.Hour, time.Hour),
		BatchKeyCount:      pickElement(random, 1, 2, 64, 64),
		Admission:          admission.Limits{MinOpenCost: pickElement(random, 1, 500, 0, 0), MaxQueuedCost: pickElement(random, 40<<10, 0)},
		CreditBytes:        pickElement(random, 200, 1<<20, 1<<20),
		StageBytes:         pickElement(random, 1, 100, 1<<20, 1<<20),
	}
	if s.world.Seed/100%50 >= 40 {
		// A few clients then count as many.
		s.node.PassTimePerClient = 5 * millisecond
	}
	s.node.Controller = env.Config{MaxCopiesPerNode: pickElement(random, 1, 3), SnapshotEntryCount: pickElement(random, 4, 64)}
	s.node.Feed = feed.Config{
		CreditBytes: pickElement(random, 256, 1<<20), MaxChangedKeys: pickElement(random, 2, 64, 64),
		ReplayLength: pickElement(random, 2, 32, 256), LargeValueBytes: pickElement(random, 50, 1<<16), SliceKeys: pickElement(random, 1, 64),
		MinHeartbeat: pullInterval, MaxHeartbeat: 2 * pullInterval, StaleAfter: 8 * pullInterval,
		MaxUpdateBytes: []int{0, 1, 200}[s.world.Seed/30%3], Limits: feed.Limits{MaxPinnedBytes: int(s.world.Seed / 90 % 2)},
	}
}

func (s *settings) drawClientTuning(random *rand.Rand) {
	s.session = session.Config{
		MinBackoff: 5 * millisecond, MaxBackoff: 50 * millisecond, SuspectAfter: 30 * millisecond,
		ProbeTimeout: pickElement(random, 100*millisecond, time.Second), SuspicionDuration: 45 * millisecond,
	}
	s.router = router.Config{
		MinWriteHedgeDelay: pickElement(random, 500*microsecond, 5*millisecond), MaxWriteHedgeDelay: 100 * millisecond, MaxRetryDelay: 30 * millisecond,
		RebalanceInterval: 100 * millisecond,
	}
	s.writer = writer.Config{
		RequestTimeout: pickElement(random, 100*millisecond, time.Second),
		FenceTimeout:   pickElement(random, 10*millisecond, 100*millisecond), MaxWindow: pickElement(random, 1, 1<<20, 1<<20),
	}
	s.router.MinReadHedgeDelay = pickElement(random, millisecond, 10*millisecond)
	s.router.SilenceMargin, s.router.AvoidDuration = pickElement(random, millisecond, 15*millisecond), pickElement(random, 20*millisecond, 200*millisecond)
	s.view = view.Config{
		ReadTimeout: 200 * millisecond, BackgroundValueBytes: pickElement(random, 50, 1<<16), StepKeys: pickElement(random, 1, 64),
		TombstoneRetention: pickElement(random, millisecond, 100*millisecond),
	}
}
