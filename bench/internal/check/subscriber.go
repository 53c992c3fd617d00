package check

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

const samplesPerChunk = 2048

// Sample is the write-to-visible latency of one write at one subscriber.
type Sample struct {
	Number int32
	// Latency is Never for a write that did not arrive.
	Latency time.Duration
}

// Subscription is what one client has seen of one key. It holds no pointer, so
// the garbage collector does not scan it.
type Subscription struct {
	KeyIndex int

	// Subscriber.mutex guards these fields. Writes scheduled from watchedSince on are sampled.
	watchedSince time.Duration
	delivered    Observation
	lastSampled  int32
	// deliveredNumber repeats delivered.Number for local reads.
	deliveredNumber atomic.Int32
	// read belongs to the goroutine that calls CheckLocalRead.
	read Observation
}

// LocalRead is one read from a client's memory.
type LocalRead struct {
	Subscription *Subscription
	Item         target.Item
	IsServed     bool

	deliveredBefore int32
}

// PrepareRead must be called before the store is asked for the key.
func (s *Subscription) PrepareRead() LocalRead {
	return LocalRead{Subscription: s, deliveredBefore: s.deliveredNumber.Load()}
}

// SubscriberConfig describes one client's access to one class.
type SubscriberConfig struct {
	History *History
	// ChecksFreshness enables the checks of reported lag and of the client's own writes.
	ChecksFreshness bool
	// IsOwner reports whether this client writes keyIndex. It has done so since ConnectedAt.
	IsOwner     func(keyIndex int) bool
	ConnectedAt time.Duration
}

// Subscriber checks the answers that one client gets for one class, and samples
// their latency. It is safe for concurrent use.
type Subscriber struct {
	config SubscriberConfig

	mutex         sync.Mutex
	subscriptions map[int]*Subscription
	sampleChunks  [][]Sample
	deliveryCount int64

	remoteMutex sync.Mutex
	remoteReads map[int]Observation
}

// NewSubscriber returns a subscriber that has seen nothing.
func NewSubscriber(config SubscriberConfig) *Subscriber {
	return &Subscriber{config: config, subscriptions: map[int]*Subscription{}, remoteReads: map[int]Observation{}}
}

// GetSubscription returns the state of keyIndex, which outlives an unwatch.
func (s *Subscriber) GetSubscription(keyIndex int) *Subscription {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getSubscription(keyIndex)
}

func (s *Subscriber) getSubscription(keyIndex int) *Subscription {
	subscription := s.subscriptions[keyIndex]
	if subscription == nil {
		subscription = &Subscription{KeyIndex: keyIndex, watchedSince: Never}
		s.subscriptions[keyIndex] = subscription
	}
	return subscription
}

// StartSampling records that the keys were loaded at time now.
func (s *Subscriber) StartSampling(now time.Duration, subscriptions ...*Subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, subscription := range subscriptions {
		subscription.watchedSince = now
	}
}

// StopSampling records an unwatch. A write still in flight counts with the time that it has taken so far.
func (s *Subscriber) StopSampling(now time.Duration, subscriptions ...*Subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, subscription := range subscriptions {
		for number := range s.advanceSampling(subscription, int32(len(s.config.History.Writes)), now) {
			s.appendSample(Sample{number, now - s.config.History.Writes[number].At})
		}
		subscription.watchedSince = Never
	}
}

// advanceSampling yields the watched writes of subscription that have no sample
// yet, up to write lastNumber and scheduled time lastTime.
func (s *Subscriber) advanceSampling(subscription *Subscription, lastNumber int32, lastTime time.Duration) iter.Seq[int32] {
	history := s.config.History
	return func(yield func(int32) bool) {
		number := history.GetNextWrite(subscription.KeyIndex, subscription.lastSampled)
		for ; number != 0 && number <= lastNumber && history.Writes[number].At <= lastTime; number = history.Writes[number].Next {
			subscription.lastSampled = number
			if history.Writes[number].At >= subscription.watchedSince && !yield(number) {
				return
			}
		}
	}
}

func (s *Subscriber) appendSample(sample Sample) {
	last := len(s.sampleChunks) - 1
	if last < 0 || len(s.sampleChunks[last]) == samplesPerChunk {
		s.sampleChunks, last = append(s.sampleChunks, make([]Sample, 0, samplesPerChunk)), last+1
	}
	s.sampleChunks[last] = append(s.sampleChunks[last], sample)
}

