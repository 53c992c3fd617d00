package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// busyOwner repeats a call 20 ms after the previous one, until one fails with err.
type busyOwner struct {
	lastSaveTime, longestInterval time.Duration
	err                           error
}

func (c contention) startBusyOwner(template writer.Operation, keys []string, roundTrip time.Duration) *busyOwner {
	caller := c.startWriter("owner")
	require.NoError(c.t, c.runCall(caller, template, keys))
	caller.process.Hardware.LinkDelay = newJitteredDelay(roundTrip)
	owner, call := &busyOwner{lastSaveTime: c.Now()}, c.startCall(caller, template, keys)
	var pollCall func()
	pollCall = func() {
		if owner.err = call.err; call.isDone && call.err == nil {
			owner.lastSaveTime, owner.longestInterval = c.Now(), max(owner.longestInterval, c.Now()-owner.lastSaveTime)
			call = c.startCall(caller, template, keys)
		}
		caller.process.After(20*millisecond, pollCall)
	}
	pollCall()
	c.advanceTime(100 * millisecond)
	return owner
}

// startReservingAcquisition returns a forced acquisition whose Prepare with priority has arrived, and has no reply yet.
func (c contention) startReservingAcquisition(acquirer *client, keys []string) *contendedCall {
	acquirer.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
	hasPriority := false
	c.OnSend = func(from, _ string, message wire.Message) {
		if request, isForce := message.(*wire.ForceAcquire); isForce {
			// As if the owner changed its generation at each write, which leaves the acquirer only a reservation.
			request.Members[0].Generation = 0
		}
		prepare, isPrepare := message.(*wire.Prepare)
		hasPriority = hasPriority || isPrepare && prepare.HasPriority && from == acquirer.address
		if write, isWrite := message.(*wire.Write); isWrite && from == acquirer.address && !hasPriority {
			// The owner of a group may yield for long enough that the acquisition needs no priority.
			request := &wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: keys[0], Writer: write.Writer, Mode: forceTemplate.Mode}
			c.operator.sendRequest(c.machines[0].address, request, func(wire.Message) {})
		}
	}
	call := c.startCall(acquirer, forceTemplate, keys)
	require.True(c.t, c.RunUntil(callTimeout, func() bool { return hasPriority }), "the call is %+v", *call)
	c.advanceTime(60 * millisecond)
	return call
}

func TestCancelledAcquisitionEndsItsReservation(t *testing.T) {
	for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
		runContention(t, fmt.Sprint(len(keys), " keys"), func(c contention) {
			acquirer := c.startWriter("acquirer")
			owner := c.startBusyOwner(putTemplate, keys, 0)
			acquirer.writer.Cancel(c.startReservingAcquisition(acquirer, keys).operation, session.ErrUnavailable)
			c.advanceTime(2 * time.Second)
			require.NoError(c.t, owner.err)
			require.Less(c.t, max(owner.longestInterval, c.Now()-owner.lastSaveTime), 400*millisecond)
		})
	}
}

func TestReservationOfAnUnreachableAcquirerLetsNoRenewedKeyExpire(t *testing.T) {
	for _, ttl := range []time.Duration{500 * millisecond, time.Second, time.Hour} {
		for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
			runContention(t, fmt.Sprint(len(keys), " keys, TTL ", ttl), func(c contention) {
				acquirer := c.startWriter("acquirer")
				owner := c.startBusyOwner(writer.Operation{Timer: writer.Timer{TTL: ttl}}, keys, 0)
				c.startReservingAcquisition(acquirer, keys)
				for _, m := range c.machines {
					c.Partition([]string{acquirer.address}, []string{m.address})
				}
				c.advanceTime(3 * time.Second)
				require.NoError(c.t, owner.err)
				require.Less(c.t, max(owner.longestInterval, c.Now()-owner.lastSaveTime), min(ttl, 1500*millisecond))
			})
		}
	}
}

func TestForcedAcquisitionPrevailsOverADistantBusyOwner(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * millisecond, 80 * millisecond, 200 * millisecond} {
		for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(10)} {
			runContention(t, fmt.Sprint(len(keys), " keys, round trip ", roundTrip), func(c contention) {
				acquirer := c.startWriter("acquirer")
				acquirer.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
				owner := c.startBusyOwner(putTemplate, keys, roundTrip)
				require.NoError(c.t, c.runCall(acquirer, forceTemplate, keys))
				require.True(c.t, c.RunUntil(callTimeout, func() bool { return owner.err != nil }))
			})
		}
	}
}

