package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client/relays"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
	"github.com/helmsgate/ringkv/internal/testing/versiontest"
)

type testRelay struct {
	*process
	address, httpAddress string
}

// startRelays starts count relays with the cluster's relay credential, unless flags name another.
func (c *testCluster) startRelays(count int, flags ...string) (relays []*testRelay, addresses []string) {
	for range count {
		ports := allocateAddresses(2)
		started := &testRelay{address: ports[0], httpAddress: ports[1]}
		started.process = c.run(append([]string{"relay", "--listen", ports[0], "--http", ports[1], "--credentials", c.getCredentials("relay")}, flags...)...)
		started.waitForLog("relay started")
		relays, addresses = append(relays, started), append(addresses, ports[0])
	}
	return relays, addresses
}

func (c *testCluster) connectToRelays(addresses []string, credentialsPath string) *ringkv.Client {
	c.t.Helper()
	client, err := ringkv.Connect(c.t.Context(), ringkv.Config{Relays: addresses, CredentialsFile: credentialsPath, Timeout: waitTimeout})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() }) // Tests check the writes that they depend on.
	return client
}

func watchPrefix(t *testing.T, client *ringkv.Client, prefix string) *ringkv.View {
	t.Helper()
	view, err := client.NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	require.NoError(t, view.WatchPrefix(t.Context(), prefix))
	return view
}

func waitForValue(t *testing.T, view *ringkv.View, key string, expected []byte) {
	t.Helper()
	waitUntil(t, "the view has the value of "+key, func() bool {
		item, _ := view.Get(key)
		return item.Found == (expected != nil) && bytes.Equal(item.Value, expected)
	})
}

func (r *testRelay) getMetric(t *testing.T, name string) float64 {
	t.Helper()
	return getMetric(t, r.httpAddress, "ringkv_relay_"+name)
}

func TestARelayFetchesEachRecordOnceForAllItsClients(t *testing.T) {
	t.Parallel()
	const keyCount, clientCount = 600, 4
	cluster := startCluster(t, 4, "")
	cluster.writeKeys("loader", keyCount)
	relays, addresses := cluster.startRelays(1)
	var views []*ringkv.View
	for range clientCount {
		views = append(views, watchPrefix(t, cluster.connectToRelays(addresses, ""), "data/"))
	}
	contents := cluster.readAll()
	for _, view := range views {
		items := slices.Collect(view.Scan(""))
		require.Len(t, items, keyCount)
		for _, item := range items {
			require.Equal(t, contents[item.Key], [2]string{item.Owner, string(item.Value)})
		}
	}
	require.EqualValues(t, keyCount, relays[0].getMetric(t, "received_records_total"))
	require.EqualValues(t, clientCount, relays[0].getMetric(t, "clients"))

	writer, err := cluster.connectToRelays(addresses, "").OpenWriter(t.Context(), "writer")
	require.NoError(t, err)
	incompressible := make([]byte, 3<<20)
	_, _ = rand.Read(incompressible)
	for _, value := range [][]byte{incompressible, bytes.Repeat([]byte("compressible"), 300_000), {}} {
		_, err := writer.Put(t.Context(), "data/large", value)
		require.NoError(t, err)
		for _, view := range views {
			waitForValue(t, view, "data/large", value)
		}
	}
	_, err = writer.Delete(t.Context(), "data/large")
	require.NoError(t, err)
	waitForValue(t, views[0], "data/large", nil)
}

