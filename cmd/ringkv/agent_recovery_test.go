package main

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// recoverFromFirstNode loses the other nodes of a cluster of three, and replaces them after the recovery.
func (c *testCluster) recoverFromFirstNode(resumeFlags ...string) {
	c.requireConvergence()
	for _, lost := range c.nodes[1:] {
		lost.kill()
	}
	c.run(c.waitForAdvisedCommand()...).requireSuccess()
	for _, lost := range c.nodes[1:] {
		c.startOnEmptyDisk(lost)
	}
	c.run(append([]string{"resume"}, resumeFlags...)...).requireSuccess()
}

func TestAgentReopensItsWriterAfterEachRecovery(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, ""), t.Context()
	_, client := c.connectAgent("--writer", "zone")
	c.openSetupWriter("other")
	for _, value := range []string{"first", "second"} {
		require.NoError(t, client.Set(ctx, "key", value, 0).Err())
		require.Equal(t, value, client.Get(ctx, "key").Val())
		connectionID, mark := client.ClientID(ctx).Val(), client.Do(ctx, "RKV.MARK").Val()
		c.recoverFromFirstNode("--any-epoch")
		waitUntil(t, "the agent has closed the connection", func() bool {
			currentID, err := client.ClientID(ctx).Result()
			return err == nil && currentID != connectionID
		})
		require.ErrorContains(t, client.Do(ctx, "RKV.FLUSH", mark).Err(), "the cluster was recovered")
		require.NoError(t, client.Do(ctx, "RKV.FLUSH", client.Do(ctx, "RKV.MARK").Val()).Err())
		require.NotContains(t, client.Info(ctx).Val(), "evicted_keys:0\r", "the cache may have values that the recovery has undone")
		require.Equal(t, value, client.Get(ctx, "key").Val())
	}
	require.NoError(t, client.Set(ctx, "key", "last", 0).Err())
	require.Contains(t, client.Do(ctx, "RKV.WRITERS", "other", "WITHSTATE").String(), "recovered")
}

func TestAgentReportsARecoveryToANameThatIsOpenedAgain(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, ""), t.Context()
	_, pool := c.connectAgent()
	client := pool.Conn()
	defer client.Close()
	require.NoError(t, client.Do(ctx, "RKV.OPEN", "zone").Err())
	mark := client.Do(ctx, "RKV.MARK").Val()
	require.NoError(t, client.Do(ctx, "RKV.SETASYNC", "key", "value").Err())
	require.NoError(t, client.Do(ctx, "RKV.OPEN", "zone").Err())
	require.NoError(t, client.Do(ctx, "RKV.FLUSH", mark).Err())
	c.recoverFromFirstNode("--any-epoch")
	waitUntil(t, "the name is open again", func() bool { return client.Do(ctx, "RKV.OPEN", "zone").Err() == nil })
	require.ErrorContains(t, client.Do(ctx, "RKV.FLUSH", mark).Err(), "the cluster was recovered")
	require.NoError(t, client.Do(ctx, "RKV.FLUSH", client.Do(ctx, "RKV.MARK").Val()).Err())
}

func TestAgentReportsARecoveryDuringItsStop(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, ""), t.Context()
	flags := []string{"--writer", "zone", "--state-dir", t.TempDir()}
	agent, client := c.connectAgent(flags...)
	mark := client.Do(ctx, "RKV.MARK").Val()
	require.NoError(t, client.Do(ctx, "RKV.SETASYNC", "key", "value").Err())
	agent.sendSignal(syscall.SIGTERM)
	agent.requireSuccess()
	c.recoverFromFirstNode("--any-epoch")
	c.connectAgent(append(flags, "--listen", client.Options().Addr)...)
	waitUntil(t, "the client has reconnected", func() bool { return client.Ping(ctx).Err() == nil })
	require.ErrorContains(t, client.Do(ctx, "RKV.FLUSH", mark).Err(), "the cluster was recovered")
}

func TestAgentSavesAMarkerAgainThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	const markerPrefix = "outbox/ringkv-blocked/"
	c, ctx := startCluster(t, 3, ""), t.Context()
	flags := []string{"--writer", "zone", "--state-dir", t.TempDir(), "--unowned-prefix", markerPrefix}
	agent, client := c.connectAgent(flags...)
	for _, command := range [][]any{{"SET", "{bob}", "100"}, {"RKV.SUBSCRIBE", "{bob}"}, {"RKV.SEND", "{bob}", "gift", "10"}, {"RKV.RECEIVE", 0, "BLOCK", 0}} {
		require.NoError(t, client.Do(ctx, command...).Err())
	}
	listMarkers := func() []string {
		keys, _ := client.Do(ctx, "RKV.SCAN", markerPrefix, "KEYSONLY").StringSlice()
		return keys
	}
	// A delete stands for the loss.
	require.EqualValues(t, 1, client.Del(ctx, listMarkers()...).Val())
	c.recoverFromFirstNode("--any-epoch")
	waitUntil(t, "the marker is saved again", func() bool { return len(listMarkers()) == 1 })
	agent.sendSignal(syscall.SIGTERM)
	agent.requireSuccess()
	c.connectAgent(append(flags, "--listen", client.Options().Addr)...)
	waitUntil(t, "the client has reconnected", func() bool { return client.Ping(ctx).Err() == nil })
	require.ErrorContains(t, client.Set(ctx, "{bob}", "110", 0).Err(), "NOTOWNER")
}

func TestAgentStaysFencedIfItsEpochIsUncertain(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, ""), t.Context()
	agent, client := c.connectAgent("--writer", "zone")
	require.NoError(t, client.Set(ctx, "key", "value", 0).Err())
	c.recoverFromFirstNode()
	agent.waitForLog("the agent serves only reads")
	waitUntil(t, "the agent serves the key", func() bool { return client.Get(ctx, "key").Val() == "value" })
	require.ErrorContains(t, client.Set(ctx, "key", "later", 0).Err(), "--take-over")
}
