package admin

import (
	"context"

	"github.com/helmsgate/ringkv/internal/client/relays"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// NewPinnedClient is NewClient and PinCluster, or with relayAddresses a client that reaches the nodes only through
// those relays. Such a client can do what the role of a relay allows, and NewPinnedClient waits for its ring.
func NewPinnedClient(ctx context.Context, addresses, relayAddresses []string, clusterID uint64, credentials *security.Credentials) (*Client, error) {
	c := NewClient(addresses, credentials)
	if c.PinCluster(clusterID); len(relayAddresses) == 0 {
		return c, nil
	}
	c.loop.Call(func() {
		c.relays = relays.New(relays.Config{
			Loop: c.loop, Network: transport.NewNetwork(c.loop, transport.Config{ClientTLS: credentials.GetRelayClientTLS()}), Addresses: relayAddresses,
			NewProbe: func() *wire.RelayProbe { return &wire.RelayProbe{ClusterID: clusterID} }, OnActivate: func() {},
		})
	})
	var current *ring.Ring
	if err := retryUntilDone(ctx, func() (err error) {
		current, err = c.getRingFrom(ctx, wire.RelayAddress)
		return err
	}); err != nil {
		c.Close()
		return nil, err
	}
	c.addresses = getAddresses(current, current.Controllers)
	return c, nil
}

func (c *Client) dialNode(address string, handler eventloop.Handler) eventloop.Connection {
	if c.relays != nil {
		return c.relays.Dial(address, handler)
	}
	return c.network.Dial(address, handler)
}
