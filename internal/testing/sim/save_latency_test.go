package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
)

// saveProbe submits puts beside a latencyRun, and records the time to save each.
type saveProbe struct {
	name       string
	valueBytes int
	isCreate   bool
	maxLatency time.Duration
	latencies  []time.Duration
}

func (p *saveProbe) submitPut(r *latencyRun, index int) {
	owner, startTime := pickElement(r.random, r.keys...).owner, r.Now()
	if !p.isCreate {
		index %= 8
	}
	operation := &writer.Operation{
		Key: fmt.Sprint(p.name, "/", owner.GetIdentity().Name, "/", index), Kind: writer.KindPut, Value: make([]byte, p.valueBytes),
		Handler: writer.HandlerFunc(func(result writer.Result) {
			require.NoError(r.t, result.Err)
			p.latencies = append(p.latencies, r.Now()-startTime)
		}),
	}
	owner.Submit(operation)
}

func TestFailedNodeDelaysNoSaveForLong(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*latencyRun, *machine){
		"kill":       func(r *latencyRun, m *machine) { r.stopNode(m, killProcess) },
		"power loss": func(_ *latencyRun, m *machine) { m.process.PowerOff() },
		"pause":      func(_ *latencyRun, m *machine) { m.process.Pause() },
		"cut from neighbors": func(r *latencyRun, m *machine) {
			r.Partition([]string{m.address}, slices.DeleteFunc(r.listAddresses(), func(address string) bool { return address == m.address }))
		},
		"cut from clients": func(r *latencyRun, m *machine) { r.Partition([]string{m.address}, r.addresses) },
		"hung disk":        func(_ *latencyRun, m *machine) { m.process.ExtraBlockingDelay = time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startLatencyRun(t, latencySettings{
				seed: 1, nodeCount: 6, clientCount: 8, watchedClientCount: 2, keysPerClient: 100, valueBytes: 100, writesPerSecond: 3000,
			})
			probes := []*saveProbe{
				{name: "update", valueBytes: 100, maxLatency: 8 * millisecond},
				{name: "create", valueBytes: 100, isCreate: true, maxLatency: 20 * millisecond},
				{name: "large", valueBytes: 70_000, maxLatency: 50 * millisecond},
			}
			const putCount = 500
			runProbes := func() {
				for index := range putCount {
					for _, probe := range probes {
						if probe.valueBytes < 1000 || index%10 == 0 {
							probe.submitPut(r, int(r.Now()/millisecond))
						}
					}
					r.advanceTime(millisecond)
				}
			}
			runProbes()
			for _, probe := range probes {
				probe.latencies = nil
			}
			fault(r, r.machines[2])
			runProbes()
			r.advanceTime(time.Second)
			r.finish()
			for _, probe := range probes {
				require.Less(t, slices.Max(probe.latencies), probe.maxLatency, "simulated time of a put of %s", probe.name)
			}
		})
	}
}

// Some of the puts go to the node that is cut off, whatever the seed. Its neighbors still reach it, and so send no hint.
func TestNodeCutOffFromClientsDelaysNoLargeValue(t *testing.T) {
	t.Parallel()
	r := startLatencyRun(t, latencySettings{
		seed: 1, nodeCount: 6, clientCount: 8, watchedClientCount: 2, keysPerClient: 100, valueBytes: 100, writesPerSecond: 3000,
	})
	probe := &saveProbe{name: "large", valueBytes: 70_000}
	submitPuts := func() {
		probe.latencies = nil
		for index := range 64 {
			probe.submitPut(r, index)
		}
		r.advanceTime(time.Second)
	}
	for range 5 {
		submitPuts()
	}
	require.Less(t, slices.Max(probe.latencies), 50*millisecond, "simulated time of a put without a fault")
	r.Partition([]string{r.machines[2].address}, r.addresses)
	submitPuts()
	r.finish()
	require.Less(t, slices.Max(probe.latencies), 50*millisecond, "a put waits for the suspicion of its node")
}
