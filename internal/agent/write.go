package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv"
)

func (c *connection) runSet(arguments [][]byte) error {
	if len(arguments) > 2 {
		return fmt.Errorf("SET option %.16q is not supported: ringkv has no expiry and no conditional writes", arguments[2])
	}
	writer, err := c.getWriter(c.keys...)
	if err != nil {
		return err
	}
	futures := []*ringkv.Future{writer.PutAsync(c.keys[0], arguments[1])}
	c.startWrites(c.keys, len(arguments[1]), futures, func(reply *replyBuffer, _ []*ringkv.Future) { reply.writeOK() })
	return nil
}

func (c *connection) runDelete([][]byte) error {
	writer, err := c.getWriter(c.keys...)
	if err != nil {
		return err
	}
	futures := make([]*ringkv.Future, len(c.keys))
	byteCount := 0
	for index, key := range c.keys {
		futures[index] = writer.DeleteAsync(key)
		byteCount += len(key)
	}
	c.startWrites(c.keys, byteCount, futures, writeDeletedCount)
	return nil
}

func writeDeletedCount(reply *replyBuffer, futures []*ringkv.Future) {
	var deletedCount int64
	for _, future := range futures {
		if future.WasFound() {
			deletedCount++
		}
	}
	reply.writeInteger(deletedCount)
}

// joinWriteErrors waits for the writes of one command. Its error is definite only if
// none of them can have been applied.
func joinWriteErrors(futures []*ringkv.Future) error {
	var firstError error
	mayBeApplied := false
	for _, future := range futures {
		_, err := future.Wait(context.Background())
		mayBeApplied = mayBeApplied || err == nil || errors.Is(err, ringkv.ErrOutcomeUnknown)
		if firstError == nil {
			firstError = err
		}
	}
	if firstError != nil && mayBeApplied && len(futures) > 1 {
		return fmt.Errorf("%w: some of the %d keys may be deleted: %w", ringkv.ErrOutcomeUnknown, len(futures), firstError)
	}
	return firstError
}

// runSetAsync replies once the write is queued. RKV.FLUSH reports a later failure.
func (c *connection) runSetAsync(arguments [][]byte) error {
	writer, err := c.getWriter(c.keys...)
	if err != nil {
		return err
	}
	if future := writer.PutAsync(c.keys[0], arguments[1]); isClosed(future.Done()) {
		if _, err := future.Wait(c.ctx); err != nil {
			return err
		}
	}
	c.reply.writeOK()
	return nil
}

func (c *connection) runAcquire(arguments [][]byte) error {
	var options []ringkv.AcquireOption
	if len(arguments) == 2 {
		if parseKeyword(arguments[1]) != "FORCE" {
			return fmt.Errorf("%w: got %.16q, expected FORCE", errSyntax, arguments[1])
		}
		options = append(options, ringkv.Force())
	}
	writer, err := c.getWriter(c.keys...)
	if err != nil {
		return err
	}
	key := c.keys[0]
	c.startCall(&pendingReply{isWrite: true, keys: c.keys}, func(ctx context.Context, reply *replyBuffer) error {
		item, err := writer.Acquire(ctx, key, options...)
		if err == nil {
			reply.writeItem(item)
		}
		return err
	})
	return nil
}

func (c *connection) runRelease(arguments [][]byte) error {
	writer, err := c.getWriter(c.keys...)
	if err != nil {
		return err
	}
	key, value := c.keys[0], arguments[1]
	c.startCall(&pendingReply{isWrite: true, keys: c.keys, byteCount: len(value)}, func(ctx context.Context, reply *replyBuffer) error {
		_, err := writer.Release(ctx, key, value)
		if err == nil {
			reply.writeOK()
		}
		return err
	})
	return nil
}

// runOpen flushes the connection's previous writer first, since the name may be the same.
func (c *connection) runOpen(arguments [][]byte) error {
	name := string(arguments[0])
	if err := c.checkWriterName(name); err != nil {
		return err
	}
	c.prepareToBlock()
	if c.writer != nil && c.writer != c.server.writer {
		if err := c.flushWriter(c.writer); err != nil {
			return err
		}
	}
	ctx, cancel := c.newCallContext()
	defer cancel()
	opened, err := c.server.client.OpenWriter(ctx, name)
	if err != nil {
		return err
	}
	c.closeWriter()
	c.writer = opened
	c.reply.writeOK()
	return nil
}

func (c *connection) runFlush([][]byte) error {
	writer, err := c.getWriter()
	if err == nil {
		c.prepareToBlock()
		err = c.flushWriter(writer)
	}
	if err == nil {
		c.reply.writeOK()
	}
	return err
}

func (c *connection) flushWriter(writer *ringkv.Writer) error {
	ctx, cancel := c.newCallContext()
	defer cancel()
	return writer.Flush(ctx)
}
