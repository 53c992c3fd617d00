package antientropy

import (
	"errors"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/antientropy/resync"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxFetchReplyBytes is the size past which a reply takes no further key.
const maxFetchReplyBytes = 2 << 20

// HandleRequest serves a neighbor that follows this node. A reply always has
// the current state of a key, never the content of an old log entry.
func (e *Engine) HandleRequest(neighbor *peer.Peer, request wire.PeerRequestMessage) {
	link, reply := neighbor.Link, request.NewReply()
	header := reply.GetPeerReply()
	header.RequestID, header.HasClientWrites = request.GetPeerRequest().RequestID, e.config.WritePath.HasClientWrites()
	state := role.FindEpoch(e.ranges, request.GetPeerRequest().RangeEpoch)
	if state == nil || !e.canServe(state, link, request) || !isWithinSpan(request, state.Span) {
		header.IsRefused = true
		link.Send(reply)
		return
	}
	header.LacksQuorum = !state.HasReachableQuorum()
	header.WriteSlowdown = e.writeSlowdown
	for _, s := range state.streams {
		if !state.HasVoter(neighbor.ID) && s.peer.IsReachable() {
			header.WriteSlowdown = max(header.WriteSlowdown, s.writeSlowdown)
		}
	}
	switch m := request.(type) {
	case *wire.Pull:
		e.answerPull(neighbor, state, m, reply.(*wire.PullReply))
	case *wire.CompareSlots:
		resync.AnswerSlots(e.store, m, reply.(*wire.CompareSlotsReply))
	case *wire.CompareRecent:
		resync.AnswerRecent(e.store, &e.unsentKeys, m, reply.(*wire.CompareRecentReply), e.config.BatchKeyCount)
	case *wire.ComparePages:
		resync.AnswerPages(e.store, m, reply.(*wire.ComparePagesReply), e.config.BatchKeyCount)
	case *wire.Fetch:
		e.answerFetch(neighbor.ID, state, m, reply.(*wire.FetchReply), func(replyBytes int) {
			if replyBytes > wire.BulkValueBytes {
				link.SendBulk(reply)
			} else {
				link.Send(reply)
			}
		})
		return
	case *wire.ListTimers:
		e.answerListTimers(state, m, reply.(*wire.ListTimersReply))
	case *wire.Transfer:
		e.answerTransfer(neighbor, state, m, reply.(*wire.TransferReply))
		return
	}
	link.Send(reply)
}

// canServe lets a restoring pull pass a disk that hangs, since it is no barrier.
func (e *Engine) canServe(state *rangeState, link *peer.Link, request wire.PeerRequestMessage) bool {
	if request.GetPeerRequest().IsRestoring && (state.Trust != role.TrustNone || (state.IsVoter || state.IsOutgoing) && e.hasPositionsOf(link, request)) {
		return true
	}
	if state.canServeRepair(request) {
		return true
	}
	return state.IsEpochDurable && (state.CanVote() || state.IsOutgoing && state.Trust == role.TrustFull)
}

// hasPositionsOf reports whether the log has reached the witness and the cursor of the neighbor of link. Those follow every
// purge that the neighbor has made or copied, so even a disk that is not trusted yet revives no key there.
func (e *Engine) hasPositionsOf(link *peer.Link, request wire.PeerRequestMessage) bool {
	pull, isPull := request.(*wire.Pull)
	return link.HasVerifiedPosition && (!isPull || pull.After != record.Position{} && !errors.Is(e.store.CheckPosition(pull.After), storage.ErrUnknownPosition))
}

// isWithinSpan reports whether span has every slot and key that request names.
func isWithinSpan(request wire.PeerRequestMessage, span ring.Span) bool {
	switch m := request.(type) {
	case *wire.CompareSlots:
		return span.Contains(m.Span.First) && span.Contains(m.Span.Last)
	case *wire.CompareRecent:
		return !slices.ContainsFunc(m.Slots, func(slot ring.Slot) bool { return !span.Contains(slot) })
	case *wire.ComparePages:
		return !slices.ContainsFunc(m.Pages, func(page wire.Page) bool { return !span.Contains(page.Slot) })
	case *wire.Fetch:
		return !slices.ContainsFunc(m.Keys, func(held wire.HeldKey) bool { return !span.Contains(ring.HashKey(held.Key)) })
	}
	return true
}

// maxPullPageDoublings keeps a reply with keys of the largest size under wire.MaxMessageBytes.
const maxPullPageDoublings = 3

// pullPage sizes the replies to a neighbor that has not fully pulled the log. They stay
// small, which keeps the loop responsive, unless the neighbor falls further behind.
type pullPage struct {
	backlogEntries uint64
	doublingCount  int
}

// grow returns the page for the next pull, which starts backlogEntries before the end of the log.
func (p pullPage) grow(backlogEntries uint64) pullPage {
	if p.backlogEntries != 0 && backlogEntries >= p.backlogEntries {
		p.doublingCount = min(p.doublingCount+1, maxPullPageDoublings)
	}
	p.backlogEntries = backlogEntries
	return p
}

func (e *Engine) answerPull(neighbor *peer.Peer, state *rangeState, pull *wire.Pull, reply *wire.PullReply) {
	reverse := state.findStream(neighbor)
	if reverse != nil && state.HasVoter(neighbor.ID) && neighbor.IsUsable() && !pull.IsRestoring {
		e.config.WritePath.Subscribe(state.Range, neighbor)
		if pull.Held != (record.Position{}) && e.store.CheckPosition(pull.Held) == nil {
			reverse.peerHeldEntry = pull.Held.Entry
		}
	}
	// A cursor never passes an entry that a crash could still remove.
	reply.Cursor = e.store.GetDurable()
	if pull.After == (record.Position{}) || e.store.CheckPosition(pull.After) != nil {
		// If the entries that await a sync exceed the retention, a resync would only get the same cursor again.
		reply.IsRefused = pull.After == reply.Cursor
		reply.IsCursorLost = !reply.IsRefused
		return
	}
	reply.IsAtEnd = true
	page := state.pullPages[neighbor.ID].grow(reply.Cursor.Entry - min(pull.After.Entry, reply.Cursor.Entry))
	keyLimit := e.config.BatchKeyCount << page.doublingCount
	// The reply is encoded before the next one is built.
	listedKeys := e.listedKeys
	clear(listedKeys)
	reply.States = e.listedStates[:0]
	omittedRuns := slices.Clone(pull.HeldRuns)
	for index := range omittedRuns {
		omittedRuns[index].LastID = omittedRuns[index].FirstID
	}
	lastEntry := reply.Cursor.Entry
	if pull.IsRestoring {
		// The sync under way may still save a record for which the puller's earlier process has voted.
		lastEntry = e.store.GetHead().Entry
	}
	e.store.ScanEntries(pull.After.Entry, lastEntry, state.Span, func(entry uint64, key string) bool {
		if runIndex, id := e.config.WritePath.FindCoveringRun(entry, pull.HeldRuns); runIndex >= 0 {
			omittedRuns[runIndex].LastID = max(omittedRuns[runIndex].LastID, id)
			return true
		}
		if listedKeys[key] {
			return true
		}
		if len(reply.States) == keyLimit {
			reply.IsAtEnd, reply.Cursor.Entry = false, min(reply.Cursor.Entry, entry-1)
			return false
		}
		listedKeys[key] = true
		reply.States = append(reply.States, wire.KeyState{Key: key})
		return true
	})
	e.listedStates = reply.States
	if hasOpenRuns(pull) {
		neighbor.Link.Send(&wire.AssumedRuns{RequestID: pull.RequestID, Runs: omittedRuns})
	}
	if reply.IsAtEnd && state.CanVote() {
		reply.DurableRuns = e.config.WritePath.ListDurableRuns(state.Range)
	}
	delete(state.pullPages, neighbor.ID)
	if !reply.IsAtEnd {
		state.pullPages[neighbor.ID] = page
	}
	e.store.PrefetchKeys(len(reply.States), func(index int) string { return reply.States[index].Key })
	for index := range reply.States {
		key := reply.States[index].Key
		held, exists := e.store.Get(key)
		reply.States[index] = wire.NewKeyState(key, held, exists)
	}
	if (reverse == nil || pull.IsRestoring) && reply.IsAtEnd {
		for _, s := range state.streams {
			if s.heldCursor != (record.Position{}) {
				reply.SourceCursors = append(reply.SourceCursors, wire.Cursor{Node: s.peer.ID, Position: s.heldCursor})
			}
		}
	}
}

// answerFetch omits a value that it cannot read; the store has then reported it for repair.
// The values of reply are valid only until done returns.
func (e *Engine) answerFetch(requester ring.NodeID, served *rangeState, fetch *wire.Fetch, reply *wire.FetchReply, done func(replyBytes int)) {
	records, destinations := make([]record.Record, 0, len(fetch.Keys)), make([]*[]byte, 0, len(fetch.Keys))
	replyBytes := 0
	reply.States = make([]wire.KeyState, 0, len(fetch.Keys)) // destinations point into it.
	e.store.PrefetchKeys(len(fetch.Keys), func(index int) string { return fetch.Keys[index].Key })
	for _, requested := range fetch.Keys {
		if replyBytes >= maxFetchReplyBytes {
			break
		}
		held, exists := e.store.Get(requested.Key)
		reply.States = append(reply.States, wire.NewKeyState(requested.Key, held, exists))
		state := &reply.States[len(reply.States)-1]
		addValue := func(header record.Header, destination *[]byte) {
			if header.ValueLength > 0 && header.Version != requested.Saved && header.Version != requested.Pending {
				if requested.Anchor.MatchesAnchor(&header) {
					header.ValueLength -= header.Anchor.Length
				}
				records = append(records, record.Record{Key: requested.Key, Header: header})
				destinations = append(destinations, destination)
				replyBytes += int(header.ValueLength)
			}
		}
		addValue(state.Saved, &state.SavedValue)
		addValue(state.Pending, &state.PendingValue)
		replyBytes += len(requested.Key)
	}
	e.store.BorrowValues(records, func(errs []error) {
		for index, destination := range destinations {
			if errs == nil || errs[index] == nil {
				*destination = records[index].Value
			}
		}
		if served.isLastReachableVoter() || served.isMerging() || len(served.unreadable) > 0 {
			served.recordReads(requester, records, errs)
		}
		done(replyBytes)
	})
}
