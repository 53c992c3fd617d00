package agent

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// maxFetchKeys bounds the keys of one request for values that the view has no room for.
	maxFetchKeys = 32
	// maxScratchItems bounds the scratch space that a connection keeps between commands.
	maxScratchItems = 1 << 12
	// maxLoadKeys bounds the keys that a read loads at once, each of which takes about loadingKeyBytes meanwhile.
	maxLoadKeys, loadingKeyBytes = 1 << 12, 600
	// readKeyBytes approximates the memory that a read needs for each key until its reply, apart from the key's bytes and the view.
	readKeyBytes = 280
	// itemBytes is the same for a read that loads no key.
	itemBytes = int(unsafe.Sizeof(ringkv.Item{}))
)

// readFormat describes the reply to a read.
type readFormat struct {
	isArray bool
	// writeItem writes one item. If it is nil, the reply is the number of items that are found.
	writeItem func(*replyBuffer, *ringkv.Item)
}

var (
	formatValue      = readFormat{writeItem: (*replyBuffer).writeValue}
	formatValues     = readFormat{writeItem: (*replyBuffer).writeValue, isArray: true}
	formatItem       = readFormat{writeItem: (*replyBuffer).writeItem}
	formatItems      = readFormat{writeItem: (*replyBuffer).writeItem, isArray: true}
	formatOwnedItem  = readFormat{writeItem: (*replyBuffer).writeOwnedItem}
	formatOwnedItems = readFormat{writeItem: (*replyBuffer).writeOwnedItem, isArray: true}
	formatFoundCount = readFormat{}
)

// newReadCommand returns a command that reads its keys and replies in format.
func newReadCommand(format readFormat) func(*connection, [][]byte) error {
	return func(c *connection, _ [][]byte) error { return c.startRead(format) }
}

// runGetItem implements RKV.GET key [WITHOWNER].
func (c *connection) runGetItem(arguments [][]byte) error {
	if len(arguments) == 1 {
		return c.startRead(formatItem)
	}
	if parseKeyword(arguments[1]) != "WITHOWNER" {
		return fmt.Errorf("%w: got %.16q, expected WITHOWNER", errSyntax, arguments[1])
	}
	return c.startRead(formatOwnedItem)
}

// startRead answers a read of connection.keys. A reply that must wait holds no value: it
// loads the keys into the view, and reads them when its turn comes.
func (c *connection) startRead(format readFormat) error {
	if c.transaction.state == transactionExecuting {
		return c.outputFromSnapshot(format)
	}
	if len(c.keys) > maxScratchItems {
		return c.runWideRead(format)
	}
	items, isComplete := c.server.cache.appendCachedItems(c.items[:0], c.keys)
	defer c.recycleItems(items)
	if isComplete && c.tracker == nil {
		if len(c.pipeline.replies) == 0 {
			return c.outputItems(items, format)
		}
		// A small reply is encoded now, so that a later write of its keys need not wait for it.
		if c.pipeline.encodedBytes+int(countReplyBytes(items, format)) <= maxEncodedBytes {
			writeItems(&c.reply, items, format, func() bool { return true })
			return nil
		}
	}
	keys := cloneKeys(c.keys)
	pending := &pendingReply{keys: keys, done: closedChannel, output: func() error { return c.outputRead(keys, format) }}
	if isComplete {
		c.pushPendingReply(pending)
		return nil
	}
	pending.byteCount = len(keys) * c.pipeline.expectedValueBytes
	c.startCall(pending, func(ctx context.Context) error { return c.server.cache.loadKeys(ctx, keys) })
	return nil
}

// runWideRead runs by itself, so that its reservation can cover its keys until the reply.
func (c *connection) runWideRead(format readFormat) error {
	c.finishPendingReplies()
	if isAnswered, err := c.outputCachedRead(format); isAnswered || err != nil {
		return err
	}
	byteCount, err := c.countLoadBytes(c.keys, readKeyBytes)
	if err != nil {
		return err
	}
	if hasLoaded, err := c.loadFirstPart(c.keys, byteCount); err != nil {
		return err
	} else if hasLoaded {
		if isAnswered, err := c.outputCachedRead(format); isAnswered || err != nil {
			return err
		}
	}
	if err := c.reserveLoad(byteCount); err != nil {
		return err
	}
	defer c.releaseLoad(byteCount)
	keys := cloneKeys(c.keys)
	if c.runBlockingCall(func() { err = c.loadKeys(keys) }); err != nil {
		return err
	}
	return c.outputRead(keys, format)
}

