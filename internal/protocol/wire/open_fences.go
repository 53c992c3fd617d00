package wire

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// MaxSurplusFenceWait bounds the wait of an open for the other nodes once every range has its quorum. A large cluster always has a slow node.
const MaxSurplusFenceWait = 100 * time.Millisecond

// OpenFences is the Fence, with ChecksOutbox, of each of Writers. The controller leader sends it in a node's session. It needs format version 6.
type OpenFences struct {
	RoundID uint64
	Writers []record.Writer
}

// Transcode implements Message.
func (m *OpenFences) Transcode(c *Codec) {
	Integer(c, &m.RoundID)
	List(c, &m.Writers, TranscodeUncachedWriter)
}

// OpenFencesReply answers OpenFences once its fences are durable.
type OpenFencesReply struct {
	RoundID uint64
	// FailedIndexes has the indexes in OpenFences.Writers of those that the node refuses, or of whose outbox it holds a key.
	FailedIndexes []uint64
	// EmptyOutboxEpochs is FenceReply.EmptyOutboxEpochs for each of the other writers.
	EmptyOutboxEpochs []uint64
}

// Transcode implements Message.
func (m *OpenFencesReply) Transcode(c *Codec) {
	Integer(c, &m.RoundID)
	List(c, &m.FailedIndexes, Integer)
	List(c, &m.EmptyOutboxEpochs, Integer)
}
