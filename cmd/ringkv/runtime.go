package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	heapCheckInterval = time.Second
	// heapHeadroomBytes is the garbage that a heap of intermediate size may accumulate.
	heapHeadroomBytes          = 64 << 20
	minGCPercent, maxGCPercent = 10, 100
	recoveryGCPercent          = 25

	minProcessorCount   = 4
	agentProcessorCount = 4
)

// raiseProcessorCount keeps a thread that is blocked in a log commit from delaying
// the event loop on a small machine. Setting GOMAXPROCS turns this off. See
// journal/decisions/transport.md.
func raiseProcessorCount() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minProcessorCount {
		runtime.GOMAXPROCS(minProcessorCount)
	}
}

// setAgentProcessorCount spares an agent the wake-ups of idle threads on a large
// machine. Setting GOMAXPROCS turns this off. See journal/decisions/agent.md.
func setAgentProcessorCount() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(agentProcessorCount)
	}
}

// reserveHeap lets about heapHeadroomBytes more garbage accumulate until release is called. A command that streams keys has a live heap of
// a few MiB, and would collect it many times a second. The garbage collector has no minimum for its target, so an untouched allocation raises it.
func reserveHeap() (release func()) {
	ballast := make([]byte, heapHeadroomBytes)
	return func() { runtime.KeepAlive(ballast) }
}

// collectEagerly lowers the garbage collector's target until restore is called, because
// a recovery builds a large index faster than limitHeapGrowth reacts. Setting GOGC turns this off.
func collectEagerly() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previousPercent := debug.SetGCPercent(recoveryGCPercent)
	return func() { debug.SetGCPercent(previousPercent) }
}

// limitHeapGrowth lowers the garbage collector's target as the live heap grows,
// until ctx ends. A large heap is mostly the index, which has no pointers, so a
// collection costs little and the default of 100% would only double its memory.
// Setting GOGC turns this off.
func limitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for currentPercent := maxGCPercent; ctx.Err() == nil; time.Sleep(heapCheckInterval) {
		metrics.Read(samples)
		percent := int(min(max(100*heapHeadroomBytes/(samples[0].Value.Uint64()+1), minGCPercent), maxGCPercent))
		if percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	}
}
