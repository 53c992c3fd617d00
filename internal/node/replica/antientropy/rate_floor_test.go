package antientropy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestOnlyARepairRaisesTheRateFloor(t *testing.T) {
	createRange := func(voterCount int, isVoter bool, active *transfer) *rangeState {
		return &rangeState{
			Range:   &role.Range{Range: &ring.Range{Voters: []ring.NodeID{1, 2, 3}[:voterCount]}, IsVoter: isVoter},
			streams: []*stream{{transfer: active}},
		}
	}
	active := &transfer{writeRate: 1 << 20}
	move, repair := createRange(3, false, active), createRange(2, false, active)
	for name, test := range map[string]struct {
		ranges      []*rangeState
		expectedMiB float64
	}{
		"planned move":                   {[]*rangeState{move}, 18},
		"missing voter":                  {[]*rangeState{repair}, 130},
		"voter that is behind":           {[]*rangeState{createRange(3, true, active)}, 130},
		"two repairs share one floor":    {[]*rangeState{repair, repair, move}, 134},
		"missing voter without transfer": {[]*rangeState{createRange(2, true, nil), move}, 18},
	} {
		require.InDelta(t, test.expectedMiB, computeRateFloor(test.ranges)/(1<<20), 0, name)
	}
}
