package ringkv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/client/writer/listing"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// maxRangeDelay is how long one range may keep a scan from the keys of the others.
const maxRangeDelay = time.Second

// Scan acquires the keys under prefix that this name owns, and yields those that have a value. A restarted process
// loads its state with it. A key that it omits never becomes the name's by a predecessor's write.
//
// The keys come in key order, except that the keys of a range that is over a second late come last. If a range has no
// quorum for Config.Timeout, the sequence ends with an ErrUnavailable that names it. Scan again after that. Any other error ends it at once.
//
// A value reflects each write that w was given before the loop asked for that item. A key that the name has lost, or that a failed
// commit has blocked, becomes writable when it is yielded and no earlier. So replace your state of each key by the yielded value.
func (w *Writer) Scan(ctx context.Context, prefix string) iter.Seq2[Item, error] {
	return w.deliverItems(func(delivery *scanDelivery) iter.Seq2[Item, error] { return delivery.Scan(ctx, prefix, nil) })
}

func (w *Writer) scanKeys(ctx context.Context, prefix string, caller *security.Identity, delivery *scanDelivery) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		scan := keyScan{writer: w, yield: yield, delivery: delivery, permissions: w.intersectPermissions(caller, nil), cancelled: map[string]*Future{}}
		err := scan.yieldKeys(ctx, func(timeout time.Duration) ([]string, error) {
			if len(prefix) > MaxKeyBytes {
				return nil, newTooLargeError("prefix", len(prefix), MaxKeyBytes)
			}
			return callLoop(ctx, w.client, func(done func([]string, error)) func(error) { return w.core.ListKeys(prefix, timeout, done) })
		})
		if err != nil {
			yield(Item{}, fmt.Errorf("scan %.64q: %w", prefix, err))
		}
	}
}

// Adopt fences the Writer of name that has epoch, even under a live lease, and takes all of its keys, with those
// that its name has adopted. It yields the keys that have a value and that w has not acquired before, and ends as [Writer.Scan] does.
//
// The controller decides once: any other caller gets ErrFenced and no key, and so does a call after the name was
// opened again. That error does not fence w. A later Writer of name owns none of the keys. They belong to the name
// of w even if the sequence ends early, and a repeated call yields the rest. [Writer.Scan] yields them all.
//
// An error that does not match ErrOutcomeUnknown means that the call has no effect. After one that does, the next Adopt
// or Scan, or a write to a key of another name, completes the decision.
func (w *Writer) Adopt(ctx context.Context, name string, epoch uint64) iter.Seq2[Item, error] {
	return w.deliverItems(func(delivery *scanDelivery) iter.Seq2[Item, error] { return delivery.Adopt(ctx, name, epoch, nil) })
}

func (w *Writer) adoptKeys(ctx context.Context, name string, epoch uint64, caller *security.Identity, delivery *scanDelivery) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		// A key that was acquired and not yielded names w, so the next listing would miss it.
		target := record.Writer{Name: name, Epoch: epoch}
		scan := keyScan{writer: w, yield: yield, delivery: delivery, permissions: w.getPermissions(caller), isInherited: true}
		scan.keys, scan.cancelled = w.takeUnyieldedKeys(target)
		defer func() { w.addUnyieldedKeys(target, append(scan.keys, scan.skippedKeys...), scan.cancelled) }()
		mayBeApplied := false
		err := scan.yieldKeys(ctx, func(timeout time.Duration) ([]string, error) {
			if err := w.checkAdoption(ctx, target, scan.permissions); err != nil {
				return nil, err
			}
			keys, err := callWithTimeout(ctx, w.client, func(done func([]string, error)) func(error) {
				return w.core.Adopt(target, scan.permissions, timeout, func(keys []string, err error) {
					if err == nil || errors.Is(err, ErrOutcomeUnknown) {
						w.client.loop.Defer(w.resumeOutbox)
					}
					done(keys, err)
				})
			})
			mayBeApplied = err == nil || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, errClientClosed)
			return keys, err
		})
		if mayBeApplied {
			err = outcome.MarkUnknown(err)
		}
		if err != nil {
			yield(Item{}, fmt.Errorf("adopt epoch %d of writer %.64q: %w", epoch, name, err))
		}
	}
}

