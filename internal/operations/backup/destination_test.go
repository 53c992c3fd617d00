package backup

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseGrowsWithTheNumberOfOpenNames(t *testing.T) {
	getLease := func(timeout time.Duration, nameCount int) time.Duration {
		destination := clusterDestination{DestinationConfig: DestinationConfig{Timeout: timeout}, checkedNames: map[string]bool{}}
		for index := range nameCount {
			destination.checkedNames[strconv.Itoa(index)] = true
		}
		return destination.getLease()
	}
	require.Equal(t, time.Minute, getLease(time.Minute, 600))
	require.Equal(t, 400*time.Second, getLease(time.Minute, 4000))
	require.Equal(t, getLease(time.Minute, maxOpenWriters), getLease(time.Minute, 2*maxOpenWriters))
	require.Zero(t, getLease(0, 4000))
}
