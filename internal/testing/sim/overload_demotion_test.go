package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// In each seed one of four nodes lags for seconds while the load is at the cluster's capacity. In the last two it has other hardware.
func TestSaturatedLinksOfEqualNodesDemoteNoNode(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1484, 1413, 1415, 1453, 1335, 1209, 1305} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, RunOverload(seed, Options{}).Err)
		})
	}
}
