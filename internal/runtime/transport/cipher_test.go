package transport

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// generateNodeCredentials returns the path of a new cluster's node credential.
func generateNodeCredentials(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	_, err := security.GenerateCluster(directory, security.IssueOptions{})
	require.NoError(t, err)
	return filepath.Join(directory, "node.pem")
}

func newTLSConfig(credentials *security.Credentials) Config {
	return Config{ClientTLS: credentials.GetClientTLS(), ServerTLS: credentials.GetServerTLS()}
}

func TestMessagesArriveInOrderUnderTLS(t *testing.T) {
	credentials, err := security.Load(generateNodeCredentials(t), nil)
	require.NoError(t, err)
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		address := startListener(t, NewNetwork(startLoop(), newTLSConfig(credentials)), newEchoHandler())
		network, client, messages := NewNetwork(startLoop(), newTLSConfig(credentials)), newRecordingHandler(), generateWrites(400)
		connection := dialAndSend(network, address, client, messages...)
		expectMessages(t, client, messages)
		network.loop.Call(func() { require.Zero(t, connection.GetQueuedBytes()) })
	})
}

func TestConnectionEndsAtTheLimitOfItsKey(t *testing.T) {
	credentials, err := security.Load(generateNodeCredentials(t), nil)
	require.NoError(t, err)
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		server, client, messages := newRecordingHandler(), newRecordingHandler(), generateWrites(100)
		address := startListener(t, NewNetwork(startLoop(), newTLSConfig(credentials)), server)
		network := NewNetwork(startLoop(), newTLSConfig(credentials))
		connection := dialAndSend(network, address, client, messages[0])
		expectMessages(t, server, messages[:1])
		network.loop.Call(func() {
			connection.(*Connection).cipher.encryptedBytes = MaxEncryptedBytes
			for _, message := range messages {
				connection.Send(message)
			}
		})
		expectCause(t, client, errKeyLimit)
		expectMessages(t, server, messages)
		expectCause(t, server, io.EOF)
		waitUntilNoConnections(t, network)
	})
}
