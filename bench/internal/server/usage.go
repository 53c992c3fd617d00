package server

import (
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"
)

// Usage is the resources that one or more processes have consumed.
type Usage struct {
	CPUTime          time.Duration
	DiskWrittenBytes int64
	MaxResidentBytes int64
}

// Add returns the sum of u and other, with the larger MaxResidentBytes.
func (u Usage) Add(other Usage) Usage {
	return Usage{u.CPUTime + other.CPUTime, u.DiskWrittenBytes + other.DiskWrittenBytes, max(u.MaxResidentBytes, other.MaxResidentBytes)}
}

// GetUsage returns the usage of all runs of the process so far.
func (p *Process) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sampleUsage()
	return p.finishedUsage.Add(p.currentUsage)
}

// GetCurrentUsage returns the usage of this run of the process, or zeros if it is stopped.
func (p *Process) GetCurrentUsage() localcluster.Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return localcluster.Usage{}
	}
	return p.running.GetUsage()
}

// GetStoredBytes returns the disk space that the data directory occupies.
func (p *Process) GetStoredBytes() int64 { return localcluster.GetStoredBytes(p.DataDirectory) }

// sampleUsage requires mutex. A process that has just ended keeps its last sample.
func (p *Process) sampleUsage() {
	if p.running == nil {
		return
	}
	last, sample := p.currentUsage, p.running.GetUsage()
	p.currentUsage = Usage{
		max(last.CPUTime, sample.CPUTime), max(last.DiskWrittenBytes, sample.DiskWrittenBytes), max(last.MaxResidentBytes, sample.MaxResidentBytes),
	}
}