// checkAdoption returns the error of an adoption that must not start.
func (w *Writer) checkAdoption(ctx context.Context, target record.Writer, permissions writer.Permissions) error {
	w.mutex.Lock()
	isClosed := w.isClosed
	w.mutex.Unlock()
	switch {
	case target.Name == w.Name():
		return errors.New("a writer cannot adopt its own name; use Scan")
	case len(target.Name) > MaxWriterNameBytes:
		return newTooLargeError("name", len(target.Name), MaxWriterNameBytes)
	case isClosed:
		return errWriterClosed
	case permissions.CheckName == nil && permissions.CheckKey == nil:
		return nil
	}
	return w.client.runOperation(ctx, func(done func(error)) func(error) {
		return w.core.CheckAdoption(target, permissions, w.client.config.Timeout, done)
	})
}

// unyieldedKeys is the remainder of an Adopt that ended early. The fields are copied from keyScan.
type unyieldedKeys struct {
	keys      []string
	cancelled map[string]*Future
}

// takeUnyieldedKeys removes and returns what earlier calls of Adopt for target have left.
func (w *Writer) takeUnyieldedKeys(target record.Writer) (keys []string, cancelled map[string]*Future) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous, exists := w.unyieldedKeys[target]
	if delete(w.unyieldedKeys, target); !exists {
		return nil, map[string]*Future{}
	}
	return previous.keys, previous.cancelled
}

// addUnyieldedKeys stores keys for the next Adopt of target, with those that a concurrent call has left.
func (w *Writer) addUnyieldedKeys(target record.Writer, keys []string, cancelled map[string]*Future) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if concurrent := w.unyieldedKeys[target]; len(keys) > 0 {
		maps.Copy(cancelled, concurrent.cancelled)
		w.unyieldedKeys[target] = unyieldedKeys{keys: append(keys, concurrent.keys...), cancelled: cancelled}
	}
}

// keyScan is one pass of Scan or Adopt. It acquires the listed keys that the name owns, and yields those with a value.
type keyScan struct {
	writer      *Writer
	yield       func(Item, error) bool
	delivery    *scanDelivery
	permissions writer.Permissions
	isInherited bool
	// timeout is how long a range may make no progress.
	timeout time.Duration
	// keys holds those that remain, and window the acquisitions of the first of them.
	keys       []string
	window     []*Future
	windowSize listing.ScanWindow
	// missing has the ranges that were skipped, and skippedKeys what was listed in them.
	missing     writer.MissingRangesError
	skippedKeys []string
	// cancelled holds the earlier acquisition of each remaining key that may have taken it.
	cancelled map[string]*Future
	// repeated is the last acquisition that has replaced an outdated one.
	repeated *Future
}

var errScanStopped = errors.New("the caller stopped the scan")

// yieldKeys calls list with a short timeout, and lists the late ranges again once it has yielded the others.
func (s *keyScan) yieldKeys(ctx context.Context, list func(timeout time.Duration) ([]string, error)) error {
	client := s.writer.client
	defer func() {
		for _, future := range s.window {
			s.cancelAcquisition(future)
		}
	}()
	s.timeout = client.getReadTimeout(ctx)
	keys, err := list(min(maxRangeDelay, s.timeout))
	late, err := s.resumeListedKeys(ctx, keys, err)
	if late != nil && err == nil && ctx.Err() == nil {
		keys, err = callLoop(ctx, client, func(done func([]string, error)) func(error) {
			return s.writer.core.ListMissingKeys(late, s.timeout, done)
		})
		late, err = s.resumeListedKeys(ctx, keys, err)
	}
	if late != nil {
		s.missing.Spans, s.missing.Cause = append(s.missing.Spans, late.Spans...), late.Cause
	}
	switch {
	case errors.Is(err, errScanStopped):
		return nil
	case err != nil || len(s.missing.Spans) == 0:
		return err
	case ctx.Err() != nil:
		s.missing.Cause = writer.InterruptedError{Cause: ctx.Err()}
	}
	return &s.missing
}

