package ringkv

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

// StartRelays implements target.RelayHost.
func (c *Cluster) StartRelays(ctx context.Context, count int) error {
	seeds := c.listAddresses()
	for index := range count {
		relay, err := c.Servers.AddRelay()
		if err != nil {
			return err
		}
		relay.Command = []string{
			c.Binary, "relay", "--listen", relay.Addresses[0], "--http", relay.Addresses[1], "--credentials", c.getCredentialsPath("relay"),
			"--cluster", strings.Join(seeds[:min(len(seeds), maxJoinAddressCount)], ","), "--rack", c.getPreferredRack(index),
		}
		if err := relay.Start(); err != nil {
			return err
		}
		c.relayAddresses = append(c.relayAddresses, relay.Addresses[0])
	}
	for _, relay := range c.Servers.GetRelays() {
		if err := target.RetryUntilSuccess(ctx, 10*time.Millisecond, func() error {
			_, err := target.FetchURL(ctx, c.relayHTTPClient, c.formatRelayURL(relay, "/ready"))
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) formatRelayURL(relay *server.Process, path string) string {
	return c.httpScheme + "://" + relay.Addresses[1] + path
}

// GetRelayCounters implements target.RelayHost.
func (c *Cluster) GetRelayCounters(ctx context.Context, relay *server.Process) (map[string]float64, error) {
	return target.FetchCounters(ctx, c.relayHTTPClient, c.formatRelayURL(relay, "/metrics"), "ringkv_relay_")
}

// FetchRelayProfile implements target.RelayHost.
func (c *Cluster) FetchRelayProfile(ctx context.Context, relay *server.Process, seconds int) ([]byte, error) {
	return target.FetchURL(ctx, c.relayHTTPClient, c.formatRelayURL(relay, "/debug/pprof/profile?seconds="+strconv.Itoa(seconds)))
}
