package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// callTimeout is the default timeout of a synchronous call.
const callTimeout = 10 * time.Second

// contention is a cluster with production timeouts and no faults, whose history is not checked.
type contention struct {
	*cluster
	t *testing.T
}

func runContention(t *testing.T, name string, steps func(c contention)) {
	for seed := uint64(1); seed <= testutil.GetSeedCount(5); seed++ {
		t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
			t.Parallel()
			runContentionSeed(t, seed, steps)
		})
	}
}

func runContentionSeed(t *testing.T, seed uint64, steps func(c contention)) {
	drawn := settings{world: simnet.Config{Seed: seed}, nodeCount: 3}
	drawn.node.Storage.SegmentBytes, drawn.node.Controller.DemoteAfter = 1<<20, 3*time.Second
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnDeliver = nil
		steps(contention{c, t})
	}).Err)
}

func newJitteredDelay(roundTrip time.Duration) simnet.Delay {
	return simnet.Delay{Minimum: roundTrip / 2, Maximum: roundTrip/2 + millisecond}
}

func listGroupKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint("{player}", index))
	}
	return keys
}

// contendedCall is an operation, and its result once isDone.
type contendedCall struct {
	operation *writer.Operation
	isDone    bool
	err       error
}

var (
	putTemplate     = writer.Operation{Kind: writer.KindPut, Value: []byte("value")}
	deleteTemplate  = writer.Operation{Kind: writer.KindDelete}
	acquireTemplate = writer.Operation{Kind: writer.KindAcquire}
	forceTemplate   = writer.Operation{Kind: writer.KindAcquire, Mode: record.AcquireForce}
)

// startCall applies template to keys in one operation.
func (c contention) startCall(caller *client, template writer.Operation, keys []string) *contendedCall {
	var members []writer.Operation
	for _, template.Key = range keys {
		members = append(members, template)
	}
	call := &contendedCall{}
	call.operation = c.submitMembers(caller.writer, members, func(results []writer.Result) { call.isDone, call.err = true, results[0].Err })
	return call
}

func (c contention) runCall(caller *client, template writer.Operation, keys []string) error {
	c.t.Helper()
	call, startTime := c.startCall(caller, template, keys), c.Now()
	require.True(c.t, c.RunUntil(callTimeout, func() bool { return call.isDone }), "the %v is incomplete after %v", template.Kind, callTimeout)
	c.t.Logf("the %v took %v", template.Kind, c.Now()-startTime)
	return call.err
}

// repeatCall starts a call in each interval, and cancels the one before it. The result counts the saved calls.
func (c contention) repeatCall(caller *client, template writer.Operation, keys []string, interval time.Duration) (savedCount *int) {
	savedCount = new(int)
	var startNext func()
	startNext = func() {
		call := c.startCall(caller, template, keys)
		caller.process.After(interval, func() {
			if caller.writer.Cancel(call.operation, session.ErrUnavailable); call.isDone && call.err == nil {
				*savedCount++
			}
			startNext()
		})
	}
	startNext()
	c.advanceTime(5 * interval)
	return savedCount
}

func TestForcedAcquisitionPrevailsOverABusyOwner(t *testing.T) {
	incompleteCount := 0
	for _, roundTrip := range []time.Duration{80 * millisecond, 700 * millisecond} {
		for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
			for seed := uint64(1); seed <= testutil.GetSeedCount(5); seed++ {
				runContentionSeed(t, seed, func(c contention) {
					owner, acquirer := c.startWriter("owner"), c.startWriter("acquirer")
					acquirer.process.Hardware.LinkDelay = newJitteredDelay(roundTrip)
					c.repeatCall(owner, putTemplate, keys, 20*millisecond)
					call := c.startCall(acquirer, forceTemplate, keys)
					if !c.RunUntil(callTimeout, func() bool { return call.isDone }) {
						incompleteCount++
					}
					require.NoError(t, call.err)
				})
			}
		}
	}
	require.Zero(t, incompleteCount, "incomplete acquisitions")
}

