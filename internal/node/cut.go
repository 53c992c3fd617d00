package node

import (
	"cmp"
	"fmt"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const markerMetadataName = "node/marker"

// startCuts must precede the node's first message, which has to carry the stored cut number: the log may have
// records that arrived after that number's snapshot.
func (n *Node) startCuts() error {
	clock := n.config.Network.GetCutClock()
	if stored := n.store.GetMetadata(markerMetadataName); stored != nil {
		decoded, err := new(wire.Codec).Decode(stored)
		marker, isMarker := decoded.(*wire.Marker)
		if !isMarker {
			return fmt.Errorf("decode metadata %q: %w", markerMetadataName, cmp.Or(err, wire.ErrMalformed))
		}
		clock.Raise(marker)
	}
	n.cut = cut.NewParticipant(n.config.Loop, cutHost{n}, cmp.Or(n.config.ChangeSetBytes, n.store.GetChangeSetLimitBytes()))
	n.store.SetSaveObserver(n.cut)
	clock.SetOnRaise(func(marker *wire.Marker) {
		if !n.isStopped {
			n.store.PutMetadata(markerMetadataName, new(wire.Codec).Encode(nil, marker))
			n.cut.HandleMarker(marker)
		}
	})
	return nil
}

// cutHost implements cut.Host.
type cutHost struct{ *Node }

func (h cutHost) IsVoting(slot ring.Slot) bool {
	_, isServing := h.replica.GetBarrierStart(slot)
	return isServing && h.replica.HasCurrentDeadlines(slot)
}

func (h cutHost) ScanUnsettled(visit func(key string)) { h.store.ScanUnsettled(visit) }

func (h cutHost) PaceExportRead(start func(done func()) (keyCount, valueBytes int)) {
	h.replica.PaceExportRead(start)
}

func (h cutHost) GetCopyLimitBytes() int64 {
	return cmp.Or(h.config.ChangeSetBytes, h.store.GetSnapshotLimitBytes())
}

func (h cutHost) OpenSnapshot(onReadable func()) cut.Snapshot {
	return h.store.OpenSnapshot(onReadable)
}

// GetCutParticipant returns the node's side of backups and of the archive.
func (n *Node) GetCutParticipant() *cut.Participant { return n.cut }
