package ringkvtest_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestClusterKeepsDataWhenNodesRestartAndJoin(t *testing.T) {
	cluster, ctx := ringkvtest.Start(t, ringkvtest.Config{}), t.Context()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	writer, err := client.OpenWriter(ctx, "zone")
	require.NoError(t, err)

	require.NoError(t, cluster.StopNode(0))
	require.ErrorContains(t, cluster.StopNode(0), "not running")
	_, err = writer.Put(ctx, "key", []byte("value"))
	require.NoError(t, err)
	require.NoError(t, cluster.StartNode(0))
	index, err := cluster.AddNode()
	require.NoError(t, err)
	require.Equal(t, 3, index)
	require.NoError(t, cluster.WaitUntilHealthy(ctx))

	require.NoError(t, cluster.StopNode(1))
	item, err := client.Get(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, "value", string(item.Value))
	require.NoError(t, client.Close())
}

func TestNewClusterRequiresThreeNodes(t *testing.T) {
	_, err := ringkvtest.NewCluster(t.Context(), ringkvtest.Config{NodeCount: 2})
	require.ErrorContains(t, err, "at least 3")
}

func TestStoppedNodeKeepsItsPortReserved(t *testing.T) {
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	require.NoError(t, cluster.StopNode(0))
	_, err := net.ListenPacket("udp", cluster.GetAddresses()[0])
	require.ErrorIs(t, err, oserror.AddressInUse)
}
