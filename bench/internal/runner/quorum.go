package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

const (
	// placementSampleInterval, plus the duration of a request, is the time before a promotion in which
	// checkQuorumRule already counts the new voter, unless the store is a target.PlacementReader.
	placementSampleInterval = 200 * time.Millisecond
	maxQueuedSaves          = 4096
)

// placementSample is a placement that was in force at some time during request.
type placementSample struct {
	placement *target.Placement
	request   interval
}

func (s placementSample) findVoters(key string) []int {
	return s.placement.Shards[s.placement.FindShard(key)].Voters
}

func (f *faultRunner) fetchPlacement(ctx context.Context, fetch func(context.Context) (*target.Placement, error)) (placementSample, error) {
	startedAt := f.clock.getTime()
	placement, err := fetch(ctx)
	return placementSample{placement, interval{startedAt, f.clock.getTime()}}, err
}

func (f *faultRunner) addSample(ctx context.Context, fetch func(context.Context) (*target.Placement, error)) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if sample, err := f.fetchPlacement(ctx, fetch); err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.placementSamples = append(f.placementSamples, sample)
	}
}

// samplePlacements records the placement while 2 nodes are stopped, and once afterwards, because a store
// may then give their keys other voters. The requests overlap, since each can wait for a stopped node.
func (f *faultRunner) samplePlacements(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	if reader, isReader := f.cluster.(target.PlacementReader); isReader {
		ended := make(chan struct{})
		defer close(ended)
		requests.Go(func() { f.sampleAfterSaves(ctx, reader, ended) })
	}
	for wereTwoStopped, isRunning := false, true; isRunning && f.clock.sleepUntil(ctx, f.clock.getTime()+placementSampleInterval); {
		isRunning = f.clock.getTime() < f.Workload.GetDuration()
		areTwoStopped := f.areTwoStopped.Load()
		if areTwoStopped || wereTwoStopped {
			requests.Go(func() { f.addSample(ctx, f.cluster.GetPlacement) })
		}
		wereTwoStopped = areTwoStopped
	}
}

// recordSave follows the record of a write's completion. It never blocks, and f may be nil.
func (f *faultRunner) recordSave(key string) {
	if f != nil && f.areTwoStopped.Load() {
		select {
		case f.savedKeys <- key:
		default:
		}
	}
}

// sampleAfterSaves asks the running nodes for the placement as soon as a key is saved that has no quorum in
// the last sample. So a promotion excuses only the writes of the round trip before it.
func (f *faultRunner) sampleAfterSaves(ctx context.Context, reader target.PlacementReader, ended <-chan struct{}) {
	for {
		select {
		case <-ended:
			return
		case key := <-f.savedKeys:
			f.mutex.Lock()
			runningIndexes := slices.DeleteFunc(f.listNodeIndexes(), func(index int) bool { return f.isStopped(index, isActive) })
			hasQuorum := f.hasQuorum(f.placementSamples[len(f.placementSamples)-1].findVoters(key), isActive)
			f.mutex.Unlock()
			if !hasQuorum && len(runningIndexes) > 0 {
				// The sample also follows the saves that are queued now.
				for range len(f.savedKeys) {
					<-f.savedKeys
				}
				f.addSample(ctx, func(ctx context.Context) (*target.Placement, error) { return reader.ReadPlacement(ctx, runningIndexes) })
			}
		}
	}
}

func isActive(fault *fault) bool { return fault.isActive }

// setActive requires mutex.
func (f *faultRunner) setActive(fault *fault, isNowActive bool) {
	fault.isActive = isNowActive
	f.areTwoStopped.Store(f.areTwoNodesStopped(isActive))
}

func (f *faultRunner) areTwoNodesStopped(isInEffect func(*fault) bool) bool {
	stoppedCount := 0
	for _, fault := range f.list {
		if fault.stopsReplication() && isInEffect(fault) {
			stoppedCount += len(fault.nodeIndexes)
		}
	}
	return stoppedCount >= 2
}

// listPossibleVoters returns the nodes that may have been voters of key at some time of write: those in the
// samples from the last one that certainly precedes write to the first one that certainly follows it.
// It omits a slow sample that ends after that one, since it may show a later promotion.
func (f *faultRunner) listPossibleVoters(key string, write interval) (voters []int) {
	earliestStart, latest := -check.Never, interval{check.Never, check.Never}
	for _, sample := range f.placementSamples {
		if sample.request.end <= write.start {
			earliestStart = max(earliestStart, sample.request.start)
		} else if write.end <= sample.request.start && sample.request.start < latest.start {
			latest = sample.request
		}
	}
	for _, sample := range f.placementSamples {
		if earliestStart <= sample.request.start && sample.request.start <= latest.start && sample.request.end <= latest.end {
			voters = append(voters, sample.findVoters(key)...)
		}
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

// checkQuorumRule reports the writes that were issued and acknowledged while 2 nodes were stopped, and fewer than 2 voters of their key were not.
func (f *faultRunner) checkQuorumRule() {
	for _, class := range f.classes {
		for number := 1; number < len(class.Writes); number++ {
			issuedAt, savedAt := class.GetTimes(number)
			coversWrite := func(fault *fault) bool { return fault.inner.contains(issuedAt) && fault.inner.contains(savedAt) }
			if class.GetState(number) != check.Saved || !f.areTwoNodesStopped(coversWrite) {
				continue
			}
			key := class.getKey(int(class.Writes[number].KeyIndex))
			if voters := f.listPossibleVoters(key, interval{issuedAt, savedAt}); !f.hasQuorum(voters, coversWrite) {
				f.violations.Report(check.SavedWithoutQuorum, "key %s: write %d was issued at %v and acknowledged at %v, with voters %v", key, number, issuedAt, savedAt, voters)
			}
		}
	}
}