func TestAClientSurvivesEachFaultOfItsRelayAndARingChange(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	relays, addresses := cluster.startRelays(4)
	client := cluster.connectToRelays(addresses, "")
	view, direct := watchPrefix(t, client, ""), cluster.openSetupWriter("direct")
	writer, err := client.OpenWriter(t.Context(), "relayed", ringkv.WithLease(waitTimeout))
	require.NoError(t, err)
	checkRound := func(name string) {
		for index := range 8 {
			key := fmt.Sprint("own/", index)
			version, err := writer.Put(t.Context(), key, []byte(name))
			require.NoError(t, err)
			item, _ := view.Get(key)
			require.Equal(t, name, string(item.Value))
			versiontest.RequireVersionOrCopy(t, version, item.Version, "relayed")
			_, err = direct.Put(t.Context(), "other/"+key, []byte(name))
			require.NoError(t, err)
			waitForValue(t, view, "other/"+key, []byte(name))
		}
	}
	checkRound("no fault")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		var address string
		waitUntil(t, "the client uses a relay", func() bool { address = client.Stats().Relay; return address != "" })
		relays[slices.Index(addresses, address)].sendSignal(signal)
		waitUntil(t, "the client has left "+address, func() bool { return client.Stats().Relay != address })
		checkRound(signal.String())
	}
	cluster.addNode(allocateAddresses(1)[0])
	waitUntil(t, "the new node has ranges", func() bool {
		checkRound(time.Now().String())
		status := cluster.getStatus()
		return status.IsHealthy && len(status.Ranges) > 3
	})
	checkRound("new ring")
	require.NoError(t, writer.Err())
}

func TestACutOffRelayServesItsCacheWithAGrowingLag(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	writer := cluster.openSetupWriter("writer")
	_, err := writer.Put(t.Context(), "key", []byte("before"))
	require.NoError(t, err)
	relays, addresses := cluster.startRelays(1)
	earlier := watchPrefix(t, cluster.connectToRelays(addresses, ""), "")
	for _, node := range cluster.nodes {
		require.NoError(t, node.Pause())
	}
	cutTime := time.Now()
	later := watchPrefix(t, cluster.connectToRelays(addresses, ""), "")
	waitUntil(t, "the relay reports stale ranges", func() bool { return relays[0].getMetric(t, "stale_ranges") > 0 })
	for _, view := range []*ringkv.View{earlier, later} {
		minLag := time.Since(cutTime)
		item, _ := view.Get("key")
		require.Equal(t, "before", string(item.Value))
		require.GreaterOrEqual(t, item.Lag, minLag)
	}
	waitUntil(t, "status names the cause", func() bool {
		return strings.Contains(cluster.run("status", "--relays", addresses[0]).requireSuccess(), "no node has answered for")
	})
	require.Positive(t, relays[0].getMetric(t, "unreachable_ranges"))
	cluster.run("status", "--relays", addresses[0], "--wait", "--timeout", "1s").requireFailure("relay " + addresses[0])
	for _, node := range cluster.nodes {
		node.sendSignal(syscall.SIGCONT)
	}
	_, err = writer.Put(t.Context(), "key", []byte("after"))
	require.NoError(t, err)
	waitForValue(t, later, "key", []byte("after"))
	waitUntil(t, "the view is current", func() bool { return earlier.Lag() < time.Second })
	require.Regexp(t, `(?s)"healthy": ?true.*"clients": ?2`, cluster.run("status", "--relays", addresses[0], "--wait", "--json").requireSuccess())
	require.Contains(t, cluster.run("status", "--relays", allocateAddresses(1)[0]).requireSuccess(), "refused")
	waitUntil(t, "clients lists the relay", func() bool { return strings.Contains(cluster.run("clients").requireSuccess(), " relay@") })
}

func TestALeaseThroughARelayLastsUntilTheRelayIsGone(t *testing.T) {
	t.Parallel()
	const lease = 2 * time.Second
	cluster := startCluster(t, 3, "")
	relays, addresses := cluster.startRelays(1)
	writer, err := cluster.connectToRelays(addresses, "").OpenWriter(t.Context(), "zone", ringkv.WithLease(lease))
	require.NoError(t, err)
	for startTime := time.Now(); time.Since(startTime) < 2*lease; time.Sleep(lease / 20) {
		_, err = writer.Put(t.Context(), "presence", []byte("here"), ringkv.Ephemeral())
		require.NoError(t, err)
	}
	view := watchPrefix(t, cluster.connect(), "")
	waitForValue(t, view, "presence", []byte("here"))
	relays[0].kill()
	waitForValue(t, view, "presence", nil)
}

