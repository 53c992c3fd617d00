package view

import (
	"fmt"
	"testing"

	"github.com/helmsgate/ringkv/internal/ring"
)

// BenchmarkRepartition times the stall of a client's loop when a range splits or merges.
func BenchmarkRepartition(b *testing.B) {
	const keyCount = 100_000
	layouts := [][]ring.Slot{{20_000, 40_000, ring.SlotCount - 1}, {10_000, 20_000, 40_000, ring.SlotCount - 1}}
	current := newTable(keyCount, layouts[0])
	for index := range keyCount {
		key := fmt.Sprint("player/", index)
		current.insert(hashKey(key)|uint64(current.findPartitionIndex(key)), newAbsentEntry(key, 0), keyState{slot: ring.HashKey(key)})
	}
	for index := 1; b.Loop(); index++ {
		current, _ = current.repartition(layouts[index%2])
	}
}
