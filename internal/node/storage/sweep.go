package storage

import (
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
)

const (
	// A sweep step frees or moves this many cells, in about 0.3 ms at 10 million keys.
	sweepStepCells = 64
	sweepStepDelay = 200 * time.Microsecond
)

// findSweptCell returns the next cell that the sweep must free, because it is hidden, or else move. It returns zero if there is none.
func (s *Store) findSweptCell() (id index.CellID, isHidden bool) {
	// A requested scrub must miss no key.
	if id = s.index.FindDroppedCell(); id != 0 || s.requestedScrubCount > 0 {
		return id, true
	}
	return s.index.FindCellToMove(s.getUncountedGapBytes()), false
}

// startSweep frees the cells that DropSpan hid, and closes the gaps that count toward the index's limits, in short steps.
func (s *Store) startSweep() {
	if s.isSweeping {
		return
	}
	if id, _ := s.findSweptCell(); id == 0 {
		return
	}
	s.isSweeping = true
	s.executor.RunAfter(sweepStepDelay, func() {
		for range sweepStepCells {
			if id, isHidden := s.findSweptCell(); isHidden {
				s.removeCell(id)
			} else if id != 0 {
				s.index.MoveCell(id)
			}
		}
		s.isSweeping = false
		if s.startSweep(); !s.isSweeping {
			s.scheduleMaintenance()
		}
	})
}