// sendOpenThroughRelay returns the status of a request to open the writer "zone-3", with the credential of role.
func (c *testCluster) sendOpenThroughRelay(addresses []string, role string) wire.Status {
	credentials, err := security.Load(c.getCredentials(role), nil)
	require.NoError(c.t, err)
	loop, statuses := transport.NewLoop(), make(chan wire.Status, 1)
	defer loop.Close()
	var selector *relays.Selector
	sendOpen := func() {
		selector.Dial(c.addresses[0], &eventloop.HandlerFuncs{OnClose: func(error) {}, OnMessage: func(message wire.Message) {
			if reply, isReply := message.(*wire.OpenWriterReply); isReply && len(statuses) == 0 {
				statuses <- reply.Status
			}
		}}).Send(&wire.OpenWriter{RequestID: 1, Name: "zone-3", OpenID: 1})
	}
	loop.Call(func() {
		selector = relays.New(relays.Config{
			Loop: loop, Network: transport.NewNetwork(loop, transport.Config{ClientTLS: credentials.GetRelayClientTLS()}), Addresses: addresses,
			NewProbe: func() *wire.RelayProbe { return &wire.RelayProbe{} }, OnActivate: sendOpen,
		})
	})
	waitUntil(c.t, "the open has a reply", func() bool { return len(statuses) > 0 })
	return <-statuses
}

func TestTheCredentialsOfAClientAndOfItsRelayBothApply(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "credentials")
	startProcess(t, nil, "credentials", "generate", directory).requireSuccess()
	cluster := startCluster(t, 3, directory)
	issue := func(role string, prefixes ...string) string {
		path := filepath.Join(t.TempDir(), role+".pem")
		arguments := []string{"credentials", "issue", "--authority", cluster.getCredentials("authority"), "--role", role, "--name", role, "--writer", "zone-*", path}
		for _, prefix := range prefixes {
			arguments = append(arguments, "--prefix", prefix)
		}
		startProcess(t, nil, arguments...).requireSuccess()
		return path
	}
	_, addresses := cluster.startRelays(1, "--credentials", issue("relay", "both/", "relay/"))
	client := cluster.connectToRelays(addresses, issue("writer", "both/", "client/"))
	writer, err := client.OpenWriter(t.Context(), "zone-1")
	require.NoError(t, err)
	_, err = writer.Put(t.Context(), "both/key", []byte("value"))
	require.NoError(t, err)
	_, err = writer.Put(t.Context(), "client/key", nil)
	require.ErrorIs(t, err, ringkv.ErrDenied)

	reader := cluster.connectToRelays(addresses, cluster.getCredentials("read-only"))
	waitForValue(t, watchPrefix(t, reader, ""), "both/key", []byte("value"))
	_, err = reader.OpenWriter(t.Context(), "zone-2")
	require.ErrorIs(t, err, ringkv.ErrDenied)
	_, err = cluster.connectToRelays(addresses, cluster.getCredentials("operator")).OpenWriter(t.Context(), "market")
	require.ErrorIs(t, err, ringkv.ErrDenied)
	// A client checks its own credential first, so only a bare request shows that the relay checks it too.
	require.Equal(t, wire.StatusDenied, cluster.sendOpenThroughRelay(addresses, "read-only"))
	require.NotEqual(t, wire.StatusDenied, cluster.sendOpenThroughRelay(addresses, "writer"))
	require.Contains(t, cluster.run("status", "--relays", addresses[0], "--wait", "--credentials", cluster.getCredentials("read-only")).requireSuccess(), "healthy")

	for _, config := range []ringkv.Config{{Addresses: addresses}, {Relays: cluster.addresses}} {
		config.CredentialsFile = cluster.getCredentials("writer")
		_, err = ringkv.Connect(t.Context(), config)
		require.ErrorIs(t, err, ringkv.ErrDenied)
		require.ErrorContains(t, err, `"relay"`)
	}
	cluster.run("relay", "--listen", allocateAddresses(1)[0], "--credentials", cluster.getCredentials("node")).requireFailure(`expected one of ["relay"]`)
	cluster.run("status", "--credentials", cluster.getCredentials("relay")).requireSuccess()
	cluster.run("verify", "--credentials", cluster.getCredentials("relay")).requireFailure("may not run operator commands")
}

