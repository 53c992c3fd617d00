package simnet

import (
	"math/rand/v2"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// maxOscillatorError is just within what package clock allows for.
	maxOscillatorError = 450e-6
	// maxSlewRate is the limit of Linux. chrony uses 8.3% by default.
	maxSlewRate = 0.1
	// minTimerRetryDelay limits the events of a timer while its clock holds still.
	minTimerRetryDelay = 10 * time.Microsecond
)

// machineClocks models an oscillator with a constant error, and a monotonic clock that
// NTP slews at a rate which changes at random times.
type machineClocks struct {
	world          *World
	random         *rand.Rand
	origin         time.Duration
	oscillatorRate float64
	// From slewStart until slewEnd on the oscillator, the monotonic clock gains slewRate.
	// It was ahead by initialSlew at slewStart.
	slewStart, slewEnd, initialSlew time.Duration
	slewRate                        float64
}

// newDriftingClock returns the production clock over a machine with faulty clocks.
func newDriftingClock(w *World, origin time.Duration) *clock.Clock {
	m := &machineClocks{world: w, random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), origin: origin}
	m.oscillatorRate = maxOscillatorError * float64(m.random.IntN(3)-1)
	m.origin -= time.Duration(float64(w.now) * m.oscillatorRate)
	m.slewStart, m.slewEnd = m.readOscillator(), m.readOscillator()
	return clock.New(clock.Sources{ReadMonotonic: m.readMonotonic, ReadUnslewed: m.readOscillator, ReadWithSuspend: m.readMonotonic})
}

func (m *machineClocks) readOscillator() time.Duration {
	return m.origin + m.world.now + time.Duration(float64(m.world.now)*m.oscillatorRate)
}

func (m *machineClocks) readMonotonic() time.Duration {
	now := m.readOscillator()
	monotonic := now + m.initialSlew + time.Duration(float64(now-m.slewStart)*m.slewRate)
	if now >= m.slewEnd {
		m.initialSlew, m.slewStart = monotonic-now, now
		m.slewEnd = now + Delay{Maximum: 400 * time.Millisecond}.Draw(m.random)
		m.slewRate = maxSlewRate * float64(m.random.IntN(3)-1)
	}
	return monotonic
}

// delayUntilClockDeadline schedules timer again for as long as the clock of p is short of the deadline.
func (p *Process) delayUntilClockDeadline(delay time.Duration, timer *event) {
	deadline, callback := p.Now()+delay, timer.callback
	timer.callback = func() {
		if remaining := deadline - p.Now(); remaining > 0 {
			p.world.schedule(max(remaining, minTimerRetryDelay), timer)
		} else {
			callback()
		}
	}
}
