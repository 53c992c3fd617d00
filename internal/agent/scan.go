package agent

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	defaultScanCount = 10
	maxScanCount     = 10_000
	// maxCursors bounds the unfinished scans. The least recently used one is dropped.
	maxCursors = 64
	// cursorBufferDivisor gives the pages of all cursors together an eighth of Config.MaxBytes.
	cursorBufferDivisor = 8 * maxCursors
	// maxOwnedScans is the number of slots in server.ownedScans.
	maxOwnedScans = 4
)

var errInvalidCursor = errors.New("invalid cursor: it was used, has expired, or belongs to another MATCH pattern, writer or credential")

// scanSource identifies what a cursor lists: the keys under prefix that writer owns, or all of them if it is nil.
type scanSource struct {
	prefix string
	writer *ringkv.Writer
	// keyPrefixes has those of the client's credential, to which the scan of a writer's keys is restricted.
	keyPrefixes string
}

// cursor is an unfinished Client.Scan or Writer.Scan. Its ID is good for one command, on any connection.
type cursor struct {
	id     uint64
	source scanSource
	next   func() (ringkv.Item, error, bool)
	cancel context.CancelFunc
	stop   func()
	// window follows that of a Writer.Scan, and so estimates the values that it holds.
	window writer.ScanWindow
	// err is the error that ended the scan after the keys of the last reply.
	err error
}

func (s *server) newCursor(source scanSource, caller *security.Identity) *cursor {
	ctx, cancel := context.WithCancel(client.WithStallTimeout(context.Background(), s.config.WriteTimeout))
	items := client.GetTarget(s.client).ScanKeys(ctx, source.prefix, int(s.config.MaxBytes/cursorBufferDivisor))
	if source.writer != nil {
		items = client.GetTarget(source.writer).Scan(ctx, source.prefix, caller)
	}
	next, stop := iter.Pull2(items)
	return &cursor{source: source, next: next, cancel: cancel, stop: stop}
}

func (c *cursor) close() {
	c.cancel()
	c.stop()
}

// cursorTable holds the cursors between commands, oldest first.
type cursorTable struct {
	mutex   sync.Mutex
	cursors []*cursor
}

