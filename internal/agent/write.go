package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// bytesPerBatchedDelete of the pool for writes allow one command one incomplete delete, which takes a fifth to a half of that.
const bytesPerBatchedDelete = 8 << 10

// submitWrite calls submit, which must not block, if the connection may write its keys.
// submit returns one future for all of them, or one for each.
func (c *connection) submitWrite(submit func(*ringkv.Writer) []*ringkv.Future) error {
	writer, err := c.getWriter(c.keys...)
	if err == nil {
		err = c.waitForWriteMemory()
	}
	switch {
	case err != nil:
	case writer == c.server.writer:
		err = c.submitSharedWrite(func() []*ringkv.Future { return submit(writer) })
	default:
		err = c.submitNamedWrite(func() []*ringkv.Future { return submit(writer) })
	}
	if err != nil && c.ctx.Err() == nil {
		client.GetTarget(c.server.client).RefusedWriteCount.Add(1)
	}
	return err
}

// runSet implements SET key value [NX | XX] [EX seconds | PX milliseconds] [EPHEMERAL].
func (c *connection) runSet(arguments [][]byte) error {
	options, err := parsePutOptions(arguments[2:])
	if err != nil {
		return err
	}
	return c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future {
		futures := []*ringkv.Future{writer.PutAsync(c.keys[0], arguments[1], options...)}
		c.startWrites(len(arguments[1]), futures, c.outputOK).isNullIfUnmet = true
		return futures
	})
}

func (c *connection) runDelete([][]byte) error {
	if batchSize := max(int(c.server.budget.writes.maxBytes/bytesPerBatchedDelete), maxPendingReplies); len(c.keys) > batchSize {
		return c.runWideDelete(batchSize)
	}
	return c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future {
		futures, byteCount := submitDeletes(writer, c.keys), 0
		for _, key := range c.keys {
			byteCount += len(key)
		}
		c.startWrites(byteCount, futures, func() error {
			c.output.writeInteger(countDeletedKeys(futures))
			return nil
		})
		return futures
	})
}

func submitDeletes(writer *ringkv.Writer, keys []string) []*ringkv.Future {
	futures := make([]*ringkv.Future, len(keys))
	for index, key := range keys {
		futures[index] = writer.DeleteAsync(key)
	}
	return futures
}

// runWideDelete runs by itself, with at most batchSize incomplete deletes. A batch that is refused or times out is the last.
func (c *connection) runWideDelete(batchSize int) error {
	if _, err := c.getWriter(c.keys...); err != nil {
		client.GetTarget(c.server.client).RefusedWriteCount.Add(1)
		return err
	}
	c.finishPendingReplies()
	var (
		keys         = c.keys
		outcome      writeOutcome
		deletedCount int64
	)
	defer func() { c.keys = keys }()
	for c.keys = range slices.Chunk(keys, batchSize) {
		var futures []*ringkv.Future
		if err := c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future {
			futures = submitDeletes(writer, c.keys)
			return futures
		}); err != nil {
			outcome.addResult(err)
			break
		}
		isInTime := c.waitForWrites(futures)
		outcome.addFutures(futures)
		if deletedCount += countDeletedKeys(futures); !isInTime && outcome.firstError != nil {
			break
		}
	}
	if err := outcome.getError(len(keys)); err != nil {
		return err
	}
	c.reply.writeInteger(deletedCount)
	return nil
}

// waitForWrites cancels futures and returns false after Config.WriteTimeout, or when the connection ends.
func (c *connection) waitForWrites(futures []*ringkv.Future) (isInTime bool) {
	c.runBlockingCall(func() {
		ctx, cancel := c.newCallContext()
		defer cancel()
		pending := pendingReply{futures: futures}
		for done := pending.getWaitChannel(); done != nil; done = pending.getWaitChannel() {
			select {
			case <-done:
			case <-ctx.Done():
				pending.cancelWrites()
				return
			}
		}
		isInTime = true
	})
	return isInTime
}

func countDeletedKeys(futures []*ringkv.Future) (deletedCount int64) {
	for _, future := range futures {
		if future.WasFound() {
			deletedCount++
		}
	}
	return deletedCount
}

