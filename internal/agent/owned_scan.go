package agent

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/writer/listing"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	// maxOwnedCursors bounds the unfinished scans of RKV.OWNED. The least recently used one is dropped.
	maxOwnedCursors = 64
	// maxOwnedScans is the number of slots in server.ownedScans.
	maxOwnedScans = 4
)

var errInvalidOwnedCursor = errors.New("invalid cursor: it was used, has expired, or belongs to another MATCH pattern, writer or credential")

// scanSource identifies what a cursor lists: the keys under prefix that writer owns.
type scanSource struct {
	prefix string
	writer *ringkv.Writer
	// keyPrefixes has the prefixes of the client's credential, to which the scan of a writer's keys is restricted.
	keyPrefixes string
}

// ownedCursor is an unfinished Writer.Scan. Its ID is good for one command, on any connection.
type ownedCursor struct {
	id     uint64
	source scanSource
	next   func() (ringkv.Item, error, bool)
	cancel context.CancelFunc
	stop   func()
	// window follows the scan's own, and so estimates the values that the scan holds.
	window listing.ScanWindow
	// err is the error that ended the scan after the keys of the last reply.
	err error
}

func (s *server) newOwnedCursor(source scanSource, caller *security.Identity) *ownedCursor {
	ctx, cancel := context.WithCancel(client.WithStallTimeout(context.Background(), s.config.WriteTimeout))
	next, stop := iter.Pull2(client.GetTarget(source.writer).ScanUnconfirmed(ctx, source.prefix, caller))
	return &ownedCursor{source: source, next: next, cancel: cancel, stop: stop}
}

func (c *ownedCursor) close() {
	c.cancel()
	c.stop()
}

// ownedCursorTable holds the cursors between commands, oldest first.
type ownedCursorTable struct {
	mutex   sync.Mutex
	cursors []*ownedCursor
}

// putCursor stores idle under a new ID, which it returns. IDs are random so that one from
// before a restart is invalid, and below 2^53 for clients that hold them as floats.
// It drops the oldest cursors with values while the values of all exceed maxValueBytes.
func (t *ownedCursorTable) putCursor(idle *ownedCursor, maxValueBytes int64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	excessBytes := idle.window.EstimateBytes() - maxValueBytes
	for _, other := range t.cursors {
		excessBytes += other.window.EstimateBytes()
	}
	isFull := len(t.cursors) == maxOwnedCursors
	t.cursors = slices.DeleteFunc(t.cursors, func(other *ownedCursor) bool {
		isDropped := isFull || excessBytes > 0 && other.window.EstimateBytes() > 0
		if isDropped {
			other.close()
			isFull, excessBytes = false, excessBytes-other.window.EstimateBytes()
		}
		return isDropped
	})
	idle.id = 1 + rand.Uint64N(1<<53-1)
	t.cursors = append(t.cursors, idle)
	return idle.id
}

func (t *ownedCursorTable) takeCursor(id uint64, source scanSource) (*ownedCursor, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.cursors, func(idle *ownedCursor) bool { return idle.id == id && idle.source == source })
	if index < 0 {
		return nil, errInvalidOwnedCursor
	}
	taken := t.cursors[index]
	t.cursors = slices.Delete(t.cursors, index, index+1)
	return taken, nil
}

func (t *ownedCursorTable) closeAll() {
	for _, idle := range t.cursors {
		idle.close()
	}
}

// scanLimiter bounds the concurrent RKV.OWNED commands of the shared writer. They divide one event loop, so many at once would all time out.
type scanLimiter struct {
	slots chan struct{}
	// releaseCount counts the commands that have left a slot without an error.
	releaseCount atomic.Int64
}

// acquireSlot returns false when ctx ends, or after a stallTimeout in which no command succeeded. The caller
// then runs without one, since the commands in the slots may wait for a range that it does not need.
func (l *scanLimiter) acquireSlot(ctx context.Context, stallTimeout time.Duration) bool {
	ctx, cancel := newProgressContext(ctx, &l.releaseCount, stallTimeout)
	defer cancel()
	select {
	case l.slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *scanLimiter) releaseSlot(hasSucceeded bool) {
	if hasSucceeded {
		l.releaseCount.Add(1)
	}
	<-l.slots
}

// runInSlot calls scan, in a slot unless acquireSlot fails. Only a scan that reports success restarts the timeout of the waiting ones.
func (l *scanLimiter) runInSlot(ctx context.Context, stallTimeout time.Duration, scan func() (hasSucceeded bool)) {
	hasSlot := l.acquireSlot(ctx, stallTimeout)
	if hasSucceeded := scan(); hasSlot {
		l.releaseSlot(hasSucceeded)
	}
}

// runScanOwned implements RKV.OWNED, which is SCAN over the keys that the connection's writer owns. It acquires them.
// Its reply has no values to replace the client's state, so a lost or blocked key stays so.
func (c *connection) runScanOwned(arguments [][]byte) error {
	writer, err := c.getWriter()
	if err != nil {
		return err
	}
	options, err := parseScanOptions(arguments)
	if err == nil {
		err = c.waitBeforeAcquiringScan()
	}
	if err != nil {
		return err
	}
	var (
		scan    *ownedCursor
		keys    []string
		hasMore bool
		nextID  uint64
	)
	source, identity, config := scanSource{prefix: options.prefix, writer: writer}, c.access.identity, &c.server.config
	if identity != nil && !identity.CanWriteKey("") {
		source.keyPrefixes = fmt.Sprintf("%q", identity.KeyPrefixes)
	}
	// The cursor leaves the table, which could drop it during the wait for a slot.
	if options.cursorID == 0 {
		scan = c.server.newOwnedCursor(source, identity)
	} else if scan, err = c.server.ownedCursors.takeCursor(options.cursorID, source); err != nil {
		return err
	}
	defer context.AfterFunc(c.ctx, scan.cancel)()
	readKeys := func() (hasSucceeded bool) {
		keys, hasMore, err = scan.readKeys(options)
		return err == nil && scan.err == nil
	}
	c.stream.RunBlockingCall(func() {
		if config.WriterName == "" {
			readKeys()
		} else {
			c.server.ownedScans.runInSlot(c.ctx, config.WriteTimeout/2, readKeys)
		}
	})
	if hasMore {
		nextID = c.server.ownedCursors.putCursor(scan, config.MaxBytes/2)
	} else {
		scan.close()
	}
	c.reader.writeScanReply(nextID, keys)
	return err
}

// readKeys examines options.count keys, and returns those that match. An error after some of those is
// left to the next call, so that an unavailable range holds up only its own keys.
func (c *ownedCursor) readKeys(options scanOptions) (keys []string, hasMore bool, err error) {
	if options.isOtherType || c.err != nil {
		return nil, false, c.err
	}
	for range options.count {
		item, err, isValid := c.next()
		if err != nil && len(keys) > 0 {
			c.err = err
			break
		} else if !isValid || err != nil {
			return keys, false, err
		}
		if c.window.RecordValue(len(item.Value)); matchPattern(item.Key, options.pattern) {
			keys = append(keys, item.Key)
		}
	}
	return keys, true, nil
}

// newProgressContext returns a context that ends after a period of timeout without a change of counter.
func newProgressContext(parent context.Context, counter *atomic.Int64, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	count := counter.Load()
	go runPeriodically(ctx, timeout, func() {
		previousCount := count
		if count = counter.Load(); count == previousCount {
			cancel()
		}
	})
	return ctx, cancel
}
