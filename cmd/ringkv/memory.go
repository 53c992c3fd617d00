package main

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/helmsgate/ringkv/internal/node/server"
)

// nonHeapBytes and 1/nonHeapDivisor of a node's memory are for the program's file and the kernel's socket buffers.
const (
	nonHeapBytes   = 56 << 20
	nonHeapDivisor = 16
)

// findAvailableMemory returns the lower of the cgroup's limit and the machine's memory, or zero if neither is known.
func findAvailableMemory(logger *slog.Logger) int64 {
	availableBytes, _ := memlimit.FromSystem()
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil && (availableBytes == 0 || cgroupBytes < availableBytes) {
		availableBytes = cgroupBytes
	}
	if availableBytes > 0 && availableBytes < server.MinMemoryBytes {
		logger.Warn("the node has too little memory for heavy load", "available_bytes", availableBytes, "minimum_bytes", server.MinMemoryBytes)
		return server.MinMemoryBytes
	}
	return int64(availableBytes)
}

// limitHeap makes the garbage collector keep the process within memoryBytes. Setting GOMEMLIMIT turns this off.
func limitHeap(memoryBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" && memoryBytes >= server.MinMemoryBytes {
		debug.SetMemoryLimit(memoryBytes - nonHeapBytes - memoryBytes/nonHeapDivisor)
	}
}

const (
	// agentRuntimeBytes is the Go runtime's own memory, and the least room for garbage.
	agentRuntimeBytes = 12 << 20
	// agentGarbageDivisor gives garbage at least 1/8 of the live heap.
	agentGarbageDivisor = 8
)

// limitAgentHeap makes the garbage collector keep the agent within maxBytes, until ctx ends. The limit follows a live heap that is
// larger, as with thousands of connections, where a fixed one would make the collector run without pause. Setting GOMEMLIMIT turns this off.
func limitAgentHeap(ctx context.Context, maxBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for currentBytes := int64(0); ctx.Err() == nil; time.Sleep(time.Second) {
		metrics.Read(samples)
		liveBytes := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		if limitBytes := max(maxBytes, liveBytes+liveBytes/agentGarbageDivisor); limitBytes != currentBytes {
			debug.SetMemoryLimit(limitBytes + agentRuntimeBytes)
			currentBytes = limitBytes
		}
	}
}
