package wire

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// HashedKey is a KeyGeneration whose sender knows only the key's slot and its 64-bit xxh3 hash.
type HashedKey struct {
	Hash       uint64
	Slot       ring.Slot
	Generation uint64
}

func transcodeHashedKey(c *Codec, key *HashedKey) {
	Integer(c, &key.Hash)
	Integer(c, &key.Slot)
	Integer(c, &key.Generation)
}

// ReadHashedKeys is both ReadHeaders and ReadExpiries for at most record.MaxCommitKeys Keys.
type ReadHashedKeys struct {
	RequestID   uint64
	Incarnation uint64
	Keys        []HashedKey
}

// Transcode implements Message.
func (m *ReadHashedKeys) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	List(c, &m.Keys, transcodeHashedKey)
}

// ReadHashedKeysReply answers ReadHashedKeys.
type ReadHashedKeysReply struct {
	RequestID uint64
	// Headers is as in ReadHeadersReply, and Expired as in ReadExpiriesReply.
	Headers []record.Header
	Expired []HashedKey
}

// Transcode implements Message.
func (m *ReadHashedKeysReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	List(c, &m.Headers, (*Codec).ClientHeader)
	List(c, &m.Expired, transcodeHashedKey)
}
