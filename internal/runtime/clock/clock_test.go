package clock

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// machine has a monotonic clock that differs from its oscillator by slewRate.
type machine struct {
	oscillator, monotonic, suspended time.Duration
	slewRate                         float64
}

func (m *machine) advanceTime(duration time.Duration) {
	m.oscillator += duration
	m.monotonic += time.Duration(float64(duration) * (1 + m.slewRate))
}

func (m *machine) startClock() *Clock {
	return New(Sources{
		ReadMonotonic:   func() time.Duration { m.advanceTime(30); return time.Second + m.monotonic },
		ReadUnslewed:    func() time.Duration { m.advanceTime(200); return time.Hour + m.oscillator },
		ReadWithSuspend: func() time.Duration { m.advanceTime(200); return time.Minute + m.monotonic + m.suspended },
	})
}

func TestClockFollowsOscillatorUnderSlewAndSuspend(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 1)), &machine{}
	tested := m.startClock()
	previous := tested.Read()
	origin := previous - m.oscillator
	var lowestError, highestError time.Duration
	for range 200000 {
		switch random.IntN(500) {
		case 0:
			m.slewRate = []float64{-0.1, -0.083, 0, 0.083, 0.1}[random.IntN(5)]
		case 1:
			m.suspended += time.Hour
			m.advanceTime(2 * correctionInterval)
		case 2:
			m.advanceTime(time.Duration(random.Int64N(int64(10 * time.Second))))
		}
		m.advanceTime(time.Duration(random.Int64N(int64(100 * time.Microsecond))))
		reading := tested.Read()
		require.GreaterOrEqual(t, reading, previous)
		previous = reading
		readingError := reading - origin - m.oscillator - m.suspended
		lowestError, highestError = min(lowestError, readingError), max(highestError, readingError)
	}
	require.LessOrEqual(t, highestError-lowestError, maxDurationError)
}

func TestConcurrentReadingsNeverGoBack(t *testing.T) {
	origin := time.Now().Add(-time.Second)
	readFast := func() time.Duration { return time.Since(origin) * 11 / 10 }
	tested := New(Sources{ReadMonotonic: readFast, ReadWithSuspend: readFast, ReadUnslewed: func() time.Duration { return time.Since(origin) }})
	var mutex sync.Mutex
	var highest time.Duration
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for range 50000 {
				mutex.Lock()
				earlier := highest
				mutex.Unlock()
				reading := tested.Read()
				if reading < earlier {
					t.Errorf("reading %v follows %v", reading, earlier)
					return
				}
				mutex.Lock()
				highest = max(highest, reading)
				mutex.Unlock()
			}
		})
	}
	readers.Wait()
}