func TestARelayRefusesWrongUse(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	_, addresses := cluster.startRelays(1)
	clusterID := cluster.connectToRelays(addresses, "").ClusterID()
	_, err := ringkv.Connect(t.Context(), ringkv.Config{Relays: addresses, ClusterID: clusterID + 1})
	require.ErrorIs(t, err, ringkv.ErrWrongCluster)
	_, err = ringkv.Connect(t.Context(), ringkv.Config{Relays: addresses, Addresses: cluster.addresses})
	require.ErrorContains(t, err, "both set")
	cluster.run("status", "--cluster", addresses[0]).requireFailure("the address is a relay's")
	cluster.run("agent", "--relays", addresses[0], "--cluster", cluster.addresses[0]).requireFailure("[cluster relays]")
	cluster.run("relay", "--listen", "0.0.0.0:1").requireFailure("is not a loopback address")

	orphans, _ := cluster.startRelays(1, "--cluster", allocateAddresses(1)[0])
	waitUntil(t, "the relay says why it is not ready", func() bool {
		code, body := fetchURL(t, http.DefaultClient, "http://"+orphans[0].httpAddress+"/ready")
		return code == http.StatusServiceUnavailable && strings.Contains(body, "no ring yet") && strings.Contains(body, "refused")
	})
}

func TestDevGivesItsAgentItsRelays(t *testing.T) {
	t.Parallel()
	addresses := allocateAddresses(11)
	_, basePort, err := net.SplitHostPort(addresses[0])
	require.NoError(t, err)
	cluster, relays := &testCluster{t: t, addresses: addresses[:1]}, strings.Join(addresses[7:9], ",")
	running := cluster.run("dev", "--nodes", "3", "--relays", "2", "--base-port", basePort)
	running.waitForOutput("relays " + relays)
	agent := redis.NewClient(&redis.Options{Addr: addresses[3]})
	require.NoError(t, agent.Set(t.Context(), "key", "value", 0).Err())
	require.Equal(t, "value", agent.Get(t.Context(), "key").Val())
	require.NoError(t, agent.Close())
	require.Regexp(t, ` via .* dev-agent`, cluster.run("clients").requireSuccess())
	// The check for a live writer goes through the relays too.
	cluster.run("agent", "--relays", relays, "--listen", allocateAddresses(1)[0], "--writer", devWriterName, "--state-dir", t.TempDir()).requireFailure("--take-over fences that process")
	running.sendSignal(syscall.SIGINT)
	running.requireSuccess()
}

func TestConditionalWritesMessagesAndScansPassThroughARelay(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "credentials")
	startProcess(t, nil, "credentials", "generate", directory).requireSuccess()
	cluster := startCluster(t, 3, directory)
	_, addresses := cluster.startRelays(1)
	shop, zone := cluster.connectToRelays(addresses, cluster.getCredentials("writer")), cluster.connectToRelays(addresses, cluster.getCredentials("writer"))
	version, err := shop.Create(t.Context(), "stock/sword", []byte("2"))
	require.NoError(t, err)
	versiontest.RequireSwap(t, version, func(expected ringkv.Version) (ringkv.Version, error) {
		return zone.CompareAndSwap(t.Context(), "stock/sword", expected, []byte("1"))
	})
	var values []string
	for item, err := range zone.Scan(t.Context(), "stock/") {
		require.NoError(t, err)
		values = append(values, string(item.Value))
	}
	require.Equal(t, []string{"1"}, values)

	writer, err := zone.OpenWriter(t.Context(), "zone")
	require.NoError(t, err)
	_, err = writer.Put(t.Context(), "player/{bob}", []byte("state"))
	require.NoError(t, err)
	require.NoError(t, writer.Subscribe(t.Context(), "player/{bob}"))
	require.NoError(t, shop.Send(t.Context(), "player/{bob}", "order-1", []byte("gift")))
	var messages []ringkv.Message
	waitUntil(t, "the owner has the message", func() bool { messages = writer.TakeMessages(); return len(messages) > 0 })
	require.Equal(t, "gift", string(messages[0].Body))
}
