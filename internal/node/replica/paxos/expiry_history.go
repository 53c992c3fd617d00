package paxos

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// minRememberedExpiries is the least number of its last expiries that a voter remembers. Twice as many take about 10 MB.
const minRememberedExpiries = 1 << 18

// expiryHistory holds, in memory, a hash of the key and generation of each value that this voter has expired. It outlasts
// the tombstone, for an owner that has missed it. A missing entry proves nothing.
type expiryHistory struct {
	// recent replaces older when it is full.
	recent, older map[uint64]struct{}
}

func hashExpiry(incarnation uint64, ended wire.KeyGeneration) uint64 {
	return hashGeneration(incarnation, xxh3.HashString(ended.Key), ended.Generation)
}

// hashGeneration includes incarnation, because generations can repeat after a recovery.
func hashGeneration(incarnation, keyHash, generation uint64) uint64 {
	var encoded [24]byte
	for index, number := range [...]uint64{incarnation, keyHash, generation} {
		binary.LittleEndian.PutUint64(encoded[8*index:], number)
	}
	return xxh3.Hash(encoded[:])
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

// HandleReadHashedKeys answers from memory, under the conditions of HandleReadHeaders and HandleReadExpiries.
func (v *Voter) HandleReadHashedKeys(connection eventloop.Connection, request *wire.ReadHashedKeys) {
	reply := &wire.ReadHashedKeysReply{RequestID: request.RequestID}
	for _, key := range request.Keys[:min(len(request.Keys), record.MaxCommitKeys)] {
		if v.expirer.history.hasHash(hashGeneration(request.Incarnation, key.Hash, key.Generation)) {
			reply.Expired = append(reply.Expired, key)
		}
		if state := v.findWriterRange(key.Slot, request.Incarnation); state.canVote() && state.HasReachableQuorum() {
			reply.Headers = append(reply.Headers, v.store.FindSavedByHash(key.Hash))
		}
	}
	if len(reply.Headers) < len(request.Keys) {
		reply.Headers = nil
	}
	connection.Send(reply)
}
