package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// workingSet is the keys of one class that one client watches. session.tickMutex guards it.
type workingSet struct {
	class  *class
	group  *workload.ReaderGroup
	random *rand.Rand
	// subscriptions is in rank order for an integer working set, and in key order for a prefix.
	subscriptions []*check.Subscription
	// members holds the key indexes of an integer working set, and those being loaded or unwatched.
	members map[int]bool
}

func (a *application) watchWorkingSets(ctx context.Context) error {
	s := a.session.Load()
	for _, class := range a.runner.classes {
		group := a.findReaderGroup(class)
		if group == nil || group.WorkingSet == (workload.WorkingSet{}) {
			continue
		}
		set := &workingSet{class: class, group: group, members: map[int]bool{}}
		set.random = a.runner.Workload.NewRandom(workload.StreamWorkingSet, a.index, class.index)
		if err := a.watchWorkingSet(ctx, s, set); err != nil {
			return fmt.Errorf("watch class %q: %w", class.Class.Prefix, err)
		}
		s.tickMutex.Lock()
		s.subscribers[class.index].StartSampling(a.runner.clock.getTime(), set.subscriptions...)
		s.workingSets[class.index] = set
		s.tickMutex.Unlock()
	}
	s.isLoaded.Store(true)
	return nil
}

func (a *application) watchWorkingSet(ctx context.Context, s *session, set *workingSet) error {
	class, subscriber := set.class, s.subscribers[set.class.index]
	if set.group.WorkingSet.IsPrefix {
		for keyIndex := a.index % class.Class.PrefixCount; keyIndex < class.countKeys(); keyIndex += class.Class.PrefixCount {
			set.subscriptions = append(set.subscriptions, subscriber.GetSubscription(keyIndex))
		}
		return s.client.WatchPrefix(ctx, class.Class.FormatSubPrefix(a.index))
	}
	var keys []string
	for range set.group.WorkingSet.KeyCount {
		if keyIndex, isDrawn := set.drawMember(a.runner.clock.getTime()); isDrawn {
			set.subscriptions = append(set.subscriptions, subscriber.GetSubscription(keyIndex))
			keys = append(keys, class.getKey(keyIndex))
		}
	}
	return s.client.Watch(ctx, keys...)
}

// drawMember adds a key that is active at time at to members. It reports false if all are members.
func (w *workingSet) drawMember(at time.Duration) (int, bool) {
	highestIndex := w.class.CountUsedKeys(at) - 1
	rank, isDrawn := workload.NewZipf(w.class.Class.ActiveKeyCount, w.group.Skew).
		DrawRankExcept(w.random, func(rank int) bool { return w.members[highestIndex-rank] })
	if isDrawn {
		w.members[highestIndex-rank] = true
	}
	return highestIndex - rank, isDrawn
}

// appendReads draws count reads at time at.
func (w *workingSet) appendReads(reads []tickRead, count int, at time.Duration, random *rand.Rand) []tickRead {
	candidates := w.subscriptions
	if w.group.WorkingSet.IsPrefix && len(candidates) > 0 {
		firstIndex, stride := candidates[0].KeyIndex, w.class.Class.PrefixCount
		countBelow := func(keyIndex int) int { return (keyIndex - firstIndex + stride - 1) / stride }
		usedCount := w.class.CountUsedKeys(at)
		candidates = candidates[countBelow(usedCount-w.class.Class.ActiveKeyCount):countBelow(usedCount)]
	}
	if len(candidates) == 0 {
		return reads
	}
	zipf := workload.NewZipf(len(candidates), w.group.Skew)
	for range count {
		rank := zipf.DrawRank(random)
		if w.group.WorkingSet.IsPrefix {
			rank = len(candidates) - 1 - rank
		}
		subscription := candidates[rank]
		reads = append(reads, tickRead{subscription.PrepareRead(), w.class.getKey(subscription.KeyIndex), w.class.index})
	}
	return reads
}

// runChurn replaces keys of the node's working set of class until the run ends.
func (a *application) runChurn(ctx context.Context, class *class, group *workload.ReaderGroup, phase float64) {
	times := a.runner.Workload.GetChurnRate(class.Class, group.ChurnPerSecond).GenerateTimes(phase)
	a.runner.clock.runAtTimes(ctx, times, func(at time.Duration) func() {
		s := a.getActiveSession()
		if s == nil {
			return nil
		}
		s.tickMutex.Lock()
		defer s.tickMutex.Unlock()
		set := s.workingSets[class.index]
		keyIndex, isDrawn := set.drawMember(at)
		rank := set.random.IntN(len(set.subscriptions))
		if !isDrawn {
			return nil
		}
		return func() { a.replaceMember(ctx, s, set, rank, keyIndex) }
	})
}

func (a *application) replaceMember(ctx context.Context, s *session, set *workingSet, rank, keyIndex int) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	subscriber := s.subscribers[set.class.index]
	subscription := subscriber.GetSubscription(keyIndex)
	err := s.client.Watch(ctx, set.class.getKey(keyIndex))

	s.tickMutex.Lock()
	if !s.isLoaded.Load() {
		s.tickMutex.Unlock()
		return
	}
	if err == nil {
		subscriber.StartSampling(a.runner.clock.getTime(), subscription)
		subscription, set.subscriptions[rank] = set.subscriptions[rank], subscription
		subscriber.StopSampling(a.runner.clock.getTime(), subscription)
	}
	s.tickMutex.Unlock()

	a.runner.errors.add("watch", err)
	if err == nil {
		s.client.Unwatch(set.class.getKey(subscription.KeyIndex))
	}
	s.tickMutex.Lock()
	delete(set.members, subscription.KeyIndex)
	s.tickMutex.Unlock()
}