func TestOwnerWritesAgainAfterAnAbandonedForcedAcquisition(t *testing.T) {
	runContention(t, "1 key", func(c contention) {
		owner, acquirer, keys := c.startWriter("owner"), c.startWriter("acquirer"), listGroupKeys(1)
		savedCount := c.repeatCall(owner, putTemplate, keys, 20*millisecond)
		acquirer.writer.Cancel(c.startCall(acquirer, forceTemplate, keys).operation, session.ErrUnavailable)
		c.advanceTime(100 * millisecond)
		*savedCount = 0
		c.advanceTime(time.Second)
		require.Positive(c.t, *savedCount)
	})
}

// The owner writes its keys in sequence, so a delay of any key would postpone the renewal of the first.
func TestUnfinishedForcedAcquisitionsLetNoRenewedKeyExpire(t *testing.T) {
	const ttl = time.Second
	keys := listGroupKeys(4)
	for _, forcedKeys := range [][]string{keys[:1], keys[1:2], keys[1:], keys} {
		runContention(t, fmt.Sprint(forcedKeys), func(c contention) {
			owner, acquirer := c.startWriter("owner"), c.startWriter("acquirer")
			for round := range 40 {
				renewalTime := c.Now()
				require.NoError(c.t, c.runCall(owner, writer.Operation{Timer: writer.Timer{TTL: ttl}}, keys[:1]))
				for _, key := range keys[1:] {
					require.NoError(c.t, c.runCall(owner, putTemplate, []string{key}))
				}
				if round%4 == 0 {
					acquirer.writer.Cancel(c.startCall(acquirer, forceTemplate, forcedKeys).operation, session.ErrUnavailable)
				}
				c.advanceTime(200 * millisecond)
				require.Less(c.t, c.Now()-renewalTime, ttl, "the interval between renewals")
			}
		})
	}
}

func TestFrequentCancelledForcedAcquisitionsDoNotStarveTheOwner(t *testing.T) {
	var isDone bool
	runContentionSeed(t, 1, func(c contention) {
		owner, acquirer, keys := c.startWriter("owner"), c.startWriter("acquirer"), listGroupKeys(1)
		require.NoError(t, c.runCall(owner, putTemplate, keys))
		owner.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
		call := c.startCall(owner, putTemplate, keys)
		for endTime := c.Now() + callTimeout; !call.isDone && c.Now() < endTime; c.advanceTime(20 * millisecond) {
			acquirer.writer.Cancel(c.startCall(acquirer, forceTemplate, keys).operation, session.ErrUnavailable)
		}
		require.NoError(t, call.err)
		isDone = call.isDone
	})
	require.True(t, isDone, "the put is incomplete")
}

const crossingsPerSeed = 10

// Two writers, which own one of two keys each, acquire both by force at once.
func TestCrossedForcedAcquisitionsBothSucceed(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= testutil.GetSeedCount(200); seed++ {
		runContentionSeed(t, seed, func(c contention) {
			first, second, keys := c.startWriter("first"), c.startWriter("second"), listGroupKeys(2)
			for range crossingsPerSeed {
				require.NoError(t, c.runCall(first, forceTemplate, keys[:1]))
				require.NoError(t, c.runCall(second, forceTemplate, keys[1:]))
				c.advanceTime(500 * millisecond)
				firstCall, secondCall := c.startCall(first, forceTemplate, keys), c.startCall(second, forceTemplate, keys)
				require.True(t, c.RunUntil(3*time.Second, func() bool { return firstCall.isDone && secondCall.isDone }), "seed %d: an acquisition is incomplete", seed)
				require.NoError(t, errors.Join(firstCall.err, secondCall.err), "seed %d", seed)
			}
		})
	}
}

func TestRepeatedDeletesDoNotStarveASlowerWriter(t *testing.T) {
	for _, template := range []writer.Operation{putTemplate, acquireTemplate} {
		for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
			runContention(t, fmt.Sprintf("%v of %d keys", template.Kind, len(keys)), func(c contention) {
				deleter, slower := c.startWriter("deleter"), c.startWriter("slower")
				slower.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
				c.repeatCall(deleter, deleteTemplate, keys, 20*millisecond)
				require.NoError(c.t, c.runCall(slower, template, keys))
			})
		}
	}
}

