package statuspage_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/statuspage"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	relayserver "github.com/helmsgate/ringkv/internal/relay/server"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestBrowserShowsFailedRelaysAndTheirReaders(t *testing.T) {
	t.Parallel()
	addresses := ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()
	operator := admin.NewClient(addresses, nil)
	t.Cleanup(operator.Close)
	currentRing, err := operator.GetRing(t.Context())
	require.NoError(t, err)
	server := httptest.NewServer(statuspage.NewHandler(statuspage.Config{
		// The status of the nodes stays healthy on a loaded machine.
		GetStatus: func(context.Context) (*wire.ClusterStatus, error) { return statuspage.NewStatus(4), nil },
		GetActivity: func(ctx context.Context, count int) (activity.Summary, error) {
			return operator.GetActivity(ctx, currentRing, count)
		},
	}))
	t.Cleanup(server.Close)
	b := statuspage.OpenPage(t, server.URL, 1280)
	startRelay := func(address string) *relayserver.Server {
		relay, err := relayserver.Start(relayserver.Config{ListenAddress: address, Addresses: addresses, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		t.Cleanup(func() { _ = relay.Close() })
		b.WaitForText("relays", relay.GetAddress())
		return relay
	}
	used, idle := startRelay("127.0.0.1:0"), startRelay("127.0.0.1:0")
	reader, err := ringkv.Connect(t.Context(), ringkv.Config{Relays: []string{used.GetAddress()}, Timeout: time.Minute})
	require.NoError(t, err)
	defer reader.Close()
	view, err := reader.NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	require.NoError(t, view.Watch(t.Context(), "key"))
	// The page omits a client without traffic, unless it is slow.
	go func() {
		for t.Context().Err() == nil {
			_, _ = reader.Get(t.Context(), "key") // It fails once the relay has.
			time.Sleep(50 * time.Millisecond)
		}
	}()
	b.WaitForCondition(fmt.Sprintf(`[...clients.querySelectorAll("tbody tr")].some(row => row.innerText.includes(%q) && row.querySelector(".lag").innerText !== "-")`, "via "+used.GetAddress()))

	require.NoError(t, used.Close())
	b.WaitForFirstLine("Writes work, except through 1 of 2 relays")
	b.WaitForText("problems", used.GetAddress())
	b.WaitForText("clients", "no answer")
	require.Contains(t, b.EvaluateText("clients.innerText"), "via "+used.GetAddress())
	require.Equal(t, "failed", b.EvaluateText(`graphs.children[4].querySelector("b").className`))
	b.SaveScreenshot("failed-relay")

	require.NoError(t, idle.Close())
	b.WaitForFirstLine("Outage: no relay answers")
	b.WaitForText("problems", idle.GetAddress())
}
