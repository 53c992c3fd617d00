package agent_test

import (
	"bufio"
	"cmp"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

type runningAgent struct {
	address    string
	checkReady func() error
	stop       func()
}

// launchAgent runs an agent until its stop is called or the test ends.
func launchAgent(t *testing.T, config agent.Config) *runningAgent {
	t.Helper()
	started, result := make(chan *runningAgent, 1), make(chan error, 1)
	config.ListenAddress = cmp.Or(config.ListenAddress, "127.0.0.1:0")
	config.StateDirectory = cmp.Or(config.StateDirectory, t.TempDir())
	config.OnReady = func(address string, checkReady func() error) {
		started <- &runningAgent{address: address, checkReady: checkReady}
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() { result <- agent.Run(ctx, config) }()
	select {
	case err := <-result:
		cancel()
		t.Fatalf("agent did not start: %v", err)
		return nil
	case running := <-started:
		running.stop = sync.OnceFunc(func() {
			cancel()
			assert.NoError(t, <-result)
		})
		t.Cleanup(running.stop)
		return running
	}
}

// startAgent runs an agent until the end of the test, and returns its address.
func startAgent(t *testing.T, config agent.Config) string {
	t.Helper()
	return launchAgent(t, config).address
}

func stopNodes(t *testing.T, cluster *ringkvtest.Cluster) {
	t.Helper()
	for index := range cluster.GetAddresses() {
		require.NoError(t, cluster.StopNode(index))
	}
}

func startNodes(t *testing.T, cluster *ringkvtest.Cluster) {
	t.Helper()
	for index := range cluster.GetAddresses() {
		require.NoError(t, cluster.StartNode(index))
	}
	require.NoError(t, cluster.WaitUntilHealthy(t.Context()))
}

// connectRedis returns a go-redis client with one connection and no retries.
func connectRedis(t *testing.T, options redis.Options) *redis.Client {
	t.Helper()
	if path, isUnix := strings.CutPrefix(options.Addr, "unix:"); isUnix {
		options.Network, options.Addr = "unix", path
	}
	options.PoolSize, options.MaxRetries, options.ReadTimeout = 1, -1, testTimeout
	client := redis.NewClient(&options)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	return client
}

// openWriter opens name on a client of its own, whose timeout is testTimeout in place of config.Timeout.
func openWriter(t *testing.T, config ringkv.Config, name string) *ringkv.Writer {
	t.Helper()
	config.Timeout = testTimeout
	client, err := ringkv.Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	writer, err := client.OpenWriter(t.Context(), name)
	require.NoError(t, err)
	return writer
}

// commandSender is a *redis.Client, or a *redis.Conn, whose pipelines share its connection.
type commandSender interface {
	Do(ctx context.Context, arguments ...any) *redis.Cmd
}

func requireReply(t *testing.T, client commandSender, expected any, command ...any) {
	t.Helper()
	reply, err := client.Do(t.Context(), command...).Result()
	if expected == nil {
		require.ErrorIs(t, err, redis.Nil, "%.80v", command)
		return
	}
	require.NoError(t, err, "%.80v", command)
	require.EqualValues(t, expected, reply, "%.80v", command)
}

func requireErrorCode(t *testing.T, client *redis.Client, code string, command ...any) {
	t.Helper()
	require.Regexp(t, "^"+code+" ", client.Do(t.Context(), command...).Err(), "%.80v", command)
}

// rawConnection sends bytes as they are, and reads replies by line.
type rawConnection struct {
	*net.TCPConn
	t      *testing.T
	reader *bufio.Reader
}

func connectRaw(t *testing.T, address string) *rawConnection {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &rawConnection{TCPConn: socket.(*net.TCPConn), t: t, reader: bufio.NewReader(timeoutReader{socket})}
}

// timeoutReader applies testTimeout to each read, so that a test with many replies may take longer.
type timeoutReader struct{ socket net.Conn }

func (r timeoutReader) Read(buffer []byte) (int, error) {
	_ = r.socket.SetReadDeadline(time.Now().Add(testTimeout)) // If the socket is closed, Read fails too.
	return r.socket.Read(buffer)
}

func (c *rawConnection) send(text string) {
	c.t.Helper()
	require.NoError(c.t, c.SetWriteDeadline(time.Now().Add(testTimeout)))
	_, err := c.Write([]byte(text))
	require.NoError(c.t, err)
}

// requireLines reads one line for each of prefixes.
func (c *rawConnection) requireLines(prefixes ...string) {
	c.t.Helper()
	for _, prefix := range prefixes {
		line, err := c.reader.ReadString('\n')
		require.NoError(c.t, err, "expected %q", prefix)
		require.True(c.t, strings.HasPrefix(line, prefix), "got %q, expected %q", line, prefix)
	}
}

func (c *rawConnection) requireInvalidation(key string) {
	c.t.Helper()
	c.requireLines(">2", "$10", "invalidate", "*1", "$", key+"\r")
}

func (c *rawConnection) requireClosed() {
	c.t.Helper()
	line, err := c.reader.ReadString('\n')
	require.Error(c.t, err)
	require.Empty(c.t, line)
	require.NotContains(c.t, err.Error(), "timeout")
}
