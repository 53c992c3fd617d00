package writer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestWriterInheritsTheClaimsOfItsPredecessorInTheSameClient(t *testing.T) {
	c, w := startWriter(t)
	for _, operation := range []string{"put sold a", "release moved a", "put kept a", "put deleted a", "delete deleted"} {
		require.NoError(t, c.run(w, operation).Err)
	}
	c.deleteAndPurge("sold")
	c.deleteAndPurge("moved")
	for _, shouldClose := range []bool{true, false, true} {
		if shouldClose {
			w.Close()
		}
		w = c.openWriter("zone", writer.Options{})
		requireOnly(t, c.run(w, "put sold b").Err, writer.ErrNotOwner)
	}
	requireOnly(t, c.run(w, "put moved b").Err, writer.ErrNotOwner)
	for _, operation := range []string{"put kept b", "put deleted b", "put new b", "acquire sold", "put sold b"} {
		require.NoError(t, c.run(w, operation).Err)
	}
}

func TestWriterInheritsNoClaimsAfterAnotherOpenOfItsName(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "release k a").Err)
	w.Close()
	tool := c.openWriter("zone", writer.Options{IsTool: true})
	require.NoError(t, c.run(tool, "acquire k").Err)
	require.NoError(t, c.run(tool, "delete k").Err)
	require.NoError(t, c.run(c.openWriter("zone", writer.Options{IsConditional: true, ExpectedEpoch: w.GetIdentity().Epoch}), "put k b").Err)
}

func buildSnapshot(claimCount int) *writer.ClaimSnapshot {
	snapshot := &writer.ClaimSnapshot{}
	for hash := range uint64(claimCount) {
		snapshot.Owned = append(snapshot.Owned, writer.StoredClaim{KeyHash: hash, Generation: 1, ForeignGeneration: 2})
	}
	return snapshot
}

func TestExpiryChecksDisplaceNoClaimsOfAnyName(t *testing.T) {
	for _, timer := range []writer.Timer{{IsEphemeral: true}, {TTL: time.Hour}} {
		c, names := newScriptedCluster(t, writer.Config{}), []string{"zone", "presence"}
		for nameIndex, name := range names {
			w := c.openWriter(name, writer.Options{Lease: time.Hour, InheritedClaims: buildSnapshot(100)})
			for index := range nameIndex * 5000 {
				put := newTimedPut(timer)
				put.Key = fmt.Sprint(strings.Repeat("k", 1000), index)
				require.NoError(t, c.runOperation(w, put).Err)
			}
			require.NoError(t, c.run(w, "put "+name+" a").Err)
			c.deleteAndPurge(name)
			w.Close()
		}
		w := c.openWriter("presence", writer.Options{})
		for index := range 100 {
			require.NoError(t, c.run(w, fmt.Sprintf("put item%d a", index)).Err)
		}
		w.Close()
		for _, name := range names {
			requireOnly(t, c.run(c.openWriter(name, writer.Options{}), "put "+name+" b").Err, writer.ErrNotOwner)
		}
		keyCount, hashCount := c.countChecks(6 * time.Second)
		require.Equal(t, 5000, keyCount+hashCount)
		require.InDelta(t, (4<<20)/1020, keyCount, 10)
	}
}

func TestClaimsOfClosedWritersAreBounded(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	// Each claim takes 24 bytes of the 4 MiB.
	for index, keyCount := range []int{90_000, 90_000, 180_000} {
		name := fmt.Sprint("zone", index)
		w := c.openWriter(name, writer.Options{InheritedClaims: buildSnapshot(keyCount)})
		require.NoError(t, c.run(w, "put "+name+" a").Err)
		c.deleteAndPurge(name)
		w.Close()
	}
	for index, isRetained := range []bool{false, true, false} {
		name := fmt.Sprint("zone", index)
		require.Equal(t, isRetained, c.run(c.openWriter(name, writer.Options{}), "put "+name+" b").Err != nil, name)
	}
}

