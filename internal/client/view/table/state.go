package table

import (
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// State is what the loop knows about an entry. It shares a cache line with no reader.
type State struct {
	// MinRequestID is the request that must have started before a record or an absence
	// from the stream is conclusive. Zero means any request.
	MinRequestID uint64
	// ConfirmedRequestID is the last request to have started when a stream last sent the key.
	ConfirmedRequestID uint64
	// AbsenceTime is when the stream last reported the key absent, or zero.
	AbsenceTime time.Duration
	// References counts the watches that name the key.
	References References
	// Unless listID is zero, the key is at memberIndex in the Members with that ID.
	listID, memberIndex uint32
	// IsOverlay marks a record that came from outside the stream, which may be behind it.
	IsOverlay bool
	// WasHiddenOverlay marks an entry that may be a hidden record, without a cache miss on the entry.
	WasHiddenOverlay bool
	// IsObsolete marks a record of an earlier incarnation, whose version orders nothing.
	IsObsolete bool
	// WasTransactional says whether a relay's mirror reported the key's last change as part of a commit.
	WasTransactional bool
}

// References counts the watches of a key or a prefix. A pending reference belongs to a watch that has not completed.
type References struct{ count, pendingCount int32 }

// IsWatched reports whether there is any reference.
func (r *References) IsWatched() bool { return r.count > 0 }

// HasSettled reports whether there is a reference that is not pending.
func (r *References) HasSettled() bool { return r.count > r.pendingCount }

// GetPendingCount returns the number of pending references.
func (r *References) GetPendingCount() int { return int(r.pendingCount) }

// AddPending adds a pending reference, and reports whether it is the only one.
func (r *References) AddPending() (isFirst bool) {
	r.count, r.pendingCount = r.count+1, r.pendingCount+1
	return r.count == 1
}

// Settle makes a pending reference an ordinary one.
func (r *References) Settle() {
	invariant.Check(r.pendingCount > 0, "none of %d references is pending", r.count)
	r.pendingCount--
}

// Release removes a settled reference, and reports whether it was the last of all.
func (r *References) Release() (isLast bool) {
	invariant.Check(r.HasSettled(), "release of one of %d references that are all pending", r.count)
	r.count--
	return r.count == 0
}

// TakeExtra removes all references but one, and returns their number.
func (r *References) TakeExtra() int32 {
	invariant.Check(r.count > 0 && r.pendingCount == 0, "eviction of a watch with %d references, %d of them pending", r.count, r.pendingCount)
	extraCount := r.count - 1
	r.count = 1
	return extraCount
}
