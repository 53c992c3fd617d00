package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// The load of RunOverload, in multiples of the measured capacity, and what must hold under it.
const (
	baseLoadFactor, spikeLoadFactor = 0.25, 10
	// minSpikeShare is below the goal of 0.9, because capacity is the best of several short measurements.
	minSpikeShare   = 0.75
	maxRecoveryTime = 2 * time.Second
	maxQuietLatency = 2 * time.Second
)

// overloadSettings is what a seed of RunOverload draws beyond the cluster's settings.
type overloadSettings struct {
	// hardware has one element for each node.
	hardware                               []simnet.Hardware
	writerCount, keysPerWriter, valueBytes int
	// largeValueBytes, unless zero, is the size of the values of one further writer.
	largeValueBytes int
}

// fastHardware is a machine before drawHardware makes one of its resources slow.
var fastHardware = simnet.Hardware{MessageTime: 10 * microsecond, KibibyteTime: 30 * microsecond, LinkBytesPerSecond: 100 << 20, DiskBytesPerSecond: 200 << 20}

func drawHardware(random *rand.Rand) simnet.Hardware {
	hardware := fastHardware
	switch random.IntN(4) {
	case 0:
		hardware.MessageTime, hardware.KibibyteTime = drawDuration(random, 50*microsecond, 300*microsecond), drawDuration(random, 100*microsecond, 300*microsecond)
	case 1:
		hardware.LinkBytesPerSecond = pickElement(random, 10, 25, 50) * 1_000_000 / 8
	case 2:
		hardware.DiskBytesPerSecond = pickElement(random, 4, 10) << 20
	case 3:
		hardware.SyncTime = pickElement(random, 10*millisecond, 80*millisecond, 400*millisecond)
		hardware.KibibyteTime = 100 * microsecond
	}
	return hardware
}

func drawOverloadSettings(seed uint64) (settings, overloadSettings) {
	random := rand.New(rand.NewPCG(seed, 3))
	drawn := settings{world: simnet.Config{Seed: seed}, nodeCount: pickElement(random, 3, 3, 4)}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 4<<20
	load := overloadSettings{
		hardware: slices.Repeat([]simnet.Hardware{drawHardware(random)}, drawn.nodeCount), writerCount: pickElement(random, 1, 4, 12),
		valueBytes: pickElement(random, 1000, 3000), largeValueBytes: pickElement(random, 0, 0, 0, 1<<20),
	}
	load.keysPerWriter = 4800 / load.writerCount
	if random.IntN(4) == 0 {
		load.hardware[0] = drawHardware(random)
	}
	return drawn, load
}

// RunOverload gives the nodes the finite CPU, link and disk speed of seed, measures their capacity,
// and checks their liveness during and after a spike. It uses the production timeouts.
func RunOverload(seed uint64, options Options) Result {
	drawn, load := drawOverloadSettings(seed)
	return runOverload(drawn, load, options)
}

// overloadRun is the state of RunOverload.
type overloadRun struct {
	*cluster
	loud     openLoop
	quiet    *loadWriter
	watching *view.View
	// roundTrip is the longest latency of a write to an otherwise idle cluster. Each time limit grows with it.
	roundTrip time.Duration
}

// watchVoters requires, ten times a second, that every voter of initial but the first node keeps its votes.
func (r *overloadRun) watchVoters(initial *ring.Ring) {
	for _, m := range r.machines {
		for _, placed := range initial.Ranges {
			for _, id := range placed.Voters {
				isKept := id == r.machines[0].node.GetID() || m.node.GetRing().FindRange(placed.First).HasVoter(id)
				r.require(isKept, "node %d lost its vote in slot %d, although no node failed", id, placed.First)
			}
		}
	}
	r.After(100*millisecond, func() { r.watchVoters(initial) })
}

func (r *overloadRun) isFirstNodeDemotedForLag() bool {
	return slices.ContainsFunc(r.machines, func(m *machine) bool { return m.node.GetController().GetLaggingAddress() == r.machines[0].address })
}

