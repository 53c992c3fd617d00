package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVotersLearnTheRoomOfTheirNeighborsForWatches(t *testing.T) {
	ownRoom, leastRoom := 0, 0
	c := startCluster(t, Config{ExchangeWatchRoom: func(neighborRoom int) int {
		leastRoom = min(leastRoom, neighborRoom)
		return ownRoom
	}})
	measureLeastRoom := func() int {
		c.world.RunFor(time.Second)
		leastRoom = math.MaxInt
		c.world.RunFor(time.Second)
		return leastRoom
	}
	for _, ownRoom = range []int{100, 0} {
		require.Equal(t, ownRoom, measureLeastRoom())
	}
	c.cutPower(2)
	c.cutPower(3)
	require.Equal(t, math.MaxInt, measureLeastRoom())
}