// No reservation serves both: the acquirer's round trip is most of the owner's TTL.
func TestForcedAcquisitionThatOutlastsItsReservationPrevails(t *testing.T) {
	for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
		runContention(t, fmt.Sprint(len(keys), " keys"), func(c contention) {
			acquirer := c.startWriter("acquirer")
			acquirer.process.Hardware.LinkDelay = newJitteredDelay(700 * millisecond)
			owner := c.startBusyOwner(writer.Operation{Timer: writer.Timer{TTL: time.Second}}, keys, 0)
			require.NoError(c.t, c.runCall(acquirer, forceTemplate, keys))
			require.Error(c.t, owner.err)
			require.Less(c.t, owner.longestInterval, 400*millisecond)
		})
	}
}

func TestPreemptedCommitKeepsItsReservations(t *testing.T) {
	runContention(t, "3 keys", func(c contention) {
		acquirer, keys := c.startWriter("acquirer"), listGroupKeys(3)
		owner := c.startBusyOwner(putTemplate, keys, 0)
		call, reservedAt := c.startReservingAcquisition(acquirer, keys), c.Now()
		request := &wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: keys[0], Writer: acquirer.writer.GetIdentity(), Mode: forceTemplate.Mode, HasPriority: true}
		c.operator.sendRequest(c.machines[0].address, request, func(wire.Message) {})
		// The reservation ends before a message of the acquirer could end it, so only the messages show that it is kept.
		observeSend, endTime := c.OnSend, history.Never
		c.OnSend = func(from, to string, message wire.Message) {
			observeSend(from, to, message)
			if prepare, isPrepare := message.(*wire.Prepare); isPrepare && prepare.EndsPriority {
				endTime = min(endTime, c.Now())
			}
		}
		// The reservation began 20 ms ago, and lasts 200 ms.
		c.RunUntil(170*millisecond, func() bool { return call.isDone })
		require.Less(c.t, owner.lastSaveTime, reservedAt+50*millisecond)
		require.True(c.t, c.RunUntil(callTimeout, func() bool { return call.isDone }))
		require.NoError(c.t, call.err)
		require.GreaterOrEqual(c.t, endTime, c.Now(), "the acquirer ended a reservation before its call was done")
	})
}

func TestAbandonedReservationLetsNoOtherMemberOfACommitExpire(t *testing.T) {
	const ttl = 800 * millisecond
	runContention(t, "2 keys", func(c contention) {
		acquirer, owner, keys := c.startWriter("acquirer"), c.startWriter("owner"), listGroupKeys(2)
		lastSaveTime, longestInterval := c.Now(), time.Duration(0)
		var submitCommit func()
		submitCommit = func() {
			c.submitMembers(owner.writer, []writer.Operation{{Key: keys[0]}, {Key: keys[1], Timer: writer.Timer{TTL: ttl}}}, func(results []writer.Result) {
				if results[0].Err == nil {
					lastSaveTime, longestInterval = c.Now(), max(longestInterval, c.Now()-lastSaveTime)
					owner.process.After(10*millisecond, submitCommit)
				}
			})
		}
		submitCommit()
		c.advanceTime(100 * millisecond)
		c.startReservingAcquisition(acquirer, keys[:1])
		for _, m := range c.machines {
			c.Partition([]string{acquirer.address}, []string{m.address})
		}
		c.advanceTime(3 * time.Second)
		require.Less(c.t, max(longestInterval, c.Now()-lastSaveTime), ttl)
	})
}

// A client between 0.3 and 0.4 reserves keys, and never sends EndsPriority.
func TestReservationsThatNoClientEndsLetNoRenewedKeyExpire(t *testing.T) {
	for _, ttl := range []time.Duration{500 * millisecond, time.Hour} {
		for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
			runContention(t, fmt.Sprint(len(keys), " keys, TTL ", ttl), func(c contention) {
				acquirer := c.startWriter("acquirer")
				owner := c.startBusyOwner(writer.Operation{Timer: writer.Timer{TTL: ttl}}, keys, 0)
				for range 3 {
					call := c.startReservingAcquisition(acquirer, keys)
					c.OnSend = func(_, _ string, message wire.Message) {
						if prepare, isPrepare := message.(*wire.Prepare); isPrepare {
							prepare.EndsPriority = false
						}
					}
					acquirer.writer.Cancel(call.operation, session.ErrUnavailable)
					cancelTime := c.Now()
					require.True(c.t, c.RunUntil(callTimeout, func() bool { return owner.lastSaveTime > cancelTime+50*millisecond }))
				}
				require.NoError(c.t, owner.err)
				require.Less(c.t, owner.longestInterval, min(ttl, 1500*millisecond))
			})
		}
	}
}
