package antientropy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/sim/simnet"
)

// measurePacedRate returns the cost a second in the last 10 of 40 s, if clients are slow whenever an interval exceeds slowRate.
func measurePacedRate(floor, slowRate float64) float64 {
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
		p.hasSlowWrites = float64(p.spentCost)/interval.Seconds() > slowRate
		p.adjustRate(floor)
	}
	return float64(totalCost) / 10
}

func TestPacerFindsTheRateThatClientsTolerate(t *testing.T) {
	for _, slowRate := range []float64{50e6, 800e6} {
		require.InEpsilon(t, slowRate, measurePacedRate(minRate, slowRate), 0.25)
	}
}

func TestPacerKeepsItsFloorWhileClientsAreSlow(t *testing.T) {
	require.InEpsilon(t, 90e6, measurePacedRate(90e6, 0), 0.02)
}
