package admin

import (
	"context"

	"github.com/helmsgate/ringkv/internal/wire"
)

func (c *Client) inspectRecords(ctx context.Context, address string, request *wire.InspectRecords) (*wire.InspectRecordsReply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := callNode[*wire.InspectRecordsReply](ctx, c, address, request)
	if err != nil {
		return nil, err
	}
	return reply, checkStatus(address, reply.Status)
}
