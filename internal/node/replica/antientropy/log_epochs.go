package antientropy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// After an undetected rollback, a node reuses entry numbers under its disk ID. So a cursor covers the end of a log only if it
// has been in a log epoch in which the log had that end. A recovery gets both sides of that comparison from this file.

const (
	logEpochsMetadataName = "replica/log-epochs"
	// maxLogEpochCount limits each list of log epochs.
	maxLogEpochCount = 32
)

// logEpochs is stored apart from progress, which changes with every write.
type logEpochs struct {
	Followed []followedLog `json:"Followed"`
	// DamagedStarts keeps the result of ListStartPositions from a start that found damage, which erases the store's log epochs.
	DamagedStarts []record.Position `json:"DamagedStarts,omitempty"`
}

// followedLog has the last log epochs, oldest first, in which this node has had a cursor in the log that Node had under DiskID.
type followedLog struct {
	Node   ring.NodeID     `json:"Node"`
	DiskID uint64          `json:"DiskID"`
	Epochs []followedEpoch `json:"Epochs"`
}

type followedEpoch struct {
	ID uint64 `json:"ID"`
	// MinEntry exceeds the cursors of earlier log epochs. So a range whose cursor has stalled in a lost history does not claim this one.
	MinEntry uint64 `json:"MinEntry,omitempty"`
}

// ListStartPositions returns the value of [wire.NodeUsage.StartPositions]. The caller must not change it.
func (e *Engine) ListStartPositions() []record.Position { return e.startPositions }

// loadLogEpochs must precede [storage.Store.ClearDamage].
func (e *Engine) loadLogEpochs() {
	if encoded := e.store.GetMetadata(logEpochsMetadataName); encoded != nil {
		if err := json.Unmarshal(encoded, &e.logEpochs); err != nil {
			panic(fmt.Sprintf("decode metadata %q, which has a valid checksum: %v", logEpochsMetadataName, err))
		}
	}
	for _, position := range slices.Concat(e.logEpochs.DamagedStarts, e.store.ListStartPositions()) {
		if position.Entry == e.store.GetHead().Entry && len(e.startPositions) < maxLogEpochCount && !slices.Contains(e.startPositions, position) {
			e.startPositions = append(e.startPositions, position)
		}
	}
	if e.store.IsDamaged() {
		e.logEpochs.DamagedStarts = e.startPositions
		e.storeLogEpochs()
	}
}

func (e *Engine) storeLogEpochs() {
	encoded, err := json.Marshal(e.logEpochs)
	if err != nil {
		panic(fmt.Sprintf("encode metadata %q: %v", logEpochsMetadataName, err))
	}
	e.store.PutMetadata(logEpochsMetadataName, encoded)
}

// recordLogEpoch stores logEpoch, if it is new, before a cursor in it enters pulledLogs. It drops the logs of disks that have left the ring.
func (e *Engine) recordLogEpoch(source *ring.Node, logEpoch uint64) {
	index := slices.IndexFunc(e.logEpochs.Followed, func(followed followedLog) bool { return followed.DiskID == source.DiskID })
	if index < 0 {
		index, e.logEpochs.Followed = len(e.logEpochs.Followed), append(e.logEpochs.Followed, followedLog{Node: source.ID, DiskID: source.DiskID})
	}
	followed := &e.logEpochs.Followed[index]
	if slices.ContainsFunc(followed.Epochs, func(known followedEpoch) bool { return known.ID == logEpoch }) {
		return
	}
	added := followedEpoch{ID: logEpoch}
	for _, pulled := range e.pulledLogs {
		if pulled.DiskID == source.DiskID {
			added.MinEntry = max(added.MinEntry, pulled.Entry+1)
		}
	}
	followed.Epochs = append(followed.Epochs[max(0, len(followed.Epochs)+1-maxLogEpochCount):], added)
	e.logEpochs.Followed = slices.DeleteFunc(e.logEpochs.Followed, func(other followedLog) bool { return !e.node.Ring.IsAdmitted(other.Node, other.DiskID) })
	e.storeLogEpochs()
}

// listLogEpochs returns the value of LogEpochs for pulled.
func (e *Engine) listLogEpochs(pulled wire.PulledLog) (ids []uint64) {
	for _, followed := range e.logEpochs.Followed {
		for _, epoch := range followed.Epochs {
			if followed.DiskID == pulled.DiskID && cmp.Or(pulled.IntactEntry, pulled.Entry) >= epoch.MinEntry {
				ids = append(ids, epoch.ID)
			}
		}
	}
	return ids
}
