package runner

import (
	"os"
	"runtime"
	"slices"
	"sync"
)

// maxPrefaultBytes bounds the memory that prefaultHeap touches, and prefaultPartBytes the part that one goroutine touches.
const maxPrefaultBytes, prefaultPartBytes = 8 << 30, 64 << 20

// prefaultHeap collects garbage and touches the memory that the heap may grow into
// before its next collection. A long-running process reuses such pages; without
// this, every allocation early in a run would take a page fault.
func prefaultHeap() {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	block := make([]byte, min(memory.NextGC-min(memory.NextGC, memory.HeapAlloc), maxPrefaultBytes))
	var group sync.WaitGroup
	for part := range slices.Chunk(block, prefaultPartBytes) {
		group.Go(func() {
			for offset := 0; offset < len(part); offset += os.Getpagesize() {
				part[offset] = 1
			}
		})
	}
	group.Wait()
	runtime.GC()
}
