package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// countChecks returns how many keys the writers read within duration, by key and by hash.
func (c *scriptedCluster) countChecks(duration time.Duration) (keyCount, hashCount int) {
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		switch read := message.(type) {
		case *wire.ReadHeaders:
			keyCount += len(read.Keys)
			connection.Send(&wire.ReadHeadersReply{RequestID: read.RequestID})
		case *wire.ReadHashedKeys:
			hashCount += len(read.Keys)
			connection.Send(&wire.ReadHashedKeysReply{RequestID: read.RequestID})
		default:
			return false
		}
		return true
	}
	c.world.RunFor(duration)
	c.intercept = nil
	return keyCount, hashCount
}

// answerChecksWithTombstone makes the nodes answer each ReadHeaders with an unowned tombstone of generation.
func (c *scriptedCluster) answerChecksWithTombstone(generation uint64) {
	tombstone := record.Header{Version: record.Version{Generation: generation, Counter: 1}, Deleted: true}
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		read, isRead := message.(*wire.ReadHeaders)
		if isRead {
			connection.Send(&wire.ReadHeadersReply{RequestID: read.RequestID, Headers: []record.Header{tombstone}})
		}
		return isRead
	}
}

func TestClosedWriterSeesTheExpiryOfItsEphemeralKey(t *testing.T) {
	for name, test := range map[string]struct {
		tombstoneGeneration     uint64
		isRecovered, isWritable bool
	}{
		"expiry": {2, false, true}, "sale": {record.DisplacementGap + 1, false, false},
		"earlier delete at a voter that is behind": {1, false, false}, "recovery": {2, true, false},
	} {
		for _, reopenDelay := range []time.Duration{6 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, "/", reopenDelay), func(t *testing.T) {
				c := newScriptedCluster(t, writer.Config{})
				w := c.openWriter("zone", writer.Options{Lease: time.Hour})
				require.NoError(t, c.runOperation(w, newTimedPut(writer.Timer{IsEphemeral: true})).Err)
				require.NoError(t, c.run(w, "put sold a").Err)
				c.deleteAndPurge("sold")
				if w.Close(); test.isRecovered {
					c.publishRecovery()
				}
				c.answerChecksWithTombstone(test.tombstoneGeneration)
				c.world.RunFor(reopenDelay)
				const floor = record.DisplacementGap + 6
				c.intercept, *c.getRegister("k") = nil, register{promise: floor, floor: floor}
				w = c.openWriter("zone", writer.Options{})
				requireOnly(t, c.run(w, "put sold b").Err, writer.ErrNotOwner)
				if err := c.run(w, "put k b").Err; test.isWritable {
					knownissue.Expect(t, "acquire it first", func(t require.TestingT) { require.NoError(t, err) })
				} else {
					requireOnly(t, err, writer.ErrNotOwner)
				}
			})
		}
	}
}

func TestInheritedCheckEndsAClaimOnlyForAnExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		tombstoneGeneration uint64
		expectedError       error
	}{
		"expiry": {2, nil}, "sale": {record.DisplacementGap + 1, writer.ErrNotOwner},
		"earlier delete at a voter that is behind": {1, writer.ErrNotOwner},
	} {
		c := newScriptedCluster(t, writer.Config{})
		w := c.openWriter("zone", writer.Options{Lease: time.Hour})
		require.NoError(t, c.runOperation(w, newTimedPut(writer.Timer{IsEphemeral: true})).Err)
		w.Close()
		w = c.openWriter("zone", writer.Options{})
		c.answerChecksWithTombstone(test.tombstoneGeneration)
		c.world.RunFor(time.Minute)
		const floor = record.DisplacementGap + 6
		c.intercept, *c.getRegister("k") = nil, register{promise: floor, floor: floor}
		require.ErrorIs(t, c.run(w, "put k b").Err, test.expectedError, name)
	}
}

// Scheduling a check for each key at the close would block the loop, which also renews the other writers' leases.
func TestClosedWriterSendsNoChecks(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{Lease: time.Hour})
	require.NoError(t, c.runOperation(w, newTimedPut(writer.Timer{IsEphemeral: true})).Err)
	w.Close()
	keyCount, hashCount := c.countChecks(time.Minute)
	require.Zero(t, keyCount+hashCount)
}

func TestEphemeralKeyIsWritableAfterItsAgentAndItsVoterRestarted(t *testing.T) {
	err := putAfterCleanRestart(t, writer.Timer{IsEphemeral: true}, func(c *scriptedCluster) {
		const floor = record.DisplacementGap + 6
		*c.getRegister("k") = register{promise: floor, floor: floor}
	})
	knownissue.Expect(t, "acquire it first", func(t require.TestingT) { require.NoError(t, err) })
}
