package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

type hashedKeysClient struct{ reply *wire.ReadHashedKeysReply }

func (h *hashedKeysClient) HandleMessage(_ eventloop.Connection, message wire.Message) {
	h.reply, _ = message.(*wire.ReadHashedKeysReply)
}

func (*hashedKeysClient) HandleClose(eventloop.Connection, error) {}

func TestOnlyAVoterWithAQuorumReturnsHeadersByHash(t *testing.T) {
	const key = "key/0"
	c, hash, slot := startDeadlineCluster(t), xxh3.HashString(key), ring.HashKey(key)
	readHeaders := func(id ring.NodeID) []record.Header {
		client := &hashedKeysClient{}
		// The second hash has the same shard and bucket in the index.
		c.client.Dial(getAddress(id), client).Send(&wire.ReadHashedKeys{Keys: []wire.HashedKey{{Hash: hash, Slot: slot}, {Hash: hash ^ 1<<44, Slot: slot}}})
		c.waitUntil("reply", func() bool { return client.reply != nil })
		return client.reply.Headers
	}
	headers := readHeaders(1)
	require.Len(t, headers, 2)
	require.InDelta(t, (c.deadlines[key] - c.world.Now()).Seconds(), headers[0].Expiry.TTL.Seconds(), 1)
	require.Zero(t, headers[1])
	require.Empty(t, readHeaders(4))
	c.cutPower(2)
	c.cutPower(3)
	c.world.RunFor(5 * time.Second)
	require.Empty(t, readHeaders(1))
}
