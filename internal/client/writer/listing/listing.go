package listing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxFollowingOwners bounds wire.ListOwned.Following.
const maxFollowingOwners = 1024

// allSlots is the whole ring.
var allSlots = []ring.Span{{Last: ring.SlotCount - 1}}

// keySelection is the keys under prefix, in spans, whose records name one of owners. A zero owner is the writer's own name.
type keySelection struct {
	// owners are listed in turn. A key only passes from an older adoption's name to a newer
	// one's, so in that order none escapes between two lists.
	owners []record.Writer
	prefix string
	spans  []ring.Span
	// lacksAdoptedOwners is set until the names that the writer has adopted precede owners.
	lacksAdoptedOwners bool
	// unfenced, unless zero, is the last of owners, and the listing must not fence it.
	unfenced record.Writer
	// emptyCounts has, for each range epoch, the voters whose list of the writer's own name is known to be empty.
	emptyCounts map[uint64]uint8
}

// listing collects a selection from a quorum of every range. The ranges proceed independently.
type listing struct {
	lister *Lister
	keySelection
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

// rangeListing reads the lists of all voters of one range epoch for one owner, and needs any two.
type rangeListing struct {
	ring.Range
	ownerIndex    int
	cursors       []listCursor
	completeCount int
}

// listCursor is the progress of one voter's list.
type listCursor struct {
	node                      ring.NodeID
	startKey                  string
	isOutstanding, isComplete bool
	// hasFence means that the node refuses keySelection.unfenced already.
	hasFence bool
	// emptyCount is wire.ExtendedListOwnedReply.EmptyCount.
	emptyCount int
}

func (s *Lister) startListing(selection keySelection, timeout time.Duration, visit func([]string), done func(error)) (cancel func(cause error)) {
	l := &listing{lister: s, keySelection: selection, visit: visit, done: done, timeout: timeout, progressAt: s.config.Loop.Now()}
	for index := 0; index < len(l.spans) && len(l.owners) > 0; index++ {
		l.addRanges(l.spans[index])
	}
	s.config.Loop.Defer(l.requestMissingPages)
	return l.finish
}

// addRanges adds the current ranges that overlap span.
func (l *listing) addRanges(span ring.Span) {
	for _, placement := range l.lister.config.Session.GetRing().Ranges {
		if placement.Overlaps(span) && !slices.ContainsFunc(l.ranges, func(other *rangeListing) bool { return other.Epoch == placement.Epoch }) {
			l.addRange(placement, 0)
		}
	}
}

func (l *listing) addRange(placement ring.Range, ownerIndex int) *rangeListing {
	added := &rangeListing{Range: placement, ownerIndex: ownerIndex}
	for _, id := range placement.Voters {
		added.cursors = append(added.cursors, listCursor{node: id})
	}
	l.ranges = append(l.ranges, added)
	return added
}

func (l *listing) removeRange(removed *rangeListing) {
	l.ranges = slices.DeleteFunc(l.ranges, func(other *rangeListing) bool { return other == removed })
}

func (l *listing) finish(err error) {
	done := l.done
	if done == nil {
		return
	}
	if l.done = nil; errors.Is(err, session.ErrUnavailable) && len(l.ranges) > 0 {
		missing := &MissingRangesError{Cause: err, selection: l.keySelection}
		for _, listed := range l.ranges {
			for _, span := range l.spans {
				if span.Overlaps(listed.Span) {
					missing.Spans = append(missing.Spans, ring.Span{First: max(span.First, listed.First), Last: min(span.Last, listed.Last)})
				}
			}
		}
		missing.selection.spans, err = missing.Spans, missing
	}
	done(err)
}

// requestMissingPages runs periodically. It restarts ranges whose epoch has ended,
// and repeats refused and lost requests.
func (l *listing) requestMissingPages() {
	config := l.lister.config
	if l.done != nil && l.lister.epoch.GetStopCause() == nil {
		l.progressAt = max(l.progressAt, l.getBacklogTime())
	}
	switch {
	case l.done == nil:
		return
	case l.lister.epoch.GetStopCause() != nil:
		l.finish(l.lister.epoch.GetStopCause())
		return
	case len(l.ranges) == 0:
		l.finish(nil)
		return
	case config.Loop.Now()-l.progressAt > l.timeout && l.lacksAdoptedOwners:
		l.finish(fmt.Errorf("%w: the controller has not decided an earlier Adopt within %v", session.ErrUnavailable, l.timeout))
		return
	case config.Loop.Now()-l.progressAt > l.timeout:
		l.finish(config.Session.Explain(fmt.Errorf("%w: no quorum within %v", session.ErrUnavailable, l.timeout)))
		return
	}
	for _, listed := range slices.Clone(l.ranges) {
		if config.Session.GetRing().FindRange(listed.First).Epoch != listed.Epoch {
			l.removeRange(listed)
			l.addRanges(listed.Span)
		}
	}
	if adoptions := l.lister.adoptions; l.lacksAdoptedOwners && adoptions.ResolveAdoptions() {
		l.owners, l.lacksAdoptedOwners = append(adoptions.ListOwnAdoptedOwners(), l.owners...), false
		l.ranges = slices.DeleteFunc(l.ranges, func(listed *rangeListing) bool {
			return len(l.owners) == 1 && l.emptyCounts[listed.Epoch] >= ring.QuorumSize
		})
	}
	if len(l.ranges) == 0 {
		l.finish(nil)
		return
	}
	for index := 0; index < len(l.ranges) && !l.lacksAdoptedOwners; index++ {
		l.requestRangePages(l.ranges[index])
	}
	config.Loop.After(control.RetryDelay, l.requestMissingPages)
}

// getBacklogTime returns when a requested page last advanced behind other bytes, or zero.
func (l *listing) getBacklogTime() (latest time.Duration) {
	for _, listed := range l.ranges {
		for _, cursor := range listed.cursors {
			if cursor.isOutstanding {
				latest = max(latest, l.lister.config.Session.GetBacklogTime(cursor.node))
			}
		}
	}
	return latest
}

func (l *listing) requestRangePages(listed *rangeListing) {
	config := l.lister.config
	for index := range listed.cursors {
		if cursor := &listed.cursors[index]; !cursor.isOutstanding && !cursor.isComplete && config.Backoff.takeTurn(config.Loop, cursor.node) {
			l.requestPage(listed, cursor)
		}
	}
}

func (l *listing) requestPage(listed *rangeListing, cursor *listCursor) {
	cursor.isOutstanding = true
	l.lister.config.Requests.SendRequest(cursor.node, func(requestID uint64) wire.Message {
		request := wire.ListOwned{
			RequestID: requestID, Writer: l.lister.epoch.GetIdentity(), Adopted: l.owners[listed.ownerIndex], RangeEpoch: listed.Epoch, Prefix: l.prefix, StartKey: cursor.startKey,
		}
		if l.listsAsOwner(listed, cursor) {
			request.Writer, request.Adopted, request.OmitsEphemeral = l.unfenced, record.Writer{}, true
		}
		if cursor.startKey == "" {
			request.Following = l.listFollowingOwners(listed)
		}
		return &request
	}, func(message wire.Message) {
		cursor.isOutstanding = false
		largestBytes := uint32(record.MaxValueBytes)
		if reply, isExtended := message.(*wire.ExtendedListOwnedReply); isExtended {
			message, cursor.emptyCount, largestBytes = &reply.ListOwnedReply, max(0, reply.EmptyCount), reply.LargestValueBytes
		}
		if reply, isReply := message.(*wire.ListOwnedReply); isReply && l.done != nil && slices.Contains(l.ranges, listed) {
			l.lister.largestListedBytes.Store(max(l.lister.largestListedBytes.Load(), largestBytes))
			l.handlePage(listed, cursor, reply)
		}
	})
}

// listsAsOwner reports whether the request of cursor goes under the identity of unfenced, which fences only its predecessors.
func (l *listing) listsAsOwner(listed *rangeListing, cursor *listCursor) bool {
	return l.unfenced.Name != "" && l.owners[listed.ownerIndex] == l.unfenced && !cursor.hasFence
}

// listFollowingOwners returns the adopted writers after the owner that listed reads. Most of them own no key any more.
func (l *listing) listFollowingOwners(listed *rangeListing) []record.Writer {
	following := l.owners[listed.ownerIndex+1:]
	following = following[:min(len(following), maxFollowingOwners)]
	if index := slices.Index(following, l.unfenced); index >= 0 {
		return following[:index]
	}
	return following
}

// advanceRange replaces listed, which is complete, by the listing of its range's next owner, if there is one.
func (l *listing) advanceRange(listed *rangeListing) {
	l.removeRange(listed)
	if ownerIndex := listed.getNextOwnerIndex(); ownerIndex < len(l.owners) {
		l.requestRangePages(l.addRange(listed.Range, ownerIndex))
	}
}

// getNextOwnerIndex skips the owners for which every voter with a complete list has no record.
func (r *rangeListing) getNextOwnerIndex() int {
	emptyCount := maxFollowingOwners
	for _, cursor := range r.cursors {
		if cursor.isComplete {
			emptyCount = min(emptyCount, cursor.emptyCount)
		}
	}
	return r.ownerIndex + 1 + emptyCount
}

func (l *listing) handlePage(listed *rangeListing, cursor *listCursor, reply *wire.ListOwnedReply) {
	config := l.lister.config
	config.Backoff.recordStatus(config.Loop, cursor.node, reply.Status)
	switch reply.Status {
	case wire.StatusOK:
	case wire.StatusFenced:
		if l.listsAsOwner(listed, cursor) {
			cursor.hasFence = true
			l.requestPage(listed, cursor)
			return
		}
		l.lister.epoch.MarkFenced()
		l.finish(l.lister.epoch.GetStopCause())
		return
	case wire.StatusDenied, wire.StatusInvalid:
		l.finish(outcome.NewStatusError(cursor.node, reply.Status))
		return
	default:
		return
	}
	l.progressAt = config.Loop.Now()
	if l.visit(reply.Keys); l.done == nil {
		return
	}
	if reply.HasMore {
		cursor.startKey = reply.NextKey
		l.requestPage(listed, cursor)
		return
	}
	invariant.Check(!cursor.isComplete && listed.completeCount < ring.QuorumSize, "node %d completes a list twice, or after its range", cursor.node)
	cursor.isComplete = true
	if listed.completeCount++; listed.completeCount == ring.QuorumSize {
		l.advanceRange(listed)
	}
	if len(l.ranges) == 0 {
		l.finish(nil)
	}
}
