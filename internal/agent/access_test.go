package agent_test

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func testPassword(t *testing.T, config agent.Config) {
	unprotected := launchAgent(t, config)
	connectRaw(t, unprotected.address).requireReplyLine("AUTH secret", "-ERR AUTH <password> called without any password configured")
	connectRaw(t, unprotected.address).requireReplyLine("AUTH default secret", "+OK")
	unprotected.stop()

	config.ShouldTakeOver = true
	config.PasswordFile = filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(config.PasswordFile, []byte("\uFEFFsecret \r\n"), 0o600))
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

func TestTLSClientsAreLimitedByTheirCredentials(t *testing.T) {
	directory, foreignDirectory := t.TempDir(), t.TempDir()
	for _, path := range []string{directory, foreignDirectory} {
		_, err := security.GenerateCluster(path, security.IssueOptions{})
		require.NoError(t, err)
	}
	authority, err := security.LoadAuthority(filepath.Join(directory, security.AuthorityFileName))
	require.NoError(t, err)
	for name, identity := range map[string]security.Identity{
		"agent.pem": {Name: "agent", Role: security.RoleWriter, WriterNames: []string{"agent", "zone-*"}, KeyPrefixes: []string{"player/", "guild/"}},
		"zone.pem":  {Name: "zone", Role: security.RoleWriter, WriterNames: []string{"zone-1"}, KeyPrefixes: []string{"player/", "market/"}},
	} {
		require.NoError(t, authority.Issue(filepath.Join(directory, name), identity, security.IssueOptions{}))
	}
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{CredentialsDirectory: directory}).GetAddresses()}
	cluster.CredentialsFile = filepath.Join(foreignDirectory, "writer.pem")
	require.ErrorIs(t, agent.Run(t.Context(), agent.Config{Client: cluster, ListenAddress: "127.0.0.1:0"}), ringkv.ErrDenied)
	cluster.CredentialsFile = filepath.Join(directory, "agent.pem")
	address := startAgent(t, agent.Config{Client: cluster})
	sharedAddress := startAgent(t, agent.Config{Client: cluster, WriterName: "agent"})

	roots := x509.NewCertPool()
	rootPEM, err := os.ReadFile(filepath.Join(directory, security.AuthorityCertificateFileName))
	require.NoError(t, err)
	require.True(t, roots.AppendCertsFromPEM(rootPEM))
	connectTo := func(address, path string) *redis.Client {
		certificate, err := tls.LoadX509KeyPair(path, path)
		require.NoError(t, err)
		return connectRedis(t, redis.Options{Addr: address, TLSConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}}})
	}
	connectAs := func(path string) *redis.Client { return connectTo(address, path) }
	for _, refused := range []*redis.Client{
		connectRedis(t, redis.Options{Addr: address}),
		connectRedis(t, redis.Options{Addr: address, TLSConfig: &tls.Config{RootCAs: roots}}),
		connectAs(filepath.Join(foreignDirectory, "operator.pem")),
	} {
		require.Error(t, refused.Set(t.Context(), "guild/1", "refused", 0).Err())
	}

	expiringPath := filepath.Join(directory, "expiring.pem")
	require.NoError(t, authority.Issue(expiringPath, security.Identity{Role: security.RoleOperator}, security.IssueOptions{Validity: 4 * time.Second}))
	expiring := connectAs(expiringPath)
	requireReply(t, expiring, "PONG", "PING")
	require.Eventually(t, func() bool { return expiring.Ping(t.Context()).Err() != nil }, 30*time.Second, 50*time.Millisecond,
		"an open connection must end when its credential expires")
	require.Error(t, expiring.Set(t.Context(), "guild/1", "refused", 0).Err())

	zone, reader := connectAs(filepath.Join(directory, "zone.pem")), connectAs(filepath.Join(directory, "read-only.pem"))
	requireDenied := func(client *redis.Client, command ...any) {
		require.ErrorContains(t, client.Do(t.Context(), command...).Err(), "permission denied", command)
	}
	requireDenied(connectTo(sharedAddress, filepath.Join(directory, "read-only.pem")), "SET", "guild/1", "refused")
	shared := connectTo(sharedAddress, filepath.Join(directory, "agent.pem"))
	mark, err := shared.Do(t.Context(), "RKV.MARK").Text()
	require.NoError(t, err)
	for _, name := range []string{"read-only.pem", "zone.pem"} {
		requireDenied(connectTo(sharedAddress, filepath.Join(directory, name)), "RKV.SETASYNC", "player/1", "from a client without the name")
	}
	requireReply(t, shared, "OK", "RKV.FLUSH", mark)
	requireDenied(shared, "RKV.SETASYNC", "market/1", "from a client with the name")
	requireDenied(shared, "RKV.FLUSH", mark)
	requireDenied(reader, "RKV.OPEN", "zone-1")
	requireDenied(connectTo(sharedAddress, filepath.Join(directory, "zone.pem")), "SET", "player/1", "under the agent's writer name")
	requireDenied(zone, "RKV.OPEN", "zone-2")
	requireReply(t, zone, "OK", "RKV.OPEN", "zone-1")
	requireReply(t, zone, "OK", "SET", "player/1", "saved")
	requireDenied(zone, "SET", "guild/1", "outside the client's prefixes")
	requireDenied(zone, "SET", "market/1", "outside the agent's prefixes")
	requireDenied(zone, "DEL", "player/1", "guild/1")
	requireDenied(zone, slices.Concat([]any{"DEL"}, slices.Repeat([]any{"player/1"}, 40_000), []any{"guild/1"})...)
	requireReply(t, reader, []any{"saved", nil, nil}, "MGET", "player/1", "guild/1", "market/1")
}
