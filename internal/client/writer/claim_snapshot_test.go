package writer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// putAfterCleanRestart saves the key "k" with timer, closes its writer, runs meanwhile, and returns the error of the next writer's put.
func putAfterCleanRestart(t *testing.T, timer writer.Timer, meanwhile func(*scriptedCluster)) error {
	c, successor := newScriptedCluster(t, writer.Config{}), writer.Options{IsConditional: true}
	predecessor := c.openWriter("zone", writer.Options{Lease: time.Hour, OnClose: func(snapshot *writer.ClaimSnapshot) { successor.InheritedClaims = snapshot }})
	require.NoError(t, c.runOperation(predecessor, &writer.Operation{Kind: writer.KindPut, Key: "k", Value: []byte("a"), Timer: timer}).Err)
	predecessor.Close()
	c.startClient("restarted", writer.Config{})
	meanwhile(c)
	successor.ExpectedEpoch = predecessor.GetIdentity().Epoch
	return c.run(c.openWriter("zone", successor), "put k b").Err
}

func TestCleanRestartRemembersEverySoldKey(t *testing.T) {
	ephemeralError := putAfterCleanRestart(t, writer.Timer{IsEphemeral: true}, func(c *scriptedCluster) { c.deleteAndPurge("k") })
	releasedError := putAfterCleanRestart(t, writer.Timer{}, func(c *scriptedCluster) {
		require.NoError(t, c.run(c.openWriter("zone", writer.Options{IsTool: true}), "release k").Err)
		c.deleteAndPurge("k")
	})
	for _, err := range []error{ephemeralError, releasedError} {
		requireOnly(t, err, writer.ErrNotOwner)
	}
}

func TestKeyThatAToolDeletedIsWritableAfterACleanRestart(t *testing.T) {
	err := putAfterCleanRestart(t, writer.Timer{}, func(c *scriptedCluster) {
		require.NoError(t, c.run(c.openWriter("zone", writer.Options{IsTool: true}), "delete k").Err)
		// The purge of another key's forced acquisition has raised the slot's floor.
		const floor = record.DisplacementGap + 6
		*c.getRegister("k") = register{promise: floor, floor: floor}
	})
	knownissue.Expect(t, "acquire it first", func(t require.TestingT) { require.NoError(t, err) })
}

func TestToolLeavesAGapWhenItReleasesAKeyThatItHasWritten(t *testing.T) {
	for _, release := range []string{"release k c", "disown k"} {
		requireOnly(t, putAfterCleanRestart(t, writer.Timer{}, func(c *scriptedCluster) {
			tool := c.openWriter("zone", writer.Options{IsTool: true})
			require.NoError(t, c.run(tool, "put k b").Err)
			require.NoError(t, c.run(tool, release).Err)
			c.deleteAndPurge("k")
		}), writer.ErrNotOwner)
	}
}

// The scripted nodes remember no expiry, as after a restart.
func TestSuccessorSeesTheExpiryOfAnEphemeralKey(t *testing.T) {
	for _, isNewProcess := range []bool{false, true} {
		c, options := newScriptedCluster(t, writer.Config{}), writer.Options{}
		w := c.openWriter("zone", writer.Options{Lease: time.Hour, OnClose: func(snapshot *writer.ClaimSnapshot) { options.InheritedClaims = snapshot }})
		require.NoError(t, c.runOperation(w, newTimedPut(writer.Timer{IsEphemeral: true})).Err)
		if w.Close(); isNewProcess {
			c.dispatcher.Close()
			c.startClient("restarted", writer.Config{})
		} else {
			options.InheritedClaims = nil
		}
		// The first check precedes the expiry.
		headers := []record.Header{c.getRegister("k").newest.Header, {Version: record.Version{Generation: 2, Counter: 1}, Deleted: true}}
		c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
			read, isRead := message.(*wire.ReadHeaders)
			if isRead {
				connection.Send(&wire.ReadHeadersReply{RequestID: read.RequestID, Headers: headers[:1]})
				headers = headers[1:]
			}
			return isRead
		}
		successor := c.openWriter("zone", options)
		c.world.RunUntil(time.Minute, func() bool { return false })
		const floor = record.DisplacementGap + 6
		*c.getRegister("k") = register{promise: floor, floor: floor}
		require.NoError(t, c.run(successor, "put k b").Err)
	}
}

