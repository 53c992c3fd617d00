package workload

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// The first element of the stream that NewRandom takes for each kind of choice.
const (
	StreamValues = iota
	StreamUpdates
	StreamWorkingSet
	StreamTicks
	StreamColdReads
	StreamFaults
)

// WriteKind distinguishes the three streams of writes. Simultaneous writes are in this order.
type WriteKind uint8

// The kinds of write.
const (
	Create WriteKind = iota
	Update
	Delete
)

// Write is one scheduled write.
type Write struct {
	At       time.Duration
	KeyIndex int32
	// Next is the number of the following write to the same key, or 0.
	Next int32
	Kind WriteKind
}

// Schedule holds every write of one class. It is immutable.
type Schedule struct {
	Class  *Class
	Values ValueGenerator
	// Writes is indexed by write number. Element 0 stands for the initial values.
	Writes []Write
	// FirstWrites and LastWrites hold a write number, or 0, for each key index ever used.
	FirstWrites, LastWrites []int32

	createTimes []time.Duration
}

// BuildSchedules returns the schedule of each class, with every write rate multiplied by loadFactor.
func (w *Workload) BuildSchedules(loadFactor float64) ([]*Schedule, error) {
	if !(loadFactor > 0) {
		return nil, fmt.Errorf("load factor is %v, expected a positive number", loadFactor)
	}
	schedules := make([]*Schedule, len(w.Classes))
	for index := range schedules {
		var err error
		if schedules[index], err = w.buildSchedule(index, loadFactor); err != nil {
			return nil, fmt.Errorf("class %q: %w", w.Classes[index].Prefix, err)
		}
	}
	return schedules, nil
}

func (w *Workload) buildSchedule(classIndex int, loadFactor float64) (*Schedule, error) {
	class := &w.Classes[classIndex]
	if count := class.WritesPerSecond*loadFactor*w.DurationSeconds + float64(class.KeyCount); count > math.MaxInt32/8 {
		return nil, fmt.Errorf("%.0f keys and writes exceed the limit of %d", count, math.MaxInt32/8)
	}
	var streams [Delete + 1][]time.Duration
	for kind, share := range [...]float64{class.CreateShare, 1 - class.CreateShare - class.DeleteShare, class.DeleteShare} {
		streams[kind] = slices.Collect(w.GetWriteRate(class, class.WritesPerSecond*loadFactor*share).GenerateTimes(0))
	}
	totalKeyCount := class.KeyCount + len(streams[Create])
	schedule := &Schedule{
		Class:       class,
		Writes:      make([]Write, 1, 1+len(streams[Create])+len(streams[Update])+len(streams[Delete])),
		FirstWrites: make([]int32, totalKeyCount),
		LastWrites:  make([]int32, totalKeyCount),
		createTimes: streams[Create],
	}

	random, zipf := w.NewRandom(StreamUpdates, classIndex), NewZipf(class.ActiveKeyCount, class.WriteSkew)
	usedCount, deletedCount := class.KeyCount, 0
	for len(schedule.Writes) < cap(schedule.Writes) {
		write := Write{At: math.MaxInt64}
		for kind, times := range streams {
			if len(times) > 0 && times[0] < write.At {
				write.At, write.Kind = times[0], WriteKind(kind)
			}
		}
		streams[write.Kind] = streams[write.Kind][1:]
		switch write.Kind {
		case Create:
			write.KeyIndex = int32(usedCount)
			usedCount++
		case Update:
			write.KeyIndex = int32(usedCount - 1 - zipf.DrawRank(random))
		case Delete:
			write.KeyIndex = int32(deletedCount)
			deletedCount++
		}
		if usedCount-deletedCount < class.ActiveKeyCount {
			return nil, fmt.Errorf("the delete at %v leaves fewer keys than active_key_count %d", write.At, class.ActiveKeyCount)
		}
		schedule.appendWrite(write)
	}
	schedule.Values = w.NewValueGenerator(classIndex, schedule.Writes)
	return schedule, nil
}

func (s *Schedule) appendWrite(write Write) {
	number := int32(len(s.Writes))
	if previous := s.LastWrites[write.KeyIndex]; previous == 0 {
		s.FirstWrites[write.KeyIndex] = number
	} else {
		s.Writes[previous].Next = number
	}
	s.LastWrites[write.KeyIndex] = number
	s.Writes = append(s.Writes, write)
}

// GetNextWrite returns the number of the write to keyIndex that follows write
// number, or 0. A number of 0 selects the key's first write.
func (s *Schedule) GetNextWrite(keyIndex int, number int32) int32 {
	if number == 0 {
		return s.FirstWrites[keyIndex]
	}
	return s.Writes[number].Next
}

// CountUsedKeys returns the number of key indexes used up to time at, deleted ones included.
func (s *Schedule) CountUsedKeys(at time.Duration) int {
	return s.Class.KeyCount + sort.Search(len(s.createTimes), func(index int) bool { return s.createTimes[index] > at })
}

// GetValueSize returns the length of the value that write number stores. It is 0 for a delete.
func (s *Schedule) GetValueSize(number int) int {
	if s.Writes[number].Kind == Delete {
		return 0
	}
	return s.Values.GetSize(int(s.Writes[number].KeyIndex), number)
}

// FindHottestKey returns the key with the highest update rate at time at.
func (w *Workload) FindHottestKey(schedules []*Schedule, at time.Duration) string {
	key, highestRate := "", -1.0
	for _, schedule := range schedules {
		class := schedule.Class
		weights := NewZipf(class.ActiveKeyCount, class.WriteSkew).cumulativeWeights
		updateRate := w.GetWriteRate(class, class.WritesPerSecond*(1-class.CreateShare-class.DeleteShare)).GetValue(at)
		if rate := updateRate / weights[len(weights)-1]; rate > highestRate {
			key, highestRate = class.FormatKey(schedule.CountUsedKeys(at)-1), rate
		}
	}
	return key
}