func TestRivalAtAnotherOriginDoesNotStarveASlowerWriter(t *testing.T) {
	for index := range ring.ReplicaCount {
		runContention(t, fmt.Sprint("origin ", index), func(c contention) {
			rival, slower, keys := c.startWriter("rival"), c.startWriter("slower"), listGroupKeys(1)
			slower.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
			// Once it has measured every voter, the writer keeps to one origin.
			for keyIndex := range 30 {
				require.NoError(c.t, c.runCall(slower, putTemplate, []string{fmt.Sprint("other", keyIndex)}))
			}
			call := c.startCall(slower, acquireTemplate, keys)
			for end := c.Now() + callTimeout; !call.isDone; c.advanceTime(20 * millisecond) {
				require.Less(c.t, c.Now(), end)
				request := &wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: keys[0], Writer: rival.writer.GetIdentity()}
				c.operator.sendRequest(c.machines[index].address, request, func(wire.Message) {})
			}
			require.NoError(c.t, call.err)
		})
	}
}

func TestRepeatedDeletesDoNotStarveAWriterThatCannotReachTheirOrigin(t *testing.T) {
	var isAcquired bool
	runContentionSeed(t, 1, func(c contention) {
		deleter, slower, keys := c.startWriter("deleter"), c.startWriter("slower"), listGroupKeys(1)
		slower.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
		c.OnSend = func(from, to string, message wire.Message) {
			if _, isPrepare := message.(*wire.Prepare); isPrepare && from == deleter.address {
				c.OnSend = nil
				c.Partition([]string{slower.address}, []string{to})
			}
		}
		c.repeatCall(deleter, deleteTemplate, keys, 20*millisecond)
		c.advanceTime(2 * c.Config.DeadPeerTimeout)
		call := c.startCall(slower, acquireTemplate, keys)
		isAcquired = c.RunUntil(callTimeout, func() bool { return call.isDone })
	})
	require.True(t, isAcquired, "the acquisition is incomplete")
}

func TestAbandonedReservationExpires(t *testing.T) {
	runContention(t, "1 key", func(c contention) {
		creator, abandoner, keys := c.startWriter("creator"), c.startWriter("abandoner"), listGroupKeys(1)
		for _, m := range c.machines {
			request := &wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: keys[0], Writer: abandoner.writer.GetIdentity(), HasPriority: true}
			c.operator.sendRequest(m.address, request, func(wire.Message) {})
		}
		c.advanceTime(100 * millisecond)
		call := c.startCall(creator, putTemplate, keys)
		require.False(c.t, c.RunUntil(500*millisecond, func() bool { return call.isDone }))
		require.True(c.t, c.RunUntil(time.Second, func() bool { return call.isDone }))
		require.NoError(c.t, call.err)
	})
}

func TestRefusedPutsDoNotPreemptACreate(t *testing.T) {
	for _, counts := range [][2]int{{1, 1}, {3, 3}, {3, 1}} {
		keys, deletedKeys := listGroupKeys(counts[0]), listGroupKeys(counts[1])
		runContention(t, fmt.Sprintf("%d of %d keys deleted", len(deletedKeys), len(keys)), func(c contention) {
			former, creator := c.startWriter("former"), c.startWriter("creator")
			require.NoError(c.t, c.runCall(former, putTemplate, keys))
			require.NoError(c.t, c.runCall(creator, forceTemplate, keys))
			require.NoError(c.t, c.runCall(creator, deleteTemplate, deletedKeys))
			creator.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
			savedCount := c.repeatCall(former, putTemplate, keys, 20*millisecond)
			require.NoError(c.t, c.runCall(creator, putTemplate, deletedKeys))
			require.Zero(c.t, *savedCount)
		})
	}
}

// Only the slot's floor shows that the value has not just expired.
func TestRefusedPutsOfAPurgedKeyTakeNoPromise(t *testing.T) {
	runContention(t, "1 key", func(c contention) {
		former, nextOwner, keys := c.startWriter("former"), c.startWriter("buyer"), listGroupKeys(1)
		require.NoError(c.t, c.runCall(former, writer.Operation{Timer: writer.Timer{TTL: time.Hour}}, keys))
		require.NoError(c.t, c.runCall(nextOwner, forceTemplate, keys))
		require.NoError(c.t, c.runCall(nextOwner, deleteTemplate, keys))
		c.endRetention(c.t, keys[0])
		require.ErrorIs(c.t, c.runCall(former, putTemplate, keys), writer.ErrNotOwner)
		c.advanceTime(100 * millisecond)
		savedCount := c.repeatCall(former, putTemplate, keys, 20*millisecond)
		c.requireNoPromises(keys)
		require.Zero(c.t, *savedCount)
	})
}

