package agent

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
)

// transaction holds the commands between MULTI and EXEC: reads, then writes, then reads again.
// The writes are one commit, and each run of reads is one read of the view.
type transaction struct {
	state                       transactionState
	leadingReads, trailingReads []request
	writes                      stagedWrites
	byteCount                   int
	// reserveBytes is reserved beyond byteCount, for the list of the keys that EXEC reads.
	reserveBytes int

	// loadError, unless nil, is the failure of loadFirstPart, after which EXEC loads no key.
	loadError error
	// snapshot answers the run of reads that is being executed.
	snapshot snapshot
}

// snapshotKeyBytes approximates the memory of each key that a transaction reads, in its snapshot and its lock.
const snapshotKeyBytes = 400

// cachedSnapshotKeyBytes is all the memory of such a key if the transaction neither writes nor loads.
const cachedSnapshotKeyBytes = 256

// snapshot is the outcome of one read of the view, for a run of reads. err answers each TTL, and each read of a key that items lacks.
type snapshot struct {
	keys  []string
	items map[string]*ringkv.Item
	// ttls has the remaining TTL of each key of a TTL or PTTL.
	ttls      map[string]time.Duration
	byteCount int64
	err       error
}

type transactionState uint8

const (
	transactionNone      transactionState = iota
	transactionQueueing                   // MULTI was received
	transactionAborted                    // a command was refused, so EXEC runs none
	transactionExecuting                  // the replies are elements of the reply to EXEC
)

var errTransactionAborted = codedError("EXECABORT the transaction was discarded because one of its commands was refused")

func (t *transaction) isOpen() bool {
	return t.state == transactionQueueing || t.state == transactionAborted
}

// abortIfOpen follows any error. It frees the queue.
func (t *transaction) abortIfOpen() {
	if t.isOpen() {
		*t = transaction{state: transactionAborted}
	}
}

func (c *connection) runMulti([][]byte) error {
	c.transaction.state = transactionQueueing
	c.reply.writeOK()
	return nil
}

// queueRequest adds next, whose command has flags, to the open transaction.
func (c *connection) queueRequest(next request, flags commandFlags) error {
	open, stage := &c.transaction, stagingFunctions[string(next.arguments[0])]
	for index := 0; index < len(next.arguments) && open.state != transactionAborted; index++ {
		open.byteCount += len(next.arguments[index]) + argumentOverheadBytes
	}
	if stage == nil && open.state != transactionAborted {
		open.reserveBytes += len(next.arguments) * argumentReserveBytes
	}
	if err := c.reserveCommand(0, next.arguments); err != nil {
		return err
	}
	switch limit := c.server.budget.getRequestLimits().maxCommandBytes; {
	case stage == nil && flags&flagRead == 0:
		return fmt.Errorf("%s is not allowed in MULTI", next.arguments[0])
	case open.state == transactionAborted:
	case open.byteCount > limit:
		return fmt.Errorf("%w: the transaction exceeds the limit of %d bytes", ringkv.ErrTooLarge, limit)
	case stage != nil && len(open.trailingReads) > 0:
		return errors.New("a read between two writes is not allowed in MULTI: move it before the first or after the last, or " + plainPipelineAdvice)
	case stage != nil:
		if err := stage(&open.writes, next.arguments[1:]); err != nil {
			return err
		}
	case len(open.writes.replies) == 0:
		open.leadingReads = append(open.leadingReads, cloneRequest(next))
	default:
		open.trailingReads = append(open.trailingReads, cloneRequest(next))
	}
	c.reply.writeStatus("QUEUED")
	return nil
}

func cloneRequest(original request) request {
	cloned := request{arguments: make([][]byte, len(original.arguments))}
	for index, argument := range original.arguments {
		cloned.arguments[index] = bytes.Clone(argument)
	}
	return cloned
}

func (c *connection) runDiscard([][]byte) error {
	if !c.transaction.isOpen() {
		return errors.New("DISCARD without MULTI")
	}
	c.transaction = transaction{}
	c.reply.writeOK()
	return nil
}

