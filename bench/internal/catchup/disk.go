package catchup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// The disk's limits are measured with diskQueueDepth sequential requests at a time, to a new file.
const diskFileBytes, diskRequestBytes, diskQueueDepth = 4 << 30, 1 << 20, 8

func measureRate(access func(buffer []byte, offset int64) error) (bytesPerSecond float64, err error) {
	var group errgroup.Group
	startTime := time.Now()
	for index := range int64(diskQueueDepth) {
		group.Go(func() (err error) {
			buffer := vfs.NewBuffer(diskRequestBytes, vfs.OS{}.GetBlockBytes())
			_, _ = rand.NewChaCha8([32]byte{}).Read(buffer) // It cannot fail.
			for offset := index * diskRequestBytes; offset < diskFileBytes && err == nil; offset += diskQueueDepth * diskRequestBytes {
				err = access(buffer, offset)
			}
			return err
		})
	}
	err = group.Wait()
	return diskFileBytes / time.Since(startTime).Seconds(), err
}

// measureDisk measures the limits of the receiver's disk, for durable writes and for reads that bypass the page cache.
func (c *cluster) measureDisk(context.Context) (err error) {
	path := filepath.Join(c.group.GetDirectory(), "limit")
	file, err := vfs.OS{}.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(path)) }()
	if err := file.Allocate(diskFileBytes); err != nil {
		return err
	}
	if c.writeLimit, err = measureRate(file.WriteDurableAt); err != nil {
		return err
	}
	if c.readLimit, err = measureRate(file.ReadAt); err == nil {
		fmt.Printf("disk write_MB/s=%.0f read_MB/s=%.0f\n", c.writeLimit/1e6, c.readLimit/1e6)
	}
	return err
}