func TestRefusedAcquisitionsDoNotPreemptAnAdopter(t *testing.T) {
	for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
		runContention(t, fmt.Sprint(len(keys), " keys"), func(c contention) {
			crashed, adopter := c.startWriter("zone"), c.startWriter("adopter")
			require.NoError(c.t, c.runCall(crashed, putTemplate, keys))
			var adoptedKeys []string
			adopter.writer.Adopt(crashed.writer.GetIdentity(), writer.Permissions{}, callTimeout, func(listed []string, _ error) { adoptedKeys = listed })
			c.waitUntil("the adoption", func() bool { return len(adoptedKeys) == len(keys) })
			adopter.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
			savedCount := c.repeatCall(c.startWriter("zone"), acquireTemplate, keys, 20*millisecond)
			c.requireNoPromises(keys)
			require.NoError(c.t, c.runCall(adopter, writer.Operation{Kind: writer.KindResume}, keys[:1]))
			require.Zero(c.t, *savedCount)
		})
	}
}

// requireNoPromises requires that no voter promises a generation of keys in the next second.
func (c contention) requireNoPromises(keys []string) {
	c.t.Helper()
	listPromises := func() (promises []uint64) {
		for _, m := range c.machines {
			for _, key := range keys {
				held, _ := m.node.GetStore().Get(key)
				promises = append(promises, held.Promise)
			}
		}
		return promises
	}
	expected := listPromises()
	c.advanceTime(time.Second)
	require.Equal(c.t, expected, listPromises())
}

func TestInvalidAcquisitionsDoNotPreemptAnEphemeralOwner(t *testing.T) {
	runContention(t, "1 key", func(c contention) {
		owner, keys := c.startLeasedWriter("owner", time.Minute), listGroupKeys(1)
		require.NoError(c.t, c.runCall(owner, writer.Operation{Timer: writer.Timer{IsEphemeral: true}}, keys))
		acquirer := c.startWriter("acquirer")
		require.ErrorIs(c.t, c.runCall(acquirer, forceTemplate, keys), writer.ErrInvalid)
		c.repeatCall(acquirer, forceTemplate, keys, 20*millisecond)
		c.requireNoPromises(keys)
	})
}

func TestRefusedWriterTakesTheKeyOnceItMay(t *testing.T) {
	runContention(t, "2 keys", func(c contention) {
		former, nextOwner, keys := c.startWriter("former"), c.startWriter("buyer"), listGroupKeys(2)
		require.NoError(c.t, c.runCall(former, putTemplate, keys))
		require.NoError(c.t, c.runCall(nextOwner, forceTemplate, keys[:1]))
		require.NoError(c.t, c.runCall(nextOwner, deleteTemplate, keys[:1]))
		for range 2 {
			require.ErrorIs(c.t, c.runCall(former, putTemplate, keys[:1]), writer.ErrNotOwner)
		}
		// Both members have a generation by the time that the commit leads the queue of the refused key.
		c.startCall(former, acquireTemplate, keys[:1])
		require.NoError(c.t, c.runCall(former, putTemplate, keys))
	})
}

func TestRepeatedGroupAcquisitionNeedsNoRead(t *testing.T) {
	runContention(t, "3 keys", func(c contention) {
		owner, acquirer, keys := c.startWriter("owner"), c.startWriter("acquirer"), listGroupKeys(3)
		require.NoError(c.t, c.runCall(owner, putTemplate, keys))
		c.OnSend = func(_, _ string, message wire.Message) {
			prepare, isPrepare := message.(*wire.Prepare)
			require.False(c.t, isPrepare && prepare.IsReadOnly)
		}
		for range 2 {
			require.ErrorIs(c.t, c.runCall(acquirer, acquireTemplate, keys), writer.ErrNotOwner)
		}
	})
}

