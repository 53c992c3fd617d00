package runner

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

const counterTimeout = time.Second

// resources is the cumulative consumption of the servers and of this process.
type resources struct {
	servers         server.Usage
	counters        map[string]float64
	clientCounters  map[string]float64
	clientCPUTime   time.Duration
	collectionCount uint32
	machine         procfs.CPUStat
	relays          []relaySample
	// segmentCount counts the TCP segments that the network namespace had sent at time.
	segmentCount float64
	time         time.Time
}

// sumBusySeconds includes the time for which a virtual CPU waited for the host.
func sumBusySeconds(stat procfs.CPUStat) float64 {
	return stat.User + stat.Nice + stat.System + stat.IRQ + stat.SoftIRQ + stat.Steal
}

func (r *runner) sampleResources(ctx context.Context) (sample resources) {
	for _, node := range r.servers.GetNodes() {
		sample.servers = sample.servers.Add(node.GetUsage())
	}
	sample.clientCPUTime = getProcessCPUTime()
	if files, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := files.Stat() // An error leaves the steal time at zero.
		sample.machine = stat.CPUTotal
	}
	if self, err := procfs.Self(); err == nil {
		if counts, err := self.Snmp(); err == nil && counts.OutSegs != nil {
			sample.segmentCount = *counts.OutSegs
		}
	}
	sample.time, sample.relays = time.Now(), r.sampleRelays(ctx)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	sample.collectionCount = memory.NumGC
	r.counters.sample(ctx, r.servers.GetNodes())
	sample.counters = r.counters.sumCounters()
	sample.clientCounters = map[string]float64{}
	for _, node := range r.applications {
		if s := node.session.Load(); s != nil {
			addCounters(sample.clientCounters, s.client.GetCounters())
		}
	}
	return sample
}

// measureIdleCPU returns the CPU use of the busiest storage node over IdleDuration, in percent of a core.
func (r *runner) measureIdleCPU(ctx context.Context) (percent float64) {
	const settleTime = 2 * time.Second
	if r.IdleDuration == 0 || !r.clock.sleepUntil(ctx, r.clock.getTime()+settleTime) {
		return 0
	}
	nodes := r.servers.GetNodes()
	before := make([]time.Duration, len(nodes))
	for index, node := range nodes {
		before[index] = node.GetUsage().CPUTime
	}
	r.clock.sleepUntil(ctx, r.clock.getTime()+r.IdleDuration)
	for index, node := range nodes {
		percent = max(percent, 100*(node.GetUsage().CPUTime-before[index]).Seconds()/r.IdleDuration.Seconds())
	}
	return roundNumber(percent)
}

// counterTotals sums the servers' counters, which restart at zero with their process.
type counterTotals struct {
	cluster target.Cluster
	mutex   sync.Mutex
	latest  map[processRun]map[string]float64
}

type processRun struct{ nodeIndex, startCount int }

// sample reads the counters of the running nodes. A node that does not answer keeps its last sample.
func (c *counterTotals) sample(ctx context.Context, nodes []*server.Process) {
	ctx, cancel := context.WithTimeout(ctx, counterTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, node := range nodes {
		if startCount, isRunning := node.GetState(); isRunning {
			group.Go(func() {
				if counters, err := c.cluster.GetCounters(ctx, node.Index); err == nil {
					c.mutex.Lock()
					defer c.mutex.Unlock()
					c.latest[processRun{node.Index, startCount}] = counters
				}
			})
		}
	}
	group.Wait()
}

func (c *counterTotals) sumCounters() map[string]float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totals := map[string]float64{}
	for _, counters := range c.latest {
		addCounters(totals, counters)
	}
	return totals
}

// sumCatchUpBytes returns the bytes of values that the nodes with nodeIndexes have received to catch up.
func (c *counterTotals) sumCatchUpBytes(nodeIndexes []int) (byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for run, counters := range c.latest {
		if slices.Contains(nodeIndexes, run.nodeIndex) {
			byteCount += int64(counters[target.ResyncedBytes] + counters[target.FetchedBytes])
		}
	}
	return byteCount
}

func addCounters(totals, counters map[string]float64) {
	for name, value := range counters {
		totals[name] += value
	}
}

// subtractCounters returns the counters that have increased, and by how much.
func subtractCounters(after, before map[string]float64) map[string]float64 {
	increases := map[string]float64{}
	for name, value := range after {
		if increase := value - before[name]; increase > 0 {
			increases[name] = roundNumber(increase)
		}
	}
	return increases
}

// errorCounts counts failed operations by name and keeps the first error of each.
type errorCounts struct {
	mutex       sync.Mutex
	counts      map[string]int
	firstErrors map[string]string
}

// add ignores a nil err.
func (e *errorCounts) add(operation string, err error) {
	if err == nil {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.counts == nil {
		e.counts, e.firstErrors = map[string]int{}, map[string]string{}
	}
	if e.counts[operation]++; e.counts[operation] == 1 {
		e.firstErrors[operation] = err.Error()
	}
}

// getProcessCPUTime returns the user and system time of this process, or 0 if it is unknown.
func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
