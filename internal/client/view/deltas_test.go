package view

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
)

func TestDeltasCostAViewLittleTrafficAndMemory(t *testing.T) {
	const valueBytes, editCount = 20_000, 20
	c, value := startDefaultClient(t, feed.Config{}), newRandomValue(valueBytes)
	c.Put("key", bytes.Clone(value))
	v := c.startView("key")
	c.waitForValue(v, "key", string(value))
	initialBytes, sentBytes := v.GetBytes(), c.GetStats().SentBytes
	for index := range editCount {
		value[index*997]++
		c.PutDelta("key", value)
		c.waitForValue(v, "key", string(value))
	}
	require.Less(t, c.GetStats().SentBytes-sentBytes, uint64(editCount*valueBytes/10))
	require.InDelta(t, 150, v.GetBytes()-initialBytes, 100)
	v.Unwatch([]string{"key"})
	c.waitUntil("the key has left", func() bool { return v.GetBytes() == 0 })
}

func TestLagCoversADeltaThatOvertakesTheFirstLoadOfItsAnchor(t *testing.T) {
	const delay = 300 * time.Millisecond
	c, value := startDefaultClient(t, feed.Config{LargeValueBytes: 100}), newRandomValue(1000)
	anchor := c.Put("k/1", bytes.Clone(value))
	c.World.RunFor(time.Second)
	c.values.isClosed = true
	v := c.reader.NewView(Options{})
	v.WatchPrefix("k/", func(error) {})
	c.waitUntil("the anchor is in transit", func() bool { return len(c.values.held) == 1 })
	// Watermarks keep arriving, while the view's request for the key does not.
	c.World.Block(clientAddress, c.findSourceNode("k/1").Address)
	value[0]++
	c.PutDelta("k/1", value)
	c.World.RunFor(delay)

	c.values.open()
	item, isLoaded := v.Get("k/1")
	require.True(t, isLoaded)
	require.Equal(t, anchor.Version, item.Version)
	require.GreaterOrEqual(t, item.Lag, delay)
	c.World.Heal()
	c.waitForValue(v, "k/1", string(value))
}
