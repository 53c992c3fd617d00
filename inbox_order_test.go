package ringkv_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestSubscriptionsFollowTheWritesOfTheirAddress(t *testing.T) {
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	config := ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: time.Minute}
	t.Run("failed release", func(t *testing.T) { testFailedReleaseKeepsSubscription(t, config) })
	t.Run("call order", func(t *testing.T) { testSubscribeFollowsEarlierCalls(t, config) })
	t.Run("cancelled release", func(t *testing.T) { testCancelledReleaseKeepsSubscription(t, cluster, config) })
}

func testCancelledReleaseKeepsSubscription(t *testing.T, cluster *ringkvtest.Cluster, config ringkv.Config) {
	const address = "player/{outage}"
	client, zone := startWriter(t, config, "outage")
	requireSubscription(t, zone, address)
	for index := range cluster.GetAddresses() {
		require.NoError(t, cluster.StopNode(index))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := zone.Release(ctx, address, nil)
	require.Error(t, err)
	for index := range cluster.GetAddresses() {
		require.NoError(t, cluster.StartNode(index))
	}
	require.NoError(t, client.Send(t.Context(), address, "gift", nil))
	require.Equal(t, "gift", receiveMessage(t, zone).ID)
}

func testFailedReleaseKeepsSubscription(t *testing.T, config ringkv.Config) {
	const address = "player/{staying}"
	client, zone := startWriter(t, config, "staying")
	ctx := t.Context()
	require.NoError(t, client.Send(ctx, address, "gift", nil))
	requireSubscription(t, zone, address)
	receiveMessage(t, zone)
	var batch ringkv.Batch
	batch.Release(address, nil)
	batch.Delete("{staying}/absent", ringkv.IfExists())
	for _, startRelease := range []func() *ringkv.Future{
		func() *ringkv.Future { return zone.CommitAsync(&batch) },
		func() *ringkv.Future { return zone.DeleteAsync(address, ringkv.IfExists()) },
		func() *ringkv.Future {
			zone.CommitAsync(&batch)
			return zone.CommitAsync(&batch)
		},
	} {
		_, err := startRelease().Wait(ctx)
		require.ErrorIs(t, err, ringkv.ErrNotFound)
		require.Equal(t, "gift", receiveMessage(t, zone).ID)
	}

	release := zone.CommitAsync(&batch)
	zone.Unsubscribe(address)
	_, err := release.Wait(ctx)
	require.Error(t, err)
	require.NoError(t, client.Send(ctx, "player/{later}", "later", nil))
	requireSubscription(t, zone, "player/{later}")
	require.Equal(t, "later", receiveMessage(t, zone).ID)
	require.Error(t, zone.Flush(ctx))
}

func testSubscribeFollowsEarlierCalls(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "ordered")
	for index := range 20 {
		address := fmt.Sprintf("ordered/{%d}", index)
		zone.AcquireAsync(address)
		require.NoError(t, zone.Subscribe(t.Context(), address))
		zone.ReleaseAsync(address, nil)
		require.ErrorIs(t, zone.Subscribe(t.Context(), address), ringkv.ErrNotOwner)
	}
}
