package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// CheckUpgrade returns nil if most running members of current answer with a compatible wire format, and none with
// another. It also asks joinAddresses, since members may have moved. If ignoresSilence, no member needs to answer.
func (c *Client) CheckUpgrade(ctx context.Context, current *ring.Ring, joinAddresses []string, ignoresSilence bool) error {
	addresses := slices.Concat(c.addresses, joinAddresses)
	for _, member := range current.Nodes {
		addresses = append(addresses, member.Address)
	}
	slices.Sort(addresses)
	answerCount := 0
	for probe := range c.startProbes(ctx, slices.Compact(addresses)) {
		if errors.Is(probe.err, transport.ErrIncompatible) {
			return fmt.Errorf("stop every node of the previous release, or start that release on this node again: %w", probe.err)
		}
		if probe.err == nil && probe.reply.ClusterID == current.ClusterID {
			answerCount++
		}
	}
	if requiredCount := len(listRunningAddresses(current))/2 + 1; answerCount < requiredCount && !ignoresSilence {
		return fmt.Errorf("%d nodes run this release, and %d must: start the others with it", answerCount, requiredCount)
	}
	return nil
}
