package agent

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// inputPollInterval is how long hasUnreadInput yields to the goroutine that reads ahead.
const inputPollInterval = 20 * time.Microsecond

// asyncWrites follows the writes of a connection's RKV.SETASYNC, which outlive their replies.
type asyncWrites struct {
	// failures belongs to the connection's writer, and so has those of every connection under --writer.
	failures *client.FailureLog
	cursor   *client.FlushCursor
	// isUnconfirmed is set from a write until a flush succeeds.
	isUnconfirmed bool
	// hasUnsettledReport is set from a failed flush until the client has evidently received its reply.
	hasUnsettledReport bool
	// mayBeReceipt is set while the connection waits for a command, if no input has preceded the output since such a flush.
	mayBeReceipt bool
	// unreceivedFailure is the write failure in such a reply. Each flush repeats it, since a client that has timed out discards that reply.
	unreceivedFailure error

	mutex sync.Mutex
	// incomplete has the last write of each key, until its callback has run.
	incomplete map[string]*ringkv.Future
}

// disableTracking is a ringkv.WriterOption of every writer of the agent. Only RKV.SETASYNC leaves a failure to a flush.
func disableTracking(options *client.WriterOptions) { options.IsUntracked = true }

// setWriter makes the connection write with writer, whose RKV.SETASYNC failures are in failures.
func (c *connection) setWriter(writer *ringkv.Writer, failures *client.FailureLog) {
	c.writer, c.async.failures, c.async.cursor = writer, failures, failures.NewCursor(client.Source(c.id))
	c.async.unreceivedFailure = nil
}

// runSetAsync replies once the write is queued. RKV.FLUSH reports a later failure.
func (c *connection) runSetAsync(arguments [][]byte) error {
	options, err := parsePutOptions(arguments[2:])
	if err != nil {
		return err
	}
	var future *ringkv.Future
	if err := c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future {
		future = client.GetTarget(writer).PutUncancellable(c.keys[0], arguments[1], options)
		return []*ringkv.Future{future}
	}); err != nil {
		return err
	}
	if !isClosed(future.Done()) {
		client.GetTarget(c.writer).TrackWrite(future, c.async.failures, client.Source(c.id))
		c.async.addWrite(c.keys[0], future)
	} else if _, err := future.Wait(c.ctx); err != nil {
		return err
	}
	c.reply.writeOK()
	return nil
}

func (a *asyncWrites) addWrite(key string, future *ringkv.Future) {
	a.isUnconfirmed = true
	a.mutex.Lock()
	if a.incomplete == nil {
		a.incomplete = map[string]*ringkv.Future{}
	}
	a.incomplete[key] = future
	a.mutex.Unlock()
	future.OnDone(func(ringkv.Version, error) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.incomplete[key] == future {
			if delete(a.incomplete, key); len(a.incomplete) == 0 {
				// A map never shrinks.
				a.incomplete = nil
			}
		}
	})
}

// listWritesReadBy returns the Done channel of each incomplete write that a command with these arguments could read.
func (a *asyncWrites) listWritesReadBy(reader *command, arguments [][]byte) (channels []<-chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if reader.flags&flagScan != 0 {
		for _, future := range a.incomplete {
			channels = append(channels, future.Done())
		}
		return channels
	}
	for _, key := range arguments[:min(reader.keyCount, len(arguments))] {
		if future := a.incomplete[string(key)]; future != nil {
			channels = append(channels, future.Done())
		}
	}
	return channels
}

// waitForAsyncWrites makes a read reflect the connection's earlier RKV.SETASYNC commands.
func (c *connection) waitForAsyncWrites(next *command, arguments [][]byte) error {
	// The reads of a transaction have waited before they were queued.
	if !c.async.isUnconfirmed || next.flags&(flagRead|flagScan) == 0 || c.transaction.state == transactionExecuting {
		return nil
	}
	channels := c.async.listWritesReadBy(next, arguments)
	if len(channels) == 0 {
		return nil
	}
	c.finishPendingReplies()
	ctx, cancel := c.newCallContext()
	defer cancel()
	var isComplete bool
	if c.runBlockingCall(func() { isComplete = waitForChannels(ctx, channels) }); !isComplete {
		return fmt.Errorf("%w: the read follows an RKV.SETASYNC of this connection that is incomplete after %v", ringkv.ErrUnavailable, c.server.config.WriteTimeout)
	}
	return nil
}

