package main

import (
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

	// Nodes count requests, so the loader's 20 writes can count as 60 or more if they are hedged and repeated.
	var top activityJSON
	waitUntil(t, "the market is the client that writes most", func() bool {
		writeHotKey()
		top = runJSON("top", "--sort", "writes")
		return slices.Equal([]string{"market"}, top.Clients[0].Writers)
	})
	require.Equal(t, "market/iron", *top.Keys[0].Key)
	require.Positive(t, top.Keys[0].Deliveries)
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
	require.Regexp(t, `^ringkv\.test@.+:`+strconv.Itoa(reader.GetID())+"$", clients[0].Process)
	require.Len(t, slices.DeleteFunc(slices.Clone(clients), func(client activity.Client) bool { return !slices.Contains(client.Writers, "market") }), 1)
	require.Contains(t, cluster.run("clients").requireSuccess(), clients[0].Address)

	waitUntil(t, "the page shows the keys, the hot key, the reader and another node's page", func() bool {
		writeHotKey()
		_, page := fetchURL(t, http.DefaultClient, "http://"+cluster.nodes[0].httpAddress+"/")
		return !slices.ContainsFunc([]string{"<b>21</b>", "market/iron", clients[0].Address, clients[0].Process, "http://" + cluster.nodes[1].httpAddress + "/"},
			func(text string) bool { return !strings.Contains(page, text) })
	})
	cluster.nodes[1].sendSignal(syscall.SIGSTOP)
	require.NotEmpty(t, runJSON("clients").Clients)
}

func TestTopAndThePageShowReadsAndAClientsBytes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	value := make([]byte, ringkv.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	writer, reader := cluster.openWriter("maps"), cluster.connect()
	waitUntil(t, "top and the page show the traffic", func() bool {
		_, err := writer.Put(t.Context(), "map/large", value)
		require.NoError(t, err)
		for range 100 {
			_, err := reader.Get(t.Context(), "hot/absent")
			require.NoError(t, err)
		}
		top := decodeJSON[activityJSON](t, cluster.run("top", "--json", "--sort", "reads").requireSuccess())
		_, page := fetchURL(t, http.DefaultClient, "http://"+cluster.nodes[0].httpAddress+"/")
		return len(top.Keys) == 1 && *top.Keys[0].Key == "hot/absent" && len(top.Clients) == 1 && top.Clients[0].Reads == top.Keys[0].Reads &&
			strings.Contains(page, "hot/absent") && regexp.MustCompile(`<b>maps</b>.*\n.*\d [KM]iB<`).MatchString(page)
	})
}

// getActivity merges the reports of the nodes that answer.
func (c *testCluster) getActivity() activity.Summary {
	client := admin.NewClient(c.addresses, nil)
	defer client.Close()
	current, err := client.GetRing(c.t.Context())
	require.NoError(c.t, err)
	summary, err := client.GetActivity(c.t.Context(), current, 10)
	require.NoError(c.t, err)
	return summary
}

func TestActivityShowsTheLagAndTheDropOfAnOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	view, err := cluster.connect().NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	require.NoError(t, view.Watch(t.Context(), "load/0"))
	writer := cluster.openWriter("load")
	var busy activity.ClusterPoint
	waitUntil(t, "a point has writes", func() bool {
		_, err := writer.Put(t.Context(), "load/0", nil)
		require.NoError(t, err)
		busy = cluster.getActivity().History[activity.PointCount-1]
		return busy.HasAllRanges && busy.SavedWritesPerSecond > 0
	})
	cluster.nodes[0].sendSignal(syscall.SIGSTOP)
	cluster.nodes[1].sendSignal(syscall.SIGSTOP)
	var history []activity.ClusterPoint
	for lag := view.Lag(); lag < 10*time.Second; lag = view.Lag() {
		summary := cluster.getActivity()
		require.Greater(t, summary.Clients[0].Lag, lag-2*wire.LagReportInterval)
		history = summary.History
	}
	last := history[activity.PointCount-1]
	require.True(t, last.HasAllRanges)
	require.Zero(t, last.SavedWritesPerSecond)
	require.Greater(t, last.ReaderLag, time.Second)
	require.True(t, slices.ContainsFunc(history, func(point activity.ClusterPoint) bool {
		return point.SavedWritesPerSecond > 0 && !point.Time.Before(busy.Time)
	}))
	cluster.nodes[0].sendSignal(syscall.SIGCONT)
	cluster.nodes[1].sendSignal(syscall.SIGCONT)
	waitUntil(t, "the lag is low again", func() bool { return cluster.getActivity().Clients[0].Lag < time.Second })
}

func TestPausedReaderStaysListedAfterItsConnectionsTimeOut(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	reader, writer := cluster.run("watch", "map/"), cluster.openWriter("maps")
	_, err := writer.Put(t.Context(), "map/0", nil)
	require.NoError(t, err)
	reader.waitForOutput("map/0")
	waitUntil(t, "the reader reports its lag", func() bool { return cluster.getActivity().Clients[0].Lag > 0 })
	reader.sendSignal(syscall.SIGSTOP)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 60_000)
	for index := range 200 {
		_, _ = random.Read(value) // It never fails.
		_, err := writer.Put(t.Context(), "map/"+strconv.Itoa(index), value)
		require.NoError(t, err)
	}
	var slowest activity.Client
	waitUntil(t, "the reader's streams are closed", func() bool {
		slowest = cluster.getActivity().Clients[0]
		return slowest.WatchedPrefixCount == 0 && slowest.IsSilent
	})
	require.Greater(t, slowest.Lag, 5*time.Second)
	reader.sendSignal(syscall.SIGCONT)
	waitUntil(t, "the reader answers", func() bool { return !cluster.getActivity().Clients[0].IsSilent })
}
