package agent_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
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

func TestAgentLimits(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, agent.Config){
		"large pipeline":        testLargePipeline,
		"excessive pipeline":    testExcessivePipeline,
		"input after a discard": testInputAfterDiscardKeepsReplies,
		"silent connections":    testSilentConnections,
		"writes while fenced":   testRefusedWritesAreCounted,
		"cache of an acquirer":  testAcquireKeepsCache,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
		})
	}
}

const echoBytes = 10_000

// sendEchoes sends a pipeline of count commands before it reads any reply. It returns the number of echoes, and the line after them.
func (c *rawConnection) sendEchoes(count int) (echoCount int, nextLine string) {
	value := fmt.Sprintf("$%d\r\n%s\r\n", echoBytes, strings.Repeat("x", echoBytes))
	c.send(strings.Repeat("*2\r\n$4\r\nECHO\r\n"+value, count) + "PING\r\n")
	for ; ; echoCount++ {
		line, err := c.reader.ReadString('\n')
		require.NoError(c.t, err)
		if line[0] != '$' {
			return echoCount, line
		}
		_, err = c.reader.Discard(echoBytes + 2)
		require.NoError(c.t, err)
	}
}

func testLargePipeline(t *testing.T, config agent.Config) {
	const count = 96 << 20 / echoBytes
	echoCount, nextLine := connectRaw(t, startAgent(t, config)).sendEchoes(count)
	require.Equal(t, count, echoCount)
	require.Equal(t, "+PONG\r\n", nextLine)
}

func testExcessivePipeline(t *testing.T, config agent.Config) {
	config.MaxBytes, config.WriteTimeout = 16<<20, 500*time.Millisecond
	connection := connectRaw(t, startAgent(t, config))
	echoCount, nextLine := connection.sendEchoes(96 << 20 / echoBytes)
	require.Positive(t, echoCount)
	require.Regexp(t, "^-OVERLOADED .*discarded", nextLine)
	connection.requireClosed()
}

// A socket that is closed answers input with a reset, which drops its unsent replies.
func testInputAfterDiscardKeepsReplies(t *testing.T, config agent.Config) {
	config.MaxBytes, config.WriteTimeout = 16<<20, 500*time.Millisecond
	connection := connectRaw(t, startAgent(t, config))
	_, nextLine := connection.sendEchoes(96 << 20 / echoBytes)
	require.Regexp(t, "^-OVERLOADED .*discarded", nextLine)
	connection.requireClosed()
	connection.send(strings.Repeat("PING\r\n", 4<<20))
}

func testSilentConnections(t *testing.T, config agent.Config) {
	config.MaxConnections, config.PasswordFile = 2, filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(config.PasswordFile, []byte("secret"), 0o600))
	address := startAgent(t, config)
	first := connectRaw(t, address)
	first.requireReplyLine("AUTH secret", "+OK")
	silent := connectRaw(t, address)
	connectRaw(t, address).requireReplyLine("AUTH secret", "+OK")
	silent.requireClosed()
	connectRaw(t, address).requireLines("-OVERLOADED")
	first.requireReplyLine("PING", "+PONG")
}

func testRefusedWritesAreCounted(t *testing.T, config agent.Config) {
	config.WriterName, config.StateDirectory = "counted", t.TempDir()
	launchAgent(t, config).stop()
	openWriter(t, config.Client, "counted")
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	requireErrorCode(t, client, "FENCED", "SET", "counted", "1")
	requireErrorCode(t, client, "FENCED", "MSET", "{counted}a", "1", "{counted}b", "1")
	require.Equal(t, "2", client.InfoMap(t.Context(), "ringkv").Item("Ringkv", "failed_writes"))
}

// The keys of a new connection's acquisition may have 4 MiB each, but have none.
func testAcquireKeepsCache(t *testing.T, config agent.Config) {
	config.WriterName, config.MaxBytes = "acquirer", 64<<20
	address := startAgent(t, config)
	client := connectRedis(t, redis.Options{Addr: address})
	requireReply(t, client, nil, "GET", "cached")
	for round := range 10 {
		command := "RKV.MACQUIRE"
		for index := range 32 {
			command += fmt.Sprintf(" {acquired%d}%d", round, index)
		}
		connection := connectRaw(t, address)
		connection.send(command + "\r\n")
		// Each load ends with an eviction, if the budget needs one.
		requireReply(t, client, nil, "GET", fmt.Sprint("loaded", round))
		connection.requireLines("*32")
	}
	require.Equal(t, "0", client.InfoMap(t.Context(), "stats").Item("Stats", "evicted_keys"))
}

// logLines is an io.Writer that sends each line of a log, or drops it if the channel is full.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

