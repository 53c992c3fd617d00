package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func (c *cluster) openCoreWriter(name string, options writer.Options) (opened *writer.Writer) {
	c.connectClient(name).Dispatcher.OpenWriter(name, options, func(result *writer.Writer, err error) {
		if opened = result; err != nil {
			c.fail(err)
		}
	})
	c.waitUntil("an open writer", func() bool { return opened != nil })
	return opened
}

// countSaves returns a handler that increments savedCount, and fails the run for an error.
func (c *cluster) countSaves(savedCount *int) writer.Handler {
	return writer.HandlerFunc(func(result writer.Result) {
		if *savedCount++; result.Err != nil {
			c.fail(result.Err)
		}
	})
}

func (c *cluster) getStatus() (status *wire.ClusterStatus) {
	c.operator.runCommand(wire.Command{Action: wire.ActionStatus}, func(reply *wire.CommandReply) { status = reply.Cluster })
	c.waitUntil("a status", func() bool { return status != nil })
	return status
}

func (m *machine) countLiveKeys() (count int) {
	m.node.GetStore().ScanSlotSummaries(ring.Span{Last: ring.SlotCount - 1}, func(_ ring.Slot, summary storage.SlotSummary, _ uint64) bool {
		count += summary.KeyCount - summary.PurgeableCount
		return true
	})
	return count
}

func (c *cluster) setSyncTime(syncTime time.Duration) {
	for _, m := range c.machines {
		m.process.Hardware = simnet.Hardware{SyncTime: syncTime, IsSyncSerial: true}
	}
}

func TestExpiryKeepsUpWithWritesOnSlowDisks(t *testing.T) {
	t.Parallel()
	runSlowDiskScenario(t, 3, func(c *cluster) {
		const keysPerStep, step, stepCount = 200, 100 * millisecond, 80
		owner, savedCount := c.openCoreWriter("cooldowns", writer.Options{}), 0
		c.setSyncTime(50 * millisecond)
		for number := range keysPerStep * stepCount {
			owner.Submit(&writer.Operation{Key: fmt.Sprint("key/", number), Timer: writer.Timer{TTL: time.Second}, IsAsync: true, Handler: c.countSaves(&savedCount)})
			if number%keysPerStep == 0 {
				c.advanceTime(step)
			}
		}
		require.Greater(t, savedCount, keysPerStep*stepCount*9/10)
		for _, m := range c.machines {
			require.Less(t, m.countLiveKeys(), keysPerStep*int(2*time.Second/step))
			require.Zero(t, m.node.GetReplica().GetStats().Recoveries)
		}
	})
}

func TestEphemeralKeyOvertakesOverdueKeysWhichTheStatusShows(t *testing.T) {
	t.Parallel()
	runSlowDiskScenario(t, 3, func(c *cluster) {
		const keyCount = 120_000
		zone, savedCount := c.openCoreWriter("zone", writer.Options{Lease: time.Minute}), 0
		zone.Submit(&writer.Operation{Key: "presence", Timer: writer.Timer{IsEphemeral: true}, Handler: c.countSaves(&savedCount)})
		c.waitUntil("the ephemeral key", func() bool { return savedCount == 1 })
		// One voter is responsible for all keys, and for the ephemeral key.
		keys := slices.DeleteFunc(formatKeys("{presence}", 4*keyCount), func(key string) bool { return ring.HashWholeKey(key)%3 != ring.HashWholeKey("presence")%3 })
		c.storeKeysWithTTL(keys[:keyCount], false)
		c.advanceTime(1200 * millisecond)
		zone.Close()
		c.waitUntil("the end of the ephemeral key", func() bool {
			held, _ := c.machines[0].node.GetStore().Get("presence")
			return held.Saved.Deleted
		})
		require.Greater(t, c.machines[0].countLiveKeys(), keyCount/2)
		require.Zero(t, c.getStatus().Nodes[0].OverdueKeyCount)
		c.waitUntil("overdue keys", func() bool { return c.machines[0].node.GetReplica().GetStats().OverdueKeys > 0 })
		require.Contains(t, fmt.Sprint(c.getStatus().Problems), "keys that are overdue")
		c.advanceTime(3 * time.Second)
		require.Zero(t, c.machines[0].countLiveKeys())
		require.True(t, c.getStatus().IsHealthy)
	})
}

// writeOverMissedVersion sends m a transactional write of key whose previous version no voter has. It makes the slot of key inconsistent until the next barrier.
func (c *cluster) writeOverMissedVersion(m *machine, key string) {
	chain := &record.IntentChain{Previous: record.Version{Generation: 1, Counter: 1}}
	header := record.Header{Version: record.Version{Generation: 1, Counter: 2}, Transactional: true, Chain: chain}
	request := &wire.Write{RequestID: 1, Incarnation: c.ring.Incarnation, Writer: record.NamelessWriter, Record: record.Record{Key: key, Header: header}}
	c.operator.sendRequest(m.address, request, func(wire.Message) {})
}

