package sim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// The links of four equal nodes are saturated. The first seeds have shown the demotion, and the others allow for changes of the random sequence.
func TestSaturatedLinksOfEqualNodesDemoteNoNode(t *testing.T) {
	t.Parallel()
	const symptom = "although no node failed"
	seeds := []uint64{1484, 1413, 1415, 1453, 1335}
	for seed := uint64(1000); len(seeds) < 100; seed++ {
		if _, load := drawOverloadSettings(seed); len(load.hardware) == 4 && load.hardware[0] == load.hardware[1] && load.hardware[0].LinkBytesPerSecond < fastHardware.LinkBytesPerSecond {
			seeds = append(seeds, seed)
		}
	}
	var demotion error
	for _, seed := range seeds {
		if err := RunOverload(seed, Options{}).Err; err != nil && strings.Contains(err.Error(), symptom) {
			demotion = err
			break
		}
	}
	knownissue.Expect(t, symptom, func(t require.TestingT) { require.NoError(t, demotion) })
}