func (c *connection) runFlush([][]byte) error {
	writer, err := c.getWriter()
	if err != nil {
		return err
	}
	stopCause := writer.Err()
	if err := cmp.Or(c.flushAsyncWrites(), stopCause); err != nil {
		c.async.hasUnsettledReport = true
		return err
	}
	c.reply.writeOK()
	return nil
}

// settleReports takes next as the receipt of the earlier flush replies, if the client has been delivered all output.
// No input may have been unread before next, since a pipelined command is no receipt. Nor is QUIT, which may follow a timeout.
func (c *connection) settleReports(next request) {
	if _, undeliveredBytes := getQueueLengths(c.rawSocket); len(next.arguments) == 0 || len(c.output.bytes)+undeliveredBytes > 0 {
		return
	}
	c.async.unreceivedFailure = nil
	if parseKeyword(next.arguments[0]) != "QUIT" && !c.server.writeOrder.hasHungUp(c.id) {
		c.async.cursor.SettleReports(0)
		c.async.hasUnsettledReport = false
	}
}

// hasUnreadInput reports whether input, or its end, has arrived that connection.Read has not returned. Neither TLS nor a read
// in progress reveals what it holds, so it reads ahead until that yields input or finds the kernel's queue empty.
func (c *connection) hasUnreadInput() bool {
	for c.input.readAhead(); ; time.Sleep(inputPollInterval) {
		// The checks follow the direction of the input, so input that moves between them is not missed.
		unreadBytes, _ := getQueueLengths(c.rawSocket)
		isBlocked := c.rawSocket.isReadBlocked.Load()
		if unreadBytes > 0 || c.input.hasBuffered() || c.input.hasEnded() {
			return true
		}
		if isBlocked {
			return false
		}
	}
}

// flushAsyncWrites waits for the writer's earlier writes, and returns a failure that the client may not have received.
func (c *connection) flushAsyncWrites() (err error) {
	ctx, cancel := c.newCallContext()
	defer cancel()
	coveredSequence := c.async.cursor.GetCoveredSequence()
	c.runBlockingCall(func() { err = client.GetTarget(c.writer).FlushCursor(ctx, c.async.cursor) })
	// A flush that has timed out covers nothing, so the next one needs no copy of its error.
	if c.async.cursor.GetCoveredSequence() != coveredSequence {
		c.async.unreceivedFailure = cmp.Or(c.async.unreceivedFailure, err)
	}
	err = cmp.Or(err, c.async.unreceivedFailure)
	c.async.isUnconfirmed = c.async.isUnconfirmed && err != nil
	return err
}

// runQuit closes the connection. Its reply is that of a flush, if an RKV.SETASYNC awaits one.
func (c *connection) runQuit([][]byte) error {
	var err error
	if c.async.isUnconfirmed {
		err = c.flushAsyncWrites()
	}
	if err != nil {
		c.output.writeError(err)
	} else {
		c.output.writeOK()
	}
	c.flushOutput()
	c.hasQuit = true
	c.cancel()
	return nil
}

// waitForWrites returns nil once the earlier writes of writer are saved or have failed.
func waitForWrites(ctx context.Context, writer *ringkv.Writer) error {
	access := client.GetTarget(writer)
	return access.FlushCursor(ctx, access.NewCursor())
}

// listUnsettledFailures returns, without waiting, what a new connection's flush would find in failures.
// writer is nil, or the writer of those writes, and then an incomplete write counts as a failure too.
func listUnsettledFailures(writer *ringkv.Writer, failures *client.FailureLog) []client.UnsettledFailure {
	if writer != nil {
		ctx, cancel := context.WithTimeout(context.Background(), 0)
		defer cancel()
		if err := waitForWrites(ctx, writer); err != nil {
			return append(failures.ListUnsettled(), client.UnsettledFailure{Err: err})
		}
	}
	return failures.ListUnsettled()
}
