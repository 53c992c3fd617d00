package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/conditional"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// runUpdate returns the result of a conditional write of key.
func (c *cluster) runUpdate(t *testing.T, caller *conditional.Client, key string, decide func(view.Item) (conditional.Change, error)) conditional.Result {
	t.Helper()
	var result *conditional.Result
	caller.Submit(&conditional.Call{
		Key: key, Done: func(ended conditional.Result) { result = &ended },
		Decide: func(item view.Item, respond func(conditional.Change, error)) { respond(decide(item)) },
	})
	require.True(t, c.RunUntil(callTimeout, func() bool { return result != nil }))
	return *result
}

func declineUpdate(view.Item) (conditional.Change, error) { return conditional.Change{}, errDeclined }

func appendByte(item view.Item) (conditional.Change, error) {
	return conditional.Change{Value: fmt.Append(nil, string(item.Value), "x")}, nil
}

func TestUpdateThatWritesNothingTakesNoPromise(t *testing.T) {
	for _, hasValue := range []bool{true, false} {
		runContention(t, fmt.Sprint("value ", hasValue), func(c contention) {
			caller, first := c.startWriter("unused").newConditionalClient(), declineUpdate
			if hasValue {
				first = appendByte
			}
			c.runUpdate(c.t, caller, "key", first)
			promiseCount := 0
			c.OnSend = func(_, _ string, message wire.Message) {
				if reply, isReply := message.(*wire.PrepareReply); isReply && reply.Status == wire.StatusOK {
					promiseCount++
				}
			}
			for range 5 {
				result := c.runUpdate(c.t, caller, "key", declineUpdate)
				require.ErrorIs(c.t, result.Err, errDeclined)
				require.Equal(c.t, hasValue, result.Previous.Found)
			}
			require.Zero(c.t, promiseCount)

			decisionCount := 0
			require.NoError(c.t, c.runUpdate(c.t, caller, "key", func(item view.Item) (conditional.Change, error) {
				decisionCount++
				return appendByte(item)
			}).Err)
			require.Equal(c.t, 1, decisionCount, "the decision on the read stands for the same record")
		})
	}
}

func TestUpdateWithPriorityThatWritesNothingEndsItsReservation(t *testing.T) {
	runContention(t, "distant caller", func(c contention) {
		distant, rival := c.startWriter("distant"), c.startWriter("rival").newConditionalClient()
		distant.process.Hardware.LinkDelay = newJitteredDelay(20 * millisecond)
		hasPriority, isDone := false, true
		c.OnSend = func(from, _ string, message wire.Message) {
			prepare, isPrepare := message.(*wire.Prepare)
			hasPriority = hasPriority || isPrepare && prepare.HasPriority && from == distant.address
		}
		caller, call := distant.newConditionalClient(), conditional.Call{
			Key: "key", Done: func(conditional.Result) { isDone = true },
			Decide: func(item view.Item, respond func(conditional.Change, error)) {
				if hasPriority {
					respond(declineUpdate(item))
				} else {
					respond(appendByte(item))
				}
			},
		}
		for !hasPriority {
			require.Less(c.t, c.Now(), time.Minute, "no call has needed priority")
			if isDone {
				isDone = false
				caller.Submit(new(call))
			}
			require.NoError(c.t, c.runUpdate(c.t, rival, "key", appendByte).Err)
		}
		require.True(c.t, c.RunUntil(callTimeout, func() bool { return isDone }))
		startTime := c.Now()
		require.NoError(c.t, c.runUpdate(c.t, rival, "key", appendByte).Err)
		require.Less(c.t, c.Now()-startTime, 300*time.Millisecond)
	})
}

func TestConditionalDeleteOfAnAbsentKeySupersedesAPendingCreate(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.key = updatedKey
		deleter := s.startWriter("unused").newConditionalClient()
		version := record.Version{Generation: s.prepareNameless(s.a, record.AcquireAbsent).Generation, Counter: 1}
		s.isolateMachine(s.a)
		create := &wire.Write{RequestID: 1, Incarnation: s.ring.Incarnation, Writer: record.NamelessWriter, Record: record.Record{Key: s.key, Header: record.Header{Version: version}}}
		s.operator.sendRequest(s.a.address, create, func(wire.Message) {})
		s.requireThat("the pending create", func() bool { return len(s.getState(s.a).Pending) > 0 })
		for _, client := range s.listClients() {
			s.Partition([]string{client.address}, []string{s.a.address})
		}
		result := s.runUpdate(s.t, deleter, s.key, func(view.Item) (conditional.Change, error) { return conditional.Change{}, nil })
		require.NoError(s.t, result.Err)
		require.False(s.t, result.Previous.Found)
		s.Heal()
		s.requireThat("the create to be settled", func() bool { return len(s.getState(s.a).Pending) == 0 })
		require.False(s.t, s.getState(s.a).Saved.IsLive())
	})
}
