package resync

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFetchQueueReturnsValuesInLocationOrder(t *testing.T) {
	var queue fetchQueue
	random := rand.New(rand.NewPCG(1, 2))
	for _, valueCount := range []int{0, 1, 5000} {
		var expected, actual []MissingValue
		for index := range valueCount {
			location := random.Uint64N(4)<<32 | uint64(index)*4099
			expected = append(expected, MissingValue{Key: fmt.Sprint("key", index), ValueBytes: random.IntN(8 << 20), Location: location})
		}
		for _, index := range random.Perm(valueCount) {
			queue.addValue(expected[index])
		}
		for queue.close(); queue.isClosed; {
			actual = append(actual, queue.takeValue())
		}
		slices.SortFunc(expected, func(a, b MissingValue) int { return cmp.Compare(a.Location, b.Location) })
		require.Equal(t, expected, actual)
	}
}
