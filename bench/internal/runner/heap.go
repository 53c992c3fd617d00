package runner

import (
	"os"
	"runtime"
)

// maxPrefaultBytes bounds the memory that prefaultHeap touches.
const maxPrefaultBytes = 8 << 30

// prefaultHeap collects garbage and touches the memory that the heap may grow into
// before its next collection. A long-running process reuses such pages; without
// this, every allocation early in a run would take a page fault.
func prefaultHeap() {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	block := make([]byte, min(memory.NextGC-min(memory.NextGC, memory.HeapAlloc), maxPrefaultBytes))
	for offset := 0; offset < len(block); offset += os.Getpagesize() {
		block[offset] = 1
	}
	runtime.GC()
}