func (l logLines) requireLine(t *testing.T, text string) {
	t.Helper()
	for timeout := time.After(testTimeout); ; {
		select {
		case line := <-l:
			if strings.Contains(line, text) {
				return
			}
		case <-timeout:
			t.Fatalf("the log has no line with %q", text)
		}
	}
}

func TestSecuredAgent(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := security.GenerateCluster(directory, security.IssueOptions{})
	require.NoError(t, err)
	addresses := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3, CredentialsDirectory: directory}).GetAddresses()
	startLoggedAgent := func(t *testing.T) (string, logLines) {
		log := make(logLines, 1000)
		config := agent.Config{Client: ringkv.Config{Addresses: addresses, CredentialsFile: filepath.Join(directory, "writer.pem")}, Logger: slog.New(slog.NewTextHandler(log, nil)), WriteTimeout: testTimeout}
		config.LimitEncryptedBytes(100 * echoBytes)
		return startAgent(t, config), log
	}
	connectAs := func(t *testing.T, address, name string) *tls.Conn {
		return tls.Client(connectRaw(t, address).TCPConn, loadClientTLS(t, filepath.Join(directory, name)))
	}
	callCommand := func(socket *tls.Conn, command string) (string, error) {
		if _, err := io.WriteString(socket, command+"\r\n"); err != nil {
			return "", err
		}
		return bufio.NewReader(socket).ReadString('\n')
	}

	t.Run("refused connection", func(t *testing.T) {
		address, log := startLoggedAgent(t)
		connectRaw(t, address).send("PING PING\r\n")
		log.requireLine(t, "connection refused")
	})
	t.Run("denied request", func(t *testing.T) {
		address, log := startLoggedAgent(t)
		reply, err := callCommand(connectAs(t, address, "read-only.pem"), "RKV.OPEN zone")
		require.NoError(t, err)
		require.Contains(t, reply, "permission denied")
		log.requireLine(t, "request denied")
	})
	t.Run("key usage", func(t *testing.T) {
		address, log := startLoggedAgent(t)
		socket := connectAs(t, address, "writer.pem")
		reply, err := callCommand(socket, "RKV.OPEN zone LEASE 60000")
		savedCount := 0
		for ; err == nil && savedCount <= 100; savedCount++ {
			require.Equal(t, "+OK\r\n", reply)
			reply, err = callCommand(socket, "SET key "+strings.Repeat("x", echoBytes))
		}
		require.Error(t, err)
		require.Greater(t, savedCount, 90)
		log.requireLine(t, "usage limit")

		successor := connectRedis(t, redis.Options{Addr: address, TLSConfig: loadClientTLS(t, filepath.Join(directory, "writer.pem"))})
		requireReply(t, successor, []any{[]any{"zone", int64(1), int64(1)}}, "RKV.WRITERS", "zone")
		requireReply(t, successor, "OK", "RKV.OPEN", "zone", "IFEPOCH", 1)
	})
	t.Run("credential expiry", func(t *testing.T) {
		address, log := startLoggedAgent(t)
		authority, err := security.LoadAuthority(filepath.Join(directory, security.AuthorityFileName))
		require.NoError(t, err)
		require.NoError(t, authority.Issue(filepath.Join(directory, "expiring.pem"), security.Identity{Role: security.RoleOperator}, security.IssueOptions{Validity: 10 * time.Second}))
		socket := connectAs(t, address, "expiring.pem")
		reply, err := callCommand(socket, "RKV.OPEN renewed LEASE 60000")
		require.NoError(t, err)
		require.Equal(t, "+OK\r\n", reply)
		successor := connectRedis(t, redis.Options{Addr: address, TLSConfig: loadClientTLS(t, filepath.Join(directory, "writer.pem"))})
		events, err := successor.Do(t.Context(), "RKV.WRITERS", "renewed", "BLOCK", 1).Slice()
		require.NoError(t, err)
		epoch := events[0].([]any)[1]
		require.Equal(t, []any{[]any{"renewed", epoch, int64(1)}}, events)

		_, err = socket.Read(make([]byte, 1))
		require.Error(t, err)
		log.requireLine(t, "credential has expired")
		requireReply(t, successor, []any{}, "RKV.WRITERS", "renewed", "BLOCK", 2000)
		requireReply(t, successor, "OK", "RKV.OPEN", "renewed", "IFEPOCH", epoch)
	})
}

// loadClientTLS uses the credential at path, and the authority in its directory.
func loadClientTLS(t *testing.T, path string) *tls.Config {
	certificate, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	rootPEM, err := os.ReadFile(filepath.Join(filepath.Dir(path), security.AuthorityCertificateFileName))
	require.NoError(t, err)
	config := &tls.Config{ServerName: "127.0.0.1", RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{certificate}}
	require.True(t, config.RootCAs.AppendCertsFromPEM(rootPEM))
	return config
}
