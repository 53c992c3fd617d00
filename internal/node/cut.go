package node

import (
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// cutHost implements cut.Host.
type cutHost struct{ *Node }

func (h cutHost) IsVoting(slot ring.Slot) bool {
	_, isServing := h.replica.GetBarrierStart(slot)
	return isServing && h.replica.HasCurrentDeadlines(slot)
}

func (h cutHost) SetCommitsPaused(isPaused bool) { h.replica.SetCommitsPaused(isPaused) }

func (h cutHost) ListIntents() []wire.KeyVersion { return h.replica.ListIntents() }

func (h cutHost) OpenSnapshot(onReadable func()) cut.Snapshot {
	return h.store.OpenSnapshot(onReadable)
}

// GetCutParticipant returns the node's side of backups.
func (n *Node) GetCutParticipant() *cut.Participant { return n.cut }