// putCursor stores idle under a new ID, which it returns. IDs are random so that one from
// before a restart is invalid, and below 2^53 for clients that hold them as floats.
// It drops the oldest cursors with values while those of all exceed maxValueBytes.
func (t *cursorTable) putCursor(idle *cursor, maxValueBytes int64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	excessBytes := idle.window.EstimateBytes() - maxValueBytes
	for _, other := range t.cursors {
		excessBytes += other.window.EstimateBytes()
	}
	isFull := len(t.cursors) == maxCursors
	t.cursors = slices.DeleteFunc(t.cursors, func(other *cursor) bool {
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

func (t *cursorTable) takeCursor(id uint64, source scanSource) (*cursor, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.cursors, func(idle *cursor) bool { return idle.id == id && idle.source == source })
	if index < 0 {
		return nil, errInvalidCursor
	}
	taken := t.cursors[index]
	t.cursors = slices.Delete(t.cursors, index, index+1)
	return taken, nil
}

func (t *cursorTable) closeAll() {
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

// scanOptions holds the arguments of SCAN cursor [MATCH pattern] [COUNT count] [TYPE type].
type scanOptions struct {
	cursorID uint64
	pattern  string
	count    int
	// isOtherType is set if TYPE names a type that no key has.
	isOtherType bool
}

func parseScanOptions(arguments [][]byte) (scanOptions, error) {
	options := scanOptions{pattern: "*", count: defaultScanCount}
	var err error
	if options.cursorID, err = strconv.ParseUint(string(arguments[0]), 10, 64); err != nil {
		return options, errInvalidCursor
	}
	for arguments = arguments[1:]; len(arguments) >= 2; arguments = arguments[2:] {
		switch option, value := parseKeyword(arguments[0]), string(arguments[1]); option {
		case "MATCH":
			options.pattern = value
		case "COUNT":
			if options.count, err = strconv.Atoi(value); err != nil || options.count < 1 {
				return options, fmt.Errorf("%w: COUNT is %.32q, expected a positive integer", errSyntax, value)
			}
		case "TYPE":
			options.isOtherType = !strings.EqualFold(value, "string")
		default:
			return options, fmt.Errorf("%w: unknown SCAN option %.32q", errSyntax, option)
		}
	}
	if len(arguments) > 0 {
		return options, fmt.Errorf("%w: SCAN option %.32q has no value", errSyntax, arguments[0])
	}
	return options, nil
}

// runScan reads the cluster, not the view, and watches nothing.
func (c *connection) runScan(arguments [][]byte) error { return c.scanKeys(arguments, nil) }

// runScanOwned is SCAN over the keys that the connection's writer owns, which it acquires.
func (c *connection) runScanOwned(arguments [][]byte) error {
	writer, err := c.getWriter()
	if err == nil {
		err = c.waitBeforeAcquiringScan()
	}
	if err != nil {
		return err
	}
	return c.scanKeys(arguments, writer)
}

func (c *connection) scanKeys(arguments [][]byte, writer *ringkv.Writer) error {
	options, err := parseScanOptions(arguments)
	if err != nil {
		return err
	}
	prefix, err := findLiteralPrefix(options.pattern)
	if err != nil {
		return err
	}
	var scan *cursor
	source := scanSource{prefix: prefix, writer: writer}
	if writer != nil && c.access.identity != nil && !c.access.identity.CanWriteKey("") {
		source.keyPrefixes = fmt.Sprintf("%q", c.access.identity.KeyPrefixes)
	}
	if options.cursorID == 0 {
		scan = c.server.newCursor(source, c.access.identity)
	} else if scan, err = c.server.cursors.takeCursor(options.cursorID, source); err != nil {
		return err
	}
	var hasSucceeded bool
	// The cursor has left the table, which could drop it during this wait.
	if limiter := &c.server.ownedScans; writer != nil && c.server.config.WriterName != "" {
		var hasSlot bool
		if c.stream.RunBlockingCall(func() { hasSlot = limiter.acquireSlot(c.ctx, c.server.config.WriteTimeout/2) }); hasSlot {
			defer func() { limiter.releaseSlot(hasSucceeded) }()
		}
	}
	defer context.AfterFunc(c.ctx, scan.cancel)()
	var (
		keys    []string
		hasMore bool
	)
	c.stream.RunBlockingCall(func() { keys, hasMore, err = scan.readKeys(options) })
	hasSucceeded = err == nil && scan.err == nil
	// A cursor's page may be older than this connection's last reply, which the view is not.
	keys = slices.DeleteFunc(keys, func(key string) bool {
		item, isWatched := c.server.view.Get(key)
		return isWatched && !item.Found
	})
	var nextID uint64
	if hasMore {
		nextID = c.server.cursors.putCursor(scan, c.server.config.MaxBytes/2)
	} else {
		scan.close()
	}
	if err != nil {
		return err
	}
	c.reply.WriteArray(2)
	c.reply.WriteString(strconv.FormatUint(nextID, 10))
	c.reply.WriteArray(len(keys))
	for _, key := range keys {
		c.reply.WriteString(key)
	}
	return nil
}

// readKeys examines options.count keys, and returns those that match. An error after some of those is
// left to the next call, so that an unavailable range holds up only its own keys.
func (c *cursor) readKeys(options scanOptions) (keys []string, hasMore bool, err error) {
	if options.isOtherType || c.err != nil {
		return nil, false, c.err
	}
	for range min(options.count, maxScanCount) {
		item, err, isValid := c.next()
		if err != nil && len(keys) > 0 {
			c.err = err
			break
		} else if !isValid || err != nil {
			return keys, false, err
		}
		if c.source.writer != nil {
			c.window.RecordValue(len(item.Value))
		}
		if matchPattern(item.Key, options.pattern) {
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
