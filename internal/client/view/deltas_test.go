package view

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const editedValueBytes = 400

// editValue saves a value that differs in one byte from a fixed one, usually as a delta record. Half of the keys' values can be compressed.
func (s *scenario) editValue(key string) record.Record {
	value := newRandomValue(editedValueBytes)
	if key[len(key)-1]%2 == 0 {
		clear(value[editedValueBytes*3/5:])
	}
	if value[s.random.IntN(len(value))]++; s.random.IntN(6) == 0 {
		return s.Put(key, value)
	}
	return s.PutDelta(key, value)
}

// The nodes skip records, so views often lack an anchor.
func TestRandomHistoriesWithDeltas(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+testutil.GetSeedCount(*seedCount/2); seed++ {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { runScenarioWithDeltas(t, seed, true) }) {
			return
		}
	}
}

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

func TestOutgoingStreamAppliesDeltas(t *testing.T) {
	c, value := startDefaultClient(t, feed.Config{}), newRandomValue(1000)
	c.Put("key", bytes.Clone(value))
	v := c.startView("key")
	c.World.RunFor(time.Second)
	p := v.findPartition(table.ComputeTag("key"))
	p.moveStream(0)
	for index := range 3 {
		value[index]++
		saved := recordtest.OmitAnchor(c.PutDelta("key", value))
		p.handleOutgoingUpdate(&wire.StreamUpdate{Records: wire.AppendFeedRecord(nil, &saved, wire.AnchorOmitted)})
		require.Equal(t, string(value), readValue(v, "key"))
		require.NotNil(t, p.outgoing.source)
	}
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

// The tag's keys and values take almost 4 MiB. Each record has the longest anchor and almost the longest delta that a writer gives it,
// and nearly a whole reply of other keys precedes them.
func TestReadOfATagBelowTheLimitSucceedsWhateverItsDeltas(t *testing.T) {
	const keyCount, valueBytes = 200, 20_940
	c := startDefaultClient(t, feed.Config{})
	random, keys := rand.NewChaCha8([32]byte{}), []string{"{player}0", "{player}z"}
	for index := range keyCount {
		key, anchor := fmt.Sprint("{player}item/", index), make([]byte, valueBytes*4/3)
		_, _ = random.Read(anchor)
		c.Put(key, bytes.Clone(anchor))
		_, _ = random.Read(anchor[:len(anchor)/2-100])
		require.InDelta(t, record.MaxDeltaRecordFactor*valueBytes, c.PutDelta(key, anchor[:valueBytes]).ValueLength, 200)
		keys = append(keys, key)
	}
	for index := 0; len(keys) == keyCount+2; index++ {
		if key := fmt.Sprint("other/", index); c.reader.router.FindRange(ring.HashKey(key)) == c.reader.router.FindRange(ring.HashKey(keys[0])) {
			c.Put(key, newRandomValue(1<<20-1000))
			keys = append(keys, key)
		}
	}
	var commitForever func()
	commitForever = func() {
		c.CommitAtOnce(map[string][]byte{keys[0]: []byte("gold"), keys[1]: []byte("level")})
		c.World.After(200*time.Microsecond, commitForever)
	}
	commitForever()
	items, err := c.getItems(keys...)
	require.NoError(t, err)
	require.Len(t, items[2].Value, valueBytes)
}
