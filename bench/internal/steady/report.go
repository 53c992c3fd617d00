package steady

import (
	"context"
	"fmt"
	"time"

	store "github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const sampleInterval = 250 * time.Millisecond

// period describes the cluster from start on.
type period struct {
	saves
	start time.Time
	// first and last are the sums of the nodes' metrics.
	first, last map[string]float64
	// maxFileRatio is the highest ratio of a node's files to its live bytes. fullCount counts the samples of a node with a full disk.
	maxFileRatio           float64
	sampleCount, fullCount int
}

// takeSample returns a period that holds the nodes' present metrics, and the writes since the last sample.
func takeSample(ctx context.Context, l *load, cluster *store.Cluster) (*period, error) {
	sample := &period{saves: l.takeSaves(), last: map[string]float64{}, sampleCount: ring.ReplicaCount}
	for index := range ring.ReplicaCount {
		metrics, err := cluster.GetMetrics(ctx, index)
		if err != nil {
			return nil, err
		}
		for name, value := range metrics {
			sample.last[name] += value
		}
		sample.maxFileRatio = max(sample.maxFileRatio, metrics["disk_used_bytes"]/metrics["live_bytes"])
		sample.fullCount += int(metrics["disk_full"])
	}
	return sample, nil
}

func (p *period) addSample(sample *period) {
	p.latencies.Merge(&sample.latencies)
	p.savedBytes += sample.savedBytes
	p.failureCount += sample.failureCount
	p.sampleCount += sample.sampleCount
	p.fullCount += sample.fullCount
	p.last, p.maxFileRatio = sample.last, max(p.maxFileRatio, sample.maxFileRatio)
}

func (p *period) printLine(label string) {
	seconds := time.Since(p.start).Seconds()
	getMean := func(name string) float64 { return (p.last[name] - p.first[name]) / ring.ReplicaCount }
	fmt.Printf("%s saved/s=%.0f save_p50_ms=%.1f save_p99_ms=%.1f failed=%d full_%%=%.0f files/live=%.2f cleaner_MB/s=%.0f written/saved=%.2f\n",
		label, float64(p.latencies.GetCount())/seconds, p.latencies.GetQuantileMilliseconds(0.5), p.latencies.GetQuantileMilliseconds(0.99), p.failureCount,
		100*float64(p.fullCount)/float64(p.sampleCount), p.maxFileRatio, getMean("cleaner_moved_bytes_total")/seconds/1e6,
		getMean("disk_written_bytes_total")/float64(p.savedBytes))
}

// reportOverwrites runs the overwrites. It prints a line for each interval, and one for their second half.
func reportOverwrites(ctx context.Context, l *load, cluster *store.Cluster) error {
	sample, err := takeSample(ctx, l, cluster)
	if err != nil {
		return err
	}
	fmt.Printf("live_GB=%.2f volume_GB=%.2f\n", sample.last["live_bytes"]/ring.ReplicaCount/1e9, float64(l.computeVolumeBytes())/1e9)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, ended := time.Now(), make(chan struct{})
	go func() {
		defer close(ended)
		l.overwriteKeys(ctx)
	}()
	line, total := &period{start: start, first: sample.last}, &period{start: start, first: sample.last}
	for isEnded := false; !isEnded; {
		select {
		case <-ended:
			isEnded = true
		case <-time.After(sampleInterval):
		}
		if sample, err = takeSample(ctx, l, cluster); err != nil {
			return err
		}
		line.addSample(sample)
		total.addSample(sample)
		if time.Since(line.start) >= l.interval {
			line.printLine(fmt.Sprintf("%5.0f s", time.Since(start).Seconds()))
			line = &period{start: time.Now(), first: sample.last}
		}
		if time.Since(start) < l.duration/2 {
			total = &period{start: time.Now(), first: sample.last}
		}
	}
	total.printLine("steady")
	return nil
}
