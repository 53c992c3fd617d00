package eventloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestTaskMergesRequestsIntoTheEarliest(t *testing.T) {
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	loop := world.StartProcess("process")
	startTime := loop.Now()
	var runTimes []time.Duration
	task := eventloop.NewTask(loop, func() { runTimes = append(runTimes, (loop.Now() - startTime).Round(time.Second)) })

	for _, delay := range []time.Duration{3 * time.Second, time.Second, 2 * time.Second} {
		task.RunAt(startTime + delay)
	}
	world.RunFor(10 * time.Second)
	task.RunAt(loop.Now() + time.Second)
	task.Defer()
	task.Defer()
	world.RunFor(10 * time.Second)
	task.Yield()
	task.Defer()
	world.RunFor(10 * time.Second)
	task.Defer()
	task.Stop()
	world.RunFor(10 * time.Second)
	require.Equal(t, []time.Duration{time.Second, 10 * time.Second, 20 * time.Second}, runTimes)
}
