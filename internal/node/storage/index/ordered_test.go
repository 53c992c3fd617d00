package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func storeKey(x *Index, key, ownerName string) {
	var lookup Lookup
	var next State
	x.FindKey(key, &lookup)
	next.Saved = record.Header{Version: record.Version{Generation: 1, Counter: 1}, Owner: record.Writer{Name: ownerName, Epoch: 1}}
	x.StoreState(&lookup, &next, 1)
}

func removeKey(x *Index, key string) {
	var lookup Lookup
	x.FindKey(key, &lookup)
	x.RemoveCell(lookup.ID, &lookup.State)
}

// The keys have long common prefixes, zero bytes, and prefixes that are keys, on which the cached heads tie.
func TestOrderedSetsMatchAModelWhileTheyGrowAndShrink(t *testing.T) {
	var x Index
	x.BuildOrderedSets(TaskRunner{})
	random, owners := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	prefixes := []string{"", "a", "a\x00\x00", "{tag}", "player/inventory/", "player/inventory/\x00", strings.Repeat("z", 100)}
	drawKey := func() string {
		return fmt.Sprint(prefixes[random.IntN(len(prefixes))], random.IntN(3000), strings.Repeat("\x00", random.IntN(3)*5))
	}
	checkScan := func(startKey string, isMember func(key string) bool, scan func(visit func(CellID) bool) bool) {
		var actual []string
		scan(func(id CellID) bool { actual = append(actual, x.GetKey(id)); return true })
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(owners)), func(key string) bool { return key < startKey || !isMember(key) })
		require.True(t, slices.Equal(expected, actual), "the scan from %q has %d keys, expected %d", startKey, len(actual), len(expected))
	}
	for _, removalPercent := range []int{0, 50, 100, 10, 90} {
		for range 60_000 {
			if key := drawKey(); random.IntN(100) >= removalPercent {
				owners[key] = fmt.Sprint("zone-", random.IntN(2))
				storeKey(&x, key, owners[key])
			} else if owners[key] != "" {
				removeKey(&x, key)
				delete(owners, key)
			}
		}
		// A run of keys empties whole leaves and branches.
		for _, key := range slices.Sorted(maps.Keys(owners))[len(owners)/8:][:len(owners)/2] {
			removeKey(&x, key)
			delete(owners, key)
		}
		for _, start := range []string{"", drawKey(), drawKey()} {
			slot := ring.HashKey("{tag}")
			checkScan("", func(key string) bool { return start == "" || key < start }, func(visit func(CellID) bool) bool {
				var ids []CellID
				x.ScanKeysBefore(start, func(id CellID) bool { ids = append(ids, id); return true })
				slices.Reverse(ids)
				return !slices.ContainsFunc(ids, func(id CellID) bool { return !visit(id) })
			})
			checkScan(start, func(string) bool { return true }, func(visit func(CellID) bool) bool { return x.ScanKeys(start, visit) })
			checkScan(start, func(key string) bool { return owners[key] == "zone-1" }, func(visit func(CellID) bool) bool { return x.ScanOwner("zone-1", start, visit) })
			checkScan(start, func(key string) bool { return ring.HashKey(key) == slot }, func(visit func(CellID) bool) bool { return x.ScanSlot(slot, start, visit) })
		}
	}
}