func (r *overloadRun) hasFirstNodeLostVote() bool {
	first := r.machines[0].node
	return slices.ContainsFunc(first.GetRing().Ranges, func(placed ring.Range) bool {
		return slices.Contains(placed.Target, first.GetID()) && !placed.HasVoter(first.GetID())
	})
}

func runOverload(drawn settings, load overloadSettings, options Options) Result {
	return runScenario(drawn, options, func(c *cluster) {
		c.logf("load: %+v", load)
		c.OnSend, c.OnDeliver = nil, nil
		r := &overloadRun{cluster: c, loud: openLoop{cluster: c, random: c.random}, quiet: c.startLoadWriter("quiet", 1, load.valueBytes)}
		for index := range load.writerCount {
			r.loud.writers = append(r.loud.writers, c.startLoadWriter(fmt.Sprint("loud", index), load.keysPerWriter, load.valueBytes))
		}
		writers := append([]*loadWriter{r.quiet}, r.loud.writers...)
		if load.largeValueBytes > 0 {
			writers = append(writers, c.startLoadWriter("large", 1, load.largeValueBytes))
		}
		r.watching = c.connectClient("reader").Reader.NewView(view.Options{})
		r.watchPrefix("quiet")
		if c.err == nil {
			for index, m := range c.machines {
				m.process.Hardware = load.hardware[index]
			}
			r.watchVoters(c.machines[0].node.GetRing())
			r.checkSpike(writers, load)
		}
	})
}

func (r *overloadRun) watchPrefix(prefix string) {
	isLoaded := false
	r.watching.WatchPrefix(prefix, func(err error) { isLoaded = err == nil })
	r.waitUntil("a watch", func() bool { return isLoaded })
}

func (r *overloadRun) countRecords() (count uint64) {
	for _, w := range r.loud.writers {
		stats := w.core.Dispatcher.GetStats()
		count += stats.SavedWrites - stats.CoalescedWrites
	}
	return count
}

// measureRate returns the loud writers' saved records for each second of the next duration.
func (r *overloadRun) measureRate(phase string, duration time.Duration) float64 {
	firstCount := r.countRecords()
	r.quiet.maxLatency = 0
	sentBytes := map[string]int{}
	if r.options.Log != nil {
		var codec wire.Codec
		r.OnSend = func(_, _ string, message wire.Message) {
			sentBytes[fmt.Sprintf("%T", message)[len("*wire."):]] += len(codec.Encode(nil, message))
		}
	}
	r.advanceTime(duration)
	r.logf("%s: bytes by message: %v", phase, sentBytes)
	rate := float64(r.countRecords()-firstCount) / duration.Seconds()
	stats, sent := r.machines[0].node.GetReplica().GetStats(), r.loud.writers[0].core.Dispatcher.GetStats()
	r.logf("%s: %.0f records/s, quiet writer's latency %v, lag %v; first node: limit %d, %d shed, %d recoveries; first writer: %d hedges, %d retries",
		phase, rate, r.quiet.maxLatency, r.watching.GetLag(), stats.OpenCostLimit, stats.RequestsShed, stats.Recoveries, sent.Hedges, sent.Retries)
	return rate
}

func (r *overloadRun) require(isMet bool, format string, arguments ...any) {
	if !isMet {
		r.fail(fmt.Errorf("%w: %s", ErrLiveness, fmt.Sprintf(format, arguments...)))
	}
}

// measureCapacity returns the best rate of several closed loops.
func (r *overloadRun) measureCapacity(phaseTime time.Duration) (capacity float64) {
	for _, pendingCount := range []int{48, 240} {
		for _, w := range r.loud.writers {
			w.setClosedLoop(uint64(pendingCount / len(r.loud.writers)))
		}
		r.advanceTime(phaseTime / 2)
		capacity = max(capacity, r.measureRate(fmt.Sprint(pendingCount, " pending"), phaseTime))
	}
	for _, w := range r.loud.writers {
		w.setClosedLoop(0)
	}
	return capacity
}

