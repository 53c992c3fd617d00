package ringkv_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestEditsTravelAsDeltasAndEveryReaderGetsTheValue(t *testing.T) {
	const key, putCount, valueBytes = "{player}inventory", 100, 30_000
	ctx, cluster := newSetupContext(t), ringkvtest.Start(t, ringkvtest.Config{})
	config := ringkv.Config{Addresses: cluster.GetAddresses()}
	owner, writer := startWriter(t, config, "zone-1")
	reader, successor := startWriter(t, config, "zone-2")
	view, err := reader.NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	require.NoError(t, view.Watch(ctx, key))

	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for number := range putCount {
		copy(value[number*7919%valueBytes:], fmt.Sprint(number))
		requirePut(t, writer, key, string(value))
		require.Eventually(t, func() bool {
			item, _ := view.Get(key)
			return bytes.Equal(value, item.Value)
		}, time.Minute, time.Millisecond)
	}
	require.Less(t, owner.Stats().SentValueBytes, uint64(putCount*valueBytes/4))
	require.Less(t, reader.Stats().ReceivedBytes, uint64(putCount*valueBytes/4))
	require.Less(t, view.GetBytes(), int64(valueBytes+valueBytes/4), "the anchor takes about the memory of a delta")

	for index := range cluster.GetAddresses() {
		require.NoError(t, cluster.StopNode(index))
		require.NoError(t, cluster.StartNode(index))
		require.NoError(t, cluster.WaitUntilHealthy(ctx))
	}
	read, err := owner.Get(ctx, key)
	require.NoError(t, err)
	require.Equal(t, value, read.Value)
	acquired, err := successor.Acquire(ctx, key, ringkv.Force())
	require.NoError(t, err)
	require.Equal(t, value, acquired.Value)
}
