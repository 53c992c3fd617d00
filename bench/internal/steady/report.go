package steady

import (
	"context"
	"fmt"
	"time"

	store "github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const sampleInterval = 250 * time.Millisecond

// period describes the writes and the running nodes from start on.
type period struct {
	saves
	start time.Time
	// movedBytes, writtenBytes and readBytes are sums over the nodes.
	movedBytes, writtenBytes, readBytes float64
	// maxFileRatio is the highest ratio of a node's files to its live bytes. fullCount counts the samples of a node with a full disk.
	maxFileRatio           float64
	sampleCount, fullCount int
}

func (p *period) addSample(sample *period) {
	p.latencies.Merge(&sample.latencies)
	p.savedBytes += sample.savedBytes
	p.failureCount += sample.failureCount
	p.movedBytes += sample.movedBytes
	p.writtenBytes += sample.writtenBytes
	p.readBytes += sample.readBytes
	p.sampleCount += sample.sampleCount
	p.fullCount += sample.fullCount
	p.maxFileRatio = max(p.maxFileRatio, sample.maxFileRatio)
}

func (p *period) printLine(label string) {
	seconds, replicatedBytes := time.Since(p.start).Seconds(), float64(ring.ReplicaCount*p.savedBytes)
	fmt.Printf("%s seconds=%.1f saved/s=%.0f save_p50_ms=%.1f save_p99_ms=%.1f failed=%d full_%%=%.0f files/live=%.2f cleaner_MB/s=%.0f written/saved=%.2f read/saved=%.2f\n",
		label, seconds, float64(p.latencies.GetCount())/seconds, p.latencies.GetQuantileMilliseconds(0.5), p.latencies.GetQuantileMilliseconds(0.99), p.failureCount,
		100*float64(p.fullCount)/float64(p.sampleCount), p.maxFileRatio, p.movedBytes/ring.ReplicaCount/seconds/1e6, p.writtenBytes/replicatedBytes, p.readBytes/replicatedBytes)
}

// reporter measures the phases of a run.
type reporter struct {
	load    *load
	cluster *store.Cluster
	// metrics holds the last answer of each node, or nil if it gave none.
	metrics [ring.ReplicaCount]map[string]float64
}

// takeSample returns the period since the last sample.
func (r *reporter) takeSample(ctx context.Context) *period {
	sample := &period{saves: r.load.takeSaves()}
	for index, last := range r.metrics {
		// A node that is down or starting gives no answer.
		metrics, _ := r.cluster.GetMetrics(ctx, index)
		if r.metrics[index] = metrics; metrics == nil || last == nil {
			continue
		}
		getIncrease := func(name string) float64 { return max(0, metrics[name]-last[name]) }
		sample.movedBytes += getIncrease("cleaner_moved_bytes_total")
		sample.writtenBytes += getIncrease("disk_written_bytes_total")
		sample.readBytes += getIncrease("disk_read_bytes_total")
		if liveBytes := metrics["live_bytes"]; liveBytes > 0 {
			sample.maxFileRatio = max(sample.maxFileRatio, metrics["disk_used_bytes"]/liveBytes)
		}
		sample.sampleCount++
		sample.fullCount += int(metrics["disk_full"])
	}
	return sample
}

// measurePhase calls run, prints a line for each interval until it returns, and then one for the whole phase.
func (r *reporter) measurePhase(ctx context.Context, name string, run func() error) error {
	r.takeSample(ctx)
	line, total, result := &period{start: time.Now()}, &period{start: time.Now()}, make(chan error, 1)
	go func() { result <- run() }()
	for {
		select {
		case err := <-result:
			if err != nil {
				return fmt.Errorf("phase %s: %w", name, err)
			}
			total.addSample(r.takeSample(ctx))
			total.printLine(name)
			return nil
		case <-time.After(sampleInterval):
		}
		sample := r.takeSample(ctx)
		line.addSample(sample)
		total.addSample(sample)
		if time.Since(line.start) >= r.load.interval {
			line.printLine(fmt.Sprintf("%5.0f s", time.Since(total.start).Seconds()))
			line = &period{start: time.Now()}
		}
	}
}
