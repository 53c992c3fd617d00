package view

import (
	"bytes"
	"reflect"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
)

func TestSharedValueServesReadsAndDeltas(t *testing.T) {
	const valueBytes = 20_000
	c, value := startDefaultClient(t, feed.Config{}), newRandomValue(valueBytes)
	c.Put("key", bytes.Clone(value))
	v := c.startView("key")
	c.waitForValue(v, "key", string(value))
	sentBytes := c.GetStats().SentBytes
	var shared []byte
	for index := range 6 {
		viewBytes, previous := v.GetBytes(), shared
		expected, _ := v.Get("key")
		shared = bytes.Clone(value)
		v.ShareValue("key", unsafe.SliceData(shared))
		clear(previous)
		item, _ := v.Get("key")
		expected.Lag = item.Lag
		require.True(t, reflect.DeepEqual(expected, item), "the item has changed")
		require.Same(t, &shared[0], &item.Value[0])
		require.Equal(t, viewBytes, v.GetBytes())
		if index%3 == 2 {
			v.UnshareValue("key")
			clear(shared)
			require.Equal(t, string(value), readValue(v, "key"))
		}
		value[index*997]++
		c.PutDelta("key", value)
		c.waitForValue(v, "key", string(value))
	}
	require.Less(t, c.GetStats().SentBytes-sentBytes, uint64(valueBytes), "the view must find each anchor")
}
