package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A load runs for warmUpTime, and then for baselineTime to give the healthy latency.
const warmUpTime, baselineTime = 3 * time.Second, 8 * time.Second

func (c *cluster) ensureKeys(ctx context.Context) error {
	if c.passCount > 0 {
		return nil
	}
	return errors.Join(c.writeKeys(ctx), c.waitUntilHealthy(ctx))
}

// checkReplicas fails unless all voters are identical, and hold exactly the keys that were written and not deleted.
func (c *cluster) checkReplicas(ctx context.Context, isQuick bool) error {
	result, err := c.admin.Verify(ctx, admin.VerifyOptions{IsQuick: isQuick})
	expectedCount := int64(c.keyCount - c.deletedCount)
	if c.hasHotKeys {
		expectedCount += hotKeyCount
	}
	if err == nil && (!result.IsIdentical || result.KeyCount != expectedCount) {
		return fmt.Errorf("expected %d keys on identical replicas, got %+v", expectedCount, result)
	}
	return err
}

func (c *cluster) printRates(step string, duration time.Duration, limit float64, details string) {
	bytesPerSecond := float64(c.keyCount) * float64(c.valueBytes) / duration.Seconds()
	if limit > 0 {
		details = fmt.Sprintf(" disk_share=%.0f%%", 100*bytesPerSecond/limit) + details
	}
	fmt.Printf("%s keys=%d value_bytes=%d seconds=%.1f keys/s=%.0f MB/s=%.0f%s\n",
		step, c.keyCount, c.valueBytes, duration.Seconds(), float64(c.keyCount)/duration.Seconds(), bytesPerSecond/1e6, details)
}

// timeCatchUp runs start, and returns the time until receiver votes in every slot.
func (c *cluster) timeCatchUp(ctx context.Context, receiver *server.Process, start func() error, onPoll func()) (time.Duration, error) {
	startTime := time.Now()
	if err := start(); err != nil {
		return 0, err
	}
	c.startProfiles(ctx)
	err := c.waitForSlots(ctx, receiver, ring.SlotCount, onPoll)
	return time.Since(startTime), err
}

// describeMemory returns the peak resident memory of receiver, and the present size of its index and its cache if it answers.
func describeMemory(ctx context.Context, receiver *server.Process) string {
	text := fmt.Sprintf(" peak_MB=%d", receiver.GetUsage().MaxResidentBytes/1e6)
	page, _ := target.FetchURL(ctx, &http.Client{Timeout: time.Second}, "http://"+receiver.Addresses[1]+"/metrics")
	for _, part := range []string{"index", "cache"} {
		var partBytes float64
		_, rest, _ := strings.Cut(string(page), "\nringkv_"+part+"_bytes ")
		if _, err := fmt.Sscan(rest, &partBytes); err == nil {
			text += fmt.Sprintf(" %s_MB=%.0f", part, partBytes/1e6)
		}
	}
	return text
}

// measureMissedWrites pauses a node while every key is written. A second run overwrites the keys that it holds.
func (c *cluster) measureMissedWrites(ctx context.Context) error {
	receiver := c.group.GetNodes()[sourceCount]
	c.deletedCount = 0
	if err := errors.Join(receiver.Pause(), c.writeKeys(ctx), c.waitForSlots(ctx, receiver, 0, nil)); err != nil {
		return err
	}
	duration, err := c.timeCatchUp(ctx, receiver, func() error { receiver.Resume(); return nil }, nil)
	if err != nil {
		return err
	}
	c.printRates("missed", duration, c.writeLimit, describeMemory(ctx, receiver))
	return errors.Join(c.waitUntilHealthy(ctx), c.checkReplicas(ctx, true))
}

// measurePurgedKeys pauses a node until the others have purged a key of nearly every slot, and resumes it under a load.
func (c *cluster) measurePurgedKeys(ctx context.Context) error {
	receiver := c.group.GetNodes()[sourceCount]
	if err := errors.Join(c.ensureKeys(ctx), receiver.Pause(), c.waitForSlots(ctx, receiver, 0, nil)); err != nil {
		return err
	}
	client, writer, err := c.openWriter(ctx, "fill-0")
	if err != nil {
		return err
	}
	const purgeTime = 25 * time.Second
	for end := min(c.keyCount/fillWriterCount, 2*ring.SlotCount); c.deletedCount < end; c.deletedCount++ {
		writer.DeleteAsync(formatKey(c.deletedCount * fillWriterCount))
	}
	if err := errors.Join(writer.Flush(ctx), client.Close()); err != nil {
		return err
	}
	time.Sleep(purgeTime)
	err = c.runUnderLoad(ctx, "purged", receiver, func() (time.Duration, error) {
		return c.timeCatchUp(ctx, receiver, func() error { receiver.Resume(); return nil }, nil)
	})
	return errors.Join(err, c.waitUntilHealthy(ctx), c.checkReplicas(ctx, true))
}

// wipeReceiver returns once the third node is stopped, empty and demoted.
func (c *cluster) wipeReceiver(ctx context.Context) (*server.Process, error) {
	receiver := c.group.GetNodes()[sourceCount]
	if err := c.ensureKeys(ctx); err != nil {
		return nil, err
	}
	server.KillAll([]*server.Process{receiver})
	return receiver, errors.Join(receiver.WipeDisk(), c.waitForSlots(ctx, receiver, 0, nil))
}

func (c *cluster) measureEmptyNode(ctx context.Context) error {
	receiver, err := c.wipeReceiver(ctx)
	if err != nil {
		return err
	}
	duration, err := c.timeCatchUp(ctx, receiver, receiver.Start, nil)
	if err != nil {
		return err
	}
	c.printRates("empty", duration, c.writeLimit, describeMemory(ctx, receiver))
	return errors.Join(c.waitUntilHealthy(ctx), c.checkReplicas(ctx, true))
}

