package index

import (
	"time"

	"github.com/helmsgate/ringkv/internal/record"
)

// timerOverheadBytes estimates the memory of a timer and of its element of timerTable.positions.
const timerOverheadBytes = 56

// encodedTimerBytes is the usual size of a timer in a checkpoint.
const encodedTimerBytes = 26

// timer holds what a cell has no field for: the Expiry and IsEphemeral of its saved record.
type timer struct {
	id CellID
	// ownerID is zero unless the record is ephemeral.
	ownerID  uint32
	deadline time.Duration
	expiry   record.Expiry
}

// timerTable has a timer for each cell with cellTimed. It has no order: a pass over a million takes about a millisecond.
type timerTable struct {
	timers    []timer
	positions map[CellID]uint32
}

func (t *timerTable) putTimer(added timer) {
	if position, exists := t.positions[added.id]; exists {
		t.timers[position] = added
		return
	}
	if t.positions == nil {
		t.positions = map[CellID]uint32{}
	}
	t.positions[added.id], t.timers = uint32(len(t.timers)), append(t.timers, added)
}

// removeTimer moves the last timer to the position of the removed one.
func (t *timerTable) removeTimer(id CellID) {
	position, last := t.positions[id], len(t.timers)-1
	t.timers[position], t.positions[t.timers[last].id] = t.timers[last], position
	delete(t.positions, id)
	if t.timers = t.timers[:last]; last == 0 {
		*t = timerTable{}
	}
}

func (x *Index) loadTimer(id CellID, state *State) {
	found := &x.timers.timers[x.timers.positions[id]]
	state.Saved.Expiry, state.Saved.IsEphemeral, state.Deadline = found.expiry, found.ownerID != 0, found.deadline
}

// storeTimer follows a change of the owner of the cell with id, and precedes that of its flags. It returns cellTimed or zero.
func (x *Index) storeTimer(id CellID, next *State) (flag uint32) {
	target := x.cells.getCell(id)
	if !next.Saved.HasTimer() {
		x.timers.removeTimer(id)
		return 0
	}
	added := timer{id: id, deadline: next.Deadline, expiry: next.Saved.Expiry}
	if next.Saved.IsEphemeral {
		added.ownerID = target.get32(cellOwner)
	}
	x.timers.putTimer(added)
	return cellTimed
}

// adoptTimers gives the timers of part their final cell IDs and owner IDs.
func (x *Index) adoptTimers(part *Part) {
	for _, adopted := range part.keys.timers.timers {
		adopted.id, adopted.ownerID = adopted.id+CellID(part.firstChunk<<chunkWordBits), part.ownerIDs[adopted.ownerID]
		x.timers.putTimer(adopted)
	}
}

// GetTimerCount returns the number of cells, hidden ones included, whose saved record has a timer.
func (x *Index) GetTimerCount() int { return len(x.timers.timers) }

// ScanDueTimers visits, among maxCount timers below position end, the visible live keys whose deadline is at most now or
// whose ephemeral record's owner isFenced, until visit returns false. It returns the end for the next call. A pass from
// GetTimerCount down to zero misses no timer that exists throughout.
func (x *Index) ScanDueTimers(end, maxCount int, now time.Duration, isFenced func(record.Writer) bool, visit func(id CellID, deadline time.Duration) bool) int {
	var fencedOwners map[uint32]bool
	end = min(end, len(x.timers.timers))
	for start := max(0, end-maxCount); end > start; end-- {
		current := &x.timers.timers[end-1]
		deadline := current.deadline
		if current.expiry.TTL == 0 || deadline > now {
			if current.ownerID == 0 {
				continue
			}
			isOwnerFenced, isKnown := fencedOwners[current.ownerID]
			if !isKnown {
				if fencedOwners == nil {
					fencedOwners = map[uint32]bool{}
				}
				isOwnerFenced = isFenced(x.owners.getOwner(current.ownerID))
				fencedOwners[current.ownerID] = isOwnerFenced
			}
			if deadline = now; !isOwnerFenced {
				continue
			}
		}
		if x.IsVisible(current.id) && !visit(current.id, deadline) {
			break
		}
	}
	return end
}
