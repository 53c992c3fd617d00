package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/workload"
)

const (
	placementTimeout = 3 * time.Second
	// placementMaxAge lets simultaneous faults share one placement.
	placementMaxAge = 100 * time.Millisecond
)

var errNoCandidate = errors.New("no node is eligible")

// selectTarget fixes the target of fault. A copy_source or copy_receiver is awaited until the run ends.
func (f *faultRunner) selectTarget(ctx context.Context, fault *fault) error {
	for {
		err := f.trySelection(ctx, fault)
		waitsForCopy := fault.Target == workload.TargetCopySource || fault.Target == workload.TargetCopyReceiver
		if !waitsForCopy || !errors.Is(err, errNoCandidate) || f.clock.getTime() > f.Workload.GetDuration() {
			return err
		}
		if !f.clock.sleepUntil(ctx, f.clock.getTime()+placementMaxAge) {
			return ctx.Err()
		}
	}
}

func (f *faultRunner) trySelection(ctx context.Context, fault *fault) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.refreshPlacement(ctx); err != nil {
		return err
	}
	fault.placement = f.placements[len(f.placements)-1]
	random := f.Workload.NewRandom(workload.StreamFaults, fault.index)
	switch fault.Target {
	case "":
	case workload.TargetPrevious:
		previous := f.list[fault.index-1]
		fault.nodeIndexes, fault.application, fault.relays = previous.nodeIndexes, previous.application, previous.relays
	case workload.TargetAll:
		fault.nodeIndexes = slices.DeleteFunc(f.listNodeIndexes(), func(index int) bool { return slices.Contains(f.removedIndexes, index) })
	case workload.TargetRack:
		rack := random.IntN(f.Workload.RackCount)
		if fault.Rack != nil {
			rack = *fault.Rack
		}
		fault.nodeIndexes = slices.DeleteFunc(f.listNodeIndexes(), func(index int) bool { return f.Workload.GetRack(index) != rack || !f.isEligible(index) })
	case workload.TargetRelay, workload.TargetAllRelays:
		fault.relays = f.selectRelays(fault, random)
	case workload.TargetApplication:
		candidates := slices.DeleteFunc(slices.Clone(f.applications), f.hasApplicationFault)
		if len(candidates) == 0 {
			return errNoCandidate
		}
		fault.application = candidates[random.IntN(len(candidates))]
	default:
		candidates, err := f.listCandidates(fault, random)
		if err != nil {
			return err
		}
		eligible := slices.DeleteFunc(slices.Clone(candidates), func(index int) bool { return !f.isEligible(index) })
		if len(eligible) < max(fault.NodeCount, 1) {
			return errNoCandidate
		}
		fault.nodeIndexes = eligible[:max(fault.NodeCount, 1)]
	}
	if fault.Action == workload.ActionLeave {
		f.removedIndexes = append(f.removedIndexes, fault.nodeIndexes...)
	}
	f.setActive(fault, true)
	return nil
}

// refreshPlacement keeps the last placement if the cluster cannot report one.
func (f *faultRunner) refreshPlacement(ctx context.Context) error {
	if len(f.placements) > 0 && f.clock.getTime()-f.lastFetchedAt < placementMaxAge {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	sample, err := f.fetchPlacement(ctx, f.cluster.GetPlacement)
	f.lastFetchedAt = f.clock.getTime()
	if err == nil {
		f.placements, f.placementSamples = append(f.placements, sample.placement), append(f.placementSamples, sample)
	} else if len(f.placements) == 0 {
		return fmt.Errorf("get placement: %w", err)
	}
	return nil
}

func (f *faultRunner) listNodeIndexes() (indexes []int) {
	for index := range f.servers.GetNodes() {
		indexes = append(indexes, index)
	}
	return indexes
}

// listCandidates returns storage nodes in order of preference.
func (f *faultRunner) listCandidates(fault *fault, random *rand.Rand) ([]int, error) {
	placement, candidates := fault.placement, f.listNodeIndexes()
	random.Shuffle(len(candidates), func(left, right int) { candidates[left], candidates[right] = candidates[right], candidates[left] })
	switch fault.Target {
	case workload.TargetHottest:
		key := f.Workload.FindHottestKey(f.schedules, workload.ToDuration(fault.AtSeconds))
		return fault.findVoters(key), nil
	case workload.TargetNeighbor:
		previousIndexes := f.list[fault.index-1].nodeIndexes
		candidates = slices.DeleteFunc(candidates, func(index int) bool { return slices.Contains(previousIndexes, index) })
		shares := f.sumSharedKeys(previousIndexes)
		slices.SortStableFunc(candidates, func(left, right int) int { return int(math.Round(1e9 * (shares[right] - shares[left]))) })
	case workload.TargetNext:
		previousIndexes, indexes := f.list[fault.index-1].nodeIndexes, f.listNodeIndexes()
		if len(previousIndexes) != 1 {
			return nil, nil
		}
		return slices.Concat(indexes[previousIndexes[0]+1:], indexes[:previousIndexes[0]]), nil
	case workload.TargetControllerLeader:
		if placement.ControllerLeader < 0 {
			return nil, fmt.Errorf("%w: %s reports no controller leader", ErrUnsupported, f.TargetName)
		}
		return []int{placement.ControllerLeader}, nil
	case workload.TargetCopySource, workload.TargetCopyReceiver:
		for _, shard := range placement.Shards {
			if slices.ContainsFunc(shard.Learners, f.isReceiving) {
				if fault.Target == workload.TargetCopySource {
					return shard.Voters, nil
				}
				return shard.Learners, nil
			}
		}
		return nil, nil
	}
	return candidates, nil
}

// sumSharedKeys returns the share of all keys that each node replicates together
// with one of nodeIndexes, in the last placement that includes one of them.
func (f *faultRunner) sumSharedKeys(nodeIndexes []int) map[int]float64 {
	shares := map[int]float64{}
	for _, placement := range slices.Backward(f.placements) {
		for _, shard := range placement.Shards {
			if replicas := slices.Concat(shard.Voters, shard.Learners); containsAny(replicas, nodeIndexes) {
				for _, replica := range replicas {
					shares[replica] += shard.Share
				}
			}
		}
		if len(shares) > 0 {
			break
		}
	}
	return shares
}

func containsAny(values, candidates []int) bool {
	return slices.ContainsFunc(candidates, func(candidate int) bool { return slices.Contains(values, candidate) })
}

func (f *faultRunner) isEligible(nodeIndex int) bool {
	return !slices.Contains(f.removedIndexes, nodeIndex) && !slices.ContainsFunc(f.list, func(other *fault) bool {
		return other.isActive && slices.Contains(other.nodeIndexes, nodeIndex)
	})
}

// isReceiving excludes the learners that are demoted, stopped nodes.
func (f *faultRunner) isReceiving(nodeIndex int) bool {
	_, isRunning := f.servers.GetNodes()[nodeIndex].GetState()
	return isRunning
}

func (f *faultRunner) hasApplicationFault(node *application) bool {
	return slices.ContainsFunc(f.list, func(other *fault) bool { return other.isActive && other.application == node })
}

// findVoters returns the voters of key when the fault began.
func (f *fault) findVoters(key string) []int {
	return f.placement.Shards[f.placement.FindShard(key)].Voters
}