func (c *connection) runExec([][]byte) error {
	finished := c.transaction
	c.transaction = transaction{}
	readCount, writeCount := len(finished.leadingReads)+len(finished.trailingReads), len(finished.writes.replies)
	switch {
	case finished.state == transactionNone:
		return errors.New("EXEC without MULTI")
	case finished.state == transactionAborted:
		return errTransactionAborted
	case readCount == 0 && writeCount > 0:
		// Pipelined transactions that only write run concurrently. A failure replaces the whole reply.
		return c.startCommit(&finished.writes, true)
	}
	// No invalidation fits inside the reply, so all that it shows is decided before it starts.
	c.finishPendingReplies()
	if keys, _ := listReadKeys(slices.Concat(finished.leadingReads, finished.trailingReads)); len(keys) > maxScratchItems {
		byteCount, err := c.reserveWideTransaction(keys, writeCount > 0)
		if err != nil {
			return err
		}
		defer c.releaseLoad(byteCount)
	}
	defer c.releaseReply()
	leading, commit, trailing, commitError := c.runTransaction(&finished)
	c.logIfDenied(commitError)
	if err := c.reserveReply(leading.byteCount + trailing.byteCount); err != nil {
		// The commit may have deleted the values of leading, which cannot be read again.
		trailing = snapshot{err: err}
	}
	c.outputInvalidations(slices.Concat(leading.keys, trailing.keys)...)

	c.transaction.state = transactionExecuting
	c.output.writeArray(readCount + writeCount)
	c.executeReads(finished.leadingReads, leading)
	for _, reply := range finished.writes.replies {
		if commitError != nil {
			c.output.writeError(commitError)
		} else {
			reply.writeTo(&c.output, commit)
		}
		c.flushFullOutput()
	}
	c.executeReads(finished.trailingReads, trailing)
	c.transaction = transaction{}
	return nil
}

// reserveWideTransaction reserves the memory for reading keys, until releaseReply and a releaseLoad of loadBytes.
func (c *connection) reserveWideTransaction(keys []string, hasWrites bool) (loadBytes int64, err error) {
	loadBytes, err = c.countLoadBytes(keys, readKeyBytes+snapshotKeyBytes)
	// A cached read has the same limit on its width, but needs no memory for a load beside the watched prefixes.
	if !hasWrites && loadBytes <= c.server.budget.replies.maxBytes {
		if isCached, err := c.reserveCachedRead(keys, cachedSnapshotKeyBytes); isCached || err != nil {
			return 0, err
		}
	}
	if err != nil {
		return 0, err
	}
	if !hasWrites {
		if isReserved, err := c.reserveAfterFirstPart(keys, loadBytes); isReserved || err != nil {
			return 0, err
		}
	}
	return loadBytes, c.reserveLoad(loadBytes)
}

// reserveAfterFirstPart calls loadFirstPart, and reserves keys as a cached read if no further load follows.
func (c *connection) reserveAfterFirstPart(keys []string, loadBytes int64) (isReserved bool, _ error) {
	hasLoaded, loadError := c.loadFirstPart(keys, loadBytes)
	switch {
	case hasLoaded:
		return c.reserveCachedRead(keys, cachedSnapshotKeyBytes)
	case loadError == nil || errors.Is(loadError, ringkv.ErrOverloaded):
		return false, loadError
	}
	// The transaction's reads of cached keys still succeed.
	if err := c.reserveCachedItems(int64(len(keys) * cachedSnapshotKeyBytes)); err != nil {
		return false, err
	}
	c.transaction.loadError = loadError
	return true, nil
}

// runTransaction runs the three parts of finished, and outputs nothing. It commits only after the leading reads have succeeded.
func (c *connection) runTransaction(finished *transaction) (leading snapshot, commit *ringkv.Future, trailing snapshot, commitError error) {
	writes := &finished.writes
	if writer, err := c.getWriter(writes.keys...); err == nil && writer == c.server.writer && len(writes.keys) > 0 {
		readKeys, _ := listReadKeys(slices.Concat(finished.leadingReads, finished.trailingReads))
		leading.err = c.lockKeys(writes.keys, readKeys)
		defer c.unlockKeys()
	}
	if leading.err == nil {
		leading = c.takeSnapshot(finished.leadingReads)
	}
	if leading.err != nil {
		if len(writes.keys) > 0 {
			leading.items = nil // No reply may show a value whose deletion was not committed.
		}
		return leading, nil, leading, leading.err
	}
	if commit, commitError = c.runCommit(writes); commitError == nil {
		if leading.err = leading.checkDeletedKeys(writes, commit); leading.err != nil {
			leading.items = nil
		}
	}
	return leading, commit, c.takeSnapshot(finished.trailingReads), commitError
}

