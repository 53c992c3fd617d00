package relay

import (
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// logEpoch is the same for every relay, since a client discards its cursors with its connection.
const logEpoch = 1

// changeLog numbers the events of the cache, and so gives clients cursors in the feed's history. A stream that replaces
// another, as after a split of its range, then gets only the keys that have changed, instead of a comparison of all.
//
// The history has a key's changes only while the cache watches it. For example, a client's stream ends at entry 70, the cache drops
// its key 30 s later, and the key is deleted and purged. No entry names it, so each cursor below 70 is refused.
type changeLog struct {
	headEntry uint64
	// discardedEntry is the last release of a watch that the cache has dropped.
	discardedEntry uint64
	// cursor has an earlier head. The streams share it, so that an update allocates none.
	cursor []wire.LogPosition
}

// advanceHead returns the entry of a new event, which no earlier cursor has reached.
func (l *changeLog) advanceHead() uint64 {
	l.headEntry++
	return l.headEntry
}

// discardThrough makes filterCursor refuse the cursors that precede entry.
func (l *changeLog) discardThrough(entry uint64) { l.discardedEntry = max(l.discardedEntry, entry) }

// filterCursor returns since, or the zero position, for which the feed reports a lost history.
func (l *changeLog) filterCursor(since record.Position) record.Position {
	if since.Entry < l.discardedEntry {
		return record.Position{}
	}
	return since
}

func (l *changeLog) updateCursor() {
	l.cursor = []wire.LogPosition{{Node: session.RelayID, Position: l.GetHead()}}
}

// GetHead implements feed.Store.
func (l *changeLog) GetHead() record.Position {
	return record.Position{LogEpoch: logEpoch, Entry: l.headEntry}
}

// ListLogPositions implements feed.Replica.
func (l *changeLog) ListLogPositions(ring.Slot) []wire.LogPosition { return l.cursor }

// ListVotedSpans implements feed.Replica. The history covers every slot.
func (*changeLog) ListVotedSpans() []ring.Span { return nil }
