package replica

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const progressMetadataName = "replica/progress"

// progress is what a node remembers of its neighbors' logs. It is logged after
// the entries that it covers, so a crash can make it old but never too new.
type progress struct {
	Cursors   []spanCursor
	Witnesses []nodeWitness
}

// spanCursor says that this node holds every change to Span in a neighbor's log up to a position.
type spanCursor struct {
	ring.Span
	wire.Cursor
	isTranslated bool
}

type nodeWitness struct {
	Node ring.NodeID
	wire.Witness
}

// describeProgress returns the cursors that a voter of a later epoch may use.
// A learner has such cursors only while it is joining: before that, the voters
// may purge a tombstone that it has not seen.
func describeProgress(ranges []*rangeState, peers []*peer) progress {
	var result progress
	for _, state := range ranges {
		for _, s := range state.streams {
			if !s.isComplete || !state.isVoter && state.Joining == 0 {
				continue
			}
			result.Cursors = append(result.Cursors, spanCursor{Span: state.Span, Cursor: wire.Cursor{Node: s.peer.id, Position: s.cursor}})
			for _, cursor := range state.translatedCursors {
				result.Cursors = append(result.Cursors, spanCursor{Span: state.Span, Cursor: cursor, isTranslated: true})
			}
		}
	}
	for _, neighbor := range peers {
		if neighbor.witness.DiskID != 0 {
			result.Witnesses = append(result.Witnesses, nodeWitness{neighbor.id, neighbor.witness})
		}
	}
	return result
}

// findCursor returns the lowest cursor in the log of node over span, or zero if
// a slot has none. So a split copies cursors, and a merge takes their minimum.
func (p progress) findCursor(span ring.Span, node ring.NodeID) (position record.Position, isTranslated bool) {
	slotCount := 0
	for _, cursor := range p.Cursors {
		if cursor.Node != node || !cursor.Overlaps(span) {
			continue
		}
		if slotCount > 0 && cursor.Position.LogEpoch != position.LogEpoch {
			// One of the two may be from a log that the neighbor has since lost.
			return record.Position{}, false
		}
		if slotCount == 0 || cursor.Position.Entry < position.Entry {
			position, isTranslated = cursor.Position, cursor.isTranslated
		}
		slotCount += countSharedSlots(cursor.Span, span)
	}
	if slotCount != countSharedSlots(span, span) {
		return record.Position{}, false
	}
	return position, isTranslated
}

func (r *Replica) loadProgress() progress {
	var stored progress
	if r.savedProgress = r.store.GetMetadata(progressMetadataName); r.savedProgress != nil {
		if err := json.Unmarshal(r.savedProgress, &stored); err != nil {
			panic(fmt.Sprintf("decode metadata %q, which has a valid checksum: %v", progressMetadataName, err))
		}
	}
	return stored
}

// saveProgress stores the cursors if they moved, and publishes them to the
// neighbors once they are durable.
func (r *Replica) saveProgress() {
	var voterRanges []*rangeState
	var streams []*stream
	var cursors []record.Position
	for _, state := range r.ranges {
		if !state.isVoter {
			continue
		}
		voterRanges = append(voterRanges, state)
		for _, s := range state.streams {
			if s.isComplete && s.heldCursor != s.cursor {
				streams, cursors = append(streams, s), append(cursors, s.cursor)
			}
		}
	}
	encoded, err := json.Marshal(describeProgress(voterRanges, r.peers))
	if err != nil {
		panic(fmt.Sprintf("encode metadata %q: %v", progressMetadataName, err))
	}
	if !bytes.Equal(encoded, r.savedProgress) {
		r.savedProgress = encoded
		r.store.PutMetadata(progressMetadataName, encoded)
	}
	if len(streams) > 0 {
		r.store.Sync(func() {
			for index, s := range streams {
				s.heldCursor = cursors[index]
			}
		})
	}
}
