package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/cache"
	"github.com/helmsgate/ringkv/internal/agent/notify"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/client"
)

const (
	// commandBlockBytes is the unit of a reservation for commands. A connection needs none for its first block.
	commandBlockBytes = resp.MaxArenaBytes
	// argumentBytes is the memory of an argument beyond its bytes: its elements of the request and of connection.keys, with their spare capacity.
	argumentBytes = 50
	// itemBytes is the memory of an item beyond its key and value.
	itemBytes = cache.ReadKeyBytes - argumentBytes
	// loadingKeyBytes approximates the memory of a key during its watch, and loadedKeyBytes what a read that loads or locks adds for each key.
	loadingKeyBytes, loadedKeyBytes = 600, 142
	// writeRecordBytes approximates the memory of the agent's own records of an incomplete write, and its smallest value buffer.
	writeRecordBytes = 320
	// anchorDivisor gives the anchors of the writers' deltas half of the memory that the cache leaves free.
	anchorDivisor = 16
	// bytesPerCachedKey of Config.MaxBytes let the writers cache one key's version, which takes about a fifth of that.
	bytesPerCachedKey, minCachedKeys = 1 << 10, 1 << 14
)

var errNoReadMemory = fmt.Errorf("%w: the reads of other clients leave too little memory within --max-bytes", ringkv.ErrOverloaded)

// configureWriter is the ringkv.WriterOption of every writer of the agent. Only RKV.SETASYNC leaves a failure to a flush.
func (s *server) configureWriter(options *client.WriterOptions) {
	options.IsUntracked = true
	options.SharedPendingBytes, options.CancelsAsyncWrites = &s.budget.GetShare(budget.Writes).UsedBytes, true
	options.CallerBytes, options.MaxAnchorBytes = writeRecordBytes, s.config.MaxBytes/anchorDivisor
	options.MaxCachedKeys, options.SharesCachedKeys = int(max(s.config.MaxBytes/bytesPerCachedKey, minCachedKeys)), true
}

// getRequestLimits returns the limits of an authenticated client, under which one command fits in its share or has one maximal value.
func (s *server) getRequestLimits() resp.Limits {
	limits := resp.AuthenticatedLimits
	limits.MaxCommandBytes = min(limits.MaxCommandBytes, max(int(s.budget.GetShare(budget.Commands).GetMaxBytes()), ringkv.MaxValueBytes+budget.MinShareBytes))
	return limits
}

// memory makes one connection's reservations in the budget.
type memory struct {
	ctx     context.Context
	budget  *budget.Budget
	cache   *cache.Cache
	feed    *notify.Feed
	stream  *pipeline.Stream
	account *budget.Account
}

// commandSize describes a command, or the commands of a transaction.
type commandSize struct {
	// byteCount is the length of the arguments. readKeyCount of them belong to commands that read keys.
	byteCount, argumentCount, readKeyCount int
}

func (s commandSize) add(other commandSize) commandSize {
	return commandSize{s.byteCount + other.byteCount, s.argumentCount + other.argumentCount, s.readKeyCount + other.readKeyCount}
}

func (s commandSize) countReservedBytes() int64 {
	return int64(s.byteCount+s.argumentCount*argumentBytes+s.readKeyCount*itemBytes) / commandBlockBytes * commandBlockBytes
}

// reserveCommand makes the connection's reservation cover size, until shrinkCommand. A read reserves its items at its
// first key, so that no client holds memory for its arguments while it waits for memory for its items.
func (m *memory) reserveCommand(size commandSize, isRead bool) error {
	reservation, byteCount, class := &m.account.Command, size.countReservedBytes(), budget.Commands
	if byteCount <= reservation.GetBytes() {
		return nil
	}
	if maxBytes := m.budget.GetShare(budget.Replies).GetMaxBytes(); int64(size.readKeyCount*itemBytes) > maxBytes {
		return newWideReadError(size.readKeyCount, int64(size.readKeyCount*itemBytes), maxBytes)
	}
	if isRead || reservation.IsIn(budget.Reads) {
		// No holder of this class may wait for the cluster.
		class = budget.Reads
		m.stream.FinishPending()
	}
	if !reservation.Acquire(m.ctx, class, byteCount, m.cache.EvictTo, m.runCommandWait) {
		return fmt.Errorf("%w: the commands and open transactions of other clients leave too little memory within --max-bytes for one of %d bytes", ringkv.ErrOverloaded, byteCount)
	}
	return nil
}

func (m *memory) runCommandWait(wait func()) {
	m.stream.FinishPending()
	m.stream.RunBlockingCall(wait)
}

// shrinkCommand follows each command. kept is the size of the open transaction.
func (m *memory) shrinkCommand(kept commandSize) {
	if reservation := &m.account.Command; reservation.GetBytes() > 0 {
		wasRead := reservation.IsIn(budget.Reads)
		if reservation.Shrink(kept.countReservedBytes()); wasRead && reservation.GetBytes() == 0 {
			m.budget.GetShare(budget.Reads).RecordProgress(time.Now())
		}
	}
}

