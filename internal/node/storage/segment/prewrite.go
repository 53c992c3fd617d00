package segment

import "slices"

// A write to blocks that are only allocated must also make file system metadata durable,
// which about doubles its latency. So while the log has no recycled files, spare files are
// filled with zeros, in small steps at the log's own rate. journal/decisions/commit-path.md has the measurements.
const (
	// maxPrewriteStepBytes bounds what a concurrent sync has to carry.
	maxPrewriteStepBytes = 128 << 10
	// writtenFileCount files of the pool are kept ready for the log.
	writtenFileCount = 2
	// Frames of more than maxPrewrittenFrameBytes on average show a disk whose bandwidth is
	// scarce, and gain less than the zeros cost. The average is over frameAverageCount frames.
	maxPrewrittenFrameBytes = 32 << 10
	frameAverageCount       = 64
)

// prewritePacer decides when the next zeros are due.
type prewritePacer struct {
	averageFrameBytes, creditBytes int64
}

func (s *Space) isWritten(spare *poolFile) bool { return spare.writtenBytes >= s.table.segmentBytes }

// CountFrame earns the zeros that replace frameBytes of the log's written blocks.
func (s *Space) CountFrame(frameBytes int64) {
	p := &s.pacer
	p.averageFrameBytes += (frameBytes - p.averageFrameBytes) / frameAverageCount
	writtenCount := 0
	for _, spare := range s.pool {
		if s.isWritten(spare) {
			if writtenCount++; writtenCount == writtenFileCount {
				break
			}
		}
	}
	switch {
	case writtenCount >= writtenFileCount || p.averageFrameBytes > maxPrewrittenFrameBytes || s.isFull:
		p.creditBytes = 0
		return
	case writtenCount == 0:
		// The log takes its next file after 1/8 of the active one.
		p.creditBytes += frameBytes * 8
	default:
		p.creditBytes += frameBytes * 5 / 4
	}
	stepBytes := s.getPrewriteStepBytes()
	if p.creditBytes = min(p.creditBytes, 2*stepBytes); p.creditBytes >= stepBytes {
		s.StartNextStep()
	}
}

func (s *Space) getPrewriteStepBytes() int64 { return min(maxPrewriteStepBytes, s.table.stepBytes) }

// prewriteIfDue writes the next zeros of the first spare file that is not all written.
func (s *Space) prewriteIfDue() {
	stepBytes, position := s.getPrewriteStepBytes(), slices.IndexFunc(s.pool, func(spare *poolFile) bool { return !s.isWritten(spare) })
	if s.pacer.creditBytes < stepBytes || position < 0 {
		return
	}
	s.pacer.creditBytes -= stepBytes
	if s.zeros == nil {
		s.zeros = s.executor.Directory.GrowBuffer(nil, stepBytes)
	}
	target := s.pool[position]
	offset, end := target.writtenBytes, min(target.writtenBytes+stepBytes, s.table.segmentBytes)
	s.RunStep("write zeros to "+target.file.GetName(), func() error {
		if err := target.file.WriteAt(s.zeros[:end-offset], offset); err != nil || end < s.table.segmentBytes {
			return err
		}
		return target.file.Sync()
	}, func(isSuccess bool) {
		if isSuccess {
			target.writtenBytes = end
		}
	})
}
