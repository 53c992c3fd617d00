package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

// placementSampleInterval bounds the time before a new voter's promotion in which checkQuorumRule already counts it.
const placementSampleInterval = 200 * time.Millisecond

// placementSample is a placement that was in force at some time during request.
type placementSample struct {
	placement *target.Placement
	request   interval
}

func (f *faultRunner) fetchPlacement(ctx context.Context) (placementSample, error) {
	startedAt := f.clock.getTime()
	placement, err := f.cluster.GetPlacement(ctx)
	return placementSample{placement, interval{startedAt, f.clock.getTime()}}, err
}

// samplePlacements records the placement while 2 nodes are stopped, and once afterwards, because a store
// may then give their keys other voters. The requests overlap, since each can wait for a stopped node.
func (f *faultRunner) samplePlacements(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for wereTwoStopped, isRunning := false, true; isRunning && f.clock.sleepUntil(ctx, f.clock.getTime()+placementSampleInterval); {
		isRunning = f.clock.getTime() < f.Workload.GetDuration()
		f.mutex.Lock()
		areTwoStopped := f.areTwoNodesStopped(func(fault *fault) bool { return fault.isActive })
		f.mutex.Unlock()
		if areTwoStopped || wereTwoStopped {
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, requestTimeout)
				defer cancel()
				if sample, err := f.fetchPlacement(ctx); err == nil {
					f.mutex.Lock()
					defer f.mutex.Unlock()
					f.placementSamples = append(f.placementSamples, sample)
				}
			})
		}
		wereTwoStopped = areTwoStopped
	}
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
func (f *faultRunner) listPossibleVoters(key string, write interval) (voters []int) {
	// earliest and latest are the starts of those two samples.
	earliest, latest := -check.Never, check.Never
	for _, sample := range f.placementSamples {
		if sample.request.end <= write.start {
			earliest = max(earliest, sample.request.start)
		} else if sample.request.start >= write.end {
			latest = min(latest, sample.request.start)
		}
	}
	for _, sample := range f.placementSamples {
		if earliest <= sample.request.start && sample.request.start <= latest {
			voters = append(voters, sample.placement.Shards[sample.placement.FindShard(key)].Voters...)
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
