package admin

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// SkipVersions returns once no later generation or writer epoch equals one of the cluster with sourceClusterID.
// No later generation is below firstGeneration. The client's credential must cover writerName.
func (c *Client) SkipVersions(ctx context.Context, sourceClusterID uint64, writerName string) (firstGeneration uint64, err error) {
	reply, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionSkipVersions, ClusterID: sourceClusterID, Name: writerName}, nil)
	if err != nil {
		return 0, err
	}
	var skippedGeneration atomic.Uint64
	err = c.visitVoters(ctx, ring.Span{Last: ring.SlotCount - 1}, func(_ *ring.Ring, _ *ring.Range, address string) error {
		held, err := c.getRingFrom(ctx, address)
		if err == nil && held.Standby.EpochOffset < reply.Epoch {
			err = fmt.Errorf("node %s still has ring version %d, with the earlier generations", address, held.Version)
		} else if err == nil {
			skippedGeneration.Store(held.Standby.FirstGeneration)
		}
		return err
	})
	return skippedGeneration.Load(), err
}
