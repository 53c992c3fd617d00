package agent

import (
	"bytes"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
)

// readList has the arguments of a transaction's consecutive reads.
type readList [][][]byte

func (l *readList) addRequest(next resp.Request) {
	cloned := make([][]byte, len(next.Arguments))
	for index, argument := range next.Arguments {
		cloned[index] = bytes.Clone(argument)
	}
	*l = append(*l, cloned)
}

// listKeys returns the keys of all reads, the part of those for each read, and the keys that need a TTL as the keys of ttls.
func (l readList) listKeys() (keys []string, keysByRead [][]string, ttls map[string]time.Duration) {
	keyCount := 0
	for _, read := range l {
		keyCount += len(read) - 1
	}
	keys, ttls = make([]string, 0, keyCount), map[string]time.Duration{}
	for _, read := range l {
		found, firstIndex := commands[string(read[0])], len(keys)
		for _, key := range found.listKeys(read[1:]) {
			if keys = append(keys, borrowKey(key)); found.flags&flagTTL != 0 {
				ttls[string(key)] = 0
			}
		}
		keysByRead = append(keysByRead, keys[firstIndex:])
	}
	return keys, keysByRead, ttls
}

// snapshot is one read of the view, for a readList. err answers each TTL, and each read with an item that is missing or not watched.
type snapshot struct {
	// items is parallel to the keys of the reads, or nil.
	items []ringkv.Item
	// ttls has the remaining TTL of each key of a TTL or PTTL.
	ttls map[string]time.Duration
	err  error
}

// takeSnapshot reads the keys of reads, and keeps a reservation for their values. The caller must call memory.releaseReply.
func (r *reader) takeSnapshot(reads readList) (taken snapshot) {
	keys, keysByRead, ttls := reads.listKeys()
	if taken.ttls = ttls; !r.cache.MarkCached(keys) {
		r.stream.PrepareToBlock()
		taken.err = r.cache.Load(r.ctx, keysByRead...)
	}
	if taken.err == nil {
		taken.items, taken.err = r.readItems(nil, keys, formatValues, ttls)
	}
	if taken.err != nil {
		// Only the reads that need an unavailable range fail.
		taken.items = r.readView(taken.items[:0], keys)
		remaining := taken
		for _, readKeys := range keysByRead {
			if read := remaining.cutItems(len(readKeys)); !r.cache.MarkCached(readKeys) {
				read.items[0] = ringkv.Item{Lag: ringkv.UnwatchedLag}
			}
		}
	}
	if err := r.memory.reserveReply(taken.countBytes()); err != nil {
		return snapshot{err: err}
	}
	return taken
}

func (s *snapshot) countBytes() int64 { return countReplyBytes(s.items, formatValues) }

// cutItems removes the first count items of s, and returns a snapshot of those.
func (s *snapshot) cutItems(count int) snapshot {
	first := *s
	if s.items != nil {
		first.items, s.items = s.items[:count], s.items[count:]
	}
	return first
}

// checkDeletedKeys returns an error if a DEL of commit contradicts s. No lock
// excludes an expiry, another process, or an earlier write whose outcome was unknown.
func (s *snapshot) checkDeletedKeys(writes *stagedWrites, commit *ringkv.Future) error {
	isDeleted := map[string]bool{}
	for _, reply := range writes.replies {
		for _, key := range reply.storedKeys {
			isDeleted[key] = true
		}
	}
	for index := range s.items {
		if item := &s.items[index]; isDeleted[item.Key] && item.Found != commit.WasKeyFound(item.Key) {
			return fmt.Errorf("%w: the key %.64q changed between the transaction's read and its commit, which is saved", ringkv.ErrOutcomeUnknown, item.Key)
		}
	}
	return nil
}

// outputItems answers the read whose items s has.
func (s *snapshot) outputItems(stream *pipeline.Stream, format readFormat) error {
	if s.items == nil || !areWatched(s.items) {
		return s.err
	}
	stream.FinishPending()
	writeItems(&stream.Output, s.items, format, stream.FlushIfFull)
	return nil
}

// outputTTL answers the TTL or PTTL whose item s has.
func (s *snapshot) outputTTL(stream *pipeline.Stream, unit time.Duration) error {
	if s.err == nil {
		stream.FinishPending()
		stream.Output.WriteInteger(convertTTL(s.items[0], s.ttls[s.items[0].Key], unit))
	}
	return s.err
}
