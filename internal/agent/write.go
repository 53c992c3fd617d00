package agent

import (
	"context"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/client"
)

// bytesPerBatchedDelete of the share for writes allow one command one incomplete delete, which takes a fifth to a half of that.
const bytesPerBatchedDelete = 8 << 10

// submitWrite is writeGate.submitWrite for connection.keys, if the connection may write them.
func (c *connection) submitWrite(submit func(*ringkv.Writer) []*ringkv.Future, onDone func(*ringkv.Future)) (futures []*ringkv.Future, _ error) {
	writer, err := c.getWriter(c.keys...)
	if err == nil {
		err = c.memory.waitForWriteCapacity()
	}
	if err == nil {
		futures, err = c.gate.submitWrite(writer, c.keys, func() []*ringkv.Future { return submit(writer) }, onDone)
	}
	if err != nil && c.ctx.Err() == nil {
		client.GetTarget(c.server.client).RefusedWriteCount.Add(1)
	}
	return futures, err
}

// startWrite is submitWrite for one future, whose outcome pending then waits for.
func (c *connection) startWrite(pending *pipeline.Pending, submit func(*ringkv.Writer) *ringkv.Future) error {
	futures, err := c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future { return []*ringkv.Future{submit(writer)} }, nil)
	if err == nil {
		pending.Keys = slices.Clone(c.keys)
		c.stream.StartWrites(pending, futures)
	}
	return err
}

// runSet implements SET key value [NX | XX] [EX seconds | PX milliseconds] [EPHEMERAL].
func (c *connection) runSet(arguments [][]byte) error {
	options, err := parsePutOptions(arguments[2:])
	if err != nil {
		return err
	}
	pending := &pipeline.Pending{ByteCount: len(arguments[1]), Output: c.stream.OutputOK, IsNullIfUnmet: true}
	return c.startWrite(pending, func(writer *ringkv.Writer) *ringkv.Future {
		return writer.PutAsync(c.keys[0], arguments[1], options...)
	})
}

func (c *connection) runDelete([][]byte) error {
	if batchSize := max(int(c.server.budget.GetShare(budget.Writes).GetMaxBytes()/bytesPerBatchedDelete), pipeline.MaxPendingReplies); len(c.keys) > batchSize {
		return c.runWideDelete(batchSize)
	}
	futures, err := c.submitWrite(c.submitDeletes, nil)
	if err != nil {
		return err
	}
	pending := &pipeline.Pending{Keys: slices.Clone(c.keys), Output: func() error {
		c.output.WriteInteger(countDeletedKeys(futures))
		return nil
	}}
	for _, key := range c.keys {
		pending.ByteCount += len(key)
	}
	c.stream.StartWrites(pending, futures)
	return nil
}

func (c *connection) submitDeletes(writer *ringkv.Writer) []*ringkv.Future {
	futures := make([]*ringkv.Future, len(c.keys))
	for index, key := range c.keys {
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
	c.stream.FinishPending()
	var (
		keys         = c.keys
		outcome      pipeline.WriteOutcome
		deletedCount int64
	)
	defer func() { c.keys = keys }()
	for c.keys = range slices.Chunk(keys, batchSize) {
		futures, err := c.submitWrite(c.submitDeletes, nil)
		if err != nil {
			outcome.AddResult(err)
			break
		}
		var isInTime bool
		c.stream.RunBlockingCall(func() { isInTime = c.waitOrCancel(futures...) })
		outcome.AddFutures(futures)
		if deletedCount += countDeletedKeys(futures); !isInTime && outcome.GetError(len(keys)) != nil {
			break
		}
	}
	c.reply.WriteInteger(deletedCount)
	return outcome.GetError(len(keys))
}

// waitOrCancel returns once futures are complete. It cancels them after Config.WriteTimeout, or when the connection ends, and then returns false.
func (c *connection) waitOrCancel(futures ...*ringkv.Future) (isInTime bool) {
	ctx, cancel := c.newCallContext()
	defer cancel()
	stop := context.AfterFunc(ctx, func() {
		for _, future := range futures {
			future.Cancel()
		}
	})
	for _, future := range futures {
		<-future.Done()
	}
	return stop()
}

func countDeletedKeys(futures []*ringkv.Future) (deletedCount int64) {
	for _, future := range futures {
		if future.WasFound() {
			deletedCount++
		}
	}
	return deletedCount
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
	keys, stream := slices.Clone(c.keys), c.stream
	// An estimate that does not fit would evict the cache. The connection may always hold one acquired reply outside the budget.
	byteCount, share := len(keys)*stream.GetExpectedValueBytes(), c.server.budget.GetShare(budget.Pipelines)
	stream.WaitWhile(func() bool { return stream.HasPending() && !share.HasCapacity(int64(byteCount)) })
	futures, err := c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future {
		return []*ringkv.Future{writer.AcquireGroupAsync(keys, options...)}
	}, nil)
	if err != nil {
		return err
	}
	output := func() error {
		for index := range items {
			stream.ObserveValue(len(items[index].Value))
		}
		writeItems(c.output, items, format, stream.FlushIfFull)
		return nil
	}
	stream.StartCall(&pipeline.Pending{Keys: keys, ByteCount: byteCount, HoldsValues: stream.HasPending(), Output: output}, func() (err error) {
		c.waitOrCancel(futures...)
		items, err = futures[0].WaitItems(context.Background(), keys...)
		return err
	})
	return nil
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
	pending := &pipeline.Pending{ByteCount: len(value), Output: c.stream.OutputOK}
	return c.startWrite(pending, func(writer *ringkv.Writer) *ringkv.Future { return writer.ReleaseAsync(c.keys[0], value, options...) })
}
