package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// Each message costs a node 500 µs, as where every message is a packet and packets are the bottleneck.
func TestWritesKeepTheirShareBesideAnOverloadOfReadsAndWatches(t *testing.T) {
	t.Parallel()
	const clientCount, stepInterval, readsPerStep = 50, 20 * millisecond, 100
	r := startManyClientsRun(t, 3, clientCount, 0)
	r.OnSend = nil
	var writers []*writer.Writer
	var views []*view.View
	for index, core := range r.cores {
		core.Dispatcher.OpenWriter(r.addresses[len(r.addresses)-clientCount+index], writer.Options{}, func(opened *writer.Writer, err error) {
			require.NoError(t, err)
			writers = append(writers, opened)
		})
		views = append(views, core.Reader.NewView(view.Options{}))
	}
	require.True(t, r.RunUntil(10*time.Second, func() bool { return len(writers) == clientCount }))
	r.limitNodeCPU(500 * microsecond)

	// runSteps makes one put and readCount requests in each step, of which every fourth is a watch. It returns the longest latency of a put.
	requestCount, putCount := 0, 0
	runSteps := func(stepCount, readCount int) (maxLatency time.Duration) {
		pendingCount := stepCount
		for range stepCount {
			startTime := r.Now()
			putCount++
			writers[putCount%clientCount].Submit(&writer.Operation{
				Key: "written/" + r.keys[putCount%clientCount].name, Value: []byte("value"), IsAsync: true,
				Handler: writer.HandlerFunc(func(result writer.Result) {
					require.NoError(t, result.Err)
					pendingCount, maxLatency = pendingCount-1, max(maxLatency, r.Now()-startTime)
				}),
			})
			for range readCount {
				requestCount++
				index, keys := requestCount%clientCount, []string{r.keys[requestCount/clientCount%len(r.keys)].name}
				if requestCount/clientCount%4 == 0 {
					views[index].Watch(keys, func(error) {})
				} else {
					r.cores[index].Reader.Get(keys, func([]view.Item, error) {})
				}
			}
			r.advanceTime(stepInterval)
		}
		require.True(t, r.RunUntil(2*time.Minute, func() bool { return pendingCount == 0 }), "%d puts are pending", pendingCount)
		return maxLatency
	}
	require.Less(t, runSteps(50, 0), 100*millisecond, "simulated time of a put without reads")
	maxLatency := runSteps(100, readsPerStep)
	t.Logf("the slowest put took %v", maxLatency)
	knownissue.Expect(t, "simulated time of a put", func(t require.TestingT) { require.Less(t, maxLatency, time.Second, "simulated time of a put") })
}
