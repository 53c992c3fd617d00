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

// rememberExpiry follows the save of tombstone, which this voter has proposed for key.
func (v *Voter) rememberExpiry(key string, tombstone record.Header) {
	history := &v.expirer.history
	if history.recent == nil || len(history.recent) >= minRememberedExpiries {
		history.older, history.recent = history.recent, map[uint64]struct{}{}
	}
	history.recent[hashExpiry(v.node.Ring.Incarnation, wire.KeyGeneration{Key: key, Generation: tombstone.GetOwnedGeneration()})] = struct{}{}
	v.stats.Expiries++
}

// HandleReadExpiries answers from memory.
func (v *Voter) HandleReadExpiries(connection eventloop.Connection, request *wire.ReadExpiries) {
	reply := &wire.ReadExpiriesReply{RequestID: request.RequestID}
	for _, queried := range request.Keys[:min(len(request.Keys), record.MaxCommitKeys)] {
		hash := hashExpiry(request.Incarnation, queried)
		_, isRecent := v.expirer.history.recent[hash]
		if _, isOlder := v.expirer.history.older[hash]; isRecent || isOlder {
			reply.Expired = append(reply.Expired, queried)
		}
	}
	connection.Send(reply)
}
