package ringkv_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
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

// editedPlayer is the keys of one tag, whose values a commit edits.
type editedPlayer struct {
	keys   []string
	values [][]byte
}

func newEditedPlayer(keyCount, valueBytes int) *editedPlayer {
	p, random := &editedPlayer{}, rand.NewChaCha8([32]byte{})
	for index := range keyCount {
		p.keys, p.values = append(p.keys, fmt.Sprint("{player}", index)), append(p.values, make([]byte, valueBytes))
		_, _ = random.Read(p.values[index])
	}
	return p
}

// commitEdits changes editBytes of each value, from offset on.
func (p *editedPlayer) commitEdits(t *testing.T, writer *ringkv.Writer, offset, editBytes int) {
	var batch ringkv.Batch
	for index, value := range p.values {
		_, _ = rand.NewChaCha8([32]byte{1, byte(index), byte(offset)}).Read(value[offset:][:editBytes])
		batch.Put(p.keys[index], value)
	}
	require.NoError(t, writer.Commit(newSetupContext(t), &batch))
}

func (p *editedPlayer) requireValues(t *testing.T, items []ringkv.Item, err error) {
	require.NoError(t, err)
	require.True(t, p.hasValues(items))
}

func (p *editedPlayer) hasValues(items []ringkv.Item) bool {
	return slices.EqualFunc(items, p.values, func(item ringkv.Item, value []byte) bool { return bytes.Equal(item.Value, value) })
}

func TestCommitsAndLaterPutsOfTheirKeysTravelAsDeltas(t *testing.T) {
	for name, test := range map[string]struct{ keyCount, valueBytes, editBytes, maxSentPercent int }{
		"small edits": {keyCount: 3, valueBytes: 30_000, editBytes: 10, maxSentPercent: 25},
		// The deltas together are staged.
		"large edits": {keyCount: 4, valueBytes: 500_000, editBytes: 50_000, maxSentPercent: 50},
		// The anchors and deltas together exceed the limit, and the values do not.
		"at the limit": {keyCount: 4, valueBytes: ringkv.MaxBatchBytes/4 - 100, editBytes: 1000, maxSentPercent: 200},
	} {
		t.Run(name, func(t *testing.T) {
			const roundCount = 10
			ctx, p := newSetupContext(t), newEditedPlayer(test.keyCount, test.valueBytes)
			config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
			owner, writer := startWriter(t, config, "zone-1")
			reader, successor := startWriter(t, config, "zone-2")
			view, err := reader.NewView(ringkv.ViewConfig{})
			require.NoError(t, err)
			require.NoError(t, view.Watch(ctx, p.keys...))
			for round := range roundCount {
				p.commitEdits(t, writer, round, test.editBytes)
				p.values[0][test.valueBytes-1-round]++
				requirePut(t, writer, p.keys[0], string(p.values[0]))
				require.Eventually(t, func() bool { return p.hasValues(view.AppendItems(nil, p.keys...)) }, time.Minute, time.Millisecond)
			}
			// A slow machine hedges some of the two writes of each round, which sends them again.
			stats := owner.Stats()
			unhedgedBytes := stats.SentValueBytes * 2 * roundCount / (2*roundCount + stats.Hedges)
			require.Less(t, unhedgedBytes, uint64(roundCount*(test.keyCount+1)*test.valueBytes/100*test.maxSentPercent))
			items, err := reader.GetMany(ctx, p.keys...)
			p.requireValues(t, items, err)
			items, err = successor.AcquireGroup(ctx, p.keys, ringkv.Force())
			p.requireValues(t, items, err)
		})
	}
}
