package listing

import (
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// HandleOpenFences is HandleFence for the writers of one round of the controller leader. It visits the unsettled keys once for all.
func (l *Lister) HandleOpenFences(connection eventloop.Connection, request *wire.OpenFences) {
	writers, reply := slices.Clone(request.Writers), &wire.OpenFencesReply{RoundID: request.RoundID}
	// AdmitWriter alone would send the neighbors one message for each name.
	l.fences.FenceWriters(writers)
	isRefused := make([]bool, len(writers))
	for index, writer := range writers {
		isRefused[index] = l.fences.AdmitWriter(writer) != wire.StatusOK
	}
	l.store.Sync(func() {
		hasPendingEntry := l.findPendingOwners(record.OutboxPrefix)
		for index, writer := range writers {
			if isRefused[index] || hasPendingEntry[writer.Name] || l.hasSavedOutboxKey(writer.Name) {
				reply.FailedIndexes = append(reply.FailedIndexes, uint64(index))
			}
		}
		for _, state := range l.ranges {
			if state.canVote() && !l.mayAwaitPromise(state, record.OutboxPrefix) {
				reply.EmptyOutboxEpochs = append(reply.EmptyOutboxEpochs, state.Epoch)
			}
		}
		connection.Send(reply)
	})
}

// findPendingOwners returns the names that own a pending record of a key under prefix.
func (l *Lister) findPendingOwners(prefix string) map[string]bool {
	owners := map[string]bool{}
	l.store.ScanUnsettled(func(key string) {
		if strings.HasPrefix(key, prefix) {
			held, _ := l.store.Get(key)
			for _, pending := range held.Pending {
				owners[pending.Owner.Name] = true
			}
		}
	})
	return owners
}

// hasSavedOutboxKey reports whether name owns a saved record under record.OutboxPrefix.
func (l *Lister) hasSavedOutboxKey(name string) (hasKey bool) {
	l.store.ScanOwner(name, record.OutboxPrefix, func(key string, _ ring.Slot, _ record.State) bool {
		hasKey = strings.HasPrefix(key, record.OutboxPrefix)
		return false
	})
	return hasKey
}
