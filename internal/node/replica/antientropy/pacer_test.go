package antientropy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// measurePacedRate returns the cost a second in the last 10 of 40 s, if getSlowdown gives the effect of each interval's rate.
func measurePacedRate(floor float64, getSlowdown func(rate float64) int) float64 {
	const interval = 200 * time.Millisecond
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	p := &pacer{loop: world.StartProcess("node"), rate: initialRate}
	totalCost := 0
	p.onReady = func() {
		for p.admitRequest() {
			p.chargeReply(true, p.chargeRequest(true), pacedChunkBytes)
			totalCost += pacedChunkBytes
		}
	}
	p.onReady()
	for step := range 200 {
		if step == 150 {
			totalCost = 0
		}
		world.RunFor(interval)
		p.adjustRate(floor, getSlowdown(float64(p.spentCost)/interval.Seconds()))
	}
	return float64(totalCost) / 10
}

func TestPacerFindsTheRateThatClientsTolerate(t *testing.T) {
	for slowRate, expected := range map[float64]float64{50e6: 100e6, 800e6: 800e6} {
		require.InEpsilon(t, expected, measurePacedRate(minRate, func(rate float64) int { return int(100 * rate / slowRate) }), 0.25)
	}
}

func TestPacerKeepsItsFloorWhileClientsAreSlow(t *testing.T) {
	require.InEpsilon(t, 90e6, measurePacedRate(90e6, func(float64) int { return 1000 }), 0.02)
}

func TestPacerIgnoresASlowdownThatItDoesNotCause(t *testing.T) {
	require.Greater(t, measurePacedRate(90e6, func(float64) int { return 260 }), 180e6)
}
