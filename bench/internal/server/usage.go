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

func (p *Process) sampleUsage() {
	if p.running == nil {
		return
	}
	const (
		clockTick = 10 * time.Millisecond
		// The fields utime, stime, cutime and cstime, counted from the state field.
		firstTimeField, timeFieldCount = 11, 4
	)
	directory := fmt.Sprintf("/proc/%d/", p.running.Pid)
	fields := readStatFields(directory + "stat")
	if len(fields) < firstTimeField+timeFieldCount {
		return
	}
	var cpuTime time.Duration
	for _, field := range fields[firstTimeField:][:timeFieldCount] {
		tickCount, _ := strconv.ParseInt(field, 10, 64)
		cpuTime += time.Duration(tickCount) * clockTick
	}
	p.currentUsage = Usage{
		CPUTime:          cpuTime,
		DiskWrittenBytes: max(p.currentUsage.DiskWrittenBytes, readNamedNumber(directory+"io", "write_bytes:")),
		MaxResidentBytes: max(p.currentUsage.MaxResidentBytes, readNamedNumber(directory+"status", "VmHWM:")<<10),
	}
}

func (p *Process) hasRunningThread() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return false
	}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.running.Pid))
	for _, path := range paths {
		if fields := readStatFields(path); len(fields) > 0 && fields[0] != "T" {
			return true
		}
	}
	return false
}

// readStatFields returns the fields after the command name, or none if the process has ended.
func readStatFields(path string) []string {
	data, _ := os.ReadFile(path)
	text := string(data)
	return strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
}

// readNamedNumber returns the number that follows name at the start of a line, or 0.
func readNamedNumber(path, name string) int64 {
	data, _ := os.ReadFile(path)
	for line := range strings.Lines(string(data)) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] == name {
			number, _ := strconv.ParseInt(fields[1], 10, 64)
			return number
		}
	}
	return 0
}