func TestClaimsOutlastFailedOpens(t *testing.T) {
	for name, test := range map[string]struct{ isEpochReplyLost, shouldClose bool }{
		"no fence": {false, false}, "no fence after a close": {false, true}, "no reply": {true, false}, "no reply after a close": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, w := startWriter(t)
			require.NoError(t, c.run(w, "put sold a").Err)
			if c.deleteAndPurge("sold"); test.shouldClose {
				w.Close()
			}
			for range 2 {
				isStalled := false
				c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
					_, isDropped := message.(*wire.Fence)
					if open, isOpen := message.(*wire.OpenWriter); isOpen && test.isEpochReplyLost && open.Guard.SeenEpoch == c.lastEpoch {
						c.lastEpoch++
						c.issuedEpochs[open.Name], isDropped = c.lastEpoch, true
					}
					isStalled = isStalled || isDropped
					return isDropped
				}
				cancel := c.dispatcher.OpenWriter("zone", writer.Options{}, func(_ *writer.Writer, err error) { require.Error(t, err) })
				c.runUntil(func() bool { return isStalled })
				c.world.RunUntil(10*time.Millisecond, func() bool { return false })
				cancel(session.ErrUnavailable)
			}
			c.intercept = nil
			requireOnly(t, c.run(c.openWriter("zone", writer.Options{}), "put sold b").Err, writer.ErrNotOwner)
		})
	}
}

func TestWriterInheritsClaimsOnIncompleteWrites(t *testing.T) {
	c, w := startWriter(t)
	c.intercept = func(node *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if isWrite {
			node.applyWrite(write)
		}
		return isWrite
	}
	put := c.submit(w, "put sold a")
	c.runUntil(func() bool { return c.getValue("sold") == "a" })
	successor := c.openWriter("zone", writer.Options{})
	require.False(t, put.isDone)
	c.intercept = nil
	c.deleteAndPurge("sold")
	requireOnly(t, c.run(successor, "put sold b").Err, writer.ErrNotOwner)
}

func TestWriterInheritsClaimsOnAnIncompleteCommit(t *testing.T) {
	c, w := startWriter(t)
	c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		_, isWrite := message.(*wire.Write)
		return isWrite
	}
	keys, isDone := []string{"{a}1", "{a}2"}, false
	commit := &writer.Operation{IsAsync: true, Handler: writer.HandlerFunc(func(writer.Result) { isDone = true })}
	require.NoError(t, commit.SetMembers([]writer.Operation{{Kind: writer.KindPut, Key: keys[0]}, {Kind: writer.KindPut, Key: keys[1]}}))
	require.NoError(t, w.Reserve(commit))
	w.Submit(commit)
	c.runUntil(func() bool { return len(c.writes) > 0 })
	successor := c.openWriter("zone", writer.Options{})
	require.False(t, isDone)
	c.intercept = nil
	for _, key := range keys {
		c.overwrite(key, "a", w.GetIdentity())
		c.deleteAndPurge(key)
		requireOnly(t, c.run(successor, "put "+key+" b").Err, writer.ErrNotOwner)
	}
}

func TestClosedWritersShareOneLimitForTheKeysOfChecks(t *testing.T) {
	c, names := newScriptedCluster(t, writer.Config{}), []string{"zone0", "zone1"}
	for _, name := range names {
		w := c.openWriter(name, writer.Options{})
		for index := range 2500 {
			put := newTimedPut(writer.Timer{TTL: time.Hour})
			put.Key = fmt.Sprint(name, strings.Repeat("k", 995), index)
			require.NoError(t, c.runOperation(w, put).Err)
		}
		w.Close()
	}
	for _, name := range names {
		c.openWriter(name, writer.Options{})
	}
	keyCount, hashCount := c.countChecks(6 * time.Second)
	require.Equal(t, 5000, keyCount+hashCount)
	require.InDelta(t, (4<<20)/1020, keyCount, 10)
}
