package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// startPolledLoop returns a client loop with an established connection to an echo server.
func startPolledLoop(t *testing.T) (*Loop, eventloop.Connection, *recordingHandler) {
	server, loop, handler := NewLoop(), NewClientLoop(func() {}), newRecordingHandler()
	t.Cleanup(server.Close)
	t.Cleanup(loop.Close)
	messages := generateWrites(1)
	connection := dialAndSend(NewNetwork(loop, Config{}), startListener(t, NewNetwork(server, Config{}), newEchoHandler()), handler, messages...)
	expectMessages(t, handler, messages)
	return loop, connection, handler
}

func TestParkedLoopHandlesNothingUntilItsPollIsOverdue(t *testing.T) {
	loop, connection, handler := startPolledLoop(t)
	messages, runTimes := generateWrites(1), make(chan time.Duration, 2)
	recordRun := func() { runTimes <- loop.Now() }
	loop.Poll(50 * time.Millisecond)
	resumeTime := loop.GetTickSchedule().GetResumeTime()
	loop.CallAhead(func() {
		connection.Send(messages[0])
		loop.After(time.Millisecond, recordRun)
	})
	if loop.PostQuietly(recordRun) {
		loop.RunPosted()
	}
	expectMessages(t, handler, messages)
	require.GreaterOrEqual(t, loop.Now(), resumeTime, "input")
	require.GreaterOrEqual(t, min(receiveValue(t, runTimes), receiveValue(t, runTimes)), resumeTime, "the timer and the posted callback")
}

func TestPollHandlesInputAndPostedCallbacksOnItsCaller(t *testing.T) {
	loop, connection, handler := startPolledLoop(t)
	messages := generateWrites(1)
	loop.Poll(time.Hour)
	loop.PostQuietly(func() { connection.Send(messages[0]) })
	for deadline := time.Now().Add(time.Minute); len(handler.messages) == 0; time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no echo has arrived")
		loop.Poll(time.Hour)
	}
}

// parkForAnHour follows a Poll, and leaves no overdue poll that could explain any progress.
func parkForAnHour(loop *Loop) {
	loop.Poll(time.Hour)
	loop.Call(func() {
		loop.resumeTimer.Stop()
		loop.tick.RecordPoll(loop.Now()+time.Hour, 0)
	})
}

func TestServingCallerHandlesInputAndTimersWithoutThePoller(t *testing.T) {
	loop, connection, handler := startPolledLoop(t)
	parkForAnHour(loop)
	messages, poller := generateWrites(1), loop.poller.(*clientPoller)
	hasTimerRun := false
	require.True(t, loop.CallAndServe(func() {
		loop.tick.AddWaiter()
		connection.Send(messages[0])
		loop.After(2*time.Millisecond, func() { hasTimerRun = true })
	}, func() bool {
		require.False(t, poller.secondary.isWatched, "the poller must not wake for the reply")
		require.Equal(t, loop.tick.GetResumeTime(), loop.timers.armedDeadline)
		return hasTimerRun && len(handler.messages) > 0
	}, time.Hour))
	expectMessages(t, handler, messages)
}

func TestServingEndsAtItsLimitOrAtAnotherBatchAndLeavesTheRestToThePoller(t *testing.T) {
	for name, maxServeTime := range map[string]time.Duration{"limit": time.Millisecond, "another batch": time.Hour} {
		t.Run(name, func(t *testing.T) {
			loop, connection, handler := startPolledLoop(t)
			// The second round finds the interruption of the first.
			for range 2 {
				parkForAnHour(loop)
				messages, started, returned, batchCount := generateWrites(1), make(chan struct{}), make(chan bool), 0
				go func() {
					returned <- loop.CallAndServe(func() {
						loop.tick.AddWaiter()
						close(started)
					}, func() bool { batchCount++; return false }, maxServeTime)
				}()
				receiveValue(t, started)
				if maxServeTime == time.Hour {
					time.Sleep(10 * time.Millisecond) // A stale interruption would make the caller spin meanwhile.
					loop.CallAhead(func() {})
				}
				require.True(t, receiveValue(t, returned))
				require.Less(t, batchCount, 50)
				loop.CallAhead(func() { connection.Send(messages[0]) })
				expectMessages(t, handler, messages)
				loop.RemoveWaiter()
			}
		})
	}
}

// The schedule is set far ahead, so that only the waiter or the Post can explain any progress.
func TestWaiterAndPostNeedNoPoll(t *testing.T) {
	loop, connection, handler := startPolledLoop(t)
	messages, hasRun := generateWrites(1), make(chan struct{})
	parkForAnHour(loop)
	loop.PostQuietly(func() {})
	loop.Post(func() { close(hasRun) })
	receiveValue(t, hasRun)

	loop.PostQuietly(func() { connection.Send(messages[0]) })
	loop.AddWaiter()
	expectMessages(t, handler, messages)
	loop.RemoveWaiter()
	loop.Call(func() {})
	require.True(t, loop.GetTickSchedule().IsParked())
}
