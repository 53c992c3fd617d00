package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// RelayReport is the state of one relay, as an operator sees it.
type RelayReport struct {
	Address     string `json:"address"`
	HasAnswered bool   `json:"answered"`
	Rack        string `json:"rack"`
	// Problem is empty exactly if the relay is healthy.
	Problem     string        `json:"problem"`
	ClientCount int           `json:"clients"`
	Lag         time.Duration `json:"lag_ns"`
	UsedBytes   int64         `json:"used_bytes"`
	MaxBytes    int64         `json:"limit_bytes"`
}

// maxHealthyRelayLag is well above the lag of an idle relay, which is about the interval of the nodes' heartbeats.
const maxHealthyRelayLag = 2 * time.Second

// GetRelayReports asks each relay of addresses for its state. The nodes cannot tell which relays ought to be running.
// With waitsUntilHealthy, it fails if ctx ends before all are healthy.
func GetRelayReports(ctx context.Context, addresses []string, clusterID uint64, credentials *security.Credentials, waitsUntilHealthy bool) (reports []RelayReport, err error) {
	c := NewClient(addresses, nil)
	defer c.Close()
	c.network = transport.NewNetwork(c.loop, transport.Config{ClientTLS: credentials.GetRelayClientTLS()})
	err = retryUntilDone(ctx, func() (err error) {
		reports, err = callEach(ctx, addresses, func(ctx context.Context, address string) (RelayReport, error) {
			status, err := callWithTimeout[*wire.RelayStatus](ctx, c, address, &wire.RelayProbe{ClusterID: clusterID})
			report := RelayReport{Address: address}
			if err == nil {
				report = RelayReport{address, true, status.Rack, "", status.ClientCount, status.Lag, status.UsedBytes, status.MaxBytes}
				err = findRelayProblem(status)
			} else {
				err = errors.Unwrap(err) // callNode calls its peer a node.
			}
			if err != nil {
				report.Problem, err = err.Error(), fmt.Errorf("relay %s: %w", address, err)
			}
			return report, err
		})
		if !waitsUntilHealthy {
			return nil
		}
		return err
	})
	return reports, err
}

func findRelayProblem(status *wire.RelayStatus) error {
	switch {
	case status.Problem != "":
		return errors.New(status.Problem)
	case status.NodeSilence > maxHealthyRelayLag:
		return fmt.Errorf("no node has answered for %v", status.NodeSilence.Round(time.Second))
	case status.UnreachableRangeCount > 0:
		return fmt.Errorf("it reaches no quorum of %d ranges", status.UnreachableRangeCount)
	case status.Lag > maxHealthyRelayLag:
		return errors.New("a range lags although its nodes answer; see the status of the cluster")
	case status.UsedBytes > status.MaxBytes/2:
		return errors.New("it refuses new watches; raise --memory-bytes, or add relays")
	default:
		return nil
	}
}

func (c *Client) dialNode(address string, handler eventloop.Handler) eventloop.Connection {
	if c.relays != nil {
		return c.relays.Dial(address, handler)
	}
	return c.network.Dial(address, handler)
}
