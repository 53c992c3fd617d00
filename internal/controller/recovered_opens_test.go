package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// openOutdatedEpochAfterRecovery reopens a closed name while one replica of three is dead, and powers off the other two crashDelay later.
// It recovers without the leader, and returns the reply to an open that expects the closed epoch.
func openOutdatedEpochAfterRecovery(t *testing.T, crashDelay time.Duration) wire.CommandReply {
	t.Helper()
	c := startHealthyCluster(t, 1, 3)
	c.world.RunFor(3 * time.Second)
	leader, follower, dead := c.getLeader(), c.listFollowers()[0], c.listFollowers()[1]
	closedEpoch := c.openWriter("zone")
	c.repeatUntilDone(wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: "zone", Epoch: closedEpoch}})
	c.killNodes(dead)
	require.Greater(t, c.sendCommand(leader, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch, closedEpoch)
	openIndex := leader.controller.replica.appliedIndex
	c.world.RunFor(crashDelay)
	leader.process.PowerOff()
	follower.process.PowerOff()
	// The follower loses no write, so a sync of its commit index would not change the result.
	follower.flushMutations(len(follower.unsynced))
	startNodes(follower, dead)
	c.world.RunFor(8 * time.Second)
	require.GreaterOrEqual(t, follower.controller.replica.storage.header.LastIndex, openIndex, "the follower's log has the open")
	reply := c.recoverThrough(follower)
	require.Equal(t, []string{leader.address}, reply.AbandonedAddresses)
	require.False(t, reply.LosesWriters)
	return c.sendCommand(c.getLeader(), wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 1, ExpectedEpoch: &closedEpoch})
}

func TestRecoveryKeepsAnOpenThatAFollowerApplied(t *testing.T) {
	require.Equal(t, wire.StatusFenced, openOutdatedEpochAfterRecovery(t, time.Second).Status)
}

// The leader confirms the open before the follower learns the commit index.
func TestRecoveryKeepsAConfirmedOpenThatAFollowerOnlyLogged(t *testing.T) {
	reply := openOutdatedEpochAfterRecovery(t, 0)
	require.False(t, reply.IsDone, "an open with an outdated ExpectedEpoch succeeded")
	require.Equal(t, wire.StatusFenced, reply.Status)
}
