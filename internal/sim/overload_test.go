package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverloadOnFiniteHardwareEndsWithItsCause(t *testing.T) {
	t.Parallel()
	// These seeds limit the link, the CPU, the disk's bandwidth and its sync time.
	for _, seed := range []uint64{1, 3, 4, 5} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, RunOverload(seed, Options{}).Err, "go run ./internal/sim/cmd/ringkv-sim -overload -replay %d", seed)
		})
	}
}
