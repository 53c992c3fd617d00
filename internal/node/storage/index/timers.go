package index

import (
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	timersPerPage = 512
	neverDue      = time.Duration(math.MaxInt64)
)

// timer holds what a cell has no field for: the Expiry, IsEphemeral and deadline of its saved record, and the owner whose field it takes.
type timer struct {
	id          CellID
	ownerID     uint32
	deadline    time.Duration
	expiry      record.Expiry
	slot        ring.Slot
	keyHash     ring.Slot
	isEphemeral bool
	isRetained  bool
	isClaimed   bool
}

func needsTimer(saved *record.Header) bool { return saved.HasTimer() || saved.IsRetained() }

// getEarliest returns a lower bound on the time at which t is due.
func (t *timer) getEarliest() time.Duration {
	switch {
	case t.isEphemeral:
		return 0
	case t.expiry.TTL == 0 && !t.isRetained:
		return neverDue
	}
	return t.deadline
}

// timerTable has a timer for each cell with cellTimed, at the positions below count, in no order.
type timerTable struct {
	pages []timerPage
	count int
}

type timerPage struct {
	timers *[timersPerPage]timer
	// earliest is at most the getEarliest of each timer. A scan before that time skips the page.
	earliest time.Duration
}

func (t *timerTable) getTimer(position uint32) *timer {
	return &t.pages[position/timersPerPage].timers[position%timersPerPage]
}

func (t *timerTable) setTimer(position uint32, next *timer) {
	page := &t.pages[position/timersPerPage]
	page.timers[position%timersPerPage], page.earliest = *next, min(page.earliest, next.getEarliest())
}

func (t *timerTable) addTimer(added *timer) (position uint32) {
	if t.count == len(t.pages)*timersPerPage {
		t.pages = append(t.pages, timerPage{new([timersPerPage]timer), neverDue})
	}
	t.setTimer(uint32(t.count), added)
	t.count++
	return uint32(t.count - 1)
}

// removeTimer returns the owner ID to target, and moves the last timer to the free position. The caller clears cellTimed.
func (x *Index) removeTimer(target cell) {
	t, position := &x.timers, x.getOwnerReference(target)
	t.count--
	ownerID, last := t.getTimer(position).ownerID, t.getTimer(uint32(t.count))
	t.setTimer(position, last)
	x.setOwnerReference(x.cells.getCell(last.id), position)
	x.setOwnerReference(target, ownerID)
	if lastPage := len(t.pages) - 1; t.count < (lastPage-1)*timersPerPage {
		t.pages[lastPage], t.pages = timerPage{}, t.pages[:lastPage]
	}
}

// swapTimers exchanges the timers at the positions first and second.
func (x *Index) swapTimers(first, second uint32) {
	firstTimer, secondTimer := *x.timers.getTimer(first), *x.timers.getTimer(second)
	x.timers.setTimer(first, &secondTimer)
	x.timers.setTimer(second, &firstTimer)
	x.setOwnerReference(x.cells.getCell(secondTimer.id), first)
	x.setOwnerReference(x.cells.getCell(firstTimer.id), second)
}

func (x *Index) loadTimer(source cell, state *State) {
	found := x.timers.getTimer(x.getOwnerReference(source))
	state.Saved.Expiry, state.Saved.IsEphemeral, state.Deadline = found.expiry, found.isEphemeral, found.deadline
}

// storeTimer follows a change of the owner of the cell with id, and precedes the change of its flags. It returns cellTimed or zero.
func (x *Index) storeTimer(id CellID, next *State) (flag uint32) {
	target := x.cells.getCell(id)
	if !needsTimer(&next.Saved) {
		x.removeTimer(target)
		return 0
	}
	stored := timer{id: id, ownerID: x.getOwnerID(target), deadline: next.Deadline, expiry: next.Saved.Expiry, slot: target.getSlot(), keyHash: ring.HashWholeKey(x.BorrowKey(id))}
	stored.isEphemeral, stored.isRetained = next.Saved.IsEphemeral && stored.ownerID != 0, next.Saved.IsRetained()
	if position := x.getOwnerReference(target); target.hasFlag(cellTimed) {
		stored.isClaimed = x.timers.getTimer(position).isClaimed
		x.timers.setTimer(position, &stored)
	} else {
		x.setOwnerReference(target, x.timers.addTimer(&stored))
	}
	return cellTimed
}

