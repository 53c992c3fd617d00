package storage

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
)

// scheduleMonitor runs the next round of the monitor, which notices what other programs do to
// the file system, and starts the maintenance that no mutation prompts.
func (s *Store) scheduleMonitor(runRound func()) {
	s.monitorTimer = s.executor.RunAfter(s.config.MonitorInterval, runRound)
}

// startMonitorPass checks the paths of all segments, one step of their scan in each round.
func (s *Store) startMonitorPass() {
	s.segments.ScanSegments(func(segments []*segment.Segment, next func()) {
		s.checkPaths(segments, func() {
			s.space.MeasureFreeBytes(s.restoreDeletedFormat, func() {
				s.scheduleMaintenance()
				s.scheduleMonitor(next)
			})
		})
	}, s.startMonitorPass)
}

// restoreDeletedFormat runs off the loop. After a failure, the next round tries again.
func (s *Store) restoreDeletedFormat() {
	if err := s.directory.RestoreDeletedFormat(); err != nil {
		s.config.Logger.Error("file was deleted; replacing it from memory", "directory", s.config.Directory, "file", datadir.FormatName, "result", err)
	}
}

// checkPaths fails the store if a start would not find the checkpoint files or the files of segments. Otherwise it runs done.
func (s *Store) checkPaths(segments []*segment.Segment, done func()) {
	segments = slices.DeleteFunc(slices.Clone(segments), func(listed *segment.Segment) bool { return listed.File == nil })
	var paths []datadir.ExpectedPath
	for _, listed := range segments {
		paths = append(paths, listed.File.GetExpectedPath())
	}
	for _, file := range s.checkpoints.files {
		paths = append(paths, file.GetExpectedPath())
	}
	results := make([]error, len(paths))
	s.executor.RunWork(func() error {
		for position, expectedPath := range paths {
			results[position] = expectedPath.Check()
		}
		return nil
	}, func(error) {
		for position, err := range results {
			// The file of a segment that was recycled meanwhile has a new name.
			if datadir.IsPathBroken(err) && (position >= len(segments) || s.segments.FindSegment(segments[position].ID) != nil) {
				s.executor.Fail("find an open file", err)
				return
			}
		}
		done()
	})
}
