package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestKeysOfOneTagExpireWithinTwoSeconds(t *testing.T) {
	testutil.SkipIfShort(t, "95,000 simulated writes")
	const keyCount, lifetime = 95_000, 20 * time.Second
	var expiredCount uint64
	runWithRelays(t, 0, relay.Config{}, func(r *relayRun) {
		r.OnSend, r.OnDeliver = nil, nil
		savedCount := 0
		for _, key := range formatKeys("{event}/", keyCount) {
			r.owner.writer.Submit(&writer.Operation{Key: key, Value: []byte("v"), Timer: writer.Timer{TTL: lifetime}, Handler: writer.HandlerFunc(func(result writer.Result) {
				require.NoError(t, result.Err)
				savedCount++
			})})
		}
		r.requireWithin(lifetime, "the writes", func() bool { return savedCount == keyCount })
		r.advanceTime(lifetime + 2*time.Second)
		for _, m := range r.machines {
			expiredCount += m.node.GetReplica().GetStats().Expiries
		}
	})
	require.EqualValues(t, keyCount, expiredCount, "expired keys")
}

// With a node of release 0.5, each key has proposals of its own.
func TestExpiriesOfTransactionalKeysKeepTheirSlotConsistent(t *testing.T) {
	t.Parallel()
	for _, version := range []uint8{wire.FormatVersion5, wire.FormatVersion6} {
		runSlowDiskScenario(t, 3, func(c *cluster) {
			c.advanceTime(time.Second)
			for _, m := range c.machines {
				m.node.GetRing().FormatVersion = version
			}
			keys, batchedCount := formatKeys("{event}", 1000), 0
			c.storeKeysWithTTL(keys, true)
			c.OnSend = func(_, _ string, message wire.Message) {
				if batch, isExpiry := message.(*wire.ExpiryProposal); isExpiry {
					batchedCount += len(batch.Keys)
				}
			}
			for deadline := c.Now() + 3*time.Second; c.Now() < deadline; c.advanceTime(millisecond) {
				for _, m := range c.machines {
					require.True(t, m.node.GetReplica().IsSlotConsistent(ring.HashKey(keys[0])))
				}
			}
			for _, m := range c.machines {
				for _, key := range keys {
					held, _ := m.node.GetStore().Get(key)
					require.True(t, held.Saved.IsExpiry() && held.Saved.Transactional, "%s has %+v", key, held.Saved)
				}
			}
			require.Equal(t, version == wire.FormatVersion6, batchedCount > 0)
		})
	}
}

// A voter that may lack a part of the key's last commit must refuse phase 1 of the batch, since the tombstone erases the proof of that commit.
func TestBatchExpiresATransactionalKeyOnlyAfterAVoterConfirmsIt(t *testing.T) {
	t.Parallel()
	const key = "{event}0"
	for name, change := range map[string]func(c *cluster, voters []*machine, promises []*wire.ExpiryProposal){
		"confirmed": nil,
		"pending record": func(_ *cluster, voters []*machine, promises []*wire.ExpiryProposal) {
			for index, m := range voters {
				held, _ := m.node.GetStore().Get(key)
				held.Saved.Version.Counter++
				storePending(m, record.Record{Key: key, Header: held.Saved})
				promises[index].Keys[0].Version = held.Saved.Version
			}
		},
		"inconsistent slot": func(c *cluster, voters []*machine, _ []*wire.ExpiryProposal) {
			c.writeOverMissedVersion(voters[0], "{event}1")
			c.waitUntil("a write over a missed version", func() bool {
				return !slices.ContainsFunc(voters, func(m *machine) bool { return m.node.GetReplica().IsSlotConsistent(ring.HashKey(key)) })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowDiskScenario(t, 3, func(c *cluster) {
				c.storeKeysWithTTL([]string{key}, true)
				var voters []*machine
				var promises []*wire.ExpiryProposal
				c.HoldMessages(func(_, to string, message wire.Message) bool {
					batch, isExpiry := message.(*wire.ExpiryProposal)
					if isExpiry && !slices.Contains(promises, batch) {
						voters, promises = append(voters, c.findMachine(to)), append(promises, batch)
					}
					return isExpiry
				})
				c.waitUntil("phase 1", func() bool { return len(promises) == 2 })
				if change != nil {
					change(c, voters, promises)
				}
				var votes []wire.Vote
				c.OnSend = func(_, to string, message wire.Message) {
					if exchange, isExchange := message.(*wire.Exchange); isExchange && !slices.Contains(voters, c.findMachine(to)) {
						votes = append(votes, slices.DeleteFunc(slices.Clone(exchange.Votes), func(vote wire.Vote) bool { return vote.ID != promises[0].ID })...)
					}
				}
				c.Heal()
				c.waitUntil("a vote", func() bool { return len(votes) > 0 })
				require.Equal(t, change == nil, votes[0].IsAccepted)
			})
		})
	}
}

func TestKeysOfCommitsExpireInTimeOnCPUsThatSufficeForPlainKeys(t *testing.T) {
	t.Parallel()
	countLateKeys := func(isTransactional bool) (lateCount int) {
		runSlowDiskScenario(t, 3, func(c *cluster) {
			c.advanceTime(time.Second)
			keys := formatKeys("{event}", 17_000)
			c.storeKeysWithTTL(keys, isTransactional)
			for _, m := range c.machines {
				m.process.Hardware = simnet.NewServerHardware(0.005)
			}
			c.advanceTime(time.Second + 2*time.Second)
			for _, key := range keys {
				if len(c.listMachines(func(m *machine) bool {
					held, _ := m.node.GetStore().Get(key)
					return held.Saved.IsLive()
				})) == len(c.machines) {
					lateCount++
				}
			}
		})
		return lateCount
	}
	require.Zero(t, countLateKeys(false), "plain keys 2 s after their deadline")
	lateCount := countLateKeys(true)
	knownissue.Expect(t, "keys of commits", func(t require.TestingT) { require.Zero(t, lateCount, "keys of commits 2 s after their deadline") })
}
