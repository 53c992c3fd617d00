package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/writer"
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
		knownissue.Expect(t, "the put created the key", func(t require.TestingT) { require.Error(t, err, "the put created the key") })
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
