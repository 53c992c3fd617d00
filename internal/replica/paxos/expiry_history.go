package paxos

import (
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// minRememberedExpiries is the least number of its last expiries that a voter remembers. Twice as many take about 10 MB.
const minRememberedExpiries = 1 << 18

// expiryHistory holds, in memory, a hash of the key and generation of each value that this voter has expired. It outlasts
// the tombstone, for an owner that has missed it. A missing entry proves nothing.
type expiryHistory struct {
	// recent replaces older when it is full.
	recent, older map[uint64]struct{}
}

// hashExpiry includes incarnation, because generations can repeat after a recovery.
func hashExpiry(incarnation uint64, ended wire.KeyGeneration) uint64 {
	return xxh3.HashStringSeed(ended.Key, ended.Generation^incarnation*0x9e3779b97f4a7c15)
}

func (h *expiryHistory) addHash(hash uint64) {
	if h.recent == nil || len(h.recent) >= minRememberedExpiries {
		h.older, h.recent = h.recent, map[uint64]struct{}{}
	}
	h.recent[hash] = struct{}{}
}

func (h *expiryHistory) hasHash(hash uint64) bool {
	_, isRecent := h.recent[hash]
	_, isOlder := h.older[hash]
	return isRecent || isOlder
}

func (v *Voter) hashTombstone(key string, tombstone record.Header) uint64 {
	return hashExpiry(v.node.Ring.Incarnation, wire.KeyGeneration{Key: key, Generation: tombstone.GetOwnedGeneration()})
}

// rememberExpiry follows the save of tombstone, which this voter has proposed for key.
func (v *Voter) rememberExpiry(key string, tombstone record.Header) {
	v.expirer.history.addHash(v.hashTombstone(key, tombstone))
	v.stats.Expiries++
}

// RememberDelete precedes the purge of key. It keeps the proof of a writer's delete, whose reply may have been lost.
func (v *Voter) RememberDelete(key string) {
	if held, _ := v.store.Get(key); held.Saved.Deleted && !held.Saved.Version.IsZero() && !held.Saved.IsExpiry() {
		v.expirer.purgedDeletes.addHash(v.hashTombstone(key, held.Saved))
	}
}

// HandleReadExpiries answers from memory.
func (v *Voter) HandleReadExpiries(connection eventloop.Connection, request *wire.ReadExpiries) {
	reply := &wire.ReadExpiriesReply{RequestID: request.RequestID}
	for _, queried := range request.Keys[:min(len(request.Keys), record.MaxCommitKeys)] {
		if hash := hashExpiry(request.Incarnation, queried); v.expirer.history.hasHash(hash) {
			reply.Expired = append(reply.Expired, queried)
		} else if v.expirer.purgedDeletes.hasHash(hash) {
			reply.Deleted = append(reply.Deleted, queried)
		}
	}
	connection.Send(reply)
}
