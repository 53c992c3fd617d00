package runner

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

const (
	// laneCostPerSecond is the work of one pacing goroutine, in writes, where
	// laneBytesPerWrite of value count as one more. It keeps the goroutine mostly
	// idle, so that one write seldom delays the next.
	laneCostPerSecond = 20000
	laneBytesPerWrite = 1024

	// The initial load has at most these bytes in flight. A write counts as at least minLoadWeight.
	clusterLoadBytes = 32 << 20
	writerLoadBytes  = 4 << 20
	minLoadWeight    = 2 << 10
	loadAttemptCount = 5
	// loadStallTimeout bounds the wait for any initial write to complete.
	loadStallTimeout = time.Minute
)

// findOwner returns the writer of keyIndex and the application node that it runs on.
func (r *runner) findOwner(class *class, keyIndex int) (writerIndex int, node *application) {
	writerIndex = keyIndex % class.Class.WriterCount
	return writerIndex, r.applications[(writerIndex+class.index)%len(r.applications)]
}

// countLanes returns the number of goroutines that issue this process's writes of c.
func (r *runner) countLanes(c *class) int {
	writeCost, localWriterCount := 1.0, 0
	for writerIndex := range c.Class.WriterCount {
		if r.isLocalKey(c, writerIndex) {
			localWriterCount++
		}
	}
	if localWriterCount == 0 {
		return 0
	}
	for _, bucket := range c.Class.ValueBytes {
		writeCost += bucket[0] * (bucket[1] + bucket[2]) / 2 / laneBytesPerWrite
	}
	localShare := float64(localWriterCount) / float64(c.Class.WriterCount)
	return 1 + int(float64(len(c.Writes))*localShare*writeCost/r.Workload.DurationSeconds/laneCostPerSecond)
}

// defaultProcessorCount is GOMAXPROCS at the start of the process.
var defaultProcessorCount = runtime.GOMAXPROCS(0)

// addLaneProcessors gives each lane a Go processor of its own. A lane keeps its processor while it waits in a system call,
// so 19 lanes would leave all clients one of 20, and their messages would wait for it. See journal/measurements/last-hop.md.
func (r *runner) addLaneProcessors() {
	laneCount := 0
	for _, class := range r.classes {
		laneCount += r.countLanes(class)
	}
	runtime.GOMAXPROCS(defaultProcessorCount + laneCount)
}

// issueWrites issues, at their scheduled times, the writes whose key index is congruent to lane.
func (r *runner) issueWrites(ctx context.Context, class *class, lane, laneCount int) error {
	timer, err := r.clock.newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	var buffer []byte
	for number := 1; number < len(class.Writes); number++ {
		write := &class.Writes[number]
		if int(write.KeyIndex)%laneCount != lane || !r.isLocalKey(class, int(write.KeyIndex)) {
			continue
		}
		var value []byte
		if write.Kind != workload.Delete {
			buffer = class.Values.FillValue(buffer, int(write.KeyIndex), number)
			value = buffer
		}
		if err := timer.sleepUntil(ctx, write.At); err != nil {
			return err
		}
		writerIndex, node := r.findOwner(class, int(write.KeyIndex))
		node.submitWrite(scheduledWrite{class, number, writerIndex, value})
	}
	return nil
}

type scheduledWrite struct {
	class       *class
	number      int
	writerIndex int
	value       []byte
}

func (r *runner) issueWrite(session *session, write scheduledWrite) {
	class, number := write.class, write.number
	r.pendingCount.Add(1)
	class.RecordIssue(number, r.clock.getTime())
	key := class.getKey(int(class.Writes[number].KeyIndex))
	session.writers[class.index][write.writerIndex].Write(key, write.value, func(err error) {
		class.RecordCompletion(number, r.clock.getTime(), err)
		if err == nil {
			r.faults.recordSave(key)
		}
		r.errors.add("write", err)
		r.pendingCount.Add(-1)
	})
}

// writeInitialKeys saves write number 0 of every initial key of classes through the key's own writer.
func (r *runner) writeInitialKeys(ctx context.Context, classes []*class) error {
	clusterWindow, phaseStart := semaphore.NewWeighted(clusterLoadBytes), time.Now()
	recordWrite := func(start time.Time) { r.phases.recordRequest(phaseLoad, phaseStart, start) }
	group, ctx := errgroup.WithContext(ctx)
	for _, class := range classes {
		for writerIndex := range class.Class.WriterCount {
			_, node := r.findOwner(class, writerIndex)
			if !r.isLocal(node) {
				continue
			}
			writer := node.session.Load().writers[class.index][writerIndex]
			group.Go(func() error {
				var keyIndexes []int
				for keyIndex := writerIndex; keyIndex < class.Class.KeyCount; keyIndex += class.Class.WriterCount {
					keyIndexes = append(keyIndexes, keyIndex)
				}
				for attempt := 1; ; attempt++ {
					var err error
					if keyIndexes, err = writeKeys(ctx, class, writer, keyIndexes, clusterWindow, recordWrite); len(keyIndexes) == 0 || attempt == loadAttemptCount {
						return err
					}
					r.errors.add("initial write", err)
				}
			})
		}
	}
	return group.Wait()
}

// writeKeys returns the keys whose write failed, and the last error. No keys and an error mean that it gave up.
func writeKeys(ctx context.Context, class *class, writer target.Writer, keyIndexes []int, clusterWindow *semaphore.Weighted, recordWrite func(start time.Time)) ([]int, error) {
	var failures struct {
		sync.Mutex
		keyIndexes []int
		lastError  error
	}
	writerWindow := semaphore.NewWeighted(writerLoadBytes)
	var value []byte
	for _, keyIndex := range keyIndexes {
		value = class.Values.FillValue(value, keyIndex, 0)
		weight := int64(min(max(len(value), minLoadWeight), writerLoadBytes))
		for _, window := range [...]*semaphore.Weighted{writerWindow, clusterWindow} {
			if err := acquireWindow(ctx, window, weight); err != nil {
				return nil, err
			}
		}
		start := time.Now()
		writer.Write(class.getKey(keyIndex), value, func(err error) {
			recordWrite(start)
			if err != nil {
				failures.Lock()
				failures.keyIndexes, failures.lastError = append(failures.keyIndexes, keyIndex), err
				failures.Unlock()
			}
			clusterWindow.Release(weight)
			writerWindow.Release(weight)
		})
	}
	if err := acquireWindow(ctx, writerWindow, writerLoadBytes); err != nil {
		return nil, err
	}
	return failures.keyIndexes, failures.lastError
}

func acquireWindow(ctx context.Context, window *semaphore.Weighted, weight int64) error {
	if window.TryAcquire(weight) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, loadStallTimeout)
	defer cancel()
	return window.Acquire(ctx, weight)
}
