package runner

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

type tickRead struct {
	check.LocalRead
	key        string
	classIndex int
}

// startReads starts the node's ticks, churn and cold reads.
func (a *application) startReads(ctx context.Context, group *errgroup.Group) {
	start := func(run func()) {
		group.Go(func() error {
			run()
			return nil
		})
	}
	start(func() { a.runTicks(ctx) })
	for _, class := range a.runner.classes {
		if readers := a.findReaderGroup(class); readers != nil {
			random := a.runner.Workload.NewRandom(workload.StreamColdReads, a.index, class.index)
			churnPhase := random.Float64()
			start(func() { a.runChurn(ctx, class, readers, churnPhase) })
			start(func() { a.runColdReads(ctx, class, readers, random) })
		}
	}
}

func (a *application) runTicks(ctx context.Context) {
	r := a.runner
	random := r.Workload.NewRandom(workload.StreamTicks, a.index)
	readCounts := make([]workload.Rate, len(r.classes))
	for index, class := range r.classes {
		if group := a.findReaderGroup(class); group != nil {
			readCounts[index] = r.Workload.GetReadRate(class.Class, float64(group.ReadsPerTick))
		}
	}
	period := workload.ToDuration(1 / r.Workload.TickHertz)
	var reads []tickRead
	for at := time.Duration(random.Float64() * float64(period)); at < r.Workload.GetDuration() && r.clock.sleepUntil(ctx, at); at += period {
		s := a.getActiveSession()
		if s == nil || r.clock.getTime() > r.Workload.GetDuration()+time.Second {
			continue
		}
		s.tickMutex.Lock()
		if s.isLoaded.Load() {
			reads = reads[:0]
			for index, set := range s.workingSets {
				if set != nil {
					reads = set.appendReads(reads, int(readCounts[index].GetValue(at)), at, random)
				}
			}
			a.runTick(s, reads)
		}
		s.tickMutex.Unlock()
	}
}

// runTick times the reads alone, and checks the answers afterwards.
func (a *application) runTick(s *session, reads []tickRead) {
	a.tickKeys = a.tickKeys[:0]
	for index := range reads {
		a.tickKeys = append(a.tickKeys, reads[index].key)
	}
	startedAt := a.runner.clock.getTime()
	getAnswer := s.client.ReadLocal(a.tickKeys)
	tick := tickLag{at: a.runner.clock.getTime()}
	a.tickLatency.Record(tick.at - startedAt)
	a.localReadCount += int64(len(reads))

	for index := range reads {
		read := &reads[index]
		read.Item, read.IsServed = getAnswer(index)
		s.subscribers[read.classIndex].CheckLocalRead(&read.LocalRead, startedAt)
		tick.lag = max(tick.lag, read.Item.Lag)
	}
	a.tickLags = append(a.tickLags, tick)
}

func (a *application) runColdReads(ctx context.Context, class *class, group *workload.ReaderGroup, random *rand.Rand) {
	times := a.runner.Workload.GetReadRate(class.Class, group.ColdReadsPerSecond).GenerateTimes(random.Float64())
	a.runner.clock.runAtTimes(ctx, times, func(at time.Duration) func() {
		keyIndex, s := random.IntN(class.CountUsedKeys(at)), a.getActiveSession()
		if s == nil {
			return nil
		}
		return func() { a.readColdKey(ctx, s, class, keyIndex) }
	})
}

func (a *application) readColdKey(ctx context.Context, s *session, class *class, keyIndex int) {
	// A child of ctx would lock it, and all application nodes share it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	subscriber := s.subscribers[class.index]
	previous, startedAt := subscriber.GetLastRemoteRead(keyIndex), a.runner.clock.getTime()
	items, err := s.client.GetRemote(ctx, class.getKey(keyIndex))
	if err != nil {
		a.runner.errors.add("cold read", err)
		return
	}
	a.coldReadMutex.Lock()
	a.coldReadLatency.Record(a.runner.clock.getTime() - startedAt)
	a.coldReadMutex.Unlock()
	subscriber.CheckRemoteRead(keyIndex, &items[0], previous, startedAt)
}