// HandleChange checks an item that became readable at time now, and samples its
// write and the earlier ones that it superseded.
func (s *Subscriber) HandleChange(keyIndex int, item *target.Item, now time.Duration) {
	history := s.config.History
	s.mutex.Lock()
	defer s.mutex.Unlock()
	subscription := s.getSubscription(keyIndex)
	observation, isValid := history.ResolveItem(keyIndex, item, subscription.delivered)
	if !isValid || !history.CheckOrder(keyIndex, subscription.delivered, observation) {
		return
	}
	if observation.isAmbiguous {
		if subscription.watchedSince == Never {
			return
		}
		// A change to absent in a loaded key is its delete, coalesced with its create.
		observation.Number = history.LastWrites[keyIndex]
	}
	subscription.delivered = observation
	subscription.deliveredNumber.Store(observation.Number)
	if subscription.watchedSince != Never {
		s.deliveryCount++
	}
	for number := range s.advanceSampling(subscription, observation.Number, Never) {
		s.appendSample(Sample{number, now - history.Writes[number].At})
	}
}

// CheckLocalRead checks a read that started at time startedAt or later. Calls must not be concurrent.
func (s *Subscriber) CheckLocalRead(read *LocalRead, startedAt time.Duration) {
	history, subscription := s.config.History, read.Subscription
	keyIndex := subscription.KeyIndex
	if !read.IsServed {
		history.reportKey(LocalReadRefused, keyIndex, "no answer for a watched key at %v", startedAt)
		return
	}
	previous := subscription.read
	if read.deliveredBefore > previous.Number {
		previous = Observation{Number: read.deliveredBefore}
	}
	if observation, isValid := s.checkRead(keyIndex, &read.Item, previous, startedAt); isValid {
		subscription.read = observation
	}
}

// GetLastRemoteRead returns the newest observation of keyIndex among the completed remote reads.
func (s *Subscriber) GetLastRemoteRead(keyIndex int) Observation {
	s.remoteMutex.Lock()
	defer s.remoteMutex.Unlock()
	return s.remoteReads[keyIndex]
}

// CheckRemoteRead checks a read from a storage node. previous is the result of GetLastRemoteRead before the read.
func (s *Subscriber) CheckRemoteRead(keyIndex int, item *target.Item, previous Observation, startedAt time.Duration) {
	observation, isValid := s.checkRead(keyIndex, item, previous, startedAt)
	s.remoteMutex.Lock()
	defer s.remoteMutex.Unlock()
	if isValid && observation.Number > s.remoteReads[keyIndex].Number {
		s.remoteReads[keyIndex] = observation
	}
}

func (s *Subscriber) checkRead(keyIndex int, item *target.Item, previous Observation, startedAt time.Duration) (Observation, bool) {
	history := s.config.History
	observation, isValid := history.ResolveItem(keyIndex, item, previous)
	if !isValid || !history.CheckOrder(keyIndex, previous, observation) {
		return observation, false
	}
	if s.config.ChecksFreshness {
		history.CheckFreshness(UnderstatedLag, keyIndex, observation, -Never, startedAt-item.Lag)
		if s.config.IsOwner(keyIndex) {
			history.CheckFreshness(OwnWriteMissing, keyIndex, observation, s.config.ConnectedAt, startedAt)
		}
	}
	return observation, true
}

// IsCaughtUp reports whether every saved write to a watched key has arrived.
func (s *Subscriber) IsCaughtUp() bool {
	history := s.config.History
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for keyIndex, subscription := range s.subscriptions {
		for number := history.GetNextWrite(keyIndex, subscription.lastSampled); number != 0; number = history.Writes[number].Next {
			if history.Writes[number].At >= subscription.watchedSince && history.GetState(int(number)) == Saved {
				return false
			}
		}
	}
	return true
}

// Finish samples the writes that never arrived, and reports the saved ones among them.
func (s *Subscriber) Finish() {
	history := s.config.History
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for keyIndex, subscription := range s.subscriptions {
		for number := range s.advanceSampling(subscription, int32(len(history.Writes)), Never) {
			s.appendSample(Sample{number, Never})
			if history.GetState(int(number)) == Saved {
				history.reportKey(UndeliveredWrite, keyIndex, "saved write %d never reached a subscriber, which has write %d",
					number, subscription.delivered.Number)
			}
		}
	}
}

// VisitSamples calls visit for each sample, and returns the number of changes delivered to loaded keys.
func (s *Subscriber) VisitSamples(visit func(Sample)) (deliveryCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, chunk := range s.sampleChunks {
		for _, sample := range chunk {
			visit(sample)
		}
	}
	return s.deliveryCount
}
