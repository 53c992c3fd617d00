package standby

import (
	"context"
	"errors"
	"fmt"
	"io"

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
	// A page ends with the slot in which it reaches targetPageBytes, or within a slot at maxPageBytes. An entry counts entryOverheadBytes beside its key and value.
	targetPageBytes, maxPageBytes, entryOverheadBytes = 16 << 20, 128 << 20, 1 << 10
)

var allKeys = archive.Selection{Interval: archive.GetPartition(0, 1)}

// result is an element of a stage of a stream. An error is the last.
type result[T any] struct {
	value T
	err   error
}

// stream implements follower.Stream. One goroutine finds the cuts, and another reads their pages, so that neither waits for the bucket's latency in turn with the writes.
type stream struct {
	ctx     context.Context
	cancel  context.CancelFunc
	loop    *transport.Loop
	batches chan result[*archive.Batch]
	pages   chan result[*follower.Page]
}

// openStream reads source, or ends at once if that is nil. Unless follows, the stream ends at the newest cut, or before a recovery.
func openStream(ctx context.Context, loop *transport.Loop, source *archive.Archive, progress wire.StandbyProgress, follows bool, onRecovery func(error)) *stream {
	s := &stream{loop: loop, batches: make(chan result[*archive.Batch], maxMergedBatches), pages: make(chan result[*follower.Page])}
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
		sendResult(s.ctx, s.batches, nil, err)
	}()
	go func() { sendResult(s.ctx, s.pages, nil, s.readBatches(progress.StartedSequence)) }()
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
	for batch, err := range source.ReadChanges(s.ctx, config) {
		if err != nil {
			return err
		}
		if sendResult(s.ctx, s.batches, batch, nil); s.ctx.Err() != nil {
			return s.ctx.Err()
		}
	}
	return io.EOF
}

// readBatches merges the batches that are waiting, and at least those up to the cut startedSequence. It returns why it has ended.
func (s *stream) readBatches(startedSequence uint64) (err error) {
	for err == nil {
		var merged *archive.Batch
		var observations []follower.Observation
		for count := 0; merged == nil || merged.GetCut().Sequence < startedSequence || !merged.IsSnapshot && len(s.batches) > 0 && count < maxMergedBatches; count++ {
			var next *archive.Batch
			if next, err = receiveResult(s.ctx, s.batches); err != nil {
				break
			}
			merged, observations = merged.Append(next), append(observations, follower.Observation(next.Observation))
		}
		if merged != nil && merged.GetCut().Sequence >= startedSequence {
			if readError := s.readPages(merged, observations); readError != nil {
				return fmt.Errorf("read cut %d: %w", merged.GetCut().Sequence, readError)
			}
		}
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
