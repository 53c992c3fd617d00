package storage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// adviseHugePages spares random accesses to a large array most of their TLB misses.
func adviseHugePages(buckets []bucket) {
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&buckets[0])), len(buckets)*int(unsafe.Sizeof(buckets[0])))
	if start := int(-uintptr(unsafe.Pointer(&memory[0])) % hugePageBytes); start+hugePageBytes <= len(memory) {
		_ = unix.Madvise(memory[start:][:(len(memory)-start)&^(hugePageBytes-1)], unix.MADV_HUGEPAGE) // only advice
	}
}
