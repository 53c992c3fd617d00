package storage

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// The disk is 1.5 times the values, as one of the sizing rule is once it holds a third more. One step at a time could not keep up with the overwrites.
func TestCleanerKeepsUpOnADiskOfTheSizingRule(t *testing.T) {
	const segmentBytes, valueBytes, keyCount, writesPerMillisecond = 256 << 10, 4000, 6000, 6
	for _, hotKeyCount := range []int{keyCount, keyCount / 4} {
		h := startHarness(t, 1, Config{SegmentBytes: segmentBytes, LogRetentionBytes: segmentBytes, CacheBytes: 1})
		h.disk.SetCapacity(keyCount*valueBytes*3/2 + keyCount*200 + 17*segmentBytes)
		h.process.ExtraBlockingDelay = time.Millisecond
		for count := range 4 * keyCount {
			keyIndex := count
			if count >= keyCount {
				keyIndex = h.random.IntN(hotKeyCount)
			}
			h.overwriteValue(fmt.Sprint("key/", keyIndex), valueBytes)
			if count%writesPerMillisecond == 0 {
				h.store.Sync(nil)
				h.world.RunFor(time.Millisecond)
				require.False(t, h.store.IsDiskFull(), "after %d writes to %d hot keys", count, hotKeyCount)
			}
		}
		h.checkValues()
	}
}

// At the slowest pace of 4 steps a second, a pass would take 25 times ScrubInterval.
func TestBackgroundScrubEndsWithinItsPeriod(t *testing.T) {
	const segmentBytes, keyCount, interval = 4096, 1000, 10 * time.Second
	h := startHarness(t, 1, Config{SegmentBytes: segmentBytes, CacheBytes: 1, ScrubInterval: interval})
	for index := range keyCount {
		h.overwriteValue(fmt.Sprint("key/", index), segmentBytes/4)
		h.world.RunFor(time.Millisecond)
	}
	h.waitUntilDurable()
	h.world.RunFor(interval / 2)
	h.disk.SetFault(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})
	h.world.RunFor(2 * interval)
	require.Less(t, len(h.corruptKeys), keyCount/2, "the scrub is not paced")
	h.world.RunFor((scrubDurationFactor - 1) * interval)
	require.GreaterOrEqual(t, len(h.corruptKeys), keyCount)
}