// adoptTimers gives the timers of part their final cell IDs and owner IDs.
func (x *Index) adoptTimers(part *Part) {
	for position := range uint32(part.keys.timers.count) {
		adopted := part.keys.timers.getTimer(position)
		adopted.id, adopted.ownerID = part.translateCell(adopted.id), part.ownerIDs[adopted.ownerID]
		x.timers.addTimer(adopted)
	}
}

// GetTimerCount returns the number of cells, hidden ones included, whose saved record has a timer.
func (x *Index) GetTimerCount() int { return x.timers.count }

// DueKey is a visible key whose deadline has passed, or whose ephemeral record's owner is fenced.
type DueKey struct {
	Handle CellID
	// KeyHash is the result of ring.HashWholeKey.
	Slot, KeyHash ring.Slot
	// Lateness is the time since the deadline, or since the first scan that found the owner fenced.
	Lateness    time.Duration
	IsEphemeral bool
	// IsRetained marks a tombstone whose retention has passed.
	IsRetained bool
	// IsClaimed says that an earlier scan claimed the key, and ReleaseClaim has not followed.
	IsClaimed bool
}

// ScanDueTimers passes to claim the keys that are due at now, among maxCount timers below position end, and marks those for which
// it returns true. It returns the end for the next call. A pass from GetTimerCount down to zero misses no timer that exists throughout.
// With needsOnlyEphemeral, it may skip the keys that are not ephemeral.
func (x *Index) ScanDueTimers(end, maxCount int, now time.Duration, needsOnlyEphemeral bool, isFenced func(record.Writer) bool, claim func(DueKey) bool) int {
	end = min(end, x.timers.count)
	for start := max(0, end-maxCount); end > start; {
		first := (end - 1) / timersPerPage * timersPerPage
		page := &x.timers.pages[first/timersPerPage]
		if end = first; page.earliest > now || needsOnlyEphemeral && page.earliest > 0 {
			continue
		}
		page.earliest = neverDue
		for index := range min(timersPerPage, x.timers.count-first) {
			current := &page.timers[index]
			dueTime := current.getEarliest()
			if page.earliest = min(page.earliest, dueTime); current.isEphemeral {
				if dueTime = x.owners.getFenceTime(current.ownerID, now, isFenced); current.expiry.TTL > 0 {
					dueTime = min(dueTime, current.deadline)
				}
			}
			if dueTime <= now && !x.isDropped(current.id) && claim(DueKey{current.id, current.slot, current.keyHash, now - dueTime, current.isEphemeral, current.isRetained, current.isClaimed}) {
				current.isClaimed = true
			}
		}
	}
	return end
}

// getFenceTime returns the time of the first call that found the owner with id fenced, or neverDue. It asks isFenced once for each now.
func (t *ownerTable) getFenceTime(id uint32, now time.Duration, isFenced func(record.Writer) bool) time.Duration {
	owner := &t.owners[id-1]
	if owner.checkedAt != now {
		if owner.checkedAt = now; isFenced(owner.writer) {
			owner.fencedAt = min(owner.fencedAt, now)
		} else {
			owner.fencedAt = neverDue
		}
	}
	return owner.fencedAt
}

// ReleaseClaim lets later scans claim the key in the cell with id, which may be stale.
func (x *Index) ReleaseClaim(id CellID) {
	if x.cells.isUsed(id) && x.cells.getCell(id).hasFlag(cellTimed) {
		x.timers.getTimer(x.getOwnerReference(x.cells.getCell(id))).isClaimed = false
	}
}

// ScanDeadlines visits the visible keys of span that have a TTL, among maxCount timers below position end. It returns the end for the next call.
func (x *Index) ScanDeadlines(span ring.Span, end, maxCount int, visit func(id CellID, expiryID uint64, deadline time.Duration)) int {
	end = min(end, x.timers.count)
	for start := max(0, end-maxCount); end > start; end-- {
		if current := x.timers.getTimer(uint32(end - 1)); current.expiry.TTL > 0 && span.Contains(current.slot) && !x.isDropped(current.id) {
			visit(current.id, current.expiry.ID, current.deadline)
		}
	}
	return end
}
