package segment

import "github.com/helmsgate/ringkv/internal/node/storage/datadir"

// A start reads all of a log segment that has no footer, also the blocks that the log has not overwritten yet. No scrub reads
// spare files or superseded values. So the log takes a file only if it was allocated, or read in full, since the last start and
// the beginning of the last scrub.

// readCheckBytes is the size of one read of that check.
const readCheckBytes = 1 << 20

// readChecks records which files the log may take without reading them.
type readChecks struct {
	checkedFiles map[*datadir.File]bool
	// waiters run when the attempt of assignFile that isAssigning marks has ended.
	isAssigning bool
	waiters     []func()
}

// ExpireReadChecks makes the log read each further file before it takes it. It runs done once every file that the log took earlier belongs to its segment.
func (s *Space) ExpireReadChecks(done func()) {
	if s.checks.checkedFiles = map[*datadir.File]bool{}; s.checks.isAssigning {
		s.checks.waiters = append(s.checks.waiters, done)
	} else {
		done()
	}
}

func (s *Space) endAssignmentAttempt() {
	for _, waiter := range s.checks.waiters {
		s.executor.RunAfter(0, waiter)
	}
	s.checks.isAssigning, s.checks.waiters = false, nil
}

// overwriteUnreadableBlocks reads all of spare, and writes zeros wherever a read fails. It blocks.
func (s *Space) overwriteUnreadableBlocks(spare *poolFile) error {
	directory := s.executor.Directory
	end := directory.AlignUp(spare.fileBytes)
	buffer := directory.GrowBuffer(nil, min(readCheckBytes, end))
	for offset := int64(0); offset < end; offset += readCheckBytes {
		if part := buffer[:min(readCheckBytes, end-offset)]; spare.file.ReadAt(part, offset) != nil {
			clear(part)
			if err := spare.file.WriteDurableAt(part, offset); err != nil {
				return err
			}
			s.executor.Logger.Warn("overwrote an unreadable part of a spare file", "file", spare.file.GetName(), "offset", offset)
		}
	}
	return nil
}
