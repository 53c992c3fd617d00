package monitor

import (
	"bufio"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/security"
)

func TestOpenHTTPConnectionEndsWithItsAuthority(t *testing.T) {
	t.Parallel()
	previous, next := t.TempDir(), t.TempDir()
	for _, directory := range []string{previous, next} {
		_, err := security.GenerateCluster(directory, security.IssueOptions{})
		require.NoError(t, err)
	}
	node, err := security.Load(filepath.Join(previous, "node.pem"), nil)
	require.NoError(t, err)
	reader, err := security.Load(filepath.Join(previous, "read-only.pem"), nil)
	require.NoError(t, err)
	server, err := Start(Config{Address: "127.0.0.1:0", Credentials: node, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer server.Close()
	connection, err := (&tls.Dialer{Config: reader.GetClientTLS()}).DialContext(t.Context(), "tcp", server.listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	input := bufio.NewReader(connection)
	canReadMetrics := func() bool {
		_, _ = io.WriteString(connection, "GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n") // A failure shows in the read.
		response, err := http.ReadResponse(input, nil)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	require.True(t, canReadMetrics())
	require.True(t, canReadMetrics(), "the connection is kept alive")

	require.NoError(t, os.Rename(filepath.Join(next, "node.pem"), filepath.Join(previous, "node.pem")))
	require.Eventually(t, func() bool { return !canReadMetrics() }, 30*time.Second, 50*time.Millisecond)
}
