// Package listing lists the keys that a writer's name may own, for Scan and Adopt. It reads a quorum of every range (listing.go), and acquires nothing.
//
// For example, zone-1 restarts while one of a range's three voters is down. Each saved record is at two voters, so the union
// of the other two lists has every key. It may also have a key that has since passed to zone-2, whose resumption is refused.
package listing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/adoption"
	"github.com/helmsgate/ringkv/internal/client/writer/epoch"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Config holds what the Listers of one Session share.
type Config struct {
	Loop     eventloop.Loop
	Session  *session.Session
	Requests *flow.Table
	Backoff  *Backoff
}

// Lister runs the listings of one writer.
type Lister struct {
	config    Config
	epoch     *epoch.Epoch
	adoptions *adoption.Table
	// maxPendingBytes is the memory of the writer's operations.
	maxPendingBytes int64
	// largestListedBytes is the stored length of the largest value that a listing may have named.
	largestListedBytes atomic.Uint32
}

// NewLister returns the Lister of the writer with opened and adoptions, whose operations may take maxPendingBytes.
func NewLister(config Config, opened *epoch.Epoch, adoptions *adoption.Table, maxPendingBytes int64) *Lister {
	return &Lister{config: config, epoch: opened, adoptions: adoptions, maxPendingBytes: maxPendingBytes}
}

// MissingRangesError is the ErrUnavailable of a scan or an adoption that lacks the keys of some ranges.
type MissingRangesError struct {
	Spans []ring.Span
	// Cause matches ErrUnavailable.
	Cause error
	// selection is what remains of a listing.
	selection keySelection
}

func (e *MissingRangesError) Error() string {
	names := make([]string, len(e.Spans))
	for index, span := range slices.SortedFunc(slices.Values(e.Spans), func(a, b ring.Span) int { return cmp.Compare(a.First, b.First) }) {
		names[index] = fmt.Sprintf("%d-%d", span.First, span.Last)
	}
	return fmt.Sprintf("the keys of slots %s are missing: %v", strings.Join(slices.Compact(names), ", "), e.Cause)
}

func (e *MissingRangesError) Unwrap() error { return e.Cause }

// ListKeys calls done, never before it returns, with the sorted keys under prefix
// that the writer's name may own. No key that a predecessor has written, or will turn out to have written, is missing. Submit
// a KindResume for each to learn whether the name still owns it.
//
// If no page arrives for timeout, or cancel is called first with an ErrUnavailable, done
// gets the keys of the ranges that are complete, and a *MissingRangesError for the others.
func (s *Lister) ListKeys(prefix string, timeout time.Duration, done func(keys []string, err error)) (cancel func(cause error)) {
	return s.listSelection(keySelection{owners: []record.Writer{{}}, prefix: prefix, spans: allSlots, lacksAdoptedOwners: true}, timeout, done)
}

// ListOutbox is ListKeys of record.OutboxPrefix. Its first call omits the ranges that the fences of the open have found empty, so it usually sends nothing.
func (s *Lister) ListOutbox(timeout time.Duration, done func(keys []string, err error)) {
	s.listSelection(keySelection{
		owners: []record.Writer{{}}, prefix: record.OutboxPrefix, spans: allSlots, lacksAdoptedOwners: true, emptyCounts: s.epoch.TakeEmptyOutboxCounts(),
	}, timeout, done)
}

// ListMissingKeys repeats, for the missing ranges only, the ListKeys or Adopt that ended with missing.
func (s *Lister) ListMissingKeys(missing *MissingRangesError, timeout time.Duration, done func(keys []string, err error)) (cancel func(cause error)) {
	return s.listSelection(missing.selection, timeout, done)
}

func (s *Lister) listSelection(selection keySelection, timeout time.Duration, done func([]string, error)) (cancel func(cause error)) {
	var pages [][]string
	keyCount := 0
	addPage := func(page []string) { pages, keyCount = append(pages, slices.Clone(page)), keyCount+len(page) }
	return s.startListing(selection, timeout, addPage, func(err error) {
		var missingSpans []ring.Span
		if missing, isMissing := errors.AsType[*MissingRangesError](err); isMissing {
			missingSpans = missing.Spans
		} else if err != nil {
			done(nil, err)
			return
		}
		var keys []string
		s.runSort(keyCount, func() {
			keys, pages = slices.Concat(pages...), nil
			slices.Sort(keys)
			// A range that has merged since may reach beyond the selection.
			keys = slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return !ContainsKey(selection.spans, key) || ContainsKey(missingSpans, key) })
		}, func() { done(keys, err) })
	})
}

// ContainsKey reports whether the slot of key is in one of spans.
func ContainsKey(spans []ring.Span, key string) bool {
	return slices.ContainsFunc(spans, func(span ring.Span) bool { return span.Contains(ring.HashKey(key)) })
}

// maxKeysSortedOnLoop takes a few milliseconds. A longer sort would delay the renewals of leases.
const maxKeysSortedOnLoop = 4096

// runSort calls work, which sorts keyCount keys, and then done. It calls both before it returns if they are few.
func (s *Lister) runSort(keyCount int, work, done func()) {
	if keyCount > maxKeysSortedOnLoop {
		s.config.Loop.RunBlocking(work, done)
		return
	}
	work()
	done()
}
