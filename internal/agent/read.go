package agent

import (
	"context"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
)

// maxReplyBytes bounds the values in one reply.
const maxReplyBytes = 256 << 20

// newReadCommand returns a command that reads its keys and replies through writeReply.
func newReadCommand(writeReply func(*replyBuffer, []ringkv.Item)) func(*connection, [][]byte) error {
	writeBoundedReply := func(reply *replyBuffer, items []ringkv.Item) error {
		byteCount := 0
		for _, item := range items {
			byteCount += len(item.Value)
		}
		if byteCount > maxReplyBytes {
			return fmt.Errorf("%w: values of %d bytes exceed the limit of %d for one command", ringkv.ErrTooLarge, byteCount, maxReplyBytes)
		}
		writeReply(reply, items)
		return nil
	}
	return func(c *connection, _ [][]byte) error {
		var isComplete bool
		c.items, isComplete = c.server.cache.getCachedItems(c.items[:0], c.keys)
		defer clear(c.items)
		if isComplete {
			return writeBoundedReply(&c.reply, c.items)
		}
		keys := slices.Clone(c.keys)
		c.startCall(&pendingReply{keys: keys, byteCount: len(keys) * estimatedItemBytes}, func(ctx context.Context, reply *replyBuffer) error {
			items, err := c.server.cache.loadItems(ctx, keys)
			if err != nil {
				return err
			}
			return writeBoundedReply(reply, items)
		})
		return nil
	}
}

func writeSingleValue(reply *replyBuffer, items []ringkv.Item) { reply.writeValue(items[0]) }
func writeSingleItem(reply *replyBuffer, items []ringkv.Item)  { reply.writeItem(items[0]) }

func writeValues(reply *replyBuffer, items []ringkv.Item) {
	reply.writeArray(len(items))
	for _, item := range items {
		reply.writeValue(item)
	}
}

func writeItems(reply *replyBuffer, items []ringkv.Item) {
	reply.writeArray(len(items))
	for _, item := range items {
		reply.writeItem(item)
	}
}

func writeFoundCount(reply *replyBuffer, items []ringkv.Item) {
	var foundCount int64
	for _, item := range items {
		if item.Found {
			foundCount++
		}
	}
	reply.writeInteger(foundCount)
}
