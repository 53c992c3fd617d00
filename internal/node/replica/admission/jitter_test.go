package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/helmsgate/ringkv/internal/node/replica/admission"
)

// startVaryingDelay gives the network a new delay in each interval, with an exponential distribution. It does not depend on the load.
func (p *writePath) startVaryingDelay(mean, interval time.Duration) {
	p.networkLatency = time.Duration(p.world.Random().ExpFloat64() * float64(mean))
	p.latency = time.Millisecond + p.networkLatency
	p.loop.After(interval, func() { p.startVaryingDelay(mean, interval) })
}

// A machine that loses time to its host answers late whatever its load, and sometimes at once.
func TestVaryingDelayOfThePathCostsLittleThroughput(t *testing.T) {
	for _, mean := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
		for _, interval := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond} {
			path := newWritePath(100*time.Microsecond, time.Millisecond)
			client := path.startClient(admission.New(path.loop, path, admission.Limits{}), 3000, 1)
			path.world.RunFor(time.Second)
			path.startVaryingDelay(mean, interval)
			client.maxOutstanding = 1 << 20
			path.world.RunFor(5 * time.Second)
			rate := path.measure(10*time.Second, client)
			t.Logf("mean %v, interval %v: %.0f writes/s, limit %d", mean, interval, rate, client.controller.GetStats().OpenCostLimit)
			assert.Greater(t, rate, 7000.0, "mean %v, interval %v", mean, interval)
		}
	}
}
