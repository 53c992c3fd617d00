package monitor

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsDoNotBlockHealth(t *testing.T) {
	const maxConnections = 4
	server, err := Start(Config{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler), CheckHealth: func(context.Context) error { return nil }, MaxConnections: maxConnections})
	require.NoError(t, err)
	defer server.Close()
	for range 3 * maxConnections {
		// Each client keeps its connection alive.
		client := &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{}).DialContext}, Timeout: 30 * time.Second}
		t.Cleanup(client.CloseIdleConnections)
		response, err := client.Head("http://" + server.listener.Addr().String() + "/health")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
}