// loadFirstPart loads up to maxLoadKeys uncached ones of keys, if a reservation of loadBytes for all of them could evict.
// A read that fails in an outage thus evicts no keys for memory that it never uses.
func (c *connection) loadFirstPart(keys []string, loadBytes int64) (hasLoaded bool, err error) {
	cache := c.server.cache
	if cache.keyBytes.Load()+loadBytes <= c.server.budget.getFreeBytes() {
		return false, nil
	}
	var missing []string
	var byteCount int64
	for index := 0; index < len(keys) && len(missing) < maxLoadKeys; index++ {
		if key := keys[index]; !cache.isWatched(key) {
			missing, byteCount = append(missing, key), byteCount+int64(loadingKeyBytes+len(key))
		}
	}
	if len(missing) == 0 {
		return false, nil
	}
	if err := c.reserveLoad(byteCount); err != nil {
		return false, err
	}
	defer c.releaseLoad(byteCount)
	if c.runBlockingCall(func() { err = c.loadKeys(cloneKeys(missing)) }); err != nil {
		return false, err
	}
	c.server.budget.loads.successCount.Add(1)
	return true, nil
}

// outputCachedRead marks connection.keys as used, and answers their read if the view has all of them.
// It takes the items before it reserves their values, which can evict them.
func (c *connection) outputCachedRead(format readFormat) (isCached bool, _ error) {
	keys := c.keys
	if isCached, err := c.reserveCachedRead(keys, itemBytes); !isCached {
		return false, err
	}
	defer c.releaseReply()
	c.trackKeys(keys)
	items, isCached := c.server.cache.appendCachedItems(nil, keys)
	if !isCached {
		return false, nil
	}
	c.outputInvalidations(keys...)
	return true, c.outputItems(items, format)
}

// countLoadBytes returns bytesPerKey for each of keys plus the memory of one load, and also an error if that exceeds the size of a reply.
func (c *connection) countLoadBytes(keys []string, bytesPerKey int) (int64, error) {
	byteCount := int64(maxLoadKeys * loadingKeyBytes)
	for _, key := range keys {
		byteCount += int64(bytesPerKey + len(key))
	}
	if maxBytes := c.getMaxReplyBytes(); byteCount > maxBytes {
		return byteCount, fmt.Errorf("%w: a read of %d keys needs %d bytes, and its share of --max-bytes is %d: read fewer keys at once", ringkv.ErrOverloaded, len(keys), byteCount, maxBytes)
	}
	return byteCount, nil
}

// getMaxReplyBytes returns the largest byteCount that reserveReply admits.
func (c *connection) getMaxReplyBytes() int64 {
	_, prefixBytes := c.server.changes.findLargestPrefix(nil)
	return min(c.server.budget.replies.maxBytes, max(c.server.budget.maxBytes-prefixBytes, minReplyBytes))
}

// loadKeys loads keys in parts, each of which has its own timeout. The first that fails is the last.
func (c *connection) loadKeys(keys []string) error {
	for part := range slices.Chunk(keys, maxLoadKeys) {
		if err := c.server.monitorLoad(func() error { return c.server.cache.loadKeys(c.getLoadContext(), part) }); err != nil {
			return err
		}
	}
	if len(keys) > maxScratchItems {
		c.server.budget.loads.successCount.Add(1)
	}
	return nil
}

func cloneKeys(borrowed []string) []string {
	keys := make([]string, len(borrowed))
	for index, key := range borrowed {
		keys[index] = strings.Clone(key)
	}
	return keys
}

func (c *connection) recycleItems(items []ringkv.Item) {
	if clear(items); cap(items) <= maxScratchItems {
		c.items = items
	}
}

// outputRead sends the present items of keys.
func (c *connection) outputRead(keys []string, format readFormat) error {
	defer c.releaseReply()
	items, err := c.readItems(c.items[:0], keys, format, nil)
	defer c.recycleItems(items)
	if err != nil {
		return err
	}
	c.outputInvalidations(keys...)
	return c.outputItems(items, format)
}

// readItems fills the empty buffer from the view, or else from the cluster. The keys of ttls come from the cluster,
// with their remaining TTL. The caller must call releaseReply.
func (c *connection) readItems(buffer []ringkv.Item, keys []string, format readFormat, ttls map[string]time.Duration) ([]ringkv.Item, error) {
	c.trackKeys(keys)
	items := c.server.cache.view.AppendItems(buffer, keys...)
	for index := 0; index < len(items) && len(ttls) > 0; index++ {
		if _, needsTTL := ttls[items[index].Key]; needsTTL {
			items[index].Lag = ringkv.UnwatchedLag
		}
	}
	if err := c.fetchUnwatchedItems(items, format, ttls); err != nil {
		return items, err
	}
	for index := range items {
		c.pipeline.observeValue(len(items[index].Value))
	}
	return items, nil
}

