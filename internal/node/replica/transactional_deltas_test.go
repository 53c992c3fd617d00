package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const anchorBytes = 5000

// transactionalDeltas is a cluster whose voters have saved an anchor for each of some keys of one tag. Node 1 is the origin.
type transactionalDeltas struct {
	*testCluster
	random *rand.ChaCha8
	saved  []record.Record
}

// runWithTransactionalDeltas runs steps for a plain write of a transactional key and for a commit, with and without staging.
func runWithTransactionalDeltas(t *testing.T, steps func(g *transactionalDeltas)) {
	for _, keyCount := range []int{1, 3} {
		for _, stageBytes := range []int{1, 1 << 20} {
			t.Run(fmt.Sprintf("keys=%d/stage_bytes=%d", keyCount, stageBytes), func(t *testing.T) {
				g := &transactionalDeltas{testCluster: startCluster(t, Config{StageBytes: stageBytes}), random: rand.NewChaCha8([32]byte{})}
				for index := range keyCount {
					key, value := fmt.Sprint("{player}", index), g.drawValue()
					g.saved = append(g.saved, g.buildWrite(key, g.put(1, key, value), 1, value).Record)
				}
				g.waitUntilSettled()
				steps(g)
			})
		}
	}
}

func (g *transactionalDeltas) drawValue() []byte {
	value := make([]byte, anchorBytes)
	_, _ = g.random.Read(value)
	return value
}

// buildSuccessors returns a whole record with a new value and the next counter for each key.
func (g *transactionalDeltas) buildSuccessors() (successors []record.Record) {
	for _, saved := range g.saved {
		successors = append(successors, g.buildWrite(saved.Key, saved.Version.Generation, 2, g.drawValue()).Record)
	}
	return successors
}

func editValue(anchor record.Record) []byte { return append(bytes.Clone(anchor.Value), "edit"...) }

// writeDeltas sends an edit of each of anchors, without its anchor, as the successor of previous.
func (g *transactionalDeltas) writeDeltas(anchors, previous []record.Record) wire.Status {
	records := make([]record.Record, len(anchors))
	for index, anchor := range anchors {
		records[index] = recordtest.OmitAnchor(recordtest.NewDelta(anchor, record.Version{Generation: anchor.Version.Generation, Counter: 3}, editValue(anchor)))
		records[index].Transactional, records[index].Chain = true, &record.IntentChain{Previous: previous[index].Version}
	}
	for index := 0; len(records) > 1 && index < len(records); index++ {
		next := records[(index+1)%len(records)]
		records[index].Chain.NextKey, records[index].Chain.NextVersion = next.Key, next.Version
	}
	g.lastID++
	return g.call(1, &wire.Write{RequestID: g.lastID, Writer: testWriter, Record: records[0], Members: records[1:]}).(*wire.WriteReply).Status
}

func (g *transactionalDeltas) waitUntilSettled() {
	g.waitUntil("equal voters with no pending record", func() bool {
		return !slices.ContainsFunc(g.saved, func(saved record.Record) bool {
			return slices.ContainsFunc([]ring.NodeID{1, 2, 3}, func(id ring.NodeID) bool {
				held, _ := g.nodes[id].store.Get(saved.Key)
				return len(held.Pending) > 0 || held.Saved.Version != g.getSaved(1, saved.Key).Version
			})
		})
	})
}

// requireEdits checks that every voter has saved the edit of each of anchors.
func (g *transactionalDeltas) requireEdits(anchors []record.Record) {
	g.waitUntilSettled()
	for id := ring.NodeID(1); id <= ring.ReplicaCount; id++ {
		for _, anchor := range anchors {
			read, isDone := []record.Record{{Key: anchor.Key, Header: g.getSaved(id, anchor.Key)}}, false
			g.nodes[id].store.ReadValues(read, func([]error) { isDone = true })
			g.waitUntil("the read", func() bool { return isDone })
			value, err := record.DecompressValue(read[0].Header, read[0].Value)
			require.NoError(g.t, err)
			require.True(g.t, bytes.Equal(editValue(anchor), value), "node %d, key %q", id, anchor.Key)
		}
	}
}

func TestTransactionalDeltasReachTheVotersWithoutTheirAnchors(t *testing.T) {
	runWithTransactionalDeltas(t, func(g *transactionalDeltas) {
		previousBytes := g.peerBytes
		require.Equal(g.t, wire.StatusOK, g.writeDeltas(g.saved, g.saved))
		g.requireEdits(g.saved)
		require.Less(g.t, g.peerBytes-previousBytes, anchorBytes)
	})
}

func TestOriginRefusesTransactionalDeltasIfItLacksOneAnchor(t *testing.T) {
	runWithTransactionalDeltas(t, func(g *transactionalDeltas) {
		last := len(g.saved) - 1
		anchors := append(slices.Clone(g.saved[:last]), g.buildSuccessors()[last])
		require.Equal(g.t, wire.StatusAnchorMissing, g.writeDeltas(anchors, g.saved))
		for _, saved := range g.saved {
			held, _ := g.nodes[1].store.Get(saved.Key)
			require.Equal(g.t, saved.Version, held.GetNewest().Version)
		}
	})
}

func TestOriginRefusesTransactionalDeltasWhosePredecessorsReplaceTheirAnchors(t *testing.T) {
	runWithTransactionalDeltas(t, func(g *transactionalDeltas) {
		predecessors := g.buildSuccessors()
		for _, pending := range predecessors {
			g.nodes[1].store.AppendPending(pending)
		}
		require.Equal(g.t, wire.StatusAnchorMissing, g.writeDeltas(g.saved, predecessors))
	})
}

func TestVotersThatLackTheAnchorsOfTransactionalDeltasGetThemWhole(t *testing.T) {
	runWithTransactionalDeltas(t, func(g *transactionalDeltas) {
		anchors := g.buildSuccessors()
		for _, pending := range anchors {
			g.nodes[1].store.AppendPending(pending)
		}
		require.Contains(g.t, []wire.Status{wire.StatusOK, wire.StatusUnknown}, g.writeDeltas(anchors, g.saved))
		g.requireEdits(anchors)
	})
}
