package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/cache"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// maxFetchKeys bounds the keys of one request for values that the view has no room for.
const maxFetchKeys = 32

// readFormat describes the reply to a read.
type readFormat struct {
	isArray bool
	// omitsValues is set if the reply keeps no value in memory.
	omitsValues bool
	// writeItem writes one item. If it is nil, the reply is the number of items that are found.
	writeItem func(*resp.Buffer, *ringkv.Item)
}

var (
	formatValue      = readFormat{writeItem: (*resp.Buffer).WriteValue}
	formatValues     = readFormat{writeItem: (*resp.Buffer).WriteValue, isArray: true}
	formatItem       = readFormat{writeItem: (*resp.Buffer).WriteItem}
	formatItems      = readFormat{writeItem: (*resp.Buffer).WriteItem, isArray: true}
	formatOwnedItem  = readFormat{writeItem: (*resp.Buffer).WriteOwnedItem}
	formatOwnedItems = readFormat{writeItem: (*resp.Buffer).WriteOwnedItem, isArray: true}
	formatFoundCount = readFormat{omitsValues: true}
	formatLength     = readFormat{omitsValues: true, writeItem: func(reply *resp.Buffer, item *ringkv.Item) { reply.WriteInteger(int64(len(item.Value))) }}
	formatType       = readFormat{omitsValues: true, writeItem: func(reply *resp.Buffer, item *ringkv.Item) {
		if item.Found {
			reply.WriteStatus("string")
		} else {
			reply.WriteStatus("none")
		}
	}}
	formatMemoryUsage = readFormat{omitsValues: true, writeItem: func(reply *resp.Buffer, item *ringkv.Item) {
		if item.Found {
			reply.WriteInteger(int64(len(item.Key) + len(item.Value)))
		} else {
			reply.WriteNull()
		}
	}}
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

// runGetRange implements GETRANGE key start end. Both offsets are inclusive, and a negative one counts from the end.
func (c *connection) runGetRange(arguments [][]byte) error {
	start, startError := parseInteger(arguments[1])
	end, endError := parseInteger(arguments[2])
	if err := cmp.Or(startError, endError); err != nil {
		return err
	}
	return c.startRead(readFormat{writeItem: func(reply *resp.Buffer, item *ringkv.Item) {
		length := int64(len(item.Value))
		resolve := func(offset int64) int64 {
			if offset < 0 {
				return max(offset+length, 0)
			}
			return offset
		}
		if first, last := resolve(start), min(resolve(end), length-1); first <= last && (start <= end || start >= 0 || end >= 0) {
			reply.WriteBytes(item.Value[first : last+1])
		} else {
			reply.WriteString("")
		}
	}})
}

// runMemory implements MEMORY USAGE key [SAMPLES count], with the length of the key and its value.
func (c *connection) runMemory(arguments [][]byte) error {
	if parseKeyword(arguments[0]) != "USAGE" || len(arguments) != 2 && (len(arguments) != 4 || parseKeyword(arguments[2]) != "SAMPLES") {
		return fmt.Errorf("%w, expected MEMORY USAGE key [SAMPLES count]", errSyntax)
	}
	return c.reader.startRead([]string{borrowKey(arguments[1])}, formatMemoryUsage)
}

// startRead answers a read of connection.keys.
func (c *connection) startRead(format readFormat) error {
	if c.stream.IsInsideReply {
		return c.transaction.snapshot.outputItems(c.stream, format)
	}
	return c.reader.startRead(c.keys, format)
}

// reader answers one connection's reads from the cache, and from the cluster if their keys do not fit in it.
type reader struct {
	// ctx bounds the time without progress of a watch, a read or a scan.
	ctx    context.Context
	client *ringkv.Client
	view   *ringkv.View
	cache  *cache.Cache
	stream *pipeline.Stream
	memory *memory
	// items is scratch space.
	items []ringkv.Item
}

// startRead does not retain keys. A reply that must wait holds no value: it loads the keys into the view, and reads them when its turn comes.
func (r *reader) startRead(keys []string, format readFormat) error {
	if r.memory.isWideRead() {
		return r.runWideRead(keys, format)
	}
	isCached := r.cache.MarkCached(keys)
	if isCached && r.stream.Tracker == nil {
		items := r.view.AppendItems(r.items[:0], keys...)
		defer r.recycleItems(items)
		isCached = areWatched(items)
		if isCached && !r.stream.HasPending() {
			return r.outputItems(items, format)
		}
		// A small reply is encoded now, so that a later write of its keys need not wait for it.
		if isCached && r.stream.CanEncode(int(countReplyBytes(items, format))) {
			writeItems(&r.stream.Reply, items, format, func() bool { return true })
			return nil
		}
	}
	retained := cloneKeys(keys)
	pending := &pipeline.Pending{Keys: retained, Output: func() error { return r.outputRead(retained, format) }}
	if isCached {
		r.stream.StartCall(pending, nil)
		return nil
	}
	pending.ByteCount = len(keys) * r.stream.GetExpectedValueBytes()
	r.stream.StartCall(pending, func() error { return r.cache.Load(r.ctx, retained) })
	return nil
}

func areWatched(items []ringkv.Item) bool {
	for index := range items {
		if items[index].Lag == ringkv.UnwatchedLag {
			return false
		}
	}
	return true
}

// runWideRead runs by itself, so that its reservation covers its keys until the reply.
func (r *reader) runWideRead(keys []string, format readFormat) error {
	if r.stream.FinishPending(); !r.cache.MarkCached(keys) {
		succeed, err := r.memory.startLoad(keys)
		if err != nil {
			return err
		}
		if r.stream.RunBlockingCall(func() { err = r.cache.Load(r.ctx, keys) }); err != nil {
			return err
		}
		succeed()
	}
	return r.outputRead(keys, format)
}

func cloneKeys(borrowed []string) []string {
	keys := make([]string, len(borrowed))
	for index, key := range borrowed {
		keys[index] = strings.Clone(key)
	}
	return keys
}

func (r *reader) recycleItems(items []ringkv.Item) {
	if clear(items); cap(items) <= resp.MaxScratchItems {
		r.items = items
	}
}

// outputRead sends the present items of keys.
func (r *reader) outputRead(keys []string, format readFormat) error {
	defer r.memory.releaseReply()
	items, err := r.readItems(r.items[:0], keys, format, nil)
	defer r.recycleItems(items)
	if err != nil {
		return err
	}
	r.stream.OutputInvalidations(keys...)
	return r.outputItems(items, format)
}

// readItems fills the empty buffer from the view, or else from the cluster. The keys of ttls come from the cluster,
// with their remaining TTL. The caller must call releaseReply.
func (r *reader) readItems(buffer []ringkv.Item, keys []string, format readFormat, ttls map[string]time.Duration) ([]ringkv.Item, error) {
	items := r.readView(buffer, keys)
	for index := 0; index < len(items) && len(ttls) > 0; index++ {
		if _, needsTTL := ttls[items[index].Key]; needsTTL {
			items[index].Lag = ringkv.UnwatchedLag
		}
	}
	if err := r.fetchUnwatchedItems(items, format, ttls); err != nil {
		return items, err
	}
	for index := range items {
		r.stream.ObserveValue(len(items[index].Value))
	}
	return items, nil
}

// readView fills the empty buffer from the view, and tracks keys.
func (r *reader) readView(buffer []ringkv.Item, keys []string) []ringkv.Item {
	r.stream.Tracker.Track(keys)
	items := r.view.AppendItems(buffer, keys...)
	r.stream.Tracker.HandleViewRead(items)
	return items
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
func (r *reader) fetchUnwatchedItems(items []ringkv.Item, format readFormat, ttls map[string]time.Duration) error {
	heldBytes, allIndexes := countReplyBytes(items, format), listFetchedIndexes(items)
	for indexes := allIndexes; len(indexes) > 0; {
		var keys []string
		keyLimit, lastTag := min(ringkv.MaxValueBytes/r.stream.GetExpectedValueBytes(), maxFetchKeys), ""
		for _, index := range indexes {
			tag := ring.GetTag(items[index].Key)
			if len(keys) >= keyLimit && (tag == "" || tag != lastTag) {
				break
			}
			keys, lastTag = append(keys, strings.Clone(items[index].Key)), tag
		}
		fetched, fetchedTTLs, err := r.fetchItems(keys, len(ttls) > 0, heldBytes+int64(min(len(keys), keyLimit)*r.stream.GetExpectedValueBytes()))
		if err != nil {
			return err
		}
		for position, item := range fetched {
			if r.stream.ObserveValue(len(item.Value)); format.writeItem == nil {
				item.Value = nil
			}
			items[indexes[position]], heldBytes = item, heldBytes+int64(len(item.Value))
			if _, needsTTL := ttls[item.Key]; needsTTL {
				ttls[item.Key] = fetchedTTLs[position]
			}
		}
		indexes = indexes[len(keys):]
	}
	if len(allIndexes) > 0 {
		r.stream.Tracker.HandleClusterRead(func(yield func(ringkv.Item) bool) {
			for _, index := range allIndexes {
				if !yield(items[index]) {
					return
				}
			}
		})
	}
	return nil
}

func (r *reader) fetchItems(keys []string, needsTTL bool, reservedBytes int64) ([]ringkv.Item, []time.Duration, error) {
	if err := r.memory.reserveReply(reservedBytes); err != nil {
		return nil, nil, err
	}
	r.stream.PrepareToBlock()
	if !needsTTL {
		// A read of TTLs may have to wait for a replica with current deadlines.
		items, err := r.client.GetMany(r.ctx, keys...)
		return items, nil, err
	}
	return client.GetTarget(r.client).GetManyWithTTL(r.ctx, keys)
}

// outputItems sends items as it encodes them. Every earlier reply must have been output.
func (r *reader) outputItems(items []ringkv.Item, format readFormat) error {
	if err := r.memory.reserveReply(countReplyBytes(items, format)); err != nil {
		return err
	}
	writeItems(&r.stream.Output, items, format, r.stream.FlushIfFull)
	r.memory.releaseReply()
	return nil
}

// writeItems calls proceed after each item, and stops if that returns false.
func writeItems(reply *resp.Buffer, items []ringkv.Item, format readFormat, proceed func() bool) {
	if format.isArray {
		reply.WriteArray(len(items))
	}
	var foundCount int64
	for index := range items {
		if format.writeItem != nil {
			if format.writeItem(reply, &items[index]); !proceed() {
				return
			}
		} else if items[index].Found {
			foundCount++
		}
	}
	if format.writeItem == nil {
		reply.WriteInteger(foundCount)
	}
}

// countReplyBytes returns the bytes of the values that the reply keeps in memory while it is sent.
func countReplyBytes(items []ringkv.Item, format readFormat) (byteCount int64) {
	if format.omitsValues {
		return 0
	}
	for index := range items {
		byteCount += int64(len(items[index].Value))
	}
	return byteCount
}