// A purge must not wait for a moment at which every slot of its range is consistent.
// Commits and expiries keep their slots consistent, so each step also writes another key over a version that the voters have missed.
func TestTombstonesOfCommitsArePurgedWhileOthersExpire(t *testing.T) {
	t.Parallel()
	runSlowDiskScenario(t, 3, func(c *cluster) {
		const step, commitCount = 10 * millisecond, 3500
		owner, savedCount, timer := c.openCoreWriter("market", writer.Options{}), 0, writer.Timer{TTL: time.Second}
		c.setSyncTime(30 * millisecond)
		for number := range commitCount {
			commit := &writer.Operation{}
			require.NoError(t, commit.SetMembers([]writer.Operation{{Key: fmt.Sprintf("{%d}a", number), Timer: timer}, {Key: fmt.Sprintf("{%d}b", number), Timer: timer}}))
			commit.Handler = c.countSaves(&savedCount)
			owner.Submit(commit)
			c.writeOverMissedVersion(c.machines[0], fmt.Sprint("{unexpiring}", number))
			c.advanceTime(step)
			for _, m := range c.machines {
				require.False(t, number >= int(time.Second/step) && m.node.GetReplica().IsSlotConsistent(ring.HashKey("{unexpiring}")), "consistency at step %d", number)
			}
		}
		for _, m := range c.machines {
			require.Greater(t, m.node.GetReplica().GetStats().Purges, uint64(2*8*time.Second/step))
		}
	})
}

// storeExpiringKeys gives every running node keyCount keys of one slot, with a TTL of a second.
func (c *cluster) storeExpiringKeys(tag string, keyCount int) {
	c.storeKeysWithTTL(formatKeys("{"+tag+"}", keyCount), false)
}

// storeKeysWithTTL gives every running node keys, with a TTL of a second.
func (c *cluster) storeKeysWithTTL(keys []string, isTransactional bool) {
	header := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Expiry: record.Expiry{ID: 1, TTL: time.Second}, Transactional: isTransactional}
	for _, m := range c.machines {
		for index := 0; index < len(keys) && m.isRunning(); index++ {
			m.node.GetStore().AppendSaved(record.Record{Key: keys[index], Header: header})
		}
	}
}

func TestReplacedKeySurvivesItsBatchAndTheOthersExpire(t *testing.T) {
	t.Parallel()
	runSlowDiskScenario(t, 3, func(c *cluster) {
		c.storeExpiringKeys("tag", 50)
		proposer, replaced := "", record.Record{Header: record.Header{Version: record.Version{Generation: 1, Counter: 2}}}
		c.HoldMessages(func(from, _ string, message wire.Message) bool {
			if batch, isExpiry := message.(*wire.ExpiryProposal); isExpiry && proposer == "" {
				proposer, replaced.Key = from, batch.Keys[len(batch.Keys)/2].Key
			}
			return from == proposer
		})
		c.waitUntil("phase 1", func() bool { return proposer != "" })
		for _, m := range c.machines {
			if m.address != proposer {
				m.node.GetStore().AppendSaved(replaced)
			}
		}
		c.Heal()
		c.advanceTime(80 * millisecond)
		for _, m := range c.machines {
			held, _ := m.node.GetStore().Get(replaced.Key)
			require.Equal(t, replaced.Header, held.GetNewest())
			require.Equal(t, 1, m.countLiveKeys())
		}
	})
}

// The other two voters promise a generation to a writer while one phase of a batch is on its way to them.
func TestBatchSavesNoTombstoneAgainstALaterPromise(t *testing.T) {
	t.Parallel()
	for _, isPromise := range []bool{true, false} {
		runSlowDiskScenario(t, 3, func(c *cluster) {
			c.storeExpiringKeys("tag", 50)
			var proposer string
			var taken wire.ExpiringKey
			c.HoldMessages(func(from, _ string, message wire.Message) bool {
				if batch, isExpiry := message.(*wire.ExpiryProposal); isExpiry && batch.IsPromise == isPromise && proposer == "" {
					proposer, taken = from, batch.Keys[len(batch.Keys)/2]
				}
				return from == proposer
			})
			c.waitUntil("the batch", func() bool { return proposer != "" })
			if !isPromise {
				taken.Generation++
			}
			for _, m := range c.machines {
				if m.address != proposer {
					m.node.GetStore().AppendPromise(taken.Key, taken.Generation)
				}
			}
			c.Heal()
			c.advanceTime(time.Second)
			for _, m := range c.machines {
				held, _ := m.node.GetStore().Get(taken.Key)
				require.Greater(t, held.Saved.Version.Generation, taken.Generation)
				require.Zero(t, m.countLiveKeys())
			}
		})
	}
}

func TestChangeOfVotersLeavesNoTombstoneOfABatchToARecovery(t *testing.T) {
	t.Parallel()
	runSlowDiskScenario(t, 3, func(c *cluster) {
		c.setSyncTime(150 * millisecond)
		c.stopNode(c.machines[2], losePower)
		for tag := range 500 {
			c.storeExpiringKeys(fmt.Sprint(tag), 5)
			c.advanceTime(10 * millisecond)
		}
		require.Len(t, c.getStatus().Ranges[0].Voters, 2)
		c.advanceTime(2 * time.Second)
		for _, m := range c.machines[:2] {
			require.Zero(t, m.countLiveKeys())
			require.Zero(t, m.node.GetReplica().GetStats().Recoveries)
		}
	})
}
