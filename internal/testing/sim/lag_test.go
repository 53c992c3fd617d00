package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

var lagSeedCount = flag.Uint64("lag-seeds", 12, "number of seeds of each test of lag")

// measureHighestLag runs for duration, and returns the highest lag that any view reported.
func (r *latencyRun) measureHighestLag(duration time.Duration) (highest time.Duration) {
	for end := r.Now() + duration; r.Now() < end && r.err == nil; r.advanceTime(5 * millisecond) {
		for _, watching := range r.views {
			highest = max(highest, watching.GetLag())
		}
	}
	return highest
}

// drawUnevenHardware returns a machine of its own speed, which its host stalls for up to maxStall.
func drawUnevenHardware(random *rand.Rand, maxStall time.Duration) simnet.Hardware {
	return simnet.Hardware{
		MessageTime: drawDuration(random, 10*microsecond, 30*microsecond),
		StallTime:   simnet.Delay{Maximum: maxStall}, StallInterval: simnet.Delay{Maximum: 100 * millisecond},
		LinkDelay: simnet.Delay{Maximum: drawDuration(random, 0, 2*millisecond)},
	}
}

// interruptOverlaps gives the views the events that end an outgoing stream: large values, absent keys and new watches.
func (r *latencyRun) interruptOverlaps(random *rand.Rand, large *loadWriter) {
	for _, reader := range r.readers {
		added := reader.NewView(view.Options{})
		// Under jitter, a simulated bulk stream carries only about 10 of these values a second.
		added.Watch([]string{large.getKey(0), large.getKey(5), large.getKey(10), large.getKey(15)}, func(err error) { require.NoError(r.t, err) })
		r.views = append(r.views, added)
	}
	r.advanceTime(time.Second)
	var watchAbsentKey func()
	watchAbsentKey = func() {
		pickElement(random, r.views...).Watch([]string{fmt.Sprint("absent/", r.Now())}, func(err error) { require.NoError(r.t, err) })
		r.After(10*millisecond, watchAbsentKey)
	}
	watchAbsentKey()
}

// impairment affects one machine, until the result of start is called.
type impairment struct {
	name  string
	start func(*latencyRun, *machine) (end func())
}

var impairments = []impairment{
	{"no fault", func(*latencyRun, *machine) func() { return func() {} }},
	{"slow disk", func(_ *latencyRun, m *machine) func() {
		m.process.Hardware.SyncTime, m.process.Hardware.IsSyncSerial = 1500*millisecond, true
		return func() { m.process.Hardware.SyncTime = 0 }
	}},
	{"slow link", func(_ *latencyRun, m *machine) func() {
		m.process.Hardware.LinkDelay.Minimum = 80 * millisecond
		return func() { m.process.Hardware.LinkDelay.Minimum = 0 }
	}},
	{"lossy link", func(_ *latencyRun, m *machine) func() {
		m.process.Hardware.LinkDelay.TailProbability, m.process.Hardware.LinkDelay.Tail = 0.1, 400*millisecond
		return func() { m.process.Hardware.LinkDelay.Tail = 0 }
	}},
	{"pause", func(_ *latencyRun, m *machine) func() {
		m.process.Pause()
		return m.process.Resume
	}},
	{"power loss", func(r *latencyRun, m *machine) func() {
		m.process.PowerOff()
		return func() { r.startNode(m) }
	}},
}

func TestLagStaysUnderOneSecondOnUnevenMachines(t *testing.T) { checkLag(t, 60*millisecond, false) }

func TestLagStaysUnderOneSecondWhenMovesCannotOverlapUnderLessJitter(t *testing.T) {
	checkLag(t, 30*millisecond, true)
}

func checkLag(t *testing.T, maxJitter time.Duration, interruptsOverlaps bool) {
	t.Parallel()
	for seed := range *lagSeedCount {
		drawn := lagScenario{
			seed: seed, jitters: []time.Duration{2 * millisecond, 20 * millisecond, maxJitter},
			impairmentIndex: int(seed) % len(impairments), interruptsOverlaps: interruptsOverlaps,
		}
		t.Run(fmt.Sprint(seed, " ", impairments[drawn.impairmentIndex].name), func(t *testing.T) {
			t.Parallel()
			require.Less(t, drawn.measureLag(t), time.Second)
		})
	}
}

// A move after a probe waits for two barriers and, if it cannot overlap, for the large values in transit.
func TestLagStaysUnderOneSecondWhenMovesCannotOverlap(t *testing.T) {
	t.Parallel()
	highest := searchForHighLag(t, "lossy link", true)
	knownissue.Expect(t, "lag under jitter", func(t require.TestingT) { require.Less(t, highest, time.Second, "lag under jitter") })
}

