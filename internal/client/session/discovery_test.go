package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
)

func TestDiscoveryLeavesAPausedNodeWithinTwiceTheTimeOfItsLoadBalancer(t *testing.T) {
	for _, detectionTime := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 6 * time.Second, 10 * time.Second} {
		f := newFixture(t, "balancer")
		f.Close()
		f.nodes[1].Pause()
		startTime := f.world.Now()
		f.world.ResolveAddress = func(_, address string) string {
			if address != "balancer" {
				return address
			} else if f.world.Now()-startTime < detectionTime {
				return getAddress(1)
			}
			return getAddress(2)
		}
		client := f.world.StartProcess("balanced client")
		balanced := session.New(session.Config{Loop: client, Network: client, Addresses: []string{"balancer"}})
		f.runUntil(func() bool { return balanced.GetRing() != nil })
		require.Less(t, f.world.Now()-startTime, 2*detectionTime+time.Second, "detection time %v", detectionTime)
	}
}
