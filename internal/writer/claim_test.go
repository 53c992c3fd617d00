package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/wire"
	"github.com/helmsgate/ringkv/internal/writer"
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
		"direct successor":  {false, func(*writer.ClaimSnapshot) {}, writer.ErrNotOwner},
		"ephemeral value":   {true, func(*writer.ClaimSnapshot) {}, nil},
		"other epoch":       {false, func(snapshot *writer.ClaimSnapshot) { snapshot.Epoch++ }, nil},
		"other incarnation": {false, func(snapshot *writer.ClaimSnapshot) { snapshot.Incarnation++ }, nil},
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