// resumeListedKeys acquires the result of a listing, and returns the ranges that it lacks.
func (s *keyScan) resumeListedKeys(ctx context.Context, keys []string, listError error) (late *writer.MissingRangesError, err error) {
	late, isPartial := errors.AsType[*writer.MissingRangesError](listError)
	if listError != nil && !isPartial {
		return nil, listError
	}
	// The keys that an earlier Adopt left wait for their range's list too.
	keys, s.keys = slices.Compact(slices.Sorted(slices.Values(slices.Concat(keys, s.keys, s.skippedKeys)))), nil
	s.skippedKeys = nil
	for _, key := range slices.DeleteFunc(keys, s.writer.isOutboxKey) {
		if isPartial && listing.ContainsKey(late.Spans, key) || listing.ContainsKey(s.missing.Spans, key) {
			s.skippedKeys = append(s.skippedKeys, key)
		} else {
			s.keys = append(s.keys, key)
		}
	}
	err = s.permissions.CheckKeys(s.keys)
	for len(s.keys) > 0 && err == nil {
		s.fillWindow(s.windowSize.GetSize(s.writer.core.GetMaxScanWindow()))
		if s.window[0].isDone.Load() || s.awaitFirstKey(ctx) {
			err = s.yieldFirstKey()
		}
	}
	return late, err
}

func (s *keyScan) fillWindow(size int) {
	for len(s.window) < min(size, len(s.keys)) {
		s.window = append(s.window, s.startAcquisition(s.keys[len(s.window)]))
	}
}

func (s *keyScan) startAcquisition(key string) *Future {
	s.delivery.trackKey(key)
	return s.writer.submit(writer.Operation{Kind: writer.KindResume, Key: key, IsInherited: s.isInherited, IsProvisional: true})
}

// awaitFirstKey reports whether the first acquisition is complete. If another range has overtaken
// it for maxRangeDelay, it moves the incomplete keys of its range to the end instead. If it times out, it skips the stalled ranges.
func (s *keyScan) awaitFirstKey(ctx context.Context) bool {
	first, timeout := s.window[0], time.After(s.timeout)
	ticker := time.NewTicker(maxRangeDelay)
	defer ticker.Stop()
	first.writer.client.loop.AddWaiter()
	defer first.writer.client.loop.RemoveWaiter()
	var stalledKeys []string
	for isOvertaken := false; ; {
		select {
		case <-first.Done():
			if err := first.result.Err; stalledKeys != nil && (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown)) {
				s.skipRanges(stalledKeys, fmt.Errorf("%w: %s", ErrUnavailable, err.Error()))
				return false
			}
			return true
		case <-ctx.Done():
			s.skipRanges(s.keys, writer.InterruptedError{Cause: ctx.Err()})
			return false
		case <-timeout:
			if remaining := s.getRemainingTimeout(); remaining > 0 {
				timeout = time.After(remaining)
				continue
			}
			stalledKeys = s.listIncompleteKeys()
			first.cancelAtTimeout(ctx)
		case <-ticker.C:
			spans := s.findSpans(s.keys[:1])
			if isOvertaken {
				late := s.removeIncompleteKeys(spans)
				s.keys = append(s.keys, late...)
				return false
			}
			if index := slices.IndexFunc(s.keys, func(key string) bool { return !listing.ContainsKey(spans, key) }); index < s.writer.core.GetMaxScanWindow() {
				s.fillWindow(index + 1)
			}
			isOvertaken = slices.ContainsFunc(s.window, func(other *Future) bool {
				return other.isDone.Load() && !listing.ContainsKey(spans, other.operation.Key)
			})
		}
	}
}

