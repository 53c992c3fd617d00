package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	maxHugePageHeapBytes = 2 << 30
	// hugePageStepBytes is small enough for the kernel's overcommit check.
	hugePageStepBytes = 64 << 20
)

// adviseHugePages asks Linux to back the heap's first 2 GiB, or a quarter of memoryBytes, with
// transparent huge pages. That spares a busy node a tenth of its CPU time, in TLB misses
// and page faults (journal/decisions/storage-engine.md). GODEBUG=disablethp=1 turns it off.
//
// The advice must precede the first use of a page, and the Go runtime gives none. So this
// allocates the range without touching it and frees it; the heap reuses low addresses first.
func adviseHugePages(memoryBytes int64) {
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	heapBytes := min(maxHugePageHeapBytes, max(0, memoryBytes/4))
	steps := make([][]byte, heapBytes/hugePageStepBytes)
	for index := range steps {
		steps[index] = make([]byte, hugePageStepBytes)
		_ = unix.Madvise(steps[index], unix.MADV_HUGEPAGE) // A kernel without huge pages refuses.
	}
	runtime.KeepAlive(steps)
	debug.FreeOSMemory()
}