// runUnderLoad calls measure during a load, and prints its result with the load's latency before and meanwhile.
func (c *cluster) runUnderLoad(ctx context.Context, step string, receiver *server.Process, measure func() (time.Duration, error)) error {
	l, err := c.startLoad(ctx)
	if err != nil {
		return err
	}
	time.Sleep(warmUpTime)
	l.takeP99()
	time.Sleep(baselineTime)
	before := l.takeP99()
	timelineContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.printsTimeline {
		go l.printTimeline(timelineContext, receiver)
	}
	duration, err := measure()
	during := l.takeP99()
	if err = errors.Join(err, l.stop()); err == nil {
		c.printRates(step, duration, c.writeLimit, fmt.Sprintf(" p99_before_ms=%.1f p99_during_ms=%.1f%s", before, during, describeMemory(ctx, receiver)))
	}
	return err
}

func (c *cluster) measureEmptyNodeUnderWrites(ctx context.Context) error {
	receiver, err := c.wipeReceiver(ctx)
	if err == nil {
		err = c.runUnderLoad(ctx, "loaded", receiver, func() (time.Duration, error) { return c.timeCatchUp(ctx, receiver, receiver.Start, nil) })
	}
	if err != nil {
		return err
	}
	return errors.Join(c.waitUntilHealthy(ctx), c.checkReplicas(ctx, true))
}

// measureHandoff moves everything from the third node to a new one under a load. Halfway, it kills the node that has served most of the copy.
func (c *cluster) measureHandoff(ctx context.Context) error {
	old := c.group.GetNodes()
	if err := c.ensureKeys(ctx); err != nil {
		return err
	}
	receiver, err := c.group.AddNode(2)
	if err != nil {
		return err
	}
	var killed *server.Process
	getReadBytes := func(node *server.Process) float64 { return c.getCounters(ctx, node)["disk_read_bytes"] }
	readBytes := map[*server.Process]float64{}
	killSourceAtHalf := func() {
		if killed == nil && receiver.GetUsage().DiskWrittenBytes > int64(c.keyCount)*int64(c.valueBytes)/2 {
			killed = slices.MaxFunc(old, func(a, b *server.Process) int {
				return cmp.Compare(getReadBytes(a)-readBytes[a], getReadBytes(b)-readBytes[b])
			})
			server.KillAll([]*server.Process{killed})
		}
	}
	left := make(chan error, 1)
	err = c.runUnderLoad(ctx, "handoff", receiver, func() (time.Duration, error) {
		for _, node := range old {
			readBytes[node] = getReadBytes(node)
		}
		return c.timeCatchUp(ctx, receiver, func() error {
			if err := errors.Join(c.store.StartNode(receiver), c.waitForMember(ctx, receiver)); err != nil {
				return err
			}
			old[sourceCount].ExpectExit()
			go func() {
				ctx, cancel := context.WithTimeout(ctx, operationTimeout)
				defer cancel()
				left <- c.store.RemoveNode(ctx, sourceCount)
			}()
			return nil
		}, killSourceAtHalf)
	})
	if err != nil || killed == nil {
		return cmp.Or(err, errors.New("the copy ended before its source could be killed"))
	}
	if killed != old[sourceCount] {
		err = killed.Start()
	}
	return errors.Join(err, <-left, c.waitUntilHealthy(ctx), c.checkReplicas(ctx, true))
}

// measureVerify reports the rate of each node. Nodes that share a disk each get a part of its limit.
func (c *cluster) measureVerify(ctx context.Context) error {
	if err := c.ensureKeys(ctx); err != nil {
		return err
	}
	limit, startTime := c.readLimit, time.Now()
	if c.sourceDirectory == "" {
		limit /= ring.ReplicaCount
	}
	c.startProfiles(ctx)
	if err := c.checkReplicas(ctx, false); err != nil {
		return err
	}
	c.printRates("verify", time.Since(startTime), limit, "")
	return nil
}

// measureExpiry gives every key the same deadline, and measures the time from then until the last one is deleted.
func (c *cluster) measureExpiry(ctx context.Context) error {
	const minFillRate = 40_000
	c.expiryTime = time.Now().Add(time.Duration(c.keyCount)*time.Second/minFillRate + warmUpTime + baselineTime + 5*time.Second)
	if err := c.writeKeys(ctx); err != nil {
		return err
	}
	c.deletedCount = c.keyCount
	time.Sleep(time.Until(c.expiryTime) - warmUpTime - baselineTime - time.Second)
	err := c.runUnderLoad(ctx, "expiry", c.group.GetNodes()[0], func() (time.Duration, error) {
		if time.Now().After(c.expiryTime) {
			return 0, fmt.Errorf("the keys expired during the baseline: they were written at less than %d keys/s", minFillRate)
		}
		time.Sleep(time.Until(c.expiryTime))
		c.startProfiles(ctx)
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			var expiredCount float64
			for _, node := range c.group.GetNodes() {
				counters := c.getCounters(ctx, node)
				expiredCount += counters["expired_keys"] + counters["recoveries"]
			}
			// The sum is not exact, since a key can be recovered more than once or by a pull.
			if expiredCount >= 0.999*float64(c.keyCount) {
				break
			}
		}
		return time.Since(c.expiryTime), ctx.Err()
	})
	time.Sleep(2 * time.Second)
	return errors.Join(err, c.checkReplicas(ctx, true))
}
