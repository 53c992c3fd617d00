package writer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestReopenedWriterDoesNotCreateAKeyThatItsPredecessorLost(t *testing.T) {
	c, predecessor := startWriter(t)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	c.deleteAndPurge("k")
	c.startClient("restarted", writer.Config{})
	err := c.run(c.openWriter("zone", writer.Options{}), "put k b").Err
	knownissue.Expect(t, "the put created the key", func(t require.TestingT) {
		require.Error(t, err, "the put created the key")
	})
}

// The scripted nodes remember no expiry, as after a restart.
func TestExpiredKeyIsWritableAfterItsVoterRestarted(t *testing.T) {
	c, w := startWriter(t)
	put := &writer.Operation{Kind: writer.KindPut, Key: "k", Value: []byte("a"), Timer: writer.Timer{TTL: time.Second}}
	require.NoError(t, c.runOperation(w, put).Err)
	// The value has expired, and the purge of another key's forced acquisition has raised the slot's floor.
	const floor = record.DisplacementGap + 6
	*c.getRegister("k") = register{promise: floor, floor: floor}
	err := c.run(w, "put k b").Err
	require.NoError(t, c.run(w, "acquire k").Err)
	require.NoError(t, c.run(w, "put k b").Err)
	knownissue.Expect(t, "to create it again, acquire it first", func(t require.TestingT) { require.NoError(t, err) })
}

func TestKeyIsWritableAfterItsDeleteOfUnknownOutcomeWasPurged(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	// The delete is saved, and the purge of another key's forced acquisition raises the slot's floor before the retry.
	const floor = record.DisplacementGap + 6
	c.loseNextReply(true, func() { *c.getRegister("k") = register{promise: floor, floor: floor} })
	requireOnly(t, c.run(w, "delete k").Err, writer.ErrOutcomeUnknown)
	err := c.run(w, "put k b").Err
	require.NoError(t, c.run(w, "acquire k").Err)
	require.NoError(t, c.run(w, "put k b").Err)
	knownissue.Expect(t, "to create it again, acquire it first", func(t require.TestingT) { require.NoError(t, err) })
}

func TestRepeatedReleaseWithATTLDoesNotCreateADeletedKey(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	newRelease := func() *writer.Operation {
		return &writer.Operation{Kind: writer.KindRelease, Key: "k", Value: []byte("final"), Timer: writer.Timer{TTL: time.Hour}}
	}
	c.loseNextReply(true, func() { c.deleteAndPurge("k") })
	requireOnly(t, c.runOperation(w, newRelease()).Err, writer.ErrOutcomeUnknown)
	requireOnly(t, c.runOperation(w, newRelease()).Err, writer.ErrNotOwner)
	require.Empty(t, c.getValue("k"))
}

func TestResumptionIsNotRefusedForAReleaseThatIsOnlyPending(t *testing.T) {
	c, predecessor := startWriter(t)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	successor := c.openWriter("zone", writer.Options{})
	// One voter holds the release, and dies before a phase 1 that would save it.
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		prepare, isPrepare := message.(*wire.Prepare)
		if !isPrepare || prepare.NeedsSaved {
			return false
		}
		reply := node.applyPrepare(prepare)
		reply.Newest.Owner = record.Writer{}
		reply.Newest.Version.Counter++
		connection.Send(reply)
		return true
	}
	resumed := c.run(successor, "resume k")
	require.NoError(t, resumed.Err)
	require.Equal(t, "a", string(resumed.Acquired.Value))
}

func TestSnapshotPassesOnlyValidClaims(t *testing.T) {
	for name, test := range map[string]struct {
		isEphemeral   bool
		change        func(*writer.ClaimSnapshot)
		expectedError error
	}{
		"direct successor": {false, func(*writer.ClaimSnapshot) {}, writer.ErrNotOwner},
		"ephemeral value":  {true, func(*writer.ClaimSnapshot) {}, writer.ErrNotOwner},
		"other epoch":      {false, func(snapshot *writer.ClaimSnapshot) { snapshot.Epoch-- }, nil},
		"lost epoch":       {false, func(snapshot *writer.ClaimSnapshot) { snapshot.Epoch++ }, writer.ErrNotOwner},
	} {
		t.Run(name, func(t *testing.T) {
			c, successor := newScriptedCluster(t, writer.Config{}), writer.Options{IsConditional: true}
			predecessor := c.openWriter("zone", writer.Options{Lease: time.Hour, OnClose: func(snapshot *writer.ClaimSnapshot) { successor.InheritedClaims = snapshot }})
			put := &writer.Operation{Kind: writer.KindPut, Key: "k", Value: []byte("a"), Timer: writer.Timer{IsEphemeral: test.isEphemeral}}
			require.NoError(t, c.runOperation(predecessor, put).Err)
			predecessor.Close()
			c.deleteAndPurge("k")
			c.startClient("restarted", writer.Config{})
			test.change(successor.InheritedClaims)
			successor.ExpectedEpoch = predecessor.GetIdentity().Epoch
			require.ErrorIs(t, c.run(c.openWriter("zone", successor), "put k b").Err, test.expectedError)
		})
	}
}