// writeOutcome joins the results of the writes of one command.
type writeOutcome struct {
	firstError   error
	mayBeApplied bool
}

func (o *writeOutcome) addResult(err error) {
	o.mayBeApplied = o.mayBeApplied || err == nil || errors.Is(err, ringkv.ErrOutcomeUnknown)
	if o.firstError == nil {
		o.firstError = err
	}
}

// addFutures waits for each of futures.
func (o *writeOutcome) addFutures(futures []*ringkv.Future) {
	for _, future := range futures {
		_, err := future.Wait(context.Background())
		o.addResult(err)
	}
}

// getError returns a definite error only if none of the command's writeCount writes can have been applied.
func (o *writeOutcome) getError(writeCount int) error {
	if o.firstError != nil && o.mayBeApplied && writeCount > 1 {
		return fmt.Errorf("%w: some of the %d keys may be deleted: %w", ringkv.ErrOutcomeUnknown, writeCount, o.firstError)
	}
	return o.firstError
}

// joinWriteErrors waits for the writes of one command, and returns its error.
func joinWriteErrors(futures []*ringkv.Future) error {
	var outcome writeOutcome
	outcome.addFutures(futures)
	return outcome.getError(len(futures))
}

func (c *connection) runAcquire(arguments [][]byte) error {
	var options []ringkv.AcquireOption
	if len(arguments) == 2 {
		if parseKeyword(arguments[1]) != "FORCE" {
			return fmt.Errorf("%w: got %.16q, expected FORCE", errSyntax, arguments[1])
		}
		options = append(options, ringkv.Force())
	}
	return c.startAcquire(formatItem, options)
}

// startAcquire makes the current command's reply wait for the acquisition of its keys.
func (c *connection) startAcquire(format readFormat, options []ringkv.AcquireOption) error {
	var items []ringkv.Item
	keys := slices.Clone(c.keys)
	// An estimate that does not fit would evict the cache. The connection may always hold one acquired reply outside the budget.
	byteCount := len(keys) * c.pipeline.expectedValueBytes
	c.waitWhile(func() bool { return len(c.pipeline.replies) > 0 && !c.pipeline.pool.hasCapacity(int64(byteCount)) })
	output := func() error {
		for index := range items {
			c.pipeline.observeValue(len(items[index].Value))
		}
		writeItems(&c.output, items, format, c.flushFullOutput)
		return nil
	}
	return c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future {
		future := writer.AcquireGroupAsync(keys, options...)
		c.startCall(&pendingReply{keys: keys, byteCount: byteCount, holdsValues: len(c.pipeline.replies) > 0, output: output}, func(context.Context) (err error) {
			ctx, cancel := c.newCallContext()
			defer cancel()
			defer context.AfterFunc(ctx, future.Cancel)()
			items, err = future.WaitItems(context.Background(), keys...)
			return err
		})
		return []*ringkv.Future{future}
	})
}

// parseRelease parses key [value] [EX seconds | PX milliseconds]. It returns a copy of the value, or nil if there is none.
func parseRelease(arguments [][]byte) (value []byte, options []ringkv.PutOption, err error) {
	if arguments = arguments[1:]; len(arguments)%2 == 1 {
		value, arguments = append([]byte{}, arguments[0]...), arguments[1:]
	}
	if len(arguments) > 0 && ttlUnits[parseKeyword(arguments[0])] == 0 {
		return nil, nil, fmt.Errorf("%w, expected RKV.RELEASE key [value] [EX seconds | PX milliseconds]", errSyntax)
	}
	options, err = parsePutOptions(arguments)
	return value, options, err
}

// runRelease implements RKV.RELEASE. Without a value, the key keeps its own, and its deadline unless there is a new one.
func (c *connection) runRelease(arguments [][]byte) error {
	value, options, err := parseRelease(arguments)
	if err != nil {
		return err
	}
	return c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future {
		futures := []*ringkv.Future{writer.ReleaseAsync(c.keys[0], value, options...)}
		c.startWrites(len(value), futures, c.outputOK)
		return futures
	})
}
