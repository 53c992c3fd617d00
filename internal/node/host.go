package node

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// host routes the callbacks of a node's parts. It implements env.Host and replica.Host.
type host struct{ *Node }

func (h host) AdoptRing(next *ring.Ring) {
	if h.isStopped || h.ring != nil && (next.ClusterID != h.ring.ClusterID || next.Version <= h.ring.Version) || !h.controller.CheckRing(next) {
		return
	}
	if err := next.Validate(); err != nil {
		h.config.Logger.Error("ignoring an invalid ring", "version", next.Version, "error", err)
		return
	}
	previous := h.ring
	h.ring = next
	h.store.PutMetadata(ringMetadataName, next.EncodeStored())
	h.applyRing()
	if previous == nil {
		h.closeRefusedClients()
	}
	h.announceRing(previous)
	h.controller.HandleRing(next)
}

func (h host) InvalidateDisk(cause error) {
	if h.identity.DiskID != h.durableDiskID {
		return // The new disk ID is on its way to the disk.
	}
	h.config.Logger.Error("data directory was rolled back; the node will copy its ranges from its neighbors", "cause", cause)
	h.replaceDiskID()
	h.applyRing()
}

func (h host) GetDiskStallTime() time.Duration { return h.replica.GetDiskStallTime() }

func (h host) ListNeighbors(maxSilence time.Duration) (answering, silent []ring.NodeID) {
	return h.replica.ListNeighbors(maxSilence)
}

func (h host) FenceWriters(fences []record.Writer) { h.replica.FenceWriters(fences) }

func (h host) HandleOpenFences(connection eventloop.Connection, request *wire.OpenFences) {
	for _, writer := range request.Writers {
		h.writers.recordEpoch(writer)
	}
	h.replica.HandleOpenFences(connection, request)
}

func (h host) ForgetWriters(maxEpoch uint64, isForgettable func(record.Writer) bool, listOpen func(firstEpoch, lastEpoch uint64) []record.Writer) bool {
	return h.replica.ForgetWriters(maxEpoch, isForgettable, listOpen)
}

func (h host) GetWriterFence(name string) (uint64, time.Duration) {
	return h.replica.GetWriterFence(name)
}

func (h host) HasForgottenWriters() bool { return h.replica.HasForgottenWriters() }

func (h host) FindAdoptedRecords(adoptions record.Adoptions, done func(record.Adoptions)) {
	h.replica.FindAdoptedRecords(adoptions, done)
}

func (h host) IsFullyFenced(owner record.Writer, isFenced bool) bool {
	return h.controller.IsFullyFenced(owner, isFenced)
}

func (h host) ConfirmDisk() { h.replica.ConfirmDisk() }

func (h host) TrustDisk() { h.replica.TrustDisk() }

func (h host) HandleStop() {
	h.applyRing()
	h.closeRefusedClients()
}

func (h host) Fail(cause error) {
	if !h.isStopped {
		h.stop()
		h.config.OnFailure(cause)
	}
}

func (h host) HandleSaved(slot ring.Slot, key string, handle storage.Handle) {
	h.countSaved(slot)
	h.feed.HandleSavedDelta(slot, key, handle, h.store.GetFollowedAnchor(handle, key))
}

func (h host) HandleTransactionalSaved(slot ring.Slot, key string) {
	h.countSaved(slot)
	h.feed.HandleTransactionalSaved(slot, key)
}

func (h host) countSaved(slot ring.Slot) {
	if h.config.OnSaved != nil {
		h.config.OnSaved(slot)
	}
}

func (h host) HandleSuspicion(suspect ring.NodeID) {
	h.broadcaster.start(suspect, &wire.Suspicion{Node: suspect})
}

func (h host) ResolveAddress(id ring.NodeID) string { return h.controller.ResolveAddress(id) }

func (h host) HandleProgress() { h.controller.ReportNow() }

var _ env.Host = host{}
