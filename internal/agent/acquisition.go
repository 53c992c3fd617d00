package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/client"
)

// An acquisition makes a lost or blocked key writable, which is right only if the client gets the value. The agent cannot
// tell a half-close from the close that follows a timeout, so after either it starts no acquisition and cancels the incomplete ones.

var errAbandonedAcquisition = errors.New("an acquisition needs an open connection: read its reply before you close or half-close")

// cancelAbandonedAcquisitions needs both locks, so it precedes any write that a client sends after its close.
// The writer blocks the key of a cancelled acquisition that may have ended a loss.
func (o *writeOrder) cancelAbandonedAcquisitions() {
	for future, gate := range o.acquisitions.Range {
		if gate.(*writeGate).state.IsClosed() {
			future.(*ringkv.Future).Cancel()
			o.acquisitions.Delete(future)
		}
	}
}

// isClosed reports whether the client has hung up by now.
func (g *writeGate) isClosed() (isClosed bool) {
	g.order.collectHangups()
	g.order.runLocked(func() { isClosed = g.state.IsClosed() })
	return isClosed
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
	if err := c.server.checkOwnedKeys(c.keys); err != nil {
		return err
	}
	var items []ringkv.Item
	keys, stream := slices.Clone(c.keys), c.stream
	// An estimate that does not fit would evict the cache. The connection may always hold one acquired reply outside the budget.
	byteCount, share := len(keys)*stream.GetExpectedValueBytes(), c.server.budget.GetShare(budget.Pipelines)
	stream.WaitWhile(func() bool { return stream.HasPending() && !share.HasCapacity(int64(byteCount)) })
	if c.gate.isClosed() {
		return c.countRefusal(errAbandonedAcquisition)
	}
	writerID, err := c.getWriterID(keys...)
	if err != nil {
		return c.countRefusal(err)
	}
	blocked := c.selectBlockedKeys(keys)
	defer c.server.sharedWriter.StoreBlocks(blocked)(nil)
	options = append(options, func(applied *client.AcquireOptions) { applied.Timeout = c.server.config.WriteTimeout })
	futures, err := c.submitOperation(func(writer *ringkv.Writer) []*ringkv.Future {
		var future *ringkv.Future
		c.submitAcquisition(writerID, keys, blocked, func() { future = writer.AcquireGroupAsync(keys, options...) })
		c.gate.order.acquisitions.Store(future, c.gate)
		if c.gate.state.IsClosed() {
			future.Cancel()
		}
		return []*ringkv.Future{future}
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
	recordAcquisition := c.session.NewAcquisitionRecorder(keys)
	stream.StartCall(&pipeline.Pending{Keys: keys, ByteCount: byteCount, HoldsValues: stream.HasPending(), Output: output}, func() (err error) {
		c.waitOrCancel(futures...)
		c.gate.order.acquisitions.Delete(futures[0])
		if items, err = futures[0].WaitItems(context.Background(), keys...); err == nil {
			recordAcquisition()
		}
		return err
	})
	return nil
}
