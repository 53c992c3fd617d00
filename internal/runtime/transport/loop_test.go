package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestPostedCallbacksRunInOrderAndOneAtATime(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		const goroutineCount, postCount = 8, 5000
		loop, done, total := startLoop(), make(chan struct{}), 0
		for range goroutineCount {
			go func() {
				expectedIndex := 0
				for index := range postCount {
					callback := func() {
						assert.Equal(t, expectedIndex, index)
						expectedIndex++
						if total++; total == goroutineCount*postCount {
							close(done)
						}
					}
					if index%100 == 50 {
						loop.Call(callback)
					} else {
						loop.Post(callback)
					}
				}
			}()
		}
		receiveValue(t, done)
	})
}

func TestDeferredCallbacksRunAtTheEndOfTheBatch(t *testing.T) {
	loop := NewLoop()
	defer loop.Close()
	var order []string
	loop.Call(func() {
		loop.Defer(func() {
			loop.Defer(func() { order = append(order, "nested") })
			order = append(order, "first")
		})
		loop.Defer(func() { order = append(order, "second") })
		order = append(order, "event")
	})
	require.Equal(t, []string{"event", "first", "second", "nested"}, order)
}

func TestTimersRunInOrderAndNeverEarly(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		loop, done := startLoop(), make(chan struct{})
		var deadlines []time.Duration
		loop.Call(func() { loop.After(1<<63-1, func() { t.Error("the longest timer ran") }) })
		loop.Call(func() {
			for index := range 300 {
				delay := time.Duration(index*37%101) * 200 * time.Microsecond
				earliest := loop.Now() + delay
				var started eventloop.Timer
				started = loop.After(delay, func() {
					assert.GreaterOrEqual(t, loop.Now(), earliest)
					deadlines = append(deadlines, started.(*timer).deadline)
					started.Stop()
				})
				if index%3 == 0 {
					started.Stop()
					started.Stop()
				}
			}
			loop.After(25*time.Millisecond, func() { close(done) })
		})
		receiveValue(t, done)
		require.Len(t, deadlines, 200)
		require.True(t, slices.IsSorted(deadlines))
	})
}

func TestRepeatingZeroTimerDoesNotStarveOtherEvents(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		loop, done, runCount := startLoop(), make(chan struct{}), 0
		var repeat func()
		repeat = func() {
			if runCount++; runCount == 100 {
				go loop.Post(func() { close(done) })
			}
			loop.After(0, repeat)
		}
		loop.Post(repeat)
		receiveValue(t, done)
	})
}

func TestBlockingWorkIsConcurrentAndBounded(t *testing.T) {
	const jobCount = 3 * MaxWorkers
	loop, release, finished := NewLoop(), make(chan struct{}), make(chan struct{}, jobCount)
	defer loop.Close()
	var startedCount atomic.Int64
	startJobs := func(count int) {
		loop.Call(func() {
			for range count {
				loop.RunBlocking(func() {
					startedCount.Add(1)
					<-release
				}, func() { finished <- struct{}{} })
			}
		})
	}
	startJobs(MaxWorkers - 1)
	synced := make(chan struct{})
	loop.Post(func() { loop.RunBlocking(func() {}, func() { close(synced) }) })
	receiveValue(t, synced)

	startJobs(jobCount - MaxWorkers + 1)
	require.Eventually(t, func() bool { return startedCount.Load() == MaxWorkers }, testTimeout, time.Millisecond)
	loop.Call(func() { assert.Len(t, loop.workers.waiting, jobCount-MaxWorkers) })
	close(release)
	for range jobCount {
		receiveValue(t, finished)
	}
}

func TestCloseRunsPostedCallbacksAndWaitsForWork(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		loop, hasWorkEnded, hasPostRun := startLoop(), false, false
		loop.Call(func() {
			loop.RunBlocking(func() {
				<-loop.Done()
				time.Sleep(10 * time.Millisecond)
				hasWorkEnded = true
			}, func() { t.Error("done ran after Close") })
		})
		loop.Post(func() { hasPostRun = true })
		var closers sync.WaitGroup
		closers.Go(loop.Close)
		loop.Close()
		require.True(t, hasWorkEnded)
		require.True(t, hasPostRun)
		loop.Post(func() { t.Error("a posted callback ran after Close") })
		require.False(t, loop.Call(func() { t.Error("a call ran after Close") }))
		closers.Wait()
	})
}

func TestTimeUpperBoundIsNeverEarly(t *testing.T) {
	loop := NewLoop()
	defer loop.Close()
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for range 200000 {
				if before, bound, after := loop.Now(), loop.GetTimeUpperBound(), loop.Now(); bound < before || bound > after+MaxClockOvershoot {
					t.Errorf("upper bound %s between readings %s and %s", bound, before, after)
					return
				}
			}
		})
	}
	readers.Wait()
}
