package agent

import (
	"fmt"
	"sync"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// asyncWrites follows the writes of a connection's RKV.SETASYNC, which outlive their replies.
type asyncWrites struct {
	// failures belongs to the connection's writer, and so has those of every connection under --writer.
	failures *writerFailures
	cursor   *client.FlushCursor
	// isUnconfirmed is set from a write until a flush succeeds.
	isUnconfirmed bool
	window        asyncWindow

	mutex sync.Mutex
	// incomplete has the last write of each key, until its callback has run.
	incomplete map[string]*ringkv.Future
}

// disableTracking is a ringkv.WriterOption of every writer of the agent. Only RKV.SETASYNC leaves a failure to a flush.
func disableTracking(options *client.WriterOptions) { options.IsUntracked = true }

// setWriter makes the connection write with writer, whose RKV.SETASYNC failures are in failures.
func (c *connection) setWriter(writer *ringkv.Writer, failures *writerFailures) {
	c.writer, c.async.failures, c.async.cursor = writer, failures, failures.NewCursor(client.Source(c.id))
}

// runSetAsync replies once the write is queued. RKV.FLUSH reports a later failure.
func (c *connection) runSetAsync(arguments [][]byte) error {
	options, err := parsePutOptions(arguments[2:])
	if err != nil {
		return err
	}
	c.async.window.makeRoom(c.ctx, c.runBlockingCall)
	var future *ringkv.Future
	if err := c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future {
		future = client.GetTarget(writer).PutUncancellable(c.keys[0], arguments[1], options)
		return []*ringkv.Future{future}
	}); err != nil {
		return err
	}
	if !isClosed(future.Done()) {
		client.GetTarget(c.writer).TrackWrite(future, &c.async.failures.FailureLog, client.Source(c.id))
		c.async.addWrite(c.keys[0], future)
	} else if _, err := future.Wait(c.ctx); err != nil {
		return err
	}
	c.reply.writeOK()
	return nil
}

func (a *asyncWrites) addWrite(key string, future *ringkv.Future) {
	a.isUnconfirmed = true
	a.window.addWrite(future.Done())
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
