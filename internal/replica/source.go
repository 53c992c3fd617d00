package replica

import (
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/resync"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// maxFetchReplyBytes is the size past which a reply takes no further key.
const maxFetchReplyBytes = 2 << 20

// handlePeerRequest serves a neighbor that follows this node. A reply always has
// the current state of a key, never the content of an old log entry.
func (r *Replica) handlePeerRequest(neighbor *peer, request wire.PeerRequestMessage) {
	connection := neighbor.link.connection
	reply := &wire.PeerReply{RequestID: request.GetPeerRequest().RequestID, HasClientWrites: r.hasClientWrites()}
	state := findEpoch(r.ranges, request.GetPeerRequest().RangeEpoch)
	if !r.isVerifiedVoter(state) || r.verification.isCopy && !neighbor.link.isCopy || !state.isEpochDurable || !isWithinSpan(request, state.Span) {
		reply.IsRefused = true
		connection.Send(reply)
		return
	}
	reply.LacksQuorum = !slices.ContainsFunc(state.streams, func(s *stream) bool { return r.isReachable(s.peer) })
	switch m := request.(type) {
	case *wire.Pull:
		r.answerPull(neighbor, state, m, reply)
	case *wire.CompareSlots:
		resync.AnswerSlots(r.store, m, reply)
	case *wire.ComparePages:
		resync.AnswerPages(r.store, m, reply, r.config.BatchKeyCount)
	case *wire.Fetch:
		r.answerFetch(m, reply, func() { connection.Send(reply) })
		return
	}
	connection.Send(reply)
}

// isWithinSpan reports whether span has every slot and key that request names.
func isWithinSpan(request wire.PeerRequestMessage, span ring.Span) bool {
	switch m := request.(type) {
	case *wire.CompareSlots:
		return span.Contains(m.Span.First) && span.Contains(m.Span.Last)
	case *wire.ComparePages:
		return !slices.ContainsFunc(m.Pages, func(page wire.Page) bool { return !span.Contains(page.Slot) })
	case *wire.Fetch:
		return !slices.ContainsFunc(m.Keys, func(held wire.HeldKey) bool { return !span.Contains(ring.HashKey(held.Key)) })
	}
	return true
}

// maxPullPageDoublings keeps a reply with keys of the largest size under wire.MaxMessageBytes.
const maxPullPageDoublings = 3

// pullPage sizes the replies to a neighbor that has not drained the log. They stay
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

func (r *Replica) answerPull(neighbor *peer, state *rangeState, pull *wire.Pull, reply *wire.PeerReply) {
	reverse := state.findStream(neighbor)
	if reverse != nil && r.isUsable(neighbor) {
		if !reverse.isPulledByPeer {
			reverse.isPulledByPeer = true
			r.scheduleFlush()
		}
		if pull.Held != (record.Position{}) && r.store.CheckPosition(pull.Held) == nil {
			reverse.peerHeldEntry = pull.Held.Entry
		}
	}
	// A cursor never passes an entry that a crash could still remove.
	reply.Cursor = r.store.GetDurable()
	if pull.After == (record.Position{}) || r.store.CheckPosition(pull.After) != nil {
		reply.IsCursorLost = true
		return
	}
	reply.IsDrained = true
	page := neighbor.link.pullPages[state.Epoch].grow(reply.Cursor.Entry - min(pull.After.Entry, reply.Cursor.Entry))
	keyLimit := r.config.BatchKeyCount << page.doublingCount
	var listedKeys map[string]bool
	r.store.ScanEntries(pull.After.Entry, reply.Cursor.Entry, state.Span, func(entry uint64, key string) bool {
		if reverse != nil && r.holders.isHeldBy(entry, neighbor.id) || listedKeys[key] {
			return true
		}
		if len(reply.States) == keyLimit {
			reply.IsDrained, reply.Cursor.Entry = false, entry-1
			return false
		}
		if listedKeys == nil {
			listedKeys = make(map[string]bool, min(uint64(keyLimit), (reply.Cursor.Entry-entry)/4))
		}
		listedKeys[key] = true
		reply.States = append(reply.States, wire.KeyState{Key: key})
		return true
	})
	maps.DeleteFunc(neighbor.link.pullPages, func(epoch uint64, _ pullPage) bool {
		return epoch == state.Epoch || findEpoch(r.ranges, epoch) == nil
	})
	if !reply.IsDrained {
		neighbor.link.pullPages[state.Epoch] = page
	}
	r.store.PrefetchKeys(len(reply.States), func(index int) string { return reply.States[index].Key })
	for index := range reply.States {
		key := reply.States[index].Key
		held, exists := r.store.Get(key)
		reply.States[index] = wire.NewKeyState(key, held, exists)
	}
	if reverse == nil && reply.IsDrained {
		for _, s := range state.streams {
			if s.heldCursor != (record.Position{}) {
				reply.SourceCursors = append(reply.SourceCursors, wire.Cursor{Node: s.peer.id, Position: s.heldCursor})
			}
		}
	}
}

// answerFetch omits a value that it cannot read; the store has then reported it for repair.
// The values of reply are valid only until done returns.
func (r *Replica) answerFetch(fetch *wire.Fetch, reply *wire.PeerReply, done func()) {
	records, destinations := make([]record.Record, 0, len(fetch.Keys)), make([]*[]byte, 0, len(fetch.Keys))
	replyBytes := 0
	reply.States = make([]wire.KeyState, 0, len(fetch.Keys)) // destinations point into it.
	r.store.PrefetchKeys(len(fetch.Keys), func(index int) string { return fetch.Keys[index].Key })
	for _, requested := range fetch.Keys {
		if replyBytes >= maxFetchReplyBytes {
			break
		}
		held, exists := r.store.Get(requested.Key)
		reply.States = append(reply.States, wire.NewKeyState(requested.Key, held, exists))
		state := &reply.States[len(reply.States)-1]
		addValue := func(header record.Header, destination *[]byte) {
			if header.ValueLength > 0 && header.Version != requested.Saved && header.Version != requested.Pending {
				records = append(records, record.Record{Key: requested.Key, Header: header})
				destinations = append(destinations, destination)
				replyBytes += int(header.ValueLength)
			}
		}
		addValue(state.Saved, &state.SavedValue)
		addValue(state.Pending, &state.PendingValue)
		replyBytes += len(requested.Key)
	}
	r.store.BorrowValues(records, func(errs []error) {
		for index, destination := range destinations {
			if errs == nil || errs[index] == nil {
				*destination = records[index].Value
			}
		}
		done()
	})
}