func TestSnapshotWithoutAnIncarnationShowsNoRecovery(t *testing.T) {
	c, options := newScriptedCluster(t, writer.Config{}), writer.Options{}
	const floor = record.DisplacementGap + 6
	*c.getRegister("k") = register{promise: floor, floor: floor}
	w := c.openWriter("zone", writer.Options{OnClose: func(snapshot *writer.ClaimSnapshot) { options.InheritedClaims = snapshot }})
	require.NoError(t, c.runOperation(w, newTimedPut(writer.Timer{TTL: time.Second})).Err)
	w.Close()
	c.startClient("restarted", writer.Config{})
	options.InheritedClaims.Incarnation = 0
	*c.getRegister("k") = register{promise: floor + 3, floor: floor + 3}
	require.NoError(t, c.run(c.openWriter("zone", options), "put k b").Err)
}

func TestNamesOfEphemeralKeysDisplaceNoClaims(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{Lease: time.Hour})
	for index := range 5000 {
		put := newTimedPut(writer.Timer{IsEphemeral: true})
		put.Key = fmt.Sprint(strings.Repeat("k", 1000), index)
		require.NoError(t, c.runOperation(w, put).Err)
	}
	require.NoError(t, c.run(w, "put sold a").Err)
	c.deleteAndPurge("sold")
	w.Close()
	requireOnly(t, c.run(c.openWriter("zone", writer.Options{}), "put sold b").Err, writer.ErrNotOwner)
}

func TestReleaseOfAnApplicationKeepsItsGeneration(t *testing.T) {
	c, w := startWriter(t)
	put, release := c.run(w, "put k a"), c.run(w, "release k b")
	require.NoError(t, release.Err)
	require.Equal(t, put.Version.Generation, release.Version.Generation)
}

func TestRememberedDeleteOfAToolEndsAClaim(t *testing.T) {
	for name, test := range map[string]struct {
		write            string
		generationOffset uint64
		isWritable       bool
	}{
		"tool's delete": {"put k a", 1, true}, "delete after a tool's puts": {"put k a", 16, true},
		"buyer's delete": {"put k a", record.DisplacementGap, false}, "delete after a release": {"release k a", 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, w := startWriter(t)
			generation := c.run(w, test.write).Version.Generation
			w.Close()
			const floor = record.DisplacementGap + 6
			*c.getRegister("k") = register{promise: floor, floor: floor}
			c.rememberEnd("k", generation+test.generationOffset, false)
			if err := c.run(c.openWriter("zone", writer.Options{}), "put k b").Err; test.isWritable {
				knownissue.Expect(t, "acquire it first", func(t require.TestingT) { require.NoError(t, err) })
			} else {
				require.ErrorIs(t, err, writer.ErrNotOwner)
			}
		})
	}
}

func TestKeyThatAToolDeletedAfterARecoveryIsWritable(t *testing.T) {
	c, w := startWriter(t)
	for _, operation := range []string{"put k a", "release unrelated a"} {
		require.NoError(t, c.run(w, operation).Err)
	}
	c.publishRecovery()
	w.Close()
	*c.getRegister("k") = register{promise: 3, floor: 3}
	c.rememberEnd("k", 2, false)
	err := c.run(c.openWriter("zone", writer.Options{}), "put k b").Err
	knownissue.Expect(t, "acquire it first", func(t require.TestingT) { require.NoError(t, err) })
}

func TestToolsDeleteEndsNoClaimOnALaterPutOfUnknownOutcome(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	w.Close()
	*c.getRegister("k") = register{promise: 2, newest: record.Record{Key: "k", Header: record.Header{Version: record.Version{Generation: 2, Counter: 1}, Deleted: true}}}
	w = c.openWriter("zone", writer.Options{})
	c.loseNextReply(true, func() {
		c.deleteAndPurge("k")
		c.rememberEnd("k", 2, false)
	})
	require.ErrorContains(t, c.run(w, "put k b").Err, "write outcome unknown")
	c.rememberEnd("k", 2, false)
	requireOnly(t, c.run(w, "put k c").Err, writer.ErrNotOwner)
}

func TestSoldKeyIsRefusedAfterAToolDeletedAndCreatedIt(t *testing.T) {
	putAfterSale := func(isDeleteRemembered bool) error {
		return putAfterCleanRestart(t, writer.Timer{}, func(c *scriptedCluster) {
			deleted := c.run(c.openWriter("zone", writer.Options{IsTool: true}), "delete k")
			require.NoError(t, deleted.Err)
			require.NoError(t, c.run(c.openWriter("zone", writer.Options{IsTool: true}), "put k c").Err)
			if c.deleteAndPurge("k"); isDeleteRemembered {
				c.rememberEnd("k", deleted.Version.Generation, false)
			}
		})
	}
	requireOnly(t, putAfterSale(false), writer.ErrNotOwner)
	requireOnly(t, putAfterSale(true), writer.ErrNotOwner)
}
