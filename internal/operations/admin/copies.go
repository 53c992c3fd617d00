package admin

import (
	"context"

	"github.com/helmsgate/ringkv/internal/wire"
)

// GetDiskID returns the disk ID with which the node at address runs. It needs a node's credential.
func (c *Client) GetDiskID(ctx context.Context, address string) (uint64, error) {
	reply, err := callNode[*wire.InspectReply](ctx, c, address, &wire.Inspect{})
	if err != nil {
		return 0, err
	}
	return reply.DiskID, nil
}