// listFetchedIndexes returns the indexes of the items that the view lacks, and of all that share a tag
// with one of those, ordered by tag. One request must read a tag, or it could show part of a commit.
func listFetchedIndexes(items []ringkv.Item) (indexes []int) {
	tags := map[string]bool{}
	for index := range items {
		if items[index].Lag == ringkv.UnwatchedLag {
			tag := ring.GetTag(items[index].Key)
			tags[tag] = tag != ""
		}
	}
	for index := 0; index < len(items) && len(tags) > 0; index++ {
		if items[index].Lag == ringkv.UnwatchedLag || tags[ring.GetTag(items[index].Key)] {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return strings.Compare(ring.GetTag(items[a].Key), ring.GetTag(items[b].Key)) })
	return indexes
}

// fetchUnwatchedItems reads the items that the view lacks from the cluster. Their sizes are
// unknown, so each request covers about one maximal value, going by the earlier ones.
func (c *connection) fetchUnwatchedItems(items []ringkv.Item, format readFormat, ttls map[string]time.Duration) error {
	heldBytes, fetchedTags := countReplyBytes(items, format), map[string]bool{}
	for indexes := listFetchedIndexes(items); len(indexes) > 0; {
		var keys []string
		keyLimit, lastTag := min(ringkv.MaxValueBytes/c.pipeline.expectedValueBytes, maxFetchKeys), ""
		for _, index := range indexes {
			tag := ring.GetTag(items[index].Key)
			if len(keys) >= keyLimit && (tag == "" || tag != lastTag) {
				break
			}
			keys, lastTag = append(keys, items[index].Key), tag
		}
		fetched, fetchedTTLs, err := c.fetchItems(keys, len(ttls) > 0, heldBytes+int64(min(len(keys), keyLimit)*c.pipeline.expectedValueBytes))
		if err != nil {
			return err
		}
		for position, item := range fetched {
			if c.pipeline.observeValue(len(item.Value)); format.writeItem == nil {
				item.Value = nil
			}
			items[indexes[position]], heldBytes = item, heldBytes+int64(len(item.Value))
			if _, needsTTL := ttls[item.Key]; needsTTL {
				ttls[item.Key] = fetchedTTLs[position]
			}
			if tag := ring.GetTag(item.Key); tag != "" && !c.server.cache.isWatched(item.Key) {
				fetchedTags[tag] = true
			}
		}
		indexes = indexes[len(keys):]
		c.invalidateFetchedItems(fetched)
	}
	// The reply may show a commit whose other keys the view has yet to change.
	c.invalidateTags(fetchedTags)
	return nil
}

func (c *connection) fetchItems(keys []string, needsTTL bool, reservedBytes int64) ([]ringkv.Item, []time.Duration, error) {
	if err := c.reserveReply(reservedBytes); err != nil {
		return nil, nil, err
	}
	c.prepareToBlock()
	ctx := c.getLoadContext()
	if !needsTTL {
		// A read of TTLs may have to wait for a replica with current deadlines.
		items, err := c.server.client.GetMany(ctx, keys...)
		return items, nil, err
	}
	return client.GetTarget(c.server.client).GetManyWithTTL(ctx, keys)
}

// outputItems sends items as it encodes them. Every earlier reply must have been output.
func (c *connection) outputItems(items []ringkv.Item, format readFormat) error {
	if err := c.reserveReply(countReplyBytes(items, format)); err != nil {
		return err
	}
	writeItems(&c.output, items, format, c.flushFullOutput)
	c.releaseReply()
	return nil
}

// writeItems calls proceed after each item, and stops if that returns false.
func writeItems(reply *replyBuffer, items []ringkv.Item, format readFormat, proceed func() bool) {
	writeIndexedItems(reply, len(items), func(index int) *ringkv.Item { return &items[index] }, format, proceed)
}

// writeIndexedItems is writeItems for items that are in no slice.
func writeIndexedItems(reply *replyBuffer, itemCount int, getItem func(index int) *ringkv.Item, format readFormat, proceed func() bool) {
	if format.isArray {
		reply.writeArray(itemCount)
	}
	var foundCount int64
	for index := range itemCount {
		if format.writeItem != nil {
			if format.writeItem(reply, getItem(index)); !proceed() {
				return
			}
		} else if getItem(index).Found {
			foundCount++
		}
	}
	if format.writeItem == nil {
		reply.writeInteger(foundCount)
	}
}

// countReplyBytes returns the bytes of the values that the reply keeps in memory while it is sent.
func countReplyBytes(items []ringkv.Item, format readFormat) (byteCount int64) {
	if format.writeItem == nil {
		return 0
	}
	for index := range items {
		byteCount += int64(len(items[index].Value))
	}
	return byteCount
}
