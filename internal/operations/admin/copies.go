package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// inspectionTimeout limits how long a silent node delays InspectNodes.
const inspectionTimeout = 2 * time.Second

// GetDiskID returns the disk ID with which the node at address runs. It needs a node's credential.
func (c *Client) GetDiskID(ctx context.Context, address string) (uint64, error) {
	reply, err := callNode[*wire.InspectReply](ctx, c, address, &wire.Inspect{})
	if err != nil {
		return 0, err
	}
	return reply.DiskID, nil
}

// InspectNodes returns the reply of each of addresses that answers, with its ring if that is newer than ringVersion. It needs a node's credential.
func (c *Client) InspectNodes(ctx context.Context, addresses []string, ringVersion uint64) map[string]*wire.InspectReply {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	replies := map[string]*wire.InspectReply{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		calls.Go(func() {
			if reply, err := callNode[*wire.InspectReply](ctx, c, address, &wire.Inspect{NeedsRing: true, RingVersion: ringVersion}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[address] = reply
			}
		})
	}
	calls.Wait()
	return replies
}
