package ringkv_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestPagesOfAScan(t *testing.T) {
	const keyCount, pageSize = 3000, 70
	config, ctx := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}, t.Context()
	client, writer := startWriter(t, config, "market")
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("listing/%05d", index))
		writer.PutAsync(keys[index], []byte(keys[index]))
	}
	require.NoError(t, writer.Flush(ctx))
	view, err := client.NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	require.NoError(t, view.WatchPrefix(ctx, "listing/", ringkv.Ordered()))
	_, err = writer.Delete(ctx, keys[7])
	require.NoError(t, err)
	keys[7] += "/new"
	requirePut(t, writer, keys[7], keys[7])

	scanCluster := func(options ...ringkv.ScanOption) (items []ringkv.Item) {
		for item, err := range client.Scan(ctx, "listing/", options...) {
			require.NoError(t, err)
			items = append(items, item)
		}
		return items
	}
	scanView := func(options ...ringkv.ScanOption) []ringkv.Item {
		return slices.Collect(view.Scan("listing/", options...))
	}
	for _, scan := range []func(...ringkv.ScanOption) []ringkv.Item{scanCluster, scanView} {
		var ascending, descending []string
		for cursor := ""; len(ascending) < keyCount; cursor = ascending[len(ascending)-1] {
			page := scan(ringkv.After(cursor), ringkv.Limit(pageSize))
			require.Len(t, page, min(pageSize, keyCount-len(ascending)))
			for _, item := range page {
				ascending = append(ascending, string(item.Value))
			}
		}
		require.Equal(t, keys, ascending)
		for _, item := range scan(ringkv.Reverse(), ringkv.KeysOnly(), ringkv.After(keys[2000])) {
			require.True(t, item.Found && item.Value == nil && item.Owner == "market" && !item.Version.IsZero(), "%+v", item)
			descending = append(descending, item.Key)
		}
		slices.Reverse(descending)
		require.Equal(t, keys[:2000], descending)
		require.Empty(t, scan(ringkv.Limit(0)))
	}

	receivedBytes := client.Stats().ReceivedBytes
	scanCluster(ringkv.After(keys[2900]), ringkv.Limit(10))
	require.Less(t, client.Stats().ReceivedBytes-receivedBytes, uint64(20_000), "a deep page has read the keys before it")
	view.UnwatchPrefix("listing/")
	require.Zero(t, view.GetBytes())
	for _, err = range client.Scan(ctx, "", ringkv.After(string(make([]byte, ringkv.MaxKeyBytes+1)))) {
	}
	require.ErrorIs(t, err, ringkv.ErrTooLarge)
}
