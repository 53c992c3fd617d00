package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateWrites returns the mean time until durable of a write each 100 µs, on a disk whose commits take serviceTime.
func simulateWrites(serviceTime time.Duration, isSerial bool) time.Duration {
	const writeCount, writeInterval = 20_000, 100 * time.Microsecond
	type commit struct {
		start, end   time.Duration
		isOverlapped bool
	}
	var policy overlapPolicy
	var inFlight []commit
	var total, waitingCount, diskFreeTime time.Duration
	for now := writeInterval; now <= writeCount*writeInterval; now += writeInterval {
		for ; len(inFlight) > 0 && inFlight[0].end <= now; inFlight = inFlight[1:] {
			policy.recordLatency(inFlight[0].end-inFlight[0].start, inFlight[0].isOverlapped)
		}
		waitingCount++
		if len(inFlight) > 0 && (len(inFlight) == MaxFramesInFlight || !policy.mayOverlap(now)) {
			total += waitingCount * writeInterval
			continue
		}
		started := commit{start: now, end: now + serviceTime, isOverlapped: len(inFlight) > 0}
		if isSerial {
			started.end = max(now, diskFreeTime) + serviceTime
		}
		policy.recordStart(now, started.isOverlapped)
		total += waitingCount * (started.end - now)
		inFlight, diskFreeTime, waitingCount = append(inFlight, started), started.end, 0
	}
	return total / writeCount
}

// With one commit in flight a write takes 1.5 service times, and with four on a serial disk about 4.
func TestCommitsOverlapOnlyOnAParallelDisk(t *testing.T) {
	for _, serviceTime := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond} {
		require.Less(t, simulateWrites(serviceTime, false), serviceTime*12/10)
		require.Less(t, simulateWrites(serviceTime, true), serviceTime*16/10)
	}
}
