package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestContentionDelayFollowsTheDurationOfPreemptedRequests(t *testing.T) {
	const short, long = time.Millisecond, 20 * time.Second
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	loop, state := world.StartProcess("client"), contention{}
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
			state.addPreemption(loop, sentAt)
		}
		require.Equal(t, step.expected, state.maxDelay)
	}
}

func TestEachForeignPromiseExplainsOnePreemption(t *testing.T) {
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	loop, q := world.StartProcess("client"), keyQueue{writer: &Writer{dispatcher: &Dispatcher{}}, key: &keyState{}, head: &Operation{}}
	preemptHedgedPrepare := func(promise uint64) {
		sentAt := loop.Now()
		world.RunFor(time.Second)
		q.prepareCount += 2
		q.observePromise(promise)
		q.contention.addPreemption(loop, sentAt)
	}
	for _, promise := range []uint64{100, 102, 105, 107, 109} {
		preemptHedgedPrepare(promise)
	}
	require.Zero(t, q.contention.maxDelay)
	preemptHedgedPrepare(112)
	require.Positive(t, q.contention.maxDelay)
	q.startNextBatch(false)
	require.Zero(t, q.contention)
}
