package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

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
	// A page ends with the slot in which it reaches targetPageBytes, or within a slot at maxPageBytes, where the slot's small tags move to the next page.
	// An entry counts entryOverheadBytes beside its key and value.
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
	ctx    context.Context
	cancel context.CancelFunc
	loop   *transport.Loop
	// startedSequence is the newest cut, which may be a step of a resync, of which the standby may have records.
	startedSequence uint64
	// requiredSequence is the cut that the standby needs to reach next, or zero before its first copy. It belongs to readBatches.
	requiredSequence uint64
	// appliedSequence is the cut that the standby has after the pages so far, or zero within a cut. appliedCursor follows it. Both belong to readBatches.
	appliedSequence uint64
	appliedCursor   string
	prefetchBudget  *semaphore.Weighted
	batches         chan result[foundBatch]
	pages           chan result[*follower.Page]
}

// openStream reads source, or ends at once if that is nil. Unless follows, the stream ends at the newest cut, or before a recovery, with the pages of restartTTLs.
func openStream(ctx context.Context, loop *transport.Loop, source *archive.Archive, progress wire.StandbyProgress, follows bool, logger *slog.Logger) *stream {
	s := &stream{
		loop: loop, startedSequence: getStartedSequence(source, progress), prefetchBudget: semaphore.NewWeighted(maxPrefetchedBytes),
		batches: make(chan result[foundBatch], maxMergedBatches), pages: make(chan result[*follower.Page]),
	}
	if progress.Cursor != "" {
		s.requiredSequence = max(progress.AppliedSequence+1, progress.StartedSequence)
	}
	if progress.IsAtCut() {
		s.appliedSequence, s.appliedCursor = progress.AppliedSequence, progress.Cursor
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	config := archive.ChangesConfig{
		After: progress.Cursor, Follows: follows, Incarnation: progress.AcceptedIncarnation, ReadClock: loop.Now, Selection: allKeys, YieldsSteps: true,
	}
	go func() {
		err := s.findBatches(source, config)
		if !follows && errors.Is(err, archive.ErrRecovered) {
			logger.Warn("the promotion omits the cuts after a recovery of the primary", "cause", err)
			err = follower.ErrEndOfStream
		}
		sendResult(s.ctx, s.batches, foundBatch{}, err)
	}()
	go func() {
		err := s.explainDamage(source, s.readBatches())
		if errors.Is(err, follower.ErrEndOfStream) && source != nil && s.appliedSequence > 0 {
			err = cmp.Or(s.restartTTLs(source, logger), err)
		}
		sendResult(s.ctx, s.pages, nil, err)
	}()
	return s
}

// getStartedSequence prefers the cut of the cursor, since progress.StartedSequence names the end of a resync from its first step on.
func getStartedSequence(source *archive.Archive, progress wire.StandbyProgress) uint64 {
	if source != nil {
		// ReadChanges reports an invalid cursor.
		if sequence, err := source.GetStartedSequence(progress.Cursor, allKeys); err == nil && sequence > 0 {
			return min(sequence, progress.StartedSequence)
		}
	}
	return progress.StartedSequence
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
		page, err := s.receivePage()
		s.loop.Post(func() { done(page, err) })
	}()
}

// receivePage skips the nil pages of waitForSavedPages.
func (s *stream) receivePage() (page *follower.Page, err error) {
	for page == nil && err == nil {
		page, err = receiveResult(s.ctx, s.pages)
	}
	return page, err
}

// waitForSavedPages returns once the follower asks for a further page, before which it saves the last one and its progress.
func (s *stream) waitForSavedPages() error {
	sendResult(s.ctx, s.pages, nil, nil)
	return s.ctx.Err()
}

// Close implements follower.Stream.
func (s *stream) Close() { s.cancel() }