// checkDeletedKeys returns an error if a DEL of commit contradicts s. No lock
// excludes an expiry, another process, or an earlier write whose outcome was unknown.
func (s *snapshot) checkDeletedKeys(writes *stagedWrites, commit *ringkv.Future) error {
	for _, reply := range writes.replies {
		for _, key := range reply.storedKeys {
			if item, isRead := s.items[key]; isRead && item.Found != commit.WasKeyFound(key) {
				return fmt.Errorf("%w: the key %.64q changed between the transaction's read and its commit, which is saved", ringkv.ErrOutcomeUnknown, key)
			}
		}
	}
	return nil
}

func (c *connection) executeReads(reads []request, source snapshot) {
	c.transaction.snapshot = source
	for _, read := range reads {
		c.executeRequest(read)
	}
	c.finishPendingReplies()
}

// listReadKeys returns the keys of reads, and those that need a TTL as the keys of ttls.
func listReadKeys(reads []request) (keys []string, ttls map[string]time.Duration) {
	ttls = map[string]time.Duration{}
	for _, read := range reads {
		arguments := read.arguments[1:]
		keys = slices.Grow(keys, len(arguments))
		for _, key := range arguments[:min(commands[string(read.arguments[0])].keyCount, len(arguments))] {
			keys = append(keys, borrowKey(key))
			if commands[string(read.arguments[0])].flags&flagTTL != 0 {
				ttls[string(key)] = 0
			}
		}
	}
	return keys, ttls
}

// takeSnapshot reads the keys of reads, and keeps a reservation for their values. The caller must call releaseReply.
func (c *connection) takeSnapshot(reads []request) snapshot {
	keys, ttls := listReadKeys(reads)
	items, err := c.loadItems(keys, ttls)
	if err != nil {
		// Only the reads that need the cluster fail.
		items = slices.DeleteFunc(c.server.cache.view.AppendItems(nil, keys...), func(item ringkv.Item) bool { return item.Lag == ringkv.UnwatchedLag })
	}
	if err := c.reserveReply(countReplyBytes(items, formatValues)); err != nil {
		return snapshot{err: err}
	}
	taken := snapshot{keys: keys, ttls: ttls, items: make(map[string]*ringkv.Item, len(items)), byteCount: countReplyBytes(items, formatValues), err: err}
	for index := range items {
		taken.items[items[index].Key] = &items[index]
	}
	return taken
}

func (c *connection) loadItems(keys []string, ttls map[string]time.Duration) ([]ringkv.Item, error) {
	items, isComplete := c.server.cache.appendCachedItems(nil, keys)
	if !isComplete {
		c.prepareToBlock()
		err := c.transaction.loadError
		if err == nil {
			err = c.loadKeys(keys)
		}
		if err != nil {
			c.trackKeys(keys)
			return nil, err
		}
	}
	return c.readItems(items[:0], keys, formatValues, ttls)
}

// outputFromSnapshot answers a read of connection.keys in a transaction.
func (c *connection) outputFromSnapshot(format readFormat) error {
	source := &c.transaction.snapshot
	if slices.ContainsFunc(c.keys, func(key string) bool { return source.items[key] == nil }) {
		return source.err
	}
	c.finishPendingReplies()
	writeIndexedItems(&c.output, len(c.keys), func(index int) *ringkv.Item { return source.items[c.keys[index]] }, format, c.flushFullOutput)
	return nil
}

// outputTTLFromSnapshot answers TTL or PTTL in a transaction.
func (c *connection) outputTTLFromSnapshot(unit time.Duration) error {
	source := &c.transaction.snapshot
	if source.err == nil {
		c.finishPendingReplies()
		c.output.writeInteger(convertTTL(*source.items[c.keys[0]], source.ttls[c.keys[0]], unit))
	}
	return source.err
}
