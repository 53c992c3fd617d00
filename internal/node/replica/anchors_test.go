package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// anchorMarker starts each anchor, so that corruptValues finds it.
const anchorMarker = "the start of an anchor"

// putAnchor saves a value on which deltas can build.
func (c *testCluster) putAnchor(key string) record.Record { return c.putSizedAnchor(key, anchorBytes) }

func (c *testCluster) putSizedAnchor(key string, byteCount int) record.Record {
	value := slices.Concat([]byte(anchorMarker), bytes.Repeat([]byte(key), byteCount/len(key)))
	return c.buildWrite(key, c.put(1, key, value), 1, value).Record
}

func newEdit(anchor record.Record, counter uint64) record.Record {
	return recordtest.NewDelta(anchor, record.Version{Generation: anchor.Version.Generation, Counter: counter}, fmt.Append(bytes.Clone(anchor.Value), counter))
}

func (c *testCluster) writeRecord(origin ring.NodeID, written record.Record) wire.Status {
	c.lastID++
	return c.call(origin, &wire.Write{RequestID: c.lastID, Writer: testWriter, Record: written}).(*wire.WriteReply).Status
}

func (c *testCluster) requireIntact(id ring.NodeID, expected record.Record) {
	c.t.Helper()
	held, _ := c.nodes[id].store.Get(expected.Key)
	require.Equal(c.t, expected.Version, held.GetNewest().Version, "node %d", id)
	require.Empty(c.t, c.runScrub(id).CorruptKeys, "node %d", id)
}

func TestAcknowledgedDeltaIsIntactOnBothVoters(t *testing.T) {
	for _, corruptID := range []ring.NodeID{1, 2} {
		t.Run(fmt.Sprint("corrupt node ", corruptID), func(t *testing.T) {
			c := startCluster(t, Config{})
			edit := newEdit(c.putAnchor("key"), 2)
			c.world.RunFor(time.Second)
			c.cutPower(3)
			c.corruptValues(corruptID, []byte(anchorMarker))
			// A writer repeats the record whole.
			if c.writeRecord(1, recordtest.OmitAnchor(edit)) != wire.StatusOK {
				require.Equal(t, wire.StatusOK, c.writeRecord(1, edit))
			}
			c.cutPower(3 - corruptID)
			c.requireIntact(corruptID, edit)
		})
	}
}

func TestRepairTakesAnAnchorFromAnotherRecord(t *testing.T) {
	for name, counters := range map[string][2]uint64{"a delta from its anchor": {2, 1}, "a delta from an older one": {3, 2}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			// With a copy in memory, node 1 would send the learner the whole record, and get it back.
			c.cacheBytes = 1
			c.startNode(1, c.cutPower(1))
			c.nodes[1].replica.ConfirmDisk()
			c.world.RunFor(5 * time.Second)
			anchor := c.putAnchor("key")
			c.appendSaved("other/", 100, make([]byte, anchorBytes), 1, 2, 3)
			if counters[1] > 1 {
				require.Equal(t, wire.StatusOK, c.writeRecord(1, recordtest.OmitAnchor(newEdit(anchor, counters[1]))))
			}
			c.world.RunFor(time.Second)
			c.demoteThirdVoter()
			c.cutPower(4)
			c.world.Block(getAddress(3), getAddress(1))
			c.world.Block(getAddress(3), getAddress(2))
			edit := newEdit(anchor, counters[0])
			require.Equal(t, wire.StatusOK, c.writeRecord(1, recordtest.OmitAnchor(edit)))
			c.cutPower(2)
			c.corruptValues(1, []byte(anchorMarker))
			require.Equal(t, []string{"key"}, c.runScrub(1).CorruptKeys)
			c.world.Heal()
			c.world.RunFor(10 * time.Second)
			c.requireIntact(1, edit)
			c.requireIntact(3, edit)
		})
	}
}

func TestOriginRefusesADeltaThatDoesNotDecode(t *testing.T) {
	c := startCluster(t, Config{})
	anchor := c.putAnchor("key")
	other := anchor
	other.Value = bytes.ToUpper(anchor.Value)
	// The delta is well formed, but was computed from other bytes.
	edit := newEdit(other, 2)
	edit.Value = slices.Concat(anchor.Value, edit.GetDelta(edit.Value))
	edit.Anchor.Checksum, edit.Checksum = anchor.Checksum, record.ComputeChecksum(edit.Value)
	for _, written := range []record.Record{edit, recordtest.OmitAnchor(edit)} {
		require.Equal(t, wire.StatusInvalid, c.writeRecord(1, written))
	}
	c.requireIntact(1, anchor)
}

func TestNodeThatIsBehindGetsDeltasWithoutTheirAnchors(t *testing.T) {
	const keyCount = 40
	for name, test := range map[string]struct {
		isLearner   bool
		anchorBytes int
	}{"voter": {false, anchorBytes}, "learner": {true, anchorBytes}, "small anchors": {false, record.MinOmittedAnchorBytes - 100}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			var anchors []record.Record
			for index := range keyCount {
				anchors = append(anchors, c.putSizedAnchor(fmt.Sprint("key/", index), test.anchorBytes))
			}
			if test.isLearner {
				c.demoteThirdVoter()
				c.waitUntilCaughtUp(3, 4)
			}
			c.world.RunFor(time.Second)
			disk := c.cutPower(3)
			for _, anchor := range anchors {
				require.Equal(t, wire.StatusOK, c.writeRecord(1, recordtest.OmitAnchor(newEdit(anchor, 2))))
			}
			previousBytes := c.peerBytes
			c.startNode(3, disk)
			c.nodes[3].replica.ConfirmDisk()
			c.waitUntil("the edits at node 3", func() bool {
				return !slices.ContainsFunc(anchors, func(anchor record.Record) bool { return c.getSaved(3, anchor.Key).Version.Counter != 2 })
			})
			require.Less(t, c.peerBytes-previousBytes, keyCount*test.anchorBytes/4)
			c.requireIntact(3, newEdit(anchors[0], 2))
		})
	}
}

func TestNodeWithACorruptAnchorFetchesTheWholeRecord(t *testing.T) {
	c := startCluster(t, Config{})
	edit := newEdit(c.putAnchor("key"), 2)
	c.world.RunFor(time.Second)
	c.world.Block(getAddress(1), getAddress(3))
	require.Equal(t, wire.StatusOK, c.writeRecord(1, recordtest.OmitAnchor(edit)))
	c.corruptValues(3, []byte(anchorMarker))
	c.waitUntil("the edit at node 3", func() bool { return c.getSaved(3, "key").Version == edit.Version })
	c.cutPower(1)
	c.cutPower(2)
	c.requireIntact(3, edit)
}
