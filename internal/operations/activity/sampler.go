// Package activity tells which keys and clients make a cluster busy, and how its load has
// developed. Each node samples its own traffic, and a reader merges the nodes' reports.
package activity

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// Window is the time that rates are averaged over.
	Window = 10 * time.Second
	// samplesPerSecond is the aim for a steady load. Below that rate every event is a sample.
	samplesPerSecond = 256
	// maxSamples holds a Window of samples, with room for load that rises in each second.
	maxSamples = 4 * samplesPerSecond * int(Window/time.Second)
)

// Sample stands for Weight events like itself.
type Sample struct {
	Time          time.Duration
	Key           string
	ClientID      uint64
	Bytes, Weight int
}

// Sampler keeps a random sample of recent records. An event that is not picked costs
// a subtraction and a branch. It belongs to its loop.
type Sampler struct {
	loop        eventloop.Loop
	getClientID func(eventloop.Connection) uint64
	// skipCount events precede the next sample. The mean distance between samples is interval.
	skipCount, interval int
	// samples is a circular buffer, whose next index to overwrite is sampleCount % maxSamples.
	samples     []Sample
	sampleCount int
	// secondSampleCount and secondEventCount count from the last call of AdaptInterval.
	secondSampleCount, secondEventCount int
}

// NewSampler returns an empty sampler.
func NewSampler(loop eventloop.Loop, getClientID func(eventloop.Connection) uint64) *Sampler {
	return &Sampler{loop: loop, getClientID: getClientID, interval: 1}
}

// AddRecord counts one record of connection, of byteCount bytes with its key.
func (s *Sampler) AddRecord(connection eventloop.Connection, key string, byteCount int) {
	if s.skipCount--; s.skipCount < 0 {
		s.addSample(connection, key, byteCount)
	}
}

func (s *Sampler) addSample(connection eventloop.Connection, key string, byteCount int) {
	sample := Sample{s.loop.Now(), strings.Clone(key), s.getClientID(connection), byteCount, s.interval}
	if len(s.samples) < maxSamples {
		s.samples = append(s.samples, sample)
	} else {
		s.samples[s.sampleCount%maxSamples] = sample
	}
	s.sampleCount++
	s.secondEventCount += s.interval
	if s.secondSampleCount++; s.secondSampleCount >= 2*samplesPerSecond && s.secondSampleCount%(samplesPerSecond/4) == 0 {
		s.interval *= 2
	}
	s.drawSkipCount()
}

// drawSkipCount picks each event with probability 1/interval, so that no periodic pattern of keys escapes.
func (s *Sampler) drawSkipCount() {
	s.skipCount = 0
	if s.interval > 1 {
		s.skipCount = int(s.loop.Random().ExpFloat64() / -math.Log1p(-1/float64(s.interval)))
	}
}

// AdaptInterval must be called once a second.
func (s *Sampler) AdaptInterval() {
	s.interval = max(1, s.secondEventCount/samplesPerSecond)
	s.secondSampleCount, s.secondEventCount = 0, 0
	s.drawSkipCount()
}

// CopySamples returns the samples of the last Window, in no order.
func (s *Sampler) CopySamples() []Sample {
	start := s.loop.Now() - Window
	return slices.DeleteFunc(slices.Clone(s.samples), func(sample Sample) bool { return sample.Time <= start })
}
