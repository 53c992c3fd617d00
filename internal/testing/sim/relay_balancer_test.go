package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/relay"
)

func TestAClientLeavesAPausedRelayOnceItsLoadBalancerDoes(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		const balancerAddress = "balancer"
		backend, resolveAddress := r.relays[0], r.ResolveAddress
		r.ResolveAddress = func(from, address string) string {
			if address == balancerAddress {
				return backend.address
			}
			return resolveAddress(from, address)
		}
		process := r.StartProcess("balanced-client")
		core := clientcore.New(clientcore.Config{Session: session.Config{Loop: process, Network: process, UsesRelay: true, Addresses: []string{balancerAddress}}})
		r.advanceTime(2 * time.Second)
		require.NotEmpty(t, core.Relays.GetStats().Address)

		paused := backend.process
		paused.Pause()
		r.advanceTime(2 * time.Second)
		backend = r.relays[1]
		r.requireWithin(3*time.Second, "the other relay", func() bool { return core.Relays.GetStats().ChangeCount > 0 })
		paused.Resume()
	})
}
