package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugePageHeapBytes is the start of the heap that may use huge pages.
const hugePageHeapBytes = 1 << 30

// requestHugePages marks address space that the heap will reuse as eligible for
// transparent huge pages, which most distributions give only on request. No page
// is touched. Index lookups and value copies are otherwise bound by TLB misses.
// See journal/write-path.md.
func requestHugePages() {
	region := make([]byte, hugePageHeapBytes)
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, which is harmless.
	runtime.GC()
}
