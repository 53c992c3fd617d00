package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

func TestStandingQueueEndsHeadroomButPausesDoNot(t *testing.T) {
	const tickInterval, idleLatency = 5 * time.Millisecond, 5 * time.Millisecond
	var meter speedMeter
	var saves latency.Histogram
	var now time.Duration
	addSaves := func(duration, saveLatency time.Duration) {
		for end := now + duration; now < end; now += tickInterval {
			saves.Add(saveLatency)
			meter.addTick(now, 0, idleLatency, 0, &saves)
		}
	}
	for range 20 {
		addSaves(100*time.Millisecond, time.Millisecond)
		addSaves(200*time.Millisecond, 50*time.Millisecond)
	}
	require.True(t, meter.hasHeadroom(), "a third of the writes meets no queue")

	addSaves(entryRateWindow, time.Millisecond)
	addSaves(standingQueueTime+2*tickInterval, 20*time.Millisecond)
	require.False(t, meter.hasHeadroom(), "most of the window precedes the queue")
	addSaves(entryRateWindow/2, time.Millisecond)
	require.False(t, meter.hasHeadroom(), "the entry rate still covers the queue")
	addSaves(entryRateWindow, time.Millisecond)
	require.True(t, meter.hasHeadroom())
}
