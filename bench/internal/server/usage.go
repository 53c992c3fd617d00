package server

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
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

// GetStoredBytes returns the disk space that the data directory occupies.
func (p *Process) GetStoredBytes() (size int64) {
	// The server deletes files concurrently, so errors only skip an entry.
	_ = filepath.WalkDir(p.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil {
			size += status.Blocks * 512
		}
		return nil
	})
	return size
}

// listMembers returns the running process and its children. It requires mutex.
func (p *Process) listMembers() (members []procfs.Proc) {
	if p.running == nil {
		return nil
	}
	// procfs has no reader of this file. A process that has just ended lists nothing.
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", p.running.Pid))
	for _, field := range append(strings.Fields(string(children)), strconv.Itoa(p.running.Pid)) {
		pid, _ := strconv.Atoi(field)
		if member, err := procfs.NewProc(pid); err == nil {
			members = append(members, member)
		}
	}
	return members
}

// sampleUsage requires mutex. A read fails only for a process that has just ended, which keeps its last sample.
func (p *Process) sampleUsage() {
	var sum Usage
	for _, member := range p.listMembers() {
		stat, _ := member.Stat()
		transfers, _ := member.IO()
		status, _ := member.NewStatus()
		sum.CPUTime += time.Duration(stat.CPUTime() * float64(time.Second))
		sum.DiskWrittenBytes += int64(transfers.WriteBytes)
		sum.MaxResidentBytes += int64(status.VmHWM)
	}
	last := p.currentUsage
	p.currentUsage = Usage{max(last.CPUTime, sum.CPUTime), max(last.DiskWrittenBytes, sum.DiskWrittenBytes), max(last.MaxResidentBytes, sum.MaxResidentBytes)}
}

func (p *Process) hasRunningThread() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, member := range p.listMembers() {
		threads, _ := procfs.AllThreads(member.PID)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State != "T" && stat.State != "Z" {
				return true
			}
		}
	}
	return false
}
