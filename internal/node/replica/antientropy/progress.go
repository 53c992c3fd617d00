package antientropy

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	progressMetadataName = "replica/progress"
	// legacyLogEpochsName holds the log epochs by which release 0.4 ordered the copies of a range.
	legacyLogEpochsName = "replica/log-epochs"
)

// progress is what a node remembers of its neighbors' logs. It is logged after
// the entries that it covers, so a crash can make it old but never too new.
type progress struct {
	Cursors   []spanCursor  `json:"Cursors"`
	Witnesses []nodeWitness `json:"Witnesses"`
}

// storedPosition is the stored form of a record.Position.
type storedPosition struct {
	LogEpoch uint64 `json:"LogEpoch"`
	Entry    uint64 `json:"Entry"`
}

// spanCursor says that this node holds every change to the slots from First to Last in the log of Node up to Position.
type spanCursor struct {
	First        ring.Slot      `json:"First"`
	Last         ring.Slot      `json:"Last"`
	Node         ring.NodeID    `json:"Node"`
	Position     storedPosition `json:"Position"`
	isTranslated bool
}

type nodeWitness struct {
	Node     ring.NodeID    `json:"Node"`
	DiskID   uint64         `json:"DiskID"`
	Position storedPosition `json:"Position"`
}

// describeProgress returns the cursors that a voter of a later epoch may use.
// A learner has such cursors only while it is joining: before that, the voters
// may purge a tombstone that it has not seen.
func describeProgress(ranges []*rangeState, peers []*peer.Peer) progress {
	var result progress
	for _, state := range ranges {
		for _, s := range state.streams {
			if !s.isComplete() || !state.IsVoter && state.Joining == 0 {
				continue
			}
			result.Cursors = append(result.Cursors, spanCursor{First: state.First, Last: state.Last, Node: s.peer.ID, Position: storedPosition(s.cursor)})
			for _, cursor := range state.translatedCursors {
				result.Cursors = append(result.Cursors, spanCursor{
					First: state.First, Last: state.Last, Node: cursor.Node, Position: storedPosition(cursor.Position), isTranslated: true,
				})
			}
		}
	}
	for _, neighbor := range peers {
		if neighbor.Witness.DiskID != 0 {
			result.Witnesses = append(result.Witnesses, nodeWitness{neighbor.ID, neighbor.Witness.DiskID, storedPosition(neighbor.Witness.Position)})
		}
	}
	return result
}

// findCursor returns the lowest cursor in the log of node over span, or zero if
// a slot has none. So a split copies cursors, and a merge takes their minimum.
func (p progress) findCursor(span ring.Span, node ring.NodeID) (position record.Position, isTranslated bool) {
	slotCount := 0
	for _, cursor := range p.Cursors {
		sharedCount := span.CountSharedSlots(ring.Span{First: cursor.First, Last: cursor.Last})
		if cursor.Node != node || sharedCount == 0 {
			continue
		}
		if slotCount > 0 && cursor.Position.LogEpoch != position.LogEpoch {
			// One of the two may be from a log that the neighbor has since lost.
			return record.Position{}, false
		}
		if slotCount == 0 || cursor.Position.Entry < position.Entry {
			position, isTranslated = record.Position(cursor.Position), cursor.isTranslated
		}
		slotCount += sharedCount
	}
	if slotCount != span.CountSharedSlots(span) {
		return record.Position{}, false
	}
	return position, isTranslated
}

func (e *Engine) loadProgress() progress {
	var stored progress
	if e.savedProgress = e.store.GetMetadata(progressMetadataName); e.savedProgress != nil {
		if err := json.Unmarshal(e.savedProgress, &stored); err != nil {
			panic(fmt.Sprintf("decode metadata %q, which has a valid checksum: %v", progressMetadataName, err))
		}
	}
	return stored
}

// SaveProgress stores the cursors if they moved, and publishes them to the
// neighbors once they are durable.
func (e *Engine) SaveProgress() {
	var voterRanges []*rangeState
	var updates []func()
	for _, state := range e.ranges {
		if !state.IsVoter {
			continue
		}
		voterRanges = append(voterRanges, state)
		for _, s := range state.streams {
			if !s.isComplete() {
				continue
			}
			cursor, settled := s.cursor, s.settledCursor
			if state.Barriers.GetStart().Sequence > s.settlingStart.Sequence {
				settled, s.settlingCursor, s.settlingStart = s.settlingCursor, cursor, e.node.Clock.TakeTimestamp()
			}
			if resyncCount := state.resyncCount; s.heldCursor != cursor || s.settledCursor != settled {
				updates = append(updates, func() {
					if s.heldCursor = cursor; state.resyncCount == resyncCount && settled.Entry >= s.settledCursor.Entry {
						s.settledCursor = settled
					}
				})
			}
		}
	}
	e.storeProgress(describeProgress(voterRanges, e.node.Peers.List()))
	for _, update := range updates {
		e.store.Sync(update)
	}
}

func (e *Engine) storeProgress(current progress) {
	encoded, err := json.Marshal(current)
	if err != nil {
		panic(fmt.Sprintf("encode metadata %q: %v", progressMetadataName, err))
	}
	if !bytes.Equal(encoded, e.savedProgress) {
		e.savedProgress = encoded
		e.store.PutMetadata(progressMetadataName, encoded)
	}
}
