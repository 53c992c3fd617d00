package writer_test

import (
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

func (c *scriptedCluster) publishRecovery() {
	c.publishRing(func(changed *ring.Ring) { changed.Incarnation++ })
}

// rememberEnd makes the nodes report that generation of key has ended with an expiry, or else with a delete.
func (c *scriptedCluster) rememberEnd(key string, generation uint64, isExpiry bool) {
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		query, isQuery := message.(*wire.ReadExpiries)
		if !isQuery {
			return false
		}
		reply := &wire.ReadExpiriesReply{RequestID: query.RequestID}
		for _, queried := range query.Keys {
			switch {
			case queried != wire.KeyGeneration{Key: key, Generation: generation}:
			case isExpiry:
				reply.Expired = append(reply.Expired, queried)
			default:
				reply.Deleted = append(reply.Deleted, queried)
			}
		}
		connection.Send(reply)
		return true
	}
}

func newTimedPut(timer writer.Timer) *writer.Operation {
	return &writer.Operation{Kind: writer.KindPut, Key: "k", Value: []byte("a"), Timer: timer}
}

func TestSoldKeyIsRefusedAfterARecoveryRestoredItsRelease(t *testing.T) {
	for _, releaser := range []string{"zone", "other"} {
		for _, reopening := range []string{"none", "before the recovery", "after the recovery"} {
			t.Run(releaser+"/"+reopening, func(t *testing.T) {
				c, w := startWriter(t)
				if releaser == "zone" {
					require.NoError(t, c.run(w, "release k a").Err)
				} else {
					c.overwrite("k", "a", record.Writer{})
				}
				surviving := *c.getRegister("k")
				require.NoError(t, c.run(w, "acquire k").Err)
				lostGeneration := c.getRegister("k").promise
				if reopening != "none" {
					w.Close()
				}
				if reopening == "before the recovery" {
					w = c.openWriter("zone", writer.Options{})
				}
				*c.getRegister("k") = surviving
				if c.publishRecovery(); reopening == "after the recovery" {
					w = c.openWriter("zone", writer.Options{})
				}
				// The buyer is granted the lost generation.
				c.deleteAndPurge("k")
				for _, isExpiry := range []bool{false, true} {
					c.rememberEnd("k", lostGeneration, isExpiry)
					requireOnly(t, c.run(w, "put k b").Err, writer.ErrNotOwner)
				}
			})
		}
	}
}

func TestSoldKeyIsRefusedAfterARecoveryLostTheExpiryOfItsRelease(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.runOperation(w, &writer.Operation{Kind: writer.KindRelease, Key: "k", Value: []byte("a"), Timer: writer.Timer{TTL: time.Hour}}).Err)
	surviving := *c.getRegister("k")
	*c.getRegister("k") = register{promise: 2, floor: 2}
	require.NoError(t, c.run(w, "put k b").Err)
	*c.getRegister("k") = surviving
	c.publishRecovery()
	c.deleteAndPurge("k")
	requireOnly(t, c.run(w, "put k c").Err, writer.ErrNotOwner)
}

func TestKeyThatARecoveryLostIsWritableIfItsWriterTransferredNoKey(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.runOperation(w, newTimedPut(writer.Timer{TTL: time.Hour})).Err)
	for _, operation := range []string{"put k a", "acquire k", "acquire absent", "delete absent"} {
		require.NoError(t, c.run(w, operation).Err)
	}
	// Deletes of other keys have raised the slot's floor.
	*c.getRegister("k") = register{promise: 500, floor: 500}
	c.publishRecovery()
	require.NoError(t, c.run(w, "put k b").Err)
}

// putAfterRepeatedGeneration returns the error of a put whose writer's value with a TTL was lost, and whose generation a buyer has ended.
func putAfterRepeatedGeneration(t *testing.T, isExpiry bool) error {
	c, w := startWriter(t)
	c.overwrite("k", "a", record.Writer{})
	surviving := *c.getRegister("k")
	require.NoError(t, c.run(w, "acquire k").Err)
	require.NoError(t, c.runOperation(w, newTimedPut(writer.Timer{TTL: time.Hour})).Err)
	c.rememberEnd("k", c.getRegister("k").promise, isExpiry)
	*c.getRegister("k") = surviving
	c.publishRecovery()
	c.deleteAndPurge("k")
	return c.run(w, "put k b").Err
}

func TestBuyersDeleteInALostGenerationEndsNoClaim(t *testing.T) {
	requireOnly(t, putAfterRepeatedGeneration(t, false), writer.ErrNotOwner)
}

func TestBuyersExpiryInALostGenerationEndsNoClaim(t *testing.T) {
	err := putAfterRepeatedGeneration(t, true)
	knownissue.Expect(t, "the put created the key", func(t require.TestingT) { require.Error(t, err, "the put created the key") })
}

func TestKeyThatExpiresAfterARecoveryIsWritable(t *testing.T) {
	for _, timer := range []writer.Timer{{TTL: time.Hour}, {IsEphemeral: true}} {
		c := newScriptedCluster(t, writer.Config{})
		w := c.openWriter("zone", writer.Options{Lease: time.Hour})
		require.NoError(t, c.run(w, "release other a").Err)
		require.NoError(t, c.runOperation(w, newTimedPut(timer)).Err)
		c.publishRecovery()
		w.Close()
		c.rememberEnd("k", 1, true)
		*c.getRegister("k") = register{promise: 3, floor: 3}
		require.NoError(t, c.run(c.openWriter("zone", writer.Options{}), "put k b").Err)
	}
}

func TestRecoveryKeepsOnlyExistingClaimsOfIncompleteWrites(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put sold a").Err)
	surviving := *c.getRegister("sold")
	for range 3 {
		require.NoError(t, c.run(w, "acquire sold").Err)
	}
	*c.getRegister("sold") = surviving
	c.deleteAndPurge("sold")
	*c.getRegister("new") = *c.getRegister("sold")
	c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		_, isPrepare := message.(*wire.Prepare)
		return isPrepare
	}
	soldPut, newPut := c.submit(w, "put sold b"), c.submit(w, "put new b")
	c.publishRecovery()
	c.intercept = nil
	c.waitFor(soldPut, newPut)
	requireOnly(t, soldPut.Err, writer.ErrNotOwner)
	require.NoError(t, newPut.Err)
}

func TestClaimsOutlastTheControllersLossOfTheirEpoch(t *testing.T) {
	for _, survivingEpoch := range []uint64{0, 1} {
		for _, isReplyLost := range []bool{false, true} {
			c, _ := startWriter(t)
			c.startClient("restarted", writer.Config{})
			w := c.openWriter("zone", writer.Options{})
			require.NoError(t, c.run(w, "put k a").Err)
			w.Close()
			c.deleteAndPurge("k")
			c.issuedEpochs["zone"] = survivingEpoch
			if c.publishRecovery(); isReplyLost {
				c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
					open, isOpen := message.(*wire.OpenWriter)
					if isOpen = isOpen && open.Guard.SeenEpoch == survivingEpoch; isOpen {
						c.lastEpoch++
						c.issuedEpochs["zone"], c.intercept = c.lastEpoch, nil
					}
					return isOpen
				}
				cancel := c.dispatcher.OpenWriter("zone", writer.Options{}, func(_ *writer.Writer, err error) { require.Error(t, err) })
				c.runUntil(func() bool { return c.intercept == nil })
				cancel(session.ErrUnavailable)
			}
			requireOnly(t, c.run(c.openWriter("zone", writer.Options{}), "put k b").Err, writer.ErrNotOwner)
		}
	}
}
