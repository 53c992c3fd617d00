package ringkv

import (
	"context"
	"time"
)

// Poll exchanges one tick's messages on the calling goroutine: it applies the changes and replies that have arrived, and sends the
// asynchronous writes made since the last call. It does not wait for the network. The client then wakes no thread until the
// next Poll, which the caller expects after nextPollDelay. That saves most of the client's CPU time, and delays each write, result
// and change by up to one tick. With [View.SetTick], the changes arrive just in time.
//
// A blocking call, such as Get, Put, Watch or Flush, needs no Poll: the client runs as usual until it returns. It also does while
// writes have a backlog, such as several commits of one key. So does a client whose next Poll is late by half of nextPollDelay,
// until that call comes. It waits no longer than 150 ms, or an eighth of the shortest lease that one of its writers has had.
// A stalled application thus keeps its leases, and its views stay current.
func (c *Client) Poll(nextPollDelay time.Duration) { c.loop.Poll(nextPollDelay) }

// maxServeTime bounds how long a read of a polled client blocks its thread, and thus how late it notices the end of its context.
const maxServeTime = 5 * time.Millisecond

// loopCall runs callback on the loop. It may go on to run the loop until isDone.
type loopCall func(callback func(), isDone func() bool) bool

// callOnce returns a loopCall that returns after callback.
func callOnce(call func(func()) bool) loopCall {
	return func(callback func(), _ func() bool) bool { return call(callback) }
}

// callLoop is waitForLoop for a call that follows the earlier writes, and does not wait for the next Poll.
func callLoop[T any](ctx context.Context, client *Client, start func(done func(T, error)) (cancel func(cause error))) (T, error) {
	return waitForLoop(ctx, client, callOnce(client.loop.Call), addWaiter(client, start))
}

// readOnLoop is callLoop for a plain read or a watch of keys, which leaves the asynchronous writes to the next Poll.
func readOnLoop[T any](ctx context.Context, client *Client, start func(done func(T, error)) (cancel func(cause error))) (T, error) {
	callAndServe := func(callback func(), isDone func() bool) bool {
		return client.loop.CallAndServe(callback, isDone, maxServeTime)
	}
	return waitForLoop(ctx, client, callAndServe, addWaiter(client, start))
}

// addWaiter returns start for an operation that keeps the loop from parking until it is done.
func addWaiter[T any](client *Client, start func(done func(T, error)) func(error)) func(done func(T, error)) func(error) {
	return func(done func(T, error)) (cancel func(cause error)) {
		schedule := client.loop.GetTickSchedule()
		schedule.AddWaiter()
		return start(func(value T, err error) {
			schedule.RemoveWaiter()
			done(value, err)
		})
	}
}
