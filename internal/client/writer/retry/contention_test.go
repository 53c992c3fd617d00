package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestContentionDelayFollowsTheDurationOfPreemptedRequests(t *testing.T) {
	const short, long = time.Millisecond, 20 * time.Second
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	loop, state := world.StartProcess("client"), Contention{}
	for _, step := range []struct{ duration, expected time.Duration }{
		{short, 0}, {long, 2 * short}, {short, 6 * short}, {short, 14 * short}, {short, 30 * short}, {short, 32 * short},
		{long, 32 * short}, {long, maxContentionDelay}, {short, maxContentionDelay},
	} {
		world.RunFor(maxContentionDelay)
		sentAt := loop.Now()
		world.RunFor(step.duration)
		// Two members of a commit count once.
		for range 2 {
			state.hasRival = true
			state.AddPreemption(loop, sentAt)
		}
		require.Equal(t, step.expected, state.maxDelay)
	}
}

func TestEachForeignPromiseExplainsOnePreemption(t *testing.T) {
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	loop, promises, state := world.StartProcess("client"), PromiseTracker{}, Contention{}
	preemptHedgedPrepare := func(promise uint64) {
		sentAt := loop.Now()
		world.RunFor(time.Second)
		promises.prepareCount += 2
		promises.ObservePromise(promise, 0, &state)
		state.AddPreemption(loop, sentAt)
	}
	for _, promise := range []uint64{100, 102, 105, 107, 109} {
		preemptHedgedPrepare(promise)
	}
	require.Zero(t, state.maxDelay)
	preemptHedgedPrepare(112)
	require.Positive(t, state.maxDelay)
}