// findBatches returns follower.ErrEndOfStream after the last one.
func (s *stream) findBatches(source *archive.Archive, config archive.ChangesConfig) error {
	if source == nil {
		return follower.ErrEndOfStream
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
	return follower.ErrEndOfStream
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

// readBatches applies the batches that are waiting as few merged ones, of which the first reaches the cut s.startedSequence. It returns why it has ended.
func (s *stream) readBatches() (err error) {
	var waiting []foundBatch
	for mergeLimit := maxMergedBatches; err == nil || len(waiting) > 0; {
		for err == nil && (s.countRequiredBatches(waiting) == 0 || !waiting[0].IsSnapshot && len(s.batches) > 0 && len(waiting) < mergeLimit) {
			var next foundBatch
			if next, err = receiveResult(s.ctx, s.batches); err == nil {
				waiting = append(waiting, next)
			}
		}
		requiredCount := s.countRequiredBatches(waiting)
		if requiredCount == 0 {
			break
		}
		count, readError := countMergeable(s.ctx, waiting, requiredCount, mergeLimit)
		if readError == nil {
			readError = s.readPages(waiting[:count])
		}
		if readError != nil {
			return fmt.Errorf("read cut %d: %w", waiting[count-1].GetCut().Sequence, readError)
		}
		s.requiredSequence = waiting[count-1].GetCut().Sequence + 1
		for _, batch := range waiting[:count] {
			s.prefetchBudget.Release(batch.prefetchedBytes)
		}
		// The limit keeps the scans of merges that are too large in proportion to those that are applied.
		waiting, mergeLimit = slices.Delete(waiting, 0, count), min(2*count, maxMergedBatches)
	}
	return err
}

// explainDamage makes damage final once the workers have given up the chain. Until then it may be an outage of the bucket, or be repaired.
func (s *stream) explainDamage(source *archive.Archive, cause error) error {
	if !errors.Is(cause, archive.ErrDamaged) || s.requiredSequence == 0 {
		return cause
	}
	if isFinal, err := source.HasDamageFrom(s.ctx, s.requiredSequence); err != nil || !isFinal {
		return cause
	}
	return fmt.Errorf("%w: %w", archive.ErrCursorExpired, cause)
}

// countRequiredBatches returns how many of batches it takes to reach the cut s.startedSequence, or zero if they end before it.
func (s *stream) countRequiredBatches(batches []foundBatch) int {
	return 1 + slices.IndexFunc(batches, func(batch foundBatch) bool { return batch.GetCut().Sequence >= s.startedSequence })
}

// readPages gives the steps of a resync as pages of the cut that completes it. So the standby is at no cut until then, and cannot be promoted.
func (s *stream) readPages(batches []foundBatch) error {
	batch := mergeBatches(batches)
	var observations []follower.Observation
	for _, merged := range batches {
		observations = append(observations, follower.Observation(merged.Observation))
	}
	cut := convertCut(batch.CompleteSequence, batch.GetCut(), batch.GetWriters())
	page := &follower.Page{Cut: cut, StartCursor: batch.GetStartCursor(), Observations: observations}
	// previousSlotKey is the last key before the slot of lastKey.
	pageBytes, lastKey, previousSlotKey := 0, "", ""
	for entry, err := range batch.Scan(s.ctx) {
		if err != nil {
			return err
		}
		isNewSlot := ring.HashKey(entry.Key) != ring.HashKey(lastKey)
		if isNewSlot {
			previousSlotKey = lastKey
		}
		if pageBytes >= maxPageBytes || pageBytes >= targetPageBytes && isNewSlot {
			next := &follower.Page{Cut: cut, StartCursor: batch.GetStartCursor()}
			if previousSlotKey != "" {
				next.StartCursor = batch.GetCursorAfter(previousSlotKey)
			}
			if !isNewSlot {
				page.Entries, next.Entries = separateSmallTags(page.Entries, ring.HashKey(lastKey))
			}
			sendResult(s.ctx, s.pages, page, nil)
			page, pageBytes = next, 0
		}
		page.Entries = append(page.Entries, convertEntry(&entry))
		pageBytes, lastKey = pageBytes+getPageBytes(&entry), entry.Key
	}
	if s.appliedSequence = 0; !batch.GetCut().IsIncomplete {
		page.EndCursor = batch.GetCursor()
		s.appliedSequence, s.appliedCursor = cut.Sequence, page.EndCursor
	}
	sendResult(s.ctx, s.pages, page, nil)
	return s.ctx.Err()
}

func convertCut(sequence uint64, archived archive.Cut, writers archive.Writers) *follower.Cut {
	return &follower.Cut{
		Sequence: sequence, LastWriterEpoch: archived.LastWriterEpoch, FirstGeneration: archived.FirstGeneration,
		Adoptions: writers.Adoptions, RetiredNames: writers.RetiredNames,
	}
}

func getPageBytes(entry *archive.Entry) int {
	return entryOverheadBytes + len(entry.Key) + len(entry.Value)
}

// convertEntry makes an ephemeral key absent, since its writer does not run in the standby.
func convertEntry(archived *archive.Entry) follower.Entry {
	if archived.IsEphemeral {
		return follower.Entry{Key: archived.Key, Lineage: archived.Lineage}
	}
	entry := follower.Entry{Key: archived.Key, Owner: archived.Owner, Lineage: record.Lineage{FormerOwners: archived.Lineage.FormerOwners}}
	if !archived.IsDeleted {
		entry.TTL, entry.Lineage.Author = archived.TTL, archived.Lineage.Author
		if entry.Value, entry.IsCompressed = record.CompressValue(archived.Value); entry.Value == nil {
			entry.Value = []byte{}
		}
	}
	return entry
}
