package runner

import (
	"context"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

const copySampleInterval = 200 * time.Millisecond

// measureCopyRate samples the node with nodeIndex until the run ends. It returns the MiB/s from the last
// sample before its copy to the first after it, or zero if the node has copied nothing.
func (r *runner) measureCopyRate(ctx context.Context, nodeIndex int) float64 {
	var copiedBytes float64
	startTime, endTime := r.clock.getTime(), r.clock.getTime()
	for at := startTime; at < r.Workload.GetDuration() && r.clock.sleepUntil(ctx, at); at = r.clock.getTime() + copySampleInterval {
		sampleContext, cancel := context.WithTimeout(ctx, counterTimeout)
		counters, _ := r.cluster.GetCounters(sampleContext, nodeIndex) // A node that does not answer adds no bytes.
		cancel()
		if counters[target.ResyncedBytes] > copiedBytes {
			copiedBytes, endTime = counters[target.ResyncedBytes], r.clock.getTime()
		} else if copiedBytes == 0 {
			startTime = at
		}
	}
	return divideRounded(copiedBytes/(1<<20), (endTime - startTime).Seconds())
}
