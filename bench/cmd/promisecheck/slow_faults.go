package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	overloadWriterCount = 4
	overloadKeyCount    = 1000
	overloadValueBytes  = 16 << 10
)

// injectSlowDisk blocks the writes to a third or all of the disks, again and again, for 80 ms, 400 ms or 5 s.
func (f *injector) injectSlowDisk(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	delay := []time.Duration{80 * time.Millisecond, 400 * time.Millisecond, 5 * time.Second}[random.IntN(3)]
	nodes, _ := f.pickMembers(random, []int{1, 1, 3}[random.IntN(3)]*((len(f.getMembers())+2)/3))
	f.recordFault("slow-disk", nodes...)
	f.history.addEvent("slow-disk by %v", delay)
	ctx, cancel := context.WithTimeout(ctx, getRandomDuration(random, 10*time.Second))
	defer cancel()
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			for sleepUntilDone(ctx, 2*time.Millisecond) {
				thaw, err := node.FreezeDisk()
				requireNoError(err)
				sleepUntilDone(ctx, delay)
				requireNoError(thaw())
			}
		})
	}
	group.Wait()
	f.history.addEvent("slow-disk ends")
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
