package main

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/operations/activity"
)

type activityJSON struct {
	Keys, Prefixes []usageJSON
	Clients        []activity.Client
	SilentNodes    []string `json:"silent_nodes"`
}

func TestTopNamesAHotKeyAndClientsASlowReader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, "")
	cluster.writeKeys("loader", 20)
	reader := cluster.run("watch", "market/")
	market := cluster.openWriter("market")
	writeHotKey := func() {
		for range 20 {
			_, err := market.Put(t.Context(), "market/iron", []byte(time.Now().String()))
			require.NoError(t, err)
		}
	}
	runJSON := func(arguments ...string) activityJSON {
		return decodeJSON[activityJSON](t, cluster.run(append(arguments, "--json")...).requireSuccess())
	}
	writeHotKey()
	reader.waitForOutput("market/iron")
	writeHotKey()

	top := runJSON("top", "--sort", "writes")
	require.Equal(t, "market/iron", *top.Keys[0].Key)
	require.Positive(t, top.Keys[0].Deliveries)
	require.Equal(t, []string{"market"}, top.Clients[0].Writers)
	require.Equal(t, "market/", *runJSON("top", "--sort", "deliveries").Prefixes[0].Prefix)
	require.Contains(t, cluster.run("top").requireSuccess(), "market/iron")
	cluster.run("top", "--sort", "size").requireFailure("--sort")

	reader.sendSignal(syscall.SIGSTOP)
	var clients []activity.Client
	waitUntil(t, "the stopped reader lags", func() bool {
		writeHotKey()
		clients = runJSON("clients").Clients
		return clients[0].Lag > 2*time.Second
	})
	require.Equal(t, 1, clients[0].WatchedPrefixCount)
	require.Len(t, slices.DeleteFunc(slices.Clone(clients), func(client activity.Client) bool { return !slices.Contains(client.Writers, "market") }), 1)
	require.Contains(t, cluster.run("clients").requireSuccess(), clients[0].Address)

	waitUntil(t, "the page shows the keys, the hot key, the reader and another node's page", func() bool {
		writeHotKey()
		_, page := fetchURL(t, http.DefaultClient, "http://"+cluster.nodes[0].httpAddress+"/")
		return !slices.ContainsFunc([]string{"<b>21</b>", "market/iron", clients[0].Address, "http://" + cluster.nodes[1].httpAddress + "/"},
			func(text string) bool { return !strings.Contains(page, text) })
	})
	cluster.nodes[1].sendSignal(syscall.SIGSTOP)
	require.NotEmpty(t, runJSON("clients").Clients)
}
