package role

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A pending record that no second voter can store blocks the barriers of its range, and so its views. Therefore neighbors tell each
// other when they are full. An origin then admits nothing that lacks a quorum, and a voter takes what is under way into its headroom.

// needsDiskHeadroom reports whether r has no quorum with disk space without this node.
func (r *Range) needsDiskHeadroom() bool {
	return r.IsVoter && (len(r.OtherVoters) < 2 || slices.ContainsFunc(r.OtherVoters, func(neighbor *peer.Peer) bool {
		return !neighbor.IsReachable() || neighbor.GetSpace().IsDiskFull
	}))
}

// IsFull reports that this node must copy no value and no new key of r. It clears when space returns.
func (r *Range) IsFull() bool {
	store := r.node.Store
	return store.IsIndexExhausted() || store.IsDiskFull() && (!r.needsDiskHeadroom() || store.IsDiskExhausted())
}

// CanAccept reports whether this node has space for another voter's change of key that appends valueBytes.
func (r *Range) CanAccept(key string, valueBytes int) bool {
	return !r.IsFull() || r.node.Store.CheckHeadroom(key, valueBytes, r.needsDiskHeadroom()) == nil
}

// CanAdmit reports whether this node and one other voter have space for a client's change of key that appends valueBytes.
func (r *Range) CanAdmit(key string, valueBytes int) bool {
	store := r.node.Store
	return store.CheckSpace(key, valueBytes) == nil && slices.ContainsFunc(r.OtherVoters, func(neighbor *peer.Peer) bool {
		return neighbor.IsReachable() && hasSpace(store, neighbor, key, valueBytes)
	})
}

// IsOverHeadroom reports whether an origin with openBytes under way must wait, because r has no quorum with ample disk space.
func (r *Range) IsOverHeadroom(openBytes int) bool {
	if openBytes < r.node.Store.GetHeadroomShareBytes() {
		return false
	}
	ampleCount := 0
	if !r.node.Store.IsDiskLow() {
		ampleCount++
	}
	for _, neighbor := range r.OtherVoters {
		if neighbor.IsReachable() && !neighbor.GetSpace().IsDiskLow {
			ampleCount++
		}
	}
	return ampleCount < ring.QuorumSize
}

// hasSpace assumes that neighbor holds key if store does.
func hasSpace(store *storage.Store, neighbor *peer.Peer, key string, valueBytes int) bool {
	space := neighbor.GetSpace()
	if !space.IsDiskFull && (!space.IsIndexFull || store.HasWorkerRoom(key)) {
		return true
	}
	_, isHeld := store.Get(key)
	return isHeld && (valueBytes == 0 || !space.IsDiskFull)
}
