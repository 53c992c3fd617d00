package sim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestSeedsWithAStandbyKeepEveryPromiseAndReplayExactly(t *testing.T) {
	t.Parallel()
	var counts Counts
	for seed := uint64(1); seed <= testutil.GetSeedCount(60); seed++ {
		result := RunStandby(seed, Options{})
		require.NoError(t, result.Err, "go run ./internal/testing/sim/cmd/ringkv-sim -standby -replay %d", seed)
		if counts.Add(&result.Counts); seed%12 == 0 {
			require.Equal(t, result.TraceHash, RunStandby(seed, Options{Log: io.Discard}).TraceHash, "seed %d", seed)
		}
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	for _, counter := range []Counter{AppliedCuts, InterruptedCuts, StandbyLagChecks, RelayFaults, Expiries} {
		require.Positive(t, counts[counter], "no seed had any %s", counter)
	}
}

// Clients refuse these requests themselves, so only a request that bypasses them shows the rule of the nodes.
func TestNodesAdmitOnlyTheWritersOfTheirRole(t *testing.T) {
	t.Parallel()
	follower := record.Writer{Name: record.StandbyWriterName, Epoch: 1}
	for _, isStandby := range []bool{false, true} {
		drawn := drawSettings(1)
		drawn.isStandby = isStandby
		require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
			sendPrepare := func(sender record.Writer) wire.Status {
				var reply *wire.PrepareReply
				request := &wire.Prepare{Incarnation: c.ring.Incarnation, Key: "key", Writer: sender, Mode: record.AcquireExplicit}
				c.operator.sendRequest(c.machines[0].address, request, func(message wire.Message) { reply, _ = message.(*wire.PrepareReply) })
				c.waitUntil("the reply", func() bool { return reply != nil })
				return reply.Status
			}
			if !isStandby {
				require.Equal(t, wire.StatusFenced, sendPrepare(follower))
				require.Equal(t, wire.StatusOK, sendPrepare(record.NamelessWriter))
				return
			}
			require.Equal(t, wire.StatusUnavailable, sendPrepare(follower), "no first generation is known yet")
			run := &standbyRun{cluster: c, primary: startPrimaryModel(c), roles: []standbyRole{roleFollower}}
			run.assignRoles()
			c.waitUntil("a cut", func() bool {
				return run.appliedSequence > 0 && c.machines[0].node.GetRing().Standby.FirstGeneration > 0
			})
			require.Equal(t, wire.StatusUnavailable, sendPrepare(record.NamelessWriter))
			require.Equal(t, wire.StatusUnavailable, sendPrepare(record.Writer{Name: "zone", Epoch: 1}))
			_, err := run.awaitOpen(run.holders[0], "zone", writer.Options{})
			require.ErrorContains(t, err, "standby")
		}).Err)
	}
}

// Readers are cut off while the standby falls behind and is promoted. Their ring arrives before their records do.
func TestPromotionUnderstatesNoLagOfAReaderThatIsBehind(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		drawn := drawSettings(seed)
		drawn.isStandby = true
		require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
			run := &standbyRun{cluster: c, primary: startPrimaryModel(c), roles: []standbyRole{roleFollower, roleReader}}
			run.assignRoles()
			c.waitUntil("a known lag", func() bool { return run.hasKnownLag })
			run.holders[0].process.Pause()
			c.advanceTime(c.settings.duration)
			c.Partition([]string{run.holders[1].address}, c.listAddresses())
			run.roles = append(run.roles, rolePromoter)
			c.waitUntil("the promotion", func() bool { return run.promotedSequence > 0 })
			c.Heal()
			c.waitUntil("the reader's ring", func() bool { return run.holders[1].session.GetRing().Standby.IsPromoted() })
			checkCount := c.counts[StandbyLagChecks]
			run.roles = append(run.roles, roleReader)
			c.waitUntil("more reads with a known lag", func() bool { return c.counts[StandbyLagChecks] > checkCount+100 })

			// A client that connects later knows its lag from its first read on.
			c.advanceTime(time.Second)
			late, lag := c.startClient(), time.Duration(-1)
			c.waitUntil("a ring", func() bool { return late.session.GetRing() != nil })
			late.process.After(0, func() {
				late.core.StandbyLag.AwaitFirstResult(func() {
					late.reader.Get(c.settings.keys[:1], func(items []view.Item, _ error) { lag = items[0].Lag })
				})
			})
			c.waitUntil("a read", func() bool { return lag >= 0 })
			require.Less(t, lag, time.Second)
		}).Err, "seed %d", seed)
	}
}