// searchForHighLag runs seeds with 60 ms of jitter until one has a lag of 1 s, and returns the highest lag.
// So its result does not depend on what any one seed does.
func searchForHighLag(t *testing.T, impairmentName string, interruptsOverlaps bool) (highest time.Duration) {
	const maxSeedCount = 200
	index := slices.IndexFunc(impairments, func(candidate impairment) bool { return candidate.name == impairmentName })
	for seed := uint64(0); seed < maxSeedCount && highest < time.Second; seed++ {
		highest = max(highest, lagScenario{seed, []time.Duration{60 * millisecond}, index, interruptsOverlaps}.measureLag(t))
	}
	return highest
}

// lagScenario is a cluster of uneven machines under one of jitters, in which one node is impaired for some seconds.
type lagScenario struct {
	seed               uint64
	jitters            []time.Duration
	impairmentIndex    int
	interruptsOverlaps bool
}

// measureLag returns the highest lag of any view before, during and after the impairment.
func (s lagScenario) measureLag(t *testing.T) time.Duration {
	random := rand.New(rand.NewPCG(s.seed, 2))
	r := startLatencyRun(t, latencySettings{
		seed: s.seed, nodeCount: pickElement(random, 3, 6), clientCount: 6, watchedClientCount: 2, keysPerClient: 50, valueBytes: 100, writesPerSecond: 500,
	})
	// Values of this size are staged, and share the bulk stream with fetches.
	large := &openLoop{cluster: r.cluster, random: random, writers: []*loadWriter{r.startLoadWriter("large", 20, 70_000)}, writesPerSecond: 10}
	large.runTick()
	if s.interruptsOverlaps {
		r.interruptOverlaps(random, large.writers[0])
	}
	r.Config.LinkJitter = simnet.Delay{Maximum: pickElement(random, s.jitters...)}
	r.Config.JitterInterval = pickElement(random, 20*millisecond, 500*millisecond)
	for _, m := range r.machines {
		m.process.Hardware = drawUnevenHardware(random, pickElement(random, 5*millisecond, 5*millisecond, 50*millisecond))
	}
	for _, process := range r.processes {
		process.Hardware = drawUnevenHardware(random, 5*millisecond)
	}
	healthy := r.measureHighestLag(2 * time.Second)
	endImpairment := impairments[s.impairmentIndex].start(r, pickElement(random, r.machines...))
	impaired := r.measureHighestLag(pickElement(random, 2*time.Second, 5*time.Second))
	endImpairment()
	returning := r.measureHighestLag(3 * time.Second)
	t.Logf("highest lag: %v before, %v during, %v after, with up to %v of jitter", healthy, impaired, returning, r.Config.LinkJitter.Maximum)
	r.finish()
	return max(healthy, impaired, returning)
}

// The recovery of a large value takes about as long as the recovery delay, and its writer's retry longer.
func TestRecoveriesOfALargeValueAndItsWriterDoNotPreemptEachOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		r := startLatencyRun(t, latencySettings{seed: seed, nodeCount: 3, clientCount: 1, keysPerClient: 20, valueBytes: 20, writesPerSecond: 100})
		large := r.startLoadWriter("large", 1, 70_000)
		r.Config.NetworkDelay = simnet.Delay{Minimum: 35 * millisecond, Maximum: 50 * millisecond}
		r.advanceTime(2 * time.Second)
		// The origin stops once one voter has its proposal.
		var origin *machine
		r.OnDeliver = func(from, _ string, message wire.Message) {
			if exchange, isExchange := message.(*wire.Exchange); isExchange && origin == nil &&
				slices.ContainsFunc(exchange.Proposals, func(sent wire.Proposal) bool { return sent.StageID != 0 }) {
				origin = r.machines[slices.IndexFunc(r.machines, func(m *machine) bool { return m.address == from })]
				r.Partition([]string{from}, slices.DeleteFunc(r.listAddresses(), func(address string) bool { return address == from }))
				origin.process.Pause()
			}
		}
		large.submitPut()
		r.waitUntil("the proposal", func() bool { return origin != nil })
		for end := r.Now() + 2500*millisecond; r.Now() < end; r.advanceTime(10 * millisecond) {
			for _, m := range r.machines {
				if m != origin {
					require.Less(t, m.node.GetReplica().GetRangeStatuses()[0].Lag, time.Second, "seed %d", seed)
				}
			}
		}
		require.Zero(t, large.pendingCount, "seed %d", seed)
	}
}
