package main

import (
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/helmsgate/ringkv/internal/server"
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