func (r *overloadRun) checkSpike(writers []*loadWriter, load overloadSettings) {
	ringVersion := r.machines[0].node.GetRing().Version
	r.quiet.thinkTime = 20 * millisecond
	r.quiet.setClosedLoop(1)
	r.measureRate("idle", 3*time.Second)
	r.roundTrip = r.quiet.maxLatency
	r.require(r.roundTrip > 0, "an idle cluster saved no write")
	if large := writers[len(writers)-1]; load.largeValueBytes > 0 {
		large.thinkTime = 4 * time.Second
		large.setClosedLoop(1)
	}
	phaseTime := time.Second + 4*r.roundTrip
	if load.largeValueBytes > 0 {
		phaseTime += 4 * time.Second
	}
	capacity := r.measureCapacity(phaseTime)
	r.loud.writesPerSecond = baseLoadFactor * capacity
	r.loud.runTick()
	r.measureRate("base load", phaseTime)

	// A node with other hardware may not keep up even without the spike. The spike itself must demote no node.
	wasDemoted, hadLostVote := r.isFirstNodeDemotedForLag(), r.hasFirstNodeLostVote()
	r.loud.writesPerSecond = spikeLoadFactor * capacity
	rate := r.measureRate("spike", 3*time.Second+phaseTime)
	// A leader that has demoted itself hands over, and only its successor reports the reason.
	mayRingChange := load.hardware[0] != load.hardware[1] && (wasDemoted || hadLostVote && r.isFirstNodeDemotedForLag())
	quietLatency := r.quiet.maxLatency

	r.loud.writesPerSecond = baseLoadFactor * capacity
	// A key has at most one record in flight, and one waiting.
	backlogCount := 0
	for _, w := range r.loud.writers {
		backlogCount += min(int(w.pendingCount), 2*len(w.lastWrites))
	}
	backlogTime := time.Duration(float64(backlogCount) / ((minSpikeShare - baseLoadFactor) * capacity) * float64(time.Second))
	r.checkRecovery(maxRecoveryTime+4*r.roundTrip+backlogTime, capacity)
	r.require(rate >= minSpikeShare*capacity, "the spike saved %.0f records/s, and the capacity is %.0f", rate, capacity)
	limit := maxQuietLatency + 4*r.roundTrip
	r.require(0 < quietLatency && quietLatency < limit, "the quiet writer's latency in the spike was %v, expected under %v", quietLatency, limit)
	r.require(r.machines[0].node.GetRing().Version == ringVersion || mayRingChange, "the ring changed, although no node failed")

	r.loud.writesPerSecond = 0
	for _, w := range writers {
		w.setClosedLoop(0)
	}
	r.waitUntil("the last writes", func() bool {
		return !slices.ContainsFunc(writers, func(w *loadWriter) bool { return w.pendingCount > 0 })
	})
	for _, m := range r.machines {
		m.process.Hardware = simnet.Hardware{}
	}
	r.watchPrefix("")
	r.advanceTime(time.Second)
	for _, w := range writers {
		r.require(w.isVisibleIn(r.watching), "the view lacks a last write of %s", w.name)
	}
}

// checkRecovery requires the backlog to be gone within timeout, and the view to be current then.
func (r *overloadRun) checkRecovery(timeout time.Duration, capacity float64) {
	normalLatency, startTime := 500*millisecond+4*r.roundTrip, r.Now()
	isRecovered := func() bool {
		var pendingCount uint64
		for _, w := range r.loud.writers {
			pendingCount += w.pendingCount
		}
		return float64(pendingCount) < baseLoadFactor*capacity*normalLatency.Seconds() && r.watching.GetLag() < 2*normalLatency
	}
	for r.err == nil && !isRecovered() {
		r.require(r.Now()-startTime < timeout, "no recovery within %v of the spike's end; the lag is %v", timeout, r.watching.GetLag())
		r.advanceTime(100 * millisecond)
	}
	r.logf("recovered after %v of %v", r.Now()-startTime, timeout)
}
