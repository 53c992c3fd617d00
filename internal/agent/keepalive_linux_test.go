package agent_test

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// dropInput makes the kernel discard every packet to the connection, as if its host had lost power.
func (c *rawConnection) dropInput() {
	raw, err := c.SyscallConn()
	require.NoError(c.t, err)
	require.NoError(c.t, raw.Control(func(descriptor uintptr) {
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(c.t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
}

func TestLeaseOfASilentHostLapses(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
	zones := map[string]*rawConnection{"idle": nil, "unacknowledged": nil, "running": nil}
	for name := range zones {
		zones[name] = connectRaw(t, address)
		zones[name].requireReplyLine("RKV.OPEN "+name+" LEASE 4000", "+OK")
		zones[name].requireReplyLine("SET "+name+" here EPHEMERAL", "+OK")
	}
	zones["idle"].dropInput()
	// The reply to this command is sent after the filter is in place.
	zones["unacknowledged"].send("RKV.WATCH none/\r\nRKV.CHANGES BLOCK 1000\r\n")
	zones["unacknowledged"].requireLines("+OK")
	zones["unacknowledged"].dropInput()

	client := connectRedis(t, redis.Options{Addr: address})
	require.Eventually(t, func() bool {
		count, err := client.Exists(t.Context(), "idle", "unacknowledged").Result()
		return err == nil && count == 0
	}, testTimeout, pollInterval)
	zones["running"].requireReplyLine("SET running still EPHEMERAL", "+OK")
}
