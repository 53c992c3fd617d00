package standby

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const (
	// maxMergedBatches bounds the cuts that a follower which is behind applies as one.
	maxMergedBatches = 64
	// maxPrefetchedBytes bounds the files that are read ahead. A larger batch is read as it is scanned.
	maxPrefetchedBytes = 256 << 20
	// A page ends with the slot in which it reaches targetPageBytes, or within a slot at maxPageBytes. An entry counts entryOverheadBytes beside its key and value.
	targetPageBytes, maxPageBytes, entryOverheadBytes = 16 << 20, 128 << 20, 1 << 10
)

var allKeys = archive.Selection{Interval: archive.GetPartition(0, 1)}

// result is an element of a stage of a stream. An error is the last.
type result[T any] struct {
	value T
	err   error
}

// foundBatch holds prefetchedBytes of stream.prefetchBudget until it is read.
type foundBatch struct {
	*archive.Batch
	prefetchedBytes int64
}

// stream implements follower.Stream. One goroutine finds the cuts, and another reads their pages, so that neither waits for the bucket's latency in turn with the writes.
type stream struct {
	ctx             context.Context
	cancel          context.CancelFunc
	loop            *transport.Loop
	startedSequence uint64
	prefetchBudget  *semaphore.Weighted
	batches         chan result[foundBatch]
	pages           chan result[*follower.Page]
}

// openStream reads source, or ends at once if that is nil. Unless follows, the stream ends at the newest cut, or before a recovery.
func openStream(ctx context.Context, loop *transport.Loop, source *archive.Archive, progress wire.StandbyProgress, follows bool, onRecovery func(error)) *stream {
	s := &stream{
		loop: loop, startedSequence: progress.StartedSequence, prefetchBudget: semaphore.NewWeighted(maxPrefetchedBytes),
		batches: make(chan result[foundBatch], maxMergedBatches), pages: make(chan result[*follower.Page]),
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	config := archive.ChangesConfig{
		After: progress.Cursor, Follows: follows, Incarnation: progress.AcceptedIncarnation, ReadClock: loop.Now, Selection: allKeys,
	}
	go func() {
		err := s.findBatches(source, config)
		if !follows && errors.Is(err, archive.ErrRecovered) {
			onRecovery(err)
			err = io.EOF
		}
		sendResult(s.ctx, s.batches, foundBatch{}, err)
	}()
	go func() { sendResult(s.ctx, s.pages, nil, s.readBatches()) }()
	return s
}

func sendResult[T any](ctx context.Context, results chan<- result[T], value T, err error) {
	select {
	case results <- result[T]{value, err}:
	case <-ctx.Done():
	}
}

func receiveResult[T any](ctx context.Context, results <-chan result[T]) (value T, err error) {
	select {
	case received := <-results:
		return received.value, received.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// ReadPage implements follower.Stream.
func (s *stream) ReadPage(done func(*follower.Page, error)) {
	go func() {
		page, err := receiveResult(s.ctx, s.pages)
		s.loop.Post(func() { done(page, err) })
	}()
}

// Close implements follower.Stream.
func (s *stream) Close() { s.cancel() }

// findBatches returns io.EOF after the last one.
func (s *stream) findBatches(source *archive.Archive, config archive.ChangesConfig) error {
	if source == nil {
		return io.EOF
	}
	isMerging := true
	for batch, err := range source.ReadChanges(s.ctx, config) {
		if err != nil {
			return err
		}
		if sendResult(s.ctx, s.batches, s.prefetchBatch(batch, isMerging), nil); s.ctx.Err() != nil {
			return s.ctx.Err()
		}
		isMerging = batch.GetCut().Sequence < s.startedSequence
	}
	return io.EOF
}

// prefetchBatch waits for the budget, unless isMerging: readBatches may then be holding that while it waits for batch.
func (s *stream) prefetchBatch(batch *archive.Batch, isMerging bool) foundBatch {
	byteCount := batch.GetBytes()
	canWait := !isMerging && byteCount <= maxPrefetchedBytes
	if !s.prefetchBudget.TryAcquire(byteCount) && (!canWait || s.prefetchBudget.Acquire(s.ctx, byteCount) != nil) {
		return foundBatch{Batch: batch}
	}
	batch.Prefetch(s.ctx)
	return foundBatch{batch, byteCount}
}

// readBatches merges the batches that are waiting, and at least those up to the cut s.startedSequence. It returns why it has ended.
func (s *stream) readBatches() (err error) {
	for err == nil {
		var merged *archive.Batch
		var observations []follower.Observation
		var prefetchedBytes int64
		for count := 0; merged == nil || merged.GetCut().Sequence < s.startedSequence || !merged.IsSnapshot && len(s.batches) > 0 && count < maxMergedBatches; count++ {
			var next foundBatch
			if next, err = receiveResult(s.ctx, s.batches); err != nil {
				break
			}
			merged, observations = merged.Append(next.Batch), append(observations, follower.Observation(next.Observation))
			prefetchedBytes += next.prefetchedBytes
		}
		if merged != nil && merged.GetCut().Sequence >= s.startedSequence {
			if readError := s.readPages(merged, observations); readError != nil {
				return fmt.Errorf("read cut %d: %w", merged.GetCut().Sequence, readError)
			}
		}
		s.prefetchBudget.Release(prefetchedBytes)
	}
	return err
}

func (s *stream) readPages(batch *archive.Batch, observations []follower.Observation) error {
	archived, writers := batch.GetCut(), batch.GetWriters()
	cut := &follower.Cut{
		Sequence: archived.Sequence, LastWriterEpoch: archived.LastWriterEpoch, FirstGeneration: archived.FirstGeneration,
		Adoptions: writers.Adoptions, RetiredNames: writers.RetiredNames,
	}
	page := &follower.Page{Cut: cut, StartCursor: batch.GetStartCursor(), Observations: observations}
	pageBytes, lastKey := 0, ""
	for entry, err := range batch.Scan(s.ctx) {
		if err != nil {
			return err
		}
		if pageBytes >= maxPageBytes || pageBytes >= targetPageBytes && ring.HashKey(entry.Key) != ring.HashKey(lastKey) {
			sendResult(s.ctx, s.pages, page, nil)
			page, pageBytes = &follower.Page{Cut: cut, StartCursor: batch.GetCursorAfter(lastKey)}, 0
		}
		page.Entries = append(page.Entries, convertEntry(&entry))
		pageBytes, lastKey = pageBytes+entryOverheadBytes+len(entry.Key)+len(entry.Value), entry.Key
	}
	page.EndCursor = batch.GetCursor()
	sendResult(s.ctx, s.pages, page, nil)
	return s.ctx.Err()
}

// convertEntry makes an ephemeral key absent, since its writer does not run in the standby.
func convertEntry(archived *archive.Entry) follower.Entry {
	if archived.IsEphemeral {
		return follower.Entry{Key: archived.Key}
	}
	entry := follower.Entry{Key: archived.Key, Owner: archived.Owner}
	if !archived.IsDeleted {
		entry.TTL = archived.TTL
		if entry.Value, entry.IsCompressed = record.CompressValue(archived.Value); entry.Value == nil {
			entry.Value = []byte{}
		}
	}
	return entry
}
