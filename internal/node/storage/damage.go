package storage

import (
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A damaged store may be merged with an older copy, which must restore the lost keys but no deleted one. A gap in the log loses only
// later changes. So a copy that precedes the gap has nothing to restore, and for a later one the store keeps the tombstones.

// GetMetadataBeforeGap returns the value that name had at the first gap in the log, if this start has lost nothing that the store held there.
// Otherwise, and without a gap, it returns nil.
func (s *Store) GetMetadataBeforeGap(name string) []byte {
	if s.metadataBeforeGap == nil {
		return nil
	}
	value, _ := s.metadataBeforeGap.values.Get(name)
	return value
}

// reportGap is reportDamage for missing frames of the log. A checkpoint is complete only with the frames before its NextSequence.
func (r *recovery) reportGap(format string, arguments ...any) {
	s := r.store
	kept := s.metadataBeforeGap
	if !r.isDamageFound && r.nextSequence >= s.checkpoints.durable.NextSequence {
		kept = &metadataTable{values: *s.metadata.values.Copy()}
	}
	r.reportDamage(format, arguments...)
	s.metadataBeforeGap = kept
}

// applyAfterDamage replays change, except that a purge leaves its tombstone.
func (r *recovery) applyAfterDamage(change *wal.Operation, source *segment.Segment) {
	s := r.store
	switch isRemoval := change.Kind == wal.OperationRemove; {
	case isRemoval && change.Number != 0:
		if held, _ := s.Get(change.Name); held.Saved.Deleted && len(held.Pending) == 0 {
			s.index.RaiseFloor(ring.HashKey(change.Name), change.Number)
			return
		}
	case isRemoval, change.Kind == wal.OperationDropSpan:
		// The node may have copied the dropped keys again, in a frame that is lost.
		s.metadataBeforeGap = nil
	}
	s.applyOperation(change, source)
}