// isWideRead reports whether the current command is a read that has needed a reservation, and has not started a load.
func (m *memory) isWideRead() bool { return m.account.Command.IsIn(budget.Reads) }

// startLoad precedes a wait of a wide read for the cluster, in which it may load or lock keys. It does nothing for any other command.
// The caller calls succeed once the cluster has answered.
func (m *memory) startLoad(keys []string) (succeed func(), _ error) {
	if !m.isWideRead() {
		return func() {}, nil
	}
	reservation := &m.account.Command
	readBytes := reservation.GetBytes()
	byteCount := readBytes + int64(min(len(keys), cache.MaxLoadKeys)*loadingKeyBytes+len(keys)*loadedKeyBytes)
	if maxBytes := m.getMaxReplyBytes(); len(keys) > cache.MaxLoadKeys && byteCount > maxBytes {
		return nil, newWideReadError(len(keys), byteCount, maxBytes)
	}
	if !reservation.Acquire(m.ctx, budget.Loads, byteCount, m.cache.EvictTo, m.runCommandWait) {
		return nil, errNoReadMemory
	}
	return func() {
		m.budget.GetShare(budget.Loads).RecordProgress(time.Now())
		m.cache.EvictTo(m.budget.GetMaxBytes() - readBytes)
	}, nil
}

// runClusterWait calls wait, which waits for the cluster before the current command runs. A wide read counts as a load meanwhile.
func (m *memory) runClusterWait(wait func() error) error {
	if !m.isWideRead() {
		return wait()
	}
	_, err := m.startLoad(nil)
	if err == nil {
		err = wait()
	}
	if err == nil && !m.account.Command.Acquire(m.ctx, budget.Reads, m.account.Command.GetBytes(), m.cache.EvictTo, m.runCommandWait) {
		err = errNoReadMemory
	}
	return err
}

func newWideReadError(keyCount int, byteCount, maxBytes int64) error {
	return fmt.Errorf("%w: a read of %d keys needs %d bytes, and its share of --max-bytes is %d: read fewer keys at once", ringkv.ErrOverloaded, keyCount, byteCount, maxBytes)
}

// getMaxReplyBytes returns the largest byteCount that reserveReply can free memory for.
func (m *memory) getMaxReplyBytes() int64 {
	_, prefixBytes := m.feed.FindLargestPrefix(nil)
	return min(m.budget.GetShare(budget.Replies).GetMaxBytes(), max(m.budget.GetMaxBytes()-prefixBytes, budget.MinReplyBytes))
}

// reserveReply makes the connection's reservation at least byteCount, until releaseReply.
// If it must wait, it gives up the present reservation first.
func (m *memory) reserveReply(byteCount int64) error {
	if byteCount <= max(m.account.Reply.GetBytes(), resp.FlushBytes) {
		return nil
	}
	return m.growReply(byteCount)
}

func (m *memory) growReply(byteCount int64) error {
	if maxBytes := m.budget.GetShare(budget.Replies).GetMaxBytes(); byteCount > maxBytes {
		return fmt.Errorf("%w: the reply's values exceed %d bytes, the share of --max-bytes for replies: read fewer keys at once", ringkv.ErrOverloaded, maxBytes)
	}
	cause := "the buffers of other clients"
	if m.account.Reply.Acquire(m.ctx, budget.Replies, byteCount, m.cache.EvictTo, func(wait func()) {
		if m.releaseReply(); byteCount > m.getMaxReplyBytes() {
			cause = "watched prefixes"
			return
		}
		m.stream.PrepareToBlock()
		wait()
	}) {
		return nil
	}
	return fmt.Errorf("%w: %s leave too little memory within --max-bytes for a reply of %d bytes", ringkv.ErrOverloaded, cause, byteCount)
}

func (m *memory) releaseReply() { m.account.Reply.Shrink(0) }

// waitForWriteCapacity precedes a write, whose command has bounded the amount by which it can exceed the share.
func (m *memory) waitForWriteCapacity() error {
	writes := m.budget.GetShare(budget.Writes)
	// The connection's own writes are cancelled at their deadline only while it waits for their replies.
	m.stream.WaitWhile(func() bool { return m.stream.HasPending() && !writes.HasCapacity(0) })
	if (writes.HasWaiters() || !writes.HasCapacity(0)) && !m.account.Write.Acquire(m.ctx, budget.Writes, 0, m.cache.EvictTo, func(wait func()) {
		m.stream.PrepareToBlock()
		wait()
	}) {
		return fmt.Errorf("%w: incomplete writes hold %d bytes, their share of --max-bytes", ringkv.ErrOverloaded, writes.UsedBytes.Load())
	}
	return m.ctx.Err()
}
