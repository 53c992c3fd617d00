package runner

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/histogram"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

const (
	// A coarse histogram has bucketsPerDoubling buckets for each factor of 2 above coarseMinimum.
	coarseMinimum      = 4 * time.Millisecond
	bucketsPerDoubling = 8
)

// ShareResult is what one load process measured and saw.
type ShareResult struct {
	Workload                   *workload.Workload
	TargetName                 string
	LoadFactor                 float64
	ProcessIndex, ProcessCount int
	// StartTime is a Unix time. ClockError bounds the difference from the coordinator's clock at the start and the end.
	StartTime, ClockError time.Duration

	ConvergenceTime, CPUTime             time.Duration
	SavedBytes, ReadCount, DeliveryCount int64
	TickLatency, ColdReadLatency         histogram.Histogram
	Seconds                              []ShareSecond
	// Phases is indexed by name.
	Phases map[string]*SharePhase
	// ExpectedKeyCount counts the process's own keys that must exist after the run. StoredKeyCount is the store's count of all keys.
	ExpectedKeyCount, StoredKeyCount int64
	HasStoredKeyCount                bool
	// Evidences is indexed by class.
	Evidences []check.Evidence

	ErrorCounts       map[string]int
	FirstErrors       map[string]string
	ViolationCounts   map[check.Kind]int
	ViolationExamples []string
}

// ShareSecond describes the writes scheduled in one second.
type ShareSecond struct {
	Save, Lateness, RoundTrip histogram.Histogram
	// ClassVisible has an entry for the index of each class with a sample.
	ClassVisible map[int]*histogram.Histogram
	// SameProcessVisible has the samples whose writer and subscriber share a clock.
	// AfterSave has their times from the acknowledgement, and zero for a delivery that preceded it.
	SameProcessVisible, AfterSave histogram.Histogram
	// NodeVisible has the samples of the keys that each storage node replicated at the start.
	NodeVisible []CoarseHistogram
	FailedCount int64
	// AcknowledgedCount is the number of writes saved during this second, whenever they were scheduled.
	AcknowledgedCount int64
	MaxLag            time.Duration
	// ClientCounters has what the counters of the process's clients gained during this second.
	ClientCounters map[string]float64
}

// CoarseHistogram counts durations to within 9%. Bucket 0 has all up to coarseMinimum.
type CoarseHistogram []uint32

func findCoarseBucket(value time.Duration) int {
	if value <= coarseMinimum {
		return 0
	}
	return int(math.Ceil(bucketsPerDoubling * math.Log2(float64(value)/float64(coarseMinimum))))
}

func (h *CoarseHistogram) addCount(bucket int, count uint32) {
	for len(*h) <= bucket {
		*h = append(*h, 0)
	}
	(*h)[bucket] += count
}

// getP99Milliseconds returns an upper bound, or 0 for an empty histogram.
func (h *CoarseHistogram) getP99Milliseconds() float64 {
	var total, covered float64
	for _, count := range *h {
		total += float64(count)
	}
	for bucket, count := range *h {
		if covered += float64(count); covered >= 0.99*total {
			return math.Round(coarseMinimum.Seconds() * 1000 * math.Exp2(float64(bucket)/bucketsPerDoubling))
		}
	}
	return 0
}

func (s *ShareSecond) getNodeVisible(nodeIndex int) *CoarseHistogram {
	for len(s.NodeVisible) <= nodeIndex {
		s.NodeVisible = append(s.NodeVisible, nil)
	}
	return &s.NodeVisible[nodeIndex]
}

func (s *ShareSecond) getClassVisible(classIndex int) *histogram.Histogram {
	if s.ClassVisible == nil {
		s.ClassVisible = map[int]*histogram.Histogram{}
	}
	if s.ClassVisible[classIndex] == nil {
		s.ClassVisible[classIndex] = &histogram.Histogram{}
	}
	return s.ClassVisible[classIndex]
}

func (r *shareRunner) fillShareResult() {
	result := r.result
	result.Phases = r.phases.phases
	for _, class := range r.classes {
		r.addShareWrites(class)
		r.addShareSamples(class)
	}
	for _, node := range r.applications {
		result.TickLatency.Merge(&node.tickLatency)
		result.ColdReadLatency.Merge(&node.coldReadLatency)
		result.ReadCount += node.localReadCount + node.coldReadLatency.GetCount()
	}
	for second, lag := range r.listMaxLags() {
		result.Seconds[second].MaxLag = lag
	}
	r.errors.mutex.Lock()
	result.ErrorCounts, result.FirstErrors = maps.Clone(r.errors.counts), maps.Clone(r.errors.firstErrors)
	r.errors.mutex.Unlock()
	result.ViolationCounts, result.ViolationExamples = r.violations.GetSummary()
}

func (r *shareRunner) addShareWrites(class *class) {
	seconds := r.result.Seconds
	for number := 1; number < len(class.Writes); number++ {
		write := &class.Writes[number]
		if !r.isLocalKey(class, int(write.KeyIndex)) {
			continue
		}
		second := &seconds[write.At/time.Second]
		issuedAt, completedAt := class.GetTimes(number)
		second.Lateness.Record(issuedAt - write.At)
		if class.GetState(number) != check.Saved {
			second.FailedCount++
			second.Save.Record(r.Workload.GetDuration())
			continue
		}
		second.Save.Record(completedAt - write.At)
		seconds[min(int(completedAt/time.Second), len(seconds)-1)].AcknowledgedCount++
		r.result.SavedBytes += int64(class.GetValueSize(number))
	}
}

func (r *shareRunner) addShareSamples(class *class) {
	if !class.Class.HasSubscribers() {
		return
	}
	shardIndexes := make([]int32, class.countKeys())
	for keyIndex, firstWrite := range class.FirstWrites {
		if firstWrite != 0 {
			shardIndexes[keyIndex] = int32(r.placement.FindShard(class.getKey(keyIndex)))
		}
	}
	addSample := func(sample check.Sample) {
		write, latency := &class.Writes[sample.Number], min(sample.Latency, r.Workload.GetDuration())
		second := &r.result.Seconds[write.At/time.Second]
		second.getClassVisible(class.index).Record(latency)
		if r.isLocalKey(class, int(write.KeyIndex)) {
			_, completedAt := class.GetTimes(int(sample.Number))
			second.SameProcessVisible.Record(latency)
			second.AfterSave.Record(write.At + latency - completedAt)
		}
		bucket := findCoarseBucket(latency)
		for _, nodeIndex := range r.placement.Shards[shardIndexes[write.KeyIndex]].Voters {
			if nodeIndex >= 0 {
				second.getNodeVisible(nodeIndex).addCount(bucket, 1)
			}
		}
	}
	for _, node := range r.applications {
		for _, session := range node.sessions {
			r.result.DeliveryCount += session.subscribers[class.index].VisitSamples(addSample)
		}
	}
}

// Save writes the result to path, as a compressed gob.
func (s *ShareResult) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(compressor).Encode(s), compressor.Close(), file.Close())
}

// LoadShareResult is the inverse of Save.
func LoadShareResult(path string) (*ShareResult, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var result ShareResult
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&result)
	}
	if err != nil {
		return nil, fmt.Errorf("read load result %s: %w", path, err)
	}
	return &result, nil
}
