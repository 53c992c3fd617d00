package ringkv_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func addReadyRelay(t *testing.T, cluster *ringkvtest.Cluster) (address string) {
	address, err := cluster.AddRelay()
	require.NoError(t, err)
	_, err = admin.GetRelayReports(newSetupContext(t), []string{address}, 0, nil, true)
	require.NoError(t, err)
	return address
}

// channelRecorder handles a connection to a relay and its channels, and queues what the channels receive.
type channelRecorder struct {
	channels *channel.Set
	received chan wire.Message
}

func (r *channelRecorder) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if channel.IsChannel(connection) {
		r.received <- message
	} else {
		r.channels.HandleMessage(message)
	}
}

func (*channelRecorder) HandleClose(eventloop.Connection, error) {}

func TestEveryChannelOfARelayRefusesAnotherCluster(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	relay := addReadyRelay(t, cluster)
	clusterID := connectClient(t, ringkv.Config{Relays: []string{relay}}).ClusterID()
	loop, recorder := transport.NewLoop(), &channelRecorder{received: make(chan wire.Message, 16)}
	defer loop.Close()
	loop.Call(func() {
		recorder.channels = channel.NewSet(loop, transport.NewNetwork(loop, transport.Config{}).Dial(relay, recorder))
	})
	for _, address := range []string{wire.RelayAddress, cluster.GetAddresses()[0]} {
		// With this RingVersion, an answer has no ring that would show its cluster.
		hello := &wire.Hello{ClusterID: ^clusterID, RingVersion: 1 << 40}
		loop.Call(func() { recorder.channels.Open(address, wire.FormatVersion, recorder).Send(hello) })
		select {
		case answer := <-recorder.received:
			require.IsType(t, &wire.Refusal{}, answer, address)
			require.Equal(t, wire.RefusalWrongCluster, answer.(*wire.Refusal).Cause)
		case <-newSetupContext(t).Done():
			t.Fatalf("no answer from %s", address)
		}
	}
}

func TestRelayOfAReplacedClusterTakesNoNewClient(t *testing.T) {
	t.Parallel()
	replaced, current := ringkvtest.Start(t, ringkvtest.Config{}), ringkvtest.Start(t, ringkvtest.Config{})
	relays := []string{addReadyRelay(t, replaced), addReadyRelay(t, current)}
	expectedID := connectClient(t, ringkv.Config{Relays: relays[1:]}).ClusterID()
	for index := range replaced.GetAddresses() {
		require.NoError(t, replaced.StopNode(index))
	}
	testutil.ForwardConnections(t, replaced.GetAddresses()[0], current.GetAddresses()[0])
	reportsOtherCluster := func() bool {
		reports, err := admin.GetRelayReports(t.Context(), relays[:1], 0, nil, false)
		return err == nil && strings.Contains(reports[0].Problem, "another cluster")
	}
	require.Eventually(t, reportsOtherCluster, 30*time.Second, 10*time.Millisecond)
	for range 12 {
		require.Equal(t, expectedID, connectClient(t, ringkv.Config{Relays: relays, Timeout: time.Minute}).ClusterID())
	}
}
