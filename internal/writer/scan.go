package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/wire"
)

// listing collects the keys of a writer's name from a quorum of every range.
type listing struct {
	writer *Writer
	// adopted is wire.ListOwned.Adopted.
	adopted record.Writer
	prefix  string
	// visit receives each page. A key can be in several.
	visit func(keys []string)
	// done is nil once it has been called.
	done    func(err error)
	timeout time.Duration
	// progressAt is when the last page arrived.
	progressAt time.Duration
	// ranges holds the ranges that lack a quorum of complete lists.
	ranges []*rangeListing
}

// rangeListing reads the lists of all voters of one range epoch, and needs any two.
type rangeListing struct {
	ring.Range
	cursors       []listCursor
	completeCount int
}

// listCursor is the progress of one voter's list.
type listCursor struct {
	node                      ring.NodeID
	startKey                  string
	isOutstanding, isComplete bool
}

// ListKeys calls done, never before it returns, with the sorted keys under prefix
// that the writer's name may own. No key of an acknowledged write is missing. Submit
// a KindResume for each to learn whether the name still owns it.
//
// The listing fails with ErrUnavailable if no page arrives for timeout, and with
// cause if cancel is called first.
func (w *Writer) ListKeys(prefix string, timeout time.Duration, done func(keys []string, err error)) (cancel func(cause error)) {
	stamps := w.listAdoptedStamps(func(record.Adoption) bool { return true })
	return w.listKeysOf(append(stamps, record.Writer{}), prefix, timeout, done)
}

func (w *Writer) startListing(adopted record.Writer, prefix string, timeout time.Duration, visit func([]string), done func(error)) (cancel func(cause error)) {
	l := &listing{writer: w, adopted: adopted, prefix: prefix, visit: visit, done: done, timeout: timeout, progressAt: w.dispatcher.loop.Now()}
	l.addRanges(ring.Span{Last: ring.SlotCount - 1})
	w.dispatcher.loop.Defer(l.requestMissingPages)
	return l.finish
}

// addRanges adds the current ranges that overlap span.
func (l *listing) addRanges(span ring.Span) {
	for _, placement := range l.writer.dispatcher.session.GetRing().Ranges {
		if !placement.Overlaps(span) || slices.ContainsFunc(l.ranges, func(other *rangeListing) bool { return other.Epoch == placement.Epoch }) {
			continue
		}
		added := &rangeListing{Range: placement}
		for _, id := range placement.Voters {
			added.cursors = append(added.cursors, listCursor{node: id})
		}
		l.ranges = append(l.ranges, added)
	}
}

func (l *listing) removeRange(removed *rangeListing) {
	l.ranges = slices.DeleteFunc(l.ranges, func(other *rangeListing) bool { return other == removed })
}

func (l *listing) finish(err error) {
	if done := l.done; done != nil {
		l.done = nil
		done(err)
	}
}

// requestMissingPages runs periodically. It restarts ranges whose epoch has ended,
// and repeats refused and lost requests.
func (l *listing) requestMissingPages() {
	d := l.writer.dispatcher
	switch {
	case l.done == nil:
		return
	case l.writer.stopCause != nil:
		l.finish(l.writer.stopCause)
		return
	case d.loop.Now()-l.progressAt > l.timeout:
		err := fmt.Errorf("%w: no quorum listed slots %d-%d within %v", session.ErrUnavailable, l.ranges[0].First, l.ranges[0].Last, l.timeout)
		l.finish(l.writer.dispatcher.session.Explain(err))
		return
	}
	for _, listed := range slices.Clone(l.ranges) {
		if d.session.GetRing().FindRange(listed.First).Epoch != listed.Epoch {
			l.removeRange(listed)
			l.addRanges(listed.Span)
		}
	}
	for _, listed := range l.ranges {
		for index := range listed.cursors {
			if cursor := &listed.cursors[index]; !cursor.isOutstanding && !cursor.isComplete {
				l.requestPage(listed, cursor)
			}
		}
	}
	d.loop.After(controlRetryDelay, l.requestMissingPages)
}

func (l *listing) requestPage(listed *rangeListing, cursor *listCursor) {
	cursor.isOutstanding = true
	l.writer.dispatcher.sendRequest(cursor.node, func(requestID uint64) wire.Message {
		return &wire.ListOwned{
			RequestID: requestID, Writer: l.writer.identity, Adopted: l.adopted, RangeEpoch: listed.Epoch, Prefix: l.prefix, StartKey: cursor.startKey,
		}
	}, func(message wire.Message) {
		cursor.isOutstanding = false
		if reply, isReply := message.(*wire.ListOwnedReply); isReply && l.done != nil && slices.Contains(l.ranges, listed) {
			l.handlePage(listed, cursor, reply)
		}
	})
}

func (l *listing) handlePage(listed *rangeListing, cursor *listCursor, reply *wire.ListOwnedReply) {
	switch reply.Status {
	case wire.StatusOK:
	case wire.StatusFenced:
		l.writer.markFenced()
		l.finish(l.writer.stopCause)
		return
	case wire.StatusDenied, wire.StatusInvalid:
		l.finish(newStatusError(cursor.node, reply.Status))
		return
	default:
		return
	}
	l.progressAt = l.writer.dispatcher.loop.Now()
	l.visit(reply.Keys)
	if reply.HasMore {
		cursor.startKey = reply.NextKey
		l.requestPage(listed, cursor)
		return
	}
	cursor.isComplete = true
	if listed.completeCount++; listed.completeCount == ring.QuorumSize {
		l.removeRange(listed)
	}
	if len(l.ranges) == 0 {
		l.finish(nil)
	}
}
