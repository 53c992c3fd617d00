package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	volumeCount         = 3
	overloadWriterCount = 4
	overloadKeyCount    = 1000
	overloadValueBytes  = 16 << 10
)

func runProgram(name string, arguments ...string) {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		requireNoError(fmt.Errorf("%s %v: %w: %s", name, arguments, err, output))
	}
}

func (c *cluster) getVolumeDirectory(nodeIndex int) string {
	return filepath.Join(c.directory, "data", fmt.Sprintf("volume-%d", nodeIndex%volumeCount))
}

// mountVolumes creates the file systems that injectSlowDisk freezes. The nodes use them in turn.
func (c *cluster) mountVolumes() {
	for index := range volumeCount {
		directory := c.getVolumeDirectory(index)
		requireNoError(os.MkdirAll(directory, 0o700))
		runProgram("mkfs.ext4", "-q", directory+".image", "6G")
		runProgram("mount", "-o", "loop", directory+".image", directory)
	}
}

// injectSlowDisk blocks the writes to one or all volumes, again and again, for 80 ms, 400 ms or 5 s.
func (f *injector) injectSlowDisk(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	delay := []time.Duration{80 * time.Millisecond, 400 * time.Millisecond, 5 * time.Second}[random.IntN(3)]
	indexes := random.Perm(volumeCount)[:[]int{1, 1, volumeCount}[random.IntN(3)]]
	f.recordFault("slow-disk")
	f.history.addEvent("slow-disk of volumes %v by %v", indexes, delay)
	ctx, cancel := context.WithTimeout(ctx, getRandomDuration(random, 10*time.Second))
	defer cancel()
	var group sync.WaitGroup
	for _, index := range indexes {
		group.Go(func() {
			for sleepUntilDone(ctx, 2*time.Millisecond) {
				runProgram("fsfreeze", "--freeze", f.getVolumeDirectory(index))
				sleepUntilDone(ctx, delay)
				runProgram("fsfreeze", "--unfreeze", f.getVolumeDirectory(index))
			}
		})
	}
	group.Wait()
	f.history.addEvent("slow-disk ends")
}

// injectSlowLinks limits the rate of the connections that others dial to one or all nodes, and delays their data.
func (f *injector) injectSlowLinks(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	nodes := f.getMembers()
	bitsPerSecond, delay := 100e6, getRandomDuration(random, 20*time.Millisecond)
	if random.IntN(3) > 0 {
		nodes, bitsPerSecond = nodes[random.IntN(len(nodes)):][:1], 10e6
	}
	f.recordFault("slow-link", nodes...)
	for _, node := range nodes {
		node.proxy.slowLink.Store(&slowLink{bitsPerSecond: bitsPerSecond, delay: delay})
	}
	sleepUntilDone(ctx, getRandomDuration(random, 10*time.Second))
	for _, node := range nodes {
		node.proxy.slowLink.Store(nil)
	}
	f.history.addEvent("slow-link ends")
}

// openOverloadWriters opens the writers of injectOverload, each on a client of its own.
func (l *workload) openOverloadWriters() (owners []*owner) {
	for index := range overloadWriterCount {
		owners = append(owners, l.openOwner(context.Background(), l.connectClient(), session{Name: fmt.Sprintf("overload-%d", index)},
			ringkv.WithMaxPendingBytes(16<<20)))
	}
	return owners
}

// injectOverload keeps every one of owners at its limit on pending bytes for up to 5 s.
func (f *injector) injectOverload(ctx context.Context, random *rand.Rand, owners []*owner) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	f.recordFault("overload")
	f.history.addEvent("overload")
	overloadContext, cancel := context.WithTimeout(ctx, getRandomDuration(random, 5*time.Second))
	defer cancel()
	var group sync.WaitGroup
	for _, o := range owners {
		writerRandom := forkRandom(random)
		group.Go(func() {
			for overloadContext.Err() == nil {
				key := fmt.Sprintf("%s/%d", o.session.Name, writerRandom.IntN(overloadKeyCount))
				select {
				case <-o.startWrite(kindPut, key, writerRandom.IntN(overloadValueBytes)).Done():
					time.Sleep(time.Millisecond)
				default:
				}
			}
			// The history holds the errors.
			_ = o.writer.Flush(ctx)
		})
	}
	group.Wait()
	f.history.addEvent("overload ends")
}