func TestOneOfManyConcurrentAcquisitionsPrevails(t *testing.T) {
	for _, test := range []struct {
		writerCount, keyCount                          int
		roundTrip, clientRoundTrip, diskDelay, timeout time.Duration
	}{
		{writerCount: 2, keyCount: 10, roundTrip: 200 * millisecond, timeout: 3 * callTimeout},
		{writerCount: 8, keyCount: 10, roundTrip: 40 * millisecond, timeout: callTimeout},
		{writerCount: 8, keyCount: 100, roundTrip: 40 * millisecond, timeout: 2 * callTimeout},
		{writerCount: 8, keyCount: 10, diskDelay: 50 * millisecond, timeout: callTimeout},
		{writerCount: 16, keyCount: 1, roundTrip: 150 * millisecond, timeout: 3 * callTimeout},
		{writerCount: 16, keyCount: 1, clientRoundTrip: 150 * millisecond, timeout: 2 * callTimeout},
		{writerCount: 16, keyCount: 3, clientRoundTrip: 400 * millisecond, timeout: 3 * callTimeout},
		{writerCount: 16, keyCount: 10, roundTrip: 100 * millisecond, timeout: 3 * callTimeout},
	} {
		for _, template := range []writer.Operation{acquireTemplate, forceTemplate} {
			test := test
			if template.Mode == record.AcquireForce {
				// Every writer takes the keys in turn.
				test.timeout *= 3
			}
			name := fmt.Sprintf("%d writers, %d keys, delays %v %v %v, mode %d", test.writerCount, test.keyCount, test.roundTrip, test.clientRoundTrip, test.diskDelay, template.Mode)
			runContention(t, name, func(c contention) {
				keys := listGroupKeys(test.keyCount)
				require.NoError(c.t, c.runCall(c.startWriter("owner"), writer.Operation{Kind: writer.KindRelease, Value: []byte("value")}, keys))
				var acquirers []*client
				for index := range test.writerCount {
					acquirers = append(acquirers, c.startWriter(fmt.Sprint("acquirer", index)))
					acquirers[index].process.Hardware.LinkDelay = newJitteredDelay(test.clientRoundTrip)
				}
				c.Config.NetworkDelay = newJitteredDelay(test.roundTrip)
				for _, m := range c.machines {
					m.process.ExtraBlockingDelay = test.diskDelay
				}
				c.advanceTime(3 * time.Second)
				var calls []*contendedCall
				for _, acquirer := range acquirers {
					calls = append(calls, c.startCall(acquirer, template, keys))
				}
				startTime, savedCount := c.Now(), 0
				for _, call := range calls {
					require.True(c.t, c.RunUntil(startTime+test.timeout-c.Now(), func() bool { return call.isDone }), "an acquisition is incomplete after %v", test.timeout)
					if call.err == nil {
						savedCount++
					}
				}
				c.t.Logf("the acquisitions took %v", c.Now()-startTime)
				if require.Positive(c.t, savedCount); template.Mode != record.AcquireForce {
					require.Equal(c.t, 1, savedCount)
				}
			})
		}
	}
}

// Each Acquire of the owner starts a generation, so the keys are never in the ones that the acquirer has read.
func TestForcedAcquisitionPrevailsOverAnOwnerThatKeepsAcquiring(t *testing.T) {
	t.Parallel()
	var call *contendedCall
	runContentionSeed(t, 1, func(c contention) {
		owner, acquirer, keys := c.startWriter("owner"), c.startWriter("acquirer"), listGroupKeys(3)
		require.NoError(t, c.runCall(owner, putTemplate, keys))
		acquirer.process.Hardware.LinkDelay = newJitteredDelay(300 * millisecond)
		c.repeatCall(owner, acquireTemplate, keys, 40*millisecond)
		call = c.startCall(acquirer, forceTemplate, keys)
		c.RunUntil(callTimeout, func() bool { return call.isDone })
	})
	require.NoError(t, call.err)
	knownissue.Expect(t, "is incomplete", func(t require.TestingT) { require.True(t, call.isDone, "the acquisition is incomplete") })
}
