package agent_test

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/agent"
)

func testPassword(t *testing.T, config agent.Config) {
	config.PasswordFile = filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(config.PasswordFile, []byte("secret\n"), 0o600))
	address := startAgent(t, config)

	connection := connectRaw(t, address)
	connection.send("SET guarded 1\r\nHELLO 3\r\nAUTH wrong\r\nAUTH other secret\r\nHELLO 3 AUTH default wrong\r\nGET guarded\r\n")
	connection.requireLines("-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-WRONGPASS", "-NOAUTH")
	large := strings.Repeat("x", 100_000)
	connection.send("AUTH secret\r\n*2\r\n$4\r\nECHO\r\n$100000\r\n" + large + "\r\nGET guarded\r\n")
	connection.requireLines("+OK", "$100000", large, "$-1")

	unauthenticated := connectRaw(t, address)
	unauthenticated.send("*2\r\n$4\r\nECHO\r\n$100000\r\n")
	unauthenticated.requireLines("-ERR protocol error")
	for _, protocol := range []int{2, 3} {
		requireReply(t, connectRedis(t, redis.Options{Addr: address, Password: "secret", Protocol: protocol}), "PONG", "PING")
	}

	require.NoError(t, os.Chmod(config.PasswordFile, 0o644))
	require.ErrorContains(t, agent.Run(t.Context(), config), "mode 0644")
}

func testUnixSocket(t *testing.T, config agent.Config) {
	path := filepath.Join(t.TempDir(), "s")
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	stale.SetUnlinkOnClose(false)
	require.NoError(t, stale.Close())

	config.ListenAddress = "unix:" + path
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	require.ErrorContains(t, agent.Run(t.Context(), config), "address already in use")
	// The agent that failed to start has not fenced the running one.
	requireReply(t, client, "OK", "SET", "unix", "1")
}

func testPublicAddressIsRefused(t *testing.T, config agent.Config) {
	config.ListenAddress = "0.0.0.0:0"
	require.ErrorContains(t, agent.Run(t.Context(), config), "insecure")
}
