package view

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	editedKeyCount, inventoryBytes = 400, 10_000
	// As whole values, the edits take ten times the link's rate.
	editInterval, linkBytesPerSecond = time.Millisecond, 1_000_000
)

// startEdits returns a client on a slow link, and a function that edits the keys under "edited/" in turn for a duration.
func startEdits(t *testing.T) (c *testClient, keys []string, editFor func(time.Duration)) {
	c, value := startDefaultClient(t, feed.Config{CreditBytes: 256 << 10}), newRandomValue(inventoryBytes)
	c.Repartition(1, 0)
	keys, editCount := c.putKeys("edited/", editedKeyCount, bytes.Clone(value)), 0
	c.World.RunFor(time.Second)
	c.process.Hardware.LinkBytesPerSecond = linkBytesPerSecond
	return c, keys, func(duration time.Duration) {
		for range duration / editInterval {
			editCount++
			c.PutDelta(keys[editCount%len(keys)], fmt.Append(bytes.Clone(value), editCount))
			c.World.RunFor(editInterval)
		}
	}
}

func TestFirstLoadUnderEditsTakesAboutItsTransferTime(t *testing.T) {
	for _, watchesPrefix := range []bool{true, false} {
		c, keys, editFor := startEdits(t)
		v, isLoaded := c.reader.NewView(Options{}), false
		onLoad := func(err error) { isLoaded = err == nil }
		if watchesPrefix {
			v.WatchPrefix("edited/", onLoad)
		} else {
			v.Watch(keys, onLoad)
		}
		editFor(3 * time.Second * editedKeyCount * inventoryBytes / linkBytesPerSecond / 2)
		require.True(t, isLoaded, "watchesPrefix %t", watchesPrefix)
		require.Less(t, v.GetLag(), time.Second)
	}
}

func TestViewCatchesUpUnderEditsWithoutLoadingItsAnchorsAgain(t *testing.T) {
	for _, watchesPrefix := range []bool{true, false} {
		c, keys, editFor := startEdits(t)
		v := c.reader.NewView(Options{})
		if watchesPrefix {
			require.NoError(t, c.watchPrefix(v, "edited/"))
		} else {
			require.NoError(t, c.watchKeys(v, keys...))
		}
		editFor(time.Second)
		for _, address := range c.GetAddresses() {
			c.World.Block(clientAddress, address)
			c.World.Block(address, clientAddress)
		}
		editFor(12 * time.Second)
		c.World.Heal()
		editFor(3 * time.Second)
		require.Positive(t, c.reader.stats.Reconciles)
		require.Less(t, v.GetLag(), time.Second, "watchesPrefix %t", watchesPrefix)
	}
}

func TestDeltasWithAMissingAnchorCostOneLoad(t *testing.T) {
	c, value := startDefaultClient(t, feed.Config{}), newRandomValue(inventoryBytes)
	c.Put("key", bytes.Clone(value))
	v := c.startView("key")
	c.World.RunFor(time.Second)
	p := v.partitions[v.watermarks.FindIndex(ring.HashKey("key"))]
	value[0]++
	c.Put("key", bytes.Clone(value))
	for range 10 {
		value[1]++
		saved := recordtest.OmitAnchor(c.PutDelta("key", value))
		require.NoError(t, p.applier.applyRecords(wire.AppendFeedRecord(nil, &saved, wire.AnchorOmitted)))
	}
	require.Equal(t, []wire.KeyVersion{{Key: "key"}}, p.requests.GetLast().Keys)
	c.waitForValue(v, "key", string(value))
	c.waitUntil("the request's end", func() bool { return p.deltaLoads == nil })
}

func TestViewOfFormatVersion5GetsNoDeltaWhileItLoads(t *testing.T) {
	c, _, editFor := startEdits(t)
	c.process.FormatVersion = wire.FormatVersion5
	v := c.reader.NewView(Options{})
	v.WatchPrefix("edited/", func(error) {})
	for range 100 {
		editFor(10 * time.Millisecond)
		for _, p := range v.partitions {
			require.Empty(t, p.deltaLoads)
		}
	}
	require.Positive(t, v.GetBytes())
}
