package localcluster

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resources that running processes hold and have consumed.
type Usage struct {
	CPUTime                         time.Duration
	DiskWrittenBytes                int64
	ResidentBytes, MaxResidentBytes int64
	OpenFileCount                   int
}

// GetOwnUsage returns the usage of the calling process.
func GetOwnUsage() Usage {
	self, _ := procfs.NewProc(os.Getpid()) // Without /proc, every read below fails as well.
	return sumUsage(self)
}

// sumUsage counts zeros for a process that ends meanwhile.
func sumUsage(processes ...procfs.Proc) (sum Usage) {
	for _, process := range processes {
		stat, _ := process.Stat()
		transfers, _ := process.IO()
		status, _ := process.NewStatus()
		fileCount, _ := process.FileDescriptorsLen()
		sum.CPUTime += time.Duration(stat.CPUTime() * float64(time.Second))
		sum.DiskWrittenBytes += int64(transfers.WriteBytes)
		sum.ResidentBytes += int64(status.VmRSS)
		sum.MaxResidentBytes += int64(status.VmHWM)
		sum.OpenFileCount += fileCount
	}
	return sum
}

// GetStoredBytes returns the disk space that directory occupies. It skips the files that are deleted meanwhile.
func GetStoredBytes(directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil {
			byteCount += status.Blocks * 512
		}
		return nil
	})
	return byteCount
}
