package ringkv

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

// Attach returns the running cluster that has nodes at addresses. binary is the
// ringkv command, which is run on this machine for status and verify. Node indexes
// are positions in the sorted addresses of all nodes, and there are no counters.
func Attach(ctx context.Context, binary string, addresses []string, tickInterval time.Duration) (target.Cluster, error) {
	c := &cluster{Config: target.Config{Binary: binary}, isCompressed: true, tickInterval: tickInterval,
		httpClient: http.DefaultClient, attachedAddresses: addresses}
	current, err := c.getStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("attach to %v: %w", addresses, err)
	}
	for _, span := range current.Ranges {
		c.attachedVoters = append(c.attachedVoters, span.Voters...)
	}
	slices.Sort(c.attachedVoters)
	c.attachedVoters = slices.Compact(c.attachedVoters)
	return c, nil
}

// findNodeIndex returns -1 for an unknown address.
func (c *cluster) findNodeIndex(address string) int {
	if c.attachedAddresses != nil {
		return slices.Index(c.attachedVoters, address)
	}
	return c.Servers.FindNodeIndex(address)
}