func TestSoldKeyIsNotCreatedAgainAfterARecovery(t *testing.T) {
	for _, shouldReopen := range []bool{false, true} {
		c := newScriptedCluster(t, writer.Config{})
		w := c.openWriter("zone", writer.Options{MaxCachedKeys: 2})
		for _, key := range []string{"evicted-sold", "evicted-lost", "sold", "lost"} {
			require.NoError(t, c.run(w, "put "+key+" a").Err)
		}
		c.deleteAndPurge("evicted-sold")
		c.deleteAndPurge("sold")
		*c.getRegister("evicted-lost"), *c.getRegister("lost") = register{}, register{}
		if shouldReopen {
			w.Close()
		}
		c.publishRing(func(changed *ring.Ring) { changed.Incarnation++ })
		if shouldReopen {
			w = c.openWriter("zone", writer.Options{})
		}
		for _, prefix := range []string{"", "evicted-"} {
			requireOnly(t, c.run(w, "put "+prefix+"sold b").Err, writer.ErrNotOwner)
			require.NoError(t, c.run(w, "put "+prefix+"lost b").Err)
		}
	}
}

func TestKeyIsWritableWhicheverOfItsUnknownDeletesWasSaved(t *testing.T) {
	const deleteCount, floor = 3, record.DisplacementGap + 9
	for savedIndex := range deleteCount {
		c, w := startWriter(t)
		require.NoError(t, c.run(w, "put k a").Err)
		var saved wire.KeyGeneration
		for index := range deleteCount {
			isSent := false
			c.intercept = func(node *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
				write, isWrite := message.(*wire.Write)
				if isSent = isSent || isWrite; isWrite && index == savedIndex {
					require.Equal(t, wire.StatusOK, node.applyWrite(write))
					saved = wire.KeyGeneration{Key: "k", Generation: write.Record.Version.Generation}
				}
				return isWrite
			}
			started := c.submit(w, "delete k")
			c.runUntil(func() bool { return isSent })
			w.Cancel(&started.operation, session.ErrUnavailable)
			require.ErrorIs(t, started.Err, writer.ErrOutcomeUnknown)
		}
		// The tombstone is purged, and so is a sold key of its slot.
		*c.getRegister("k") = register{promise: floor, floor: floor}
		c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
			query, isQuery := message.(*wire.ReadExpiries)
			if isQuery && slices.Contains(query.Keys, saved) {
				connection.Send(&wire.ReadExpiriesReply{RequestID: query.RequestID, Deleted: []wire.KeyGeneration{saved}})
			}
			return isQuery
		}
		require.NoError(t, c.run(w, "put k b").Err, "delete %d was saved", savedIndex)
		c.deleteAndPurge("k")
		requireOnly(t, c.run(c.openWriter("zone", writer.Options{}), "put k c").Err, writer.ErrNotOwner)
	}
}

func TestSoldKeyIsRefusedAfterARecoveryLostItsGeneration(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	surviving := *c.getRegister("k")
	for range 3 {
		require.NoError(t, c.run(w, "acquire k").Err)
	}
	require.Greater(t, c.getRegister("k").newest.Version.Generation, surviving.newest.Version.Generation)
	*c.getRegister("k") = surviving
	c.publishRing(func(changed *ring.Ring) { changed.Incarnation++ })
	c.deleteAndPurge("k")
	err := c.run(w, "put k b").Err
	requireOnly(t, err, writer.ErrNotOwner)
}

func TestReopenedWriterRefusesASoldKeyAfterTheControllerWasLost(t *testing.T) {
	c, predecessor := startWriter(t)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	predecessor.Close()
	clear(c.issuedEpochs)
	c.publishRing(func(changed *ring.Ring) { changed.Incarnation++ })
	c.deleteAndPurge("k")
	err := c.run(c.openWriter("zone", writer.Options{}), "put k b").Err
	requireOnly(t, err, writer.ErrNotOwner)
}

func TestKeyThatARecoveryLostIsWritableAfterASaleInItsSlot(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	// The recovery loses the key, and the purge of another key's forced acquisition raises the slot's floor.
	const floor = record.DisplacementGap + 6
	*c.getRegister("k") = register{promise: floor, floor: floor}
	c.publishRing(func(changed *ring.Ring) { changed.Incarnation++ })
	err := c.run(w, "put k b").Err
	require.NoError(t, c.run(w, "acquire k").Err)
	require.NoError(t, c.run(w, "put k b").Err)
	knownissue.Expect(t, "to create it again, acquire it first", func(t require.TestingT) { require.NoError(t, err) })
}

// cancelDelete submits a delete of "k", which is saved if isSaved, cancels it before any reply, and returns its generation.
func (c *scriptedCluster) cancelDelete(w *writer.Writer, isSaved bool) (generation uint64) {
	c.intercept = func(node *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if isWrite {
			if generation = write.Record.Version.Generation; isSaved {
				require.Equal(c.t, wire.StatusOK, node.applyWrite(write))
			}
		}
		return isWrite
	}
	started := c.submit(w, "delete k")
	c.runUntil(func() bool { return generation != 0 })
	w.Cancel(&started.operation, session.ErrUnavailable)
	require.ErrorIs(c.t, started.Err, writer.ErrOutcomeUnknown)
	c.intercept = nil
	return generation
}

func TestEarlierUnknownDeleteEndsNoClaimOnAValueWithATTL(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	c.cancelDelete(w, false)
	c.rememberEnd("k", c.cancelDelete(w, true), false)
	require.NoError(t, c.runOperation(w, newTimedPut(writer.Timer{TTL: time.Hour})).Err)
	c.deleteAndPurge("k")
	requireOnly(t, c.run(w, "put k b").Err, writer.ErrNotOwner)
}

func TestSuccessorQueriesEveryUnknownDeleteOfItsPredecessor(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	c.cancelDelete(w, false)
	c.rememberEnd("k", c.cancelDelete(w, true), false)
	w.Close()
	const floor = record.DisplacementGap + 9
	*c.getRegister("k") = register{promise: floor, floor: floor}
	require.NoError(t, c.run(c.openWriter("zone", writer.Options{}), "put k b").Err)
}
