package worker

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// A share has a lane for each laneBytes of the previous one. That size takes one core about 15 ms to compress,
	// while a cut of a few changes stays one object.
	laneBytes    = 4 << 20
	maxLaneCount = 8
	// A lane divides one step of a copy into that many files, so that it reads while it uploads.
	filesPerStep = 4
	// maxArchivedKeys limits one page of the archive in a resync.
	maxArchivedKeys = 4096
)

// writtenShare is the files of one share, in order.
type writtenShare struct {
	files   []archive.File
	writers []*archive.FileWriter
	// skipped has the slots that stay stale.
	skipped cut.Spans
}

// discard deletes the files, which no manifest may list. It gives up after lease, and thinning then deletes them.
func (s writtenShare) discard(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lease)
	defer cancel()
	for _, writer := range s.writers {
		writer.Discard(ctx)
	}
}

// writeShare stores the changes of the share with index.
func (w *Worker) writeShare(ctx context.Context, assigned *assignment, index int) (written writtenShare, err error) {
	copyBytes, expectedBytes := cmp.Or(assigned.CopyBytes, math.MaxInt64), w.lastShareBytes.Load()
	isCopying := len(assigned.Plan.GetStaleSlots()) > 0
	if isCopying {
		expectedBytes = max(expectedBytes, copyBytes)
	}
	laneCount := int(min(int64(runtime.GOMAXPROCS(0)), maxLaneCount, 1+expectedBytes/laneBytes))
	if _, err = runOnLoop(ctx, w.cluster, func(done func(struct{}, error)) func() {
		w.cluster.prepareCoordinator(&w.cluster.reader, assigned.RequestTimeout)
		done(struct{}{}, nil)
		return func() {}
	}); err != nil {
		return written, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	openBase := sync.OnceValues(func() (*archive.State, error) { return w.archive.OpenPartialState(groupContext, assigned.BaseSequence) })
	lanes := make([]lane, laneCount)
	for laneIndex := range lanes {
		lanes[laneIndex] = lane{
			worker: w, interval: archive.GetPartition(index*laneCount+laneIndex, len(assigned.Workers)*laneCount),
			output: w.archive.NewWriterFor(assigned.getDestination()), openBase: openBase, plan: assigned.Plan, copyBytes: copyBytes / int64(laneCount),
		}
		if isCopying {
			lanes[laneIndex].output.LimitFileBytes(max(minCopyBytes, expectedBytes/int64(laneCount)/filesPerStep))
		}
		written.writers = append(written.writers, lanes[laneIndex].output)
		group.Go(func() error { return lanes[laneIndex].run(groupContext) })
	}
	if err = group.Wait(); err != nil {
		written.discard(ctx)
		return writtenShare{}, err
	}
	var valueBytes int64
	for laneIndex := range lanes {
		written.files, valueBytes = append(written.files, lanes[laneIndex].files...), valueBytes+lanes[laneIndex].valueBytes
		written.skipped = written.skipped.Union(lanes[laneIndex].skipped...)
	}
	w.lastShareBytes.Store(valueBytes)
	w.stats.addFiles(written.files)
	return written, nil
}

// lane writes one interval of a share on one goroutine. It implements cut.Consumer, whose calls on the loop only queue a task.
type lane struct {
	worker    *Worker
	interval  wire.ScanInterval
	output    *archive.FileWriter
	openBase  func() (*archive.State, error)
	plan      cut.Plan
	copyBytes int64
	// tasks holds the reader's one open call, and its end.
	tasks chan func(context.Context) error

	// base is nil until a resync needs it.
	base       *baseCursor
	files      []archive.File
	skipped    cut.Spans
	valueBytes int64
}

func (l *lane) run(ctx context.Context) (err error) {
	c, isEnded := l.worker.cluster, false
	l.tasks = make(chan func(context.Context) error, 2)
	var cancelRead func()
	c.loop.Call(func() {
		cancelRead = c.reader.ReadDifference(l.plan, l.interval, l.copyBytes, l, func(skipped cut.Spans, err error) {
			l.tasks <- func(context.Context) error { l.skipped, isEnded = skipped, true; return err }
		})
	})
	defer c.loop.Call(cancelRead)
	defer func() { l.base.close() }()
	for !isEnded && err == nil {
		select {
		case task := <-l.tasks:
			err = task(ctx)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	if err == nil {
		l.files, err = l.output.Close(ctx)
	}
	return err
}

// WriteChanges implements cut.Consumer. The reader goes on while the lane compresses records.
func (l *lane) WriteChanges(page cut.Page, done func()) {
	l.tasks <- func(ctx context.Context) error {
		l.worker.cluster.loop.Post(done)
		for index := range page.Records {
			if strings.HasPrefix(page.Records[index].Key, archive.ReservedPrefix) {
				continue
			}
			entry, err := l.convertRecord(&page, index)
			if err == nil {
				err = l.output.Add(ctx, entry)
			}
			if err != nil {
				return err
			}
			l.valueBytes += int64(len(entry.Key) + len(entry.Value))
		}
		return nil
	}
}

func (l *lane) convertRecord(page *cut.Page, index int) (entry archive.Entry, err error) {
	changed := &page.Records[index]
	entry = archive.Entry{Key: changed.Key, Version: changed.Version, Owner: changed.Owner, Lineage: changed.Lineage, Checksum: changed.Checksum, IsDeleted: !changed.IsLive()}
	if entry.IsDeleted {
		return entry, nil
	}
	if !changed.MatchesValueLength(changed.Value) || !changed.IsIntact(changed.Value) {
		return entry, fmt.Errorf("the value of key %q does not have its checksum %08x", changed.Key, changed.Checksum)
	}
	if entry.Value, err = record.DecompressValue(changed.Header, changed.Value); err != nil {
		// No client can read it either, and failing the round would let one faulty writer stop the archive.
		l.worker.config.Logger.Error("a value that its writer encoded wrongly is archived as absent", "key", changed.Key, "owner", changed.Owner.Name, "error", err)
		entry.IsDeleted, entry.Value = true, nil
		return entry, nil
	}
	entry.IsEphemeral = changed.IsEphemeral
	entry.TTL, entry.TTLDelay = l.plan.GetArchivedTTL(page, index)
	return entry, nil
}

// ListArchived implements cut.Consumer.
func (l *lane) ListArchived(interval wire.ScanInterval, done func(cut.Page)) {
	l.tasks <- func(ctx context.Context) error {
		if l.base == nil || l.base.position != interval.Start {
			state, err := l.openBase()
			if err != nil {
				return fmt.Errorf("open the last cut for a resync: %w", err)
			}
			l.base.close()
			l.base = newBaseCursor(state.Scan(ctx, archive.Selection{Interval: wire.ScanInterval{Start: interval.Start, End: l.interval.End}, OmitsValues: true}), interval.Start)
		}
		page, err := l.base.readPage(interval.End)
		if err != nil {
			return fmt.Errorf("read the last cut for a resync: %w", err)
		}
		l.worker.cluster.loop.Post(func() { done(page) })
		return nil
	}
}

// baseCursor reads the headers of the archive's last cut in pages.
type baseCursor struct {
	// position is the end of the last page.
	position wire.ScanPosition
	next     func() (archive.Entry, error, bool)
	stop     func()
	// unread is the first entry at or after position, if that has been read already.
	unread *archive.Entry
}

func newBaseCursor(entries iter.Seq2[archive.Entry, error], start wire.ScanPosition) *baseCursor {
	cursor := &baseCursor{position: start}
	cursor.next, cursor.stop = iter.Pull2(entries)
	return cursor
}

// close does nothing if c is nil.
func (c *baseCursor) close() {
	if c != nil {
		c.stop()
	}
}

// readPage returns the next page, which ends at end or earlier.
func (c *baseCursor) readPage(end wire.ScanPosition) (cut.Page, error) {
	page := cut.Page{Interval: wire.ScanInterval{Start: c.position, End: end}}
	for {
		if c.unread == nil {
			entry, err, hasEntry := c.next()
			if err != nil {
				return page, err
			}
			if !hasEntry {
				break
			}
			c.unread = &entry
		}
		if position := wire.GetScanPosition(c.unread.Key); position.Compare(end) >= 0 || len(page.Records) == maxArchivedKeys {
			page.Interval.End = slices.MinFunc([]wire.ScanPosition{position, end}, wire.ScanPosition.Compare)
			break
		}
		header := record.Header{Version: c.unread.Version, Owner: c.unread.Owner, Deleted: c.unread.IsDeleted, Checksum: c.unread.Checksum, Expiry: record.Expiry{TTL: c.unread.TTL}}
		page.SetTTLDelay(c.unread.Key, c.unread.TTLDelay)
		page.Records, c.unread = append(page.Records, record.Record{Key: c.unread.Key, Header: header}), nil
	}
	c.position = page.Interval.End
	return page, nil
}