// getRemainingTimeout returns what remains of the timeout since the first key's reply last advanced behind other bytes.
func (s *keyScan) getRemainingTimeout() (remaining time.Duration) {
	client := s.writer.client
	client.loop.Call(func() {
		if backlogTime := client.session.GetBacklogTime(client.session.GetRing().FindRange(ring.HashKey(s.keys[0])).Voters...); backlogTime != 0 {
			remaining = s.timeout - (client.loop.Now() - backlogTime)
		}
	})
	return remaining
}

// skipRanges adds the ranges of keys to those that are missing.
func (s *keyScan) skipRanges(keys []string, cause error) {
	spans := s.findSpans(keys)
	s.skippedKeys = append(s.skippedKeys, s.removeIncompleteKeys(spans)...)
	s.missing.Spans, s.missing.Cause = append(s.missing.Spans, spans...), cause
}

// listIncompleteKeys returns the keys of the window that are not acquired yet.
func (s *keyScan) listIncompleteKeys() (keys []string) {
	for _, future := range s.window {
		if !future.isDone.Load() {
			keys = append(keys, future.operation.Key)
		}
	}
	return keys
}

// yieldFirstKey follows the first acquisition of the window. If the program has written the key since, it starts that again instead.
// It does so only once: a write during the repetition comes from another goroutine, and is concurrent with the scan.
func (s *keyScan) yieldFirstKey() error {
	key, first := s.keys[0], s.window[0]
	if hasLaterWrite := s.delivery.recordAcquisition(first); hasLaterWrite && first != s.repeated {
		s.cancelAcquisition(first)
		s.repeated = s.startAcquisition(key)
		s.window[0] = s.repeated
		return nil
	}
	item, err := newAcquiredItem(first.result)
	if err != nil && !errors.Is(err, writer.ErrReplaced) && (!errors.Is(err, ErrNotOwner) || errors.Is(err, ErrDenied)) {
		return err
	}
	// A voter that is behind still lists a key that the writer has had since before this scan.
	isNew := !s.isInherited || max(s.waitForCancelledEffect(key), first.operation.Effect) != writer.EffectNone
	delete(s.cancelled, key)
	s.window[0] = nil
	s.keys, s.window = s.keys[1:], s.window[1:]
	s.windowSize.RecordValue(len(item.Value))
	if !item.Found || !isNew {
		s.delivery.DropKey(key)
	} else if !s.yield(item, nil) {
		return errScanStopped
	}
	return nil
}

// cancelAcquisition ends an acquisition whose key stays unyielded.
func (s *keyScan) cancelAcquisition(future *Future) {
	if future.Cancel(); s.waitForCancelledEffect(future.operation.Key) == writer.EffectNone {
		s.cancelled[future.operation.Key] = future
	}
}

// waitForCancelledEffect returns what the cancelled acquisition of key, if any, may have changed.
func (s *keyScan) waitForCancelledEffect(key string) writer.Effect {
	future := s.cancelled[key]
	if future == nil {
		return writer.EffectNone
	}
	<-future.Done()
	return future.operation.Effect
}

// findSpans returns the ranges of keys.
func (s *keyScan) findSpans(keys []string) (spans []ring.Span) {
	var current *ring.Ring
	s.writer.client.loop.Call(func() { current = s.writer.client.session.GetRing() })
	for _, key := range keys {
		if !listing.ContainsKey(spans, key) {
			spans = append(spans, current.FindRange(ring.HashKey(key)).Span)
		}
	}
	return spans
}

// removeIncompleteKeys removes and returns the keys of spans, except those that are acquired already.
func (s *keyScan) removeIncompleteKeys(spans []ring.Span) (removed []string) {
	keys, window := s.keys, s.window
	s.keys, s.window = nil, nil
	for index, key := range keys {
		isStarted := index < len(window)
		if !listing.ContainsKey(spans, key) || isStarted && window[index].isDone.Load() && window[index].result.Err == nil {
			if s.keys = append(s.keys, key); isStarted {
				s.window = append(s.window, window[index])
			}
		} else if removed = append(removed, key); isStarted {
			s.cancelAcquisition(window[index])
		}
	}
	return removed
}
