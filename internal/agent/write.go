package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/writers"
	"github.com/helmsgate/ringkv/internal/client"
)

// bytesPerBatchedDelete of the share for writes allow one command one incomplete delete, which takes a fifth to a half of that.
const bytesPerBatchedDelete = 8 << 10

// maxUnownedDeletes is the batch size of a DEL with unowned keys, each of which may read a value.
const maxUnownedDeletes = 16

// getLoadedWriter is getWriter of connection.keys, once the writer blocks those of them that its predecessors have marked.
func (c *connection) getLoadedWriter() (*ringkv.Writer, error) {
	writer, err := c.getWriter(c.keys...)
	if err == nil {
		err = c.session.LoadBlockedKeys(c.keys)
	}
	return writer, err
}

func (c *connection) checkDeliveries(acknowledgements []writers.Acknowledgement, keepsValue bool) error {
	_, err := c.getLoadedWriter()
	if err == nil {
		err = c.session.CheckDeliveries(c.keys, acknowledgements, keepsValue)
	}
	return c.countRefusal(err)
}

// submitWrite is submitOperation for a write that stores the client's state. It must not hide a lost acknowledgement.
func (c *connection) submitWrite(submit func(*ringkv.Writer) []*ringkv.Future, onDone func(error)) ([]*ringkv.Future, error) {
	if err := c.checkDeliveries(nil, false); err != nil {
		return nil, err
	}
	return c.submitOperation(submit, onDone)
}

// submitOperation is writeGate.submitWrite for connection.keys, if the connection may write them.
func (c *connection) submitOperation(submit func(*ringkv.Writer) []*ringkv.Future, onDone func(error)) (futures []*ringkv.Future, _ error) {
	writer, err := c.getLoadedWriter()
	if err == nil {
		err = c.memory.waitForWriteCapacity()
	}
	if err != nil {
		return nil, c.countRefusal(err)
	}
	var (
		recordSave     func()
		duplicateError error
		unsavedCount   atomic.Int64
	)
	futures, err = c.gate.submitWrite(writer, c.keys, func() (submitted []*ringkv.Future) {
		submitted, recordSave, duplicateError = c.submitUnlessDuplicate(func() []*ringkv.Future { return submit(writer) })
		unsavedCount.Store(int64(len(submitted)))
		return submitted
	}, func(err error) {
		if err == nil && recordSave != nil && unsavedCount.Add(-1) == 0 {
			recordSave()
		}
		if onDone != nil {
			onDone(err)
		}
	})
	return futures, c.countRefusal(cmp.Or(err, duplicateError))
}

// countRefusal returns err, which unless nil has kept a write from the cluster.
func (c *connection) countRefusal(err error) error {
	if err != nil && c.ctx.Err() == nil {
		client.GetTarget(c.server.client).RefusedWriteCount.Add(1)
	}
	return err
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

func (c *connection) runDelete([][]byte) error {
	if len(c.keys) == 1 && c.server.isUnowned(c.keys[0]) {
		return c.runUpdate(deleteCommand)
	}
	batchSize := max(int(c.server.budget.GetShare(budget.Writes).GetMaxBytes()/bytesPerBatchedDelete), pipeline.MaxPendingReplies)
	if len(c.keys) > batchSize || slices.ContainsFunc(c.keys, c.server.isUnowned) {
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

// deletion is the progress of runWideDelete.
type deletion struct {
	pipeline.WriteOutcome
	deletedCount int64
	// hasStopped is set by a batch that is refused or times out.
	hasStopped bool
}

// runWideDelete runs by itself, with at most batchSize incomplete deletes.
func (c *connection) runWideDelete(batchSize int) error {
	keys := c.keys
	defer func() { c.keys = keys }()
	var owned, unowned []string
	if owned = keys; slices.ContainsFunc(keys, c.server.isUnowned) {
		owned = slices.DeleteFunc(slices.Clone(keys), c.server.isUnowned)
		unowned = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !c.server.isUnowned(key) })
	}
	err := c.access.checkKeys(unowned...)
	if err == nil && len(owned) > 0 {
		_, err = c.getWriter(owned...)
	}
	if err != nil {
		return c.countRefusal(err)
	}
	c.stream.FinishPending()
	var progress deletion
	for c.keys = range slices.Chunk(owned, batchSize) {
		if !progress.hasStopped {
			c.deleteOwnedKeys(&progress)
		}
	}
	for c.keys = range slices.Chunk(unowned, maxUnownedDeletes) {
		if !progress.hasStopped {
			c.deleteUnownedKeys(&progress)
		}
	}
	c.reply.WriteInteger(progress.deletedCount)
	return progress.GetError(len(keys))
}

func (c *connection) deleteOwnedKeys(progress *deletion) {
	c.selectDeletes()
	futures, err := c.submitWrite(c.submitDeletes, nil)
	if progress.hasStopped = err != nil; err != nil {
		progress.AddResult(err)
		return
	}
	var isInTime bool
	c.stream.RunBlockingCall(func() { isInTime = c.waitOrCancel(futures...) })
	progress.AddFutures(futures)
	progress.deletedCount += countDeletedKeys(futures)
	progress.hasStopped = !isInTime && progress.GetError(1) != nil
}

func (c *connection) deleteUnownedKeys(progress *deletion) {
	complete, err := c.admitNamelessWrite(c.keys)
	if progress.hasStopped = err != nil; err != nil {
		progress.AddResult(err)
		return
	}
	ctx, cancel := c.newCallContext()
	defer cancel()
	found, errs := make([]keyState, len(c.keys)), make([]error, len(c.keys))
	c.stream.RunBlockingCall(func() {
		var group sync.WaitGroup
		for index, key := range c.keys {
			group.Go(func() {
				found[index], errs[index] = c.server.updateUnownedKey(ctx, key, decideDelete)
			})
		}
		group.Wait()
		// Any of them may have been applied.
		_ = complete(nil)
	})
	for index, err := range errs {
		if progress.AddResult(err); err == nil && found[index].Found {
			progress.deletedCount++
		}
	}
	progress.hasStopped = ctx.Err() != nil && progress.GetError(1) != nil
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
	if err := c.checkDeliveries(nil, value == nil); err != nil {
		return err
	}
	futures, err := c.submitOperation(func(writer *ringkv.Writer) []*ringkv.Future {
		return []*ringkv.Future{writer.ReleaseAsync(c.keys[0], value, options...)}
	}, nil)
	if err == nil {
		c.stream.StartWrites(&pipeline.Pending{Keys: slices.Clone(c.keys), ByteCount: len(value), Output: c.stream.OutputOK}, futures)
	}
	return err
}
