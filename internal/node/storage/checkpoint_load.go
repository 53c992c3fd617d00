package storage

import (
	"cmp"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// minConcurrentBytes is the smallest checkpoint whose recovery uses goroutines.
// Below it, as in the simulator, even the order of the reads is deterministic.
const minConcurrentBytes = 1 << 20

// checkpointPart is one byte range of a checkpoint, and so one range of keys.
type checkpointPart struct {
	keys *index.Part
	// segments counts the live bytes of keys.
	segments *segment.Table
	// deferred holds the encoded operations that are not settled keys in ascending order.
	deferred           []byte
	frameCount         uint64
	readErr, decodeErr error
}

// loadCheckpointPart decodes the frames that start from start to before end.
func (s *Store) loadCheckpointPart(source *datadir.File, fileID uint32, start, end int64) *checkpointPart {
	p := &checkpointPart{keys: index.NewPart(), segments: segment.NewTable(s.config.SegmentBytes, s.directory.GetBlockBytes(), nil)}
	scanner, buffer := wal.FrameScanner{Directory: s.directory}, make([]wal.Operation, index.PrefetchCount)
	p.readErr = scanner.ScanFrames(source, wal.FrameCheckpoint, fileID, start, end, func(frame *wal.ScannedFrame) {
		if frame.IsIntact {
			p.frameCount++
			p.decodeErr = cmp.Or(p.decodeErr, wal.DecodeOperations(frame.Operations, buffer, p.addOperations))
		}
	})
	return p
}

func (p *checkpointPart) addOperations(changes []wal.Operation) {
	var slots [index.PrefetchCount]ring.Slot
	for position := range changes {
		slots[position] = ring.HashKey(changes[position].Name)
		p.keys.PrefetchSlot(slots[position])
	}
	for position := range changes {
		change := &changes[position]
		if change.Kind != wal.OperationState || !p.keys.AddKey(change.Name, slots[position], &change.State, change.Number) {
			p.deferred = change.AppendTo(p.deferred)
			continue
		}
		change.State.ScanExtents(nil, func(extent index.Extent) {
			p.segments.RetainValues(extent.Location.GetSegmentID(), int64(extent.Length))
		})
	}
}
