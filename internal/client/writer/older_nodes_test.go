package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// putAfterReopeningAtOlderNodes saves the key "k" with timer at nodes of format version 3, closes
// its writer, runs meanwhile, and returns the error of the next writer's put.
func putAfterReopeningAtOlderNodes(t *testing.T, isNewProcess bool, timer writer.Timer, meanwhile func(*scriptedCluster)) error {
	c := newScriptedCluster(t, writer.Config{})
	for _, node := range c.nodes {
		node.FormatVersion = wire.FormatVersion3
	}
	c.startClient("second", writer.Config{})
	var stored *writer.ClaimSnapshot
	predecessor := c.openWriter("zone", writer.Options{OnClose: func(snapshot *writer.ClaimSnapshot) { stored = snapshot }})
	require.NoError(t, c.runOperation(predecessor, newTimedPut(timer)).Err)
	predecessor.Close()
	var successor writer.Options
	if isNewProcess {
		c.startClient("restarted", writer.Config{})
		successor = writer.Options{IsConditional: true, ExpectedEpoch: predecessor.GetIdentity().Epoch, InheritedClaims: stored}
	}
	meanwhile(c)
	return c.run(c.openWriter("zone", successor), "put k b").Err
}

// sellWithoutGap takes, deletes and purges the key "k" as a node of 544aa63 does if its owner is fenced.
func sellWithoutGap(c *scriptedCluster) {
	c.overwrite("k", "", record.Writer{})
	c.deleteAndPurge("k")
}

func TestSuccessorRefusesAKeyThatOlderNodesSoldWithoutAGap(t *testing.T) {
	for _, isNewProcess := range []bool{false, true} {
		require.NoError(t, putAfterReopeningAtOlderNodes(t, isNewProcess, writer.Timer{}, func(*scriptedCluster) {}))
		requireOnly(t, putAfterReopeningAtOlderNodes(t, isNewProcess, writer.Timer{}, sellWithoutGap), writer.ErrNotOwner)
	}
}

func TestSuccessorRefusesAnExpiringKeyThatOlderNodesSoldWithoutAGap(t *testing.T) {
	err := putAfterReopeningAtOlderNodes(t, true, writer.Timer{TTL: time.Hour}, sellWithoutGap)
	knownissue.Expect(t, "the put created the key", func(t require.TestingT) { require.Error(t, err, "the put created the key") })
}

func TestKeyThatAToolDeletedAtOlderNodesIsWritableAfterACleanRestart(t *testing.T) {
	err := putAfterReopeningAtOlderNodes(t, true, writer.Timer{}, func(c *scriptedCluster) {
		require.NoError(t, c.run(c.openWriter("zone", writer.Options{IsTool: true}), "delete k").Err)
	})
	knownissue.Expect(t, "acquire it first", func(t require.TestingT) { require.NoError(t, err) })
}

func TestInheritedClaimIsNotEvictedAsThatOfAReleasedKey(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	for _, node := range c.nodes {
		node.FormatVersion = wire.FormatVersion3
	}
	c.startClient("second", writer.Config{})
	options := writer.Options{MaxCachedKeys: 1}
	predecessor := c.openWriter("zone", options)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	predecessor.Close()
	w := c.openWriter("zone", options)
	w.Cancel(&c.submit(w, "put k b").operation, session.ErrUnavailable)
	for index := range 2 * writer.MinLostKeys {
		require.NoError(t, c.run(w, fmt.Sprintf("release lost%d a", index)).Err)
		c.writes = nil
	}
	c.takeByForce("k")
	c.deleteAndPurge("k")
	requireOnly(t, c.run(w, "put k c").Err, writer.ErrNotOwner)
}
