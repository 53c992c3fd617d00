package admin

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

func TestWriterListHasConnectedNameThatControllerLacks(t *testing.T) {
	var current *ring.Ring
	known := wire.WriterStatus{Name: "known", Epoch: 1}
	node := &scriptedNode{
		answerCommand: func(*wire.Command) wire.CommandReply {
			return wire.CommandReply{IsDone: true, Writers: []wire.WriterStatus{known}}
		},
		answerOther: func(message wire.Message) wire.Message {
			if _, isHello := message.(*wire.Hello); isHello {
				return wire.NewRingUpdate(current, 0)
			}
			return &wire.InspectWritersReply{Names: []string{"known", "forgotten"}}
		},
	}
	addresses, loop := startScriptedNodes(t, node, node, node)
	loop.Call(func() {
		current = placement.NewInitial(1, []ring.Node{{Address: addresses[0], DiskID: 1}, {Address: addresses[1], DiskID: 3}, {Address: addresses[2], DiskID: 5}}).Ring
	})
	client := NewClient(addresses, nil)
	defer client.Close()
	listed, err := client.ListWriters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []WriterState{{WriterStatus: wire.WriterStatus{Name: "forgotten"}, IsConnected: true}, {WriterStatus: known, IsConnected: true}}, listed)
}

// connectToRestartedNodes starts three nodes, of which restartedCount report a reconnection wait that is about to end.
// The first node lists the name "zone" from its second answer on, and so does the controller, which first reports openNames at epoch 1.
func connectToRestartedNodes(t *testing.T, restartedCount int, openNames ...string) *Client {
	var events []wire.WriterEvent
	var writers []wire.WriterStatus
	for _, name := range openNames {
		events, writers = append(events, wire.WriterEvent{Name: name, Epoch: 1, IsAlive: true}), append(writers, wire.WriterStatus{Name: name, Epoch: 1})
	}
	var current *ring.Ring
	var nodes []*scriptedNode
	for index := range 3 {
		var names []string
		nodes = append(nodes, &scriptedNode{
			answerCommand: func(command *wire.Command) wire.CommandReply {
				reply := wire.CommandReply{IsDone: true, Writers: writers, Events: events}
				if command.Action == wire.ActionListWriters {
					writers = []wire.WriterStatus{{Name: "unchecked", Epoch: 2}, {Name: "zone", Epoch: 1}}
				} else if index < restartedCount {
					reply.ReconnectionWait = time.Millisecond
				}
				return reply
			},
			answerOther: func(message wire.Message) wire.Message {
				if _, isHello := message.(*wire.Hello); isHello {
					return wire.NewRingUpdate(current, 0)
				}
				reply := &wire.InspectWritersReply{Names: names}
				if index == 0 {
					names = []string{"zone"}
				}
				return reply
			},
		})
	}
	addresses, loop := startScriptedNodes(t, nodes...)
	loop.Call(func() {
		current = placement.NewInitial(1, []ring.Node{{Address: addresses[0], DiskID: 1}, {Address: addresses[1], DiskID: 3}, {Address: addresses[2], DiskID: 5}}).Ring
		current.FormatVersion = wire.FormatVersion
	})
	client := NewClient(addresses, nil)
	t.Cleanup(func() { client.Close() })
	return client
}

// isWriterConnected reports whether checkName finds a connected writer of name.
func (c *Client) isWriterConnected(ctx context.Context, name string) (bool, error) {
	check := &writerCheck{onlyName: name}
	_, err := c.checkName(ctx, check)
	return check.connected[name], err
}

func TestEachWriterCheckWaitsFromItsOwnStart(t *testing.T) {
	t.Parallel()
	client, startedAt := connectToRestartedNodes(t, 2), time.Now()
	isConnected, err := client.isWriterConnected(t.Context(), "free")
	require.NoError(t, err)
	require.False(t, isConnected)
	require.GreaterOrEqual(t, time.Since(startedAt), 3*time.Second)
}

func TestWriterCheckAsksOnceAfterTheRestartOfAMinority(t *testing.T) {
	isConnected, err := connectToRestartedNodes(t, 1).isWriterConnected(t.Context(), "zone")
	require.NoError(t, err)
	require.False(t, isConnected, "the check was repeated")
}

func TestWriterThatOnlyARestartedMinorityKnewCountsAsConnected(t *testing.T) {
	isConnected, err := connectToRestartedNodes(t, 1, "zone").isWriterConnected(t.Context(), "zone")
	require.NoError(t, err)
	require.True(t, isConnected, "the running writer counts as idle")
	listed, err := connectToRestartedNodes(t, 1, "zone").ListWriters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []WriterState{{WriterStatus: wire.WriterStatus{Name: "zone", Epoch: 1}, IsConnected: true}}, listed)
}

func TestWriterCheckWaitsForAnOpenThatHasReachedNoNode(t *testing.T) {
	isConnected, err := connectToRestartedNodes(t, 0, "zone").isWriterConnected(t.Context(), "zone")
	require.NoError(t, err)
	require.True(t, isConnected)
	names, err := connectToRestartedNodes(t, 0, "zone").FilterConnectedWriters(t.Context(), map[string]bool{"free": true, "zone": true})
	require.NoError(t, err)
	require.Equal(t, []string{"zone"}, names)
}

// No node has restarted, and none can tell a crashed writer from one that changes its relay.
func TestWriterCheckWaitsOnceForEachUnannouncedEpoch(t *testing.T) {
	t.Parallel()
	client, first, second := connectToRestartedNodes(t, 0, "crashed"), &writerCheck{onlyName: "crashed"}, &writerCheck{onlyName: "crashed"}
	for _, check := range []*writerCheck{first, second} {
		epoch, err := client.checkName(t.Context(), check)
		require.NoError(t, err)
		require.EqualValues(t, 1, epoch)
		require.False(t, check.connected["crashed"])
	}
	require.GreaterOrEqual(t, first.waitDuration, reconnectionTimeout)
	require.Zero(t, second.waitDuration)
}

func TestOpenAfterAWaitHasTheRestOfItsTimeout(t *testing.T) {
	t.Parallel()
	deadline := time.Now().Add(time.Hour)
	require.NoError(t, connectToRestartedNodes(t, 3).OpenFreeName(t.Context(), "free", deadline, func(ctx context.Context, _ WriterOption) error {
		extended, _ := ctx.Deadline()
		require.GreaterOrEqual(t, extended.Sub(deadline), reconnectionTimeout)
		return nil
	}))
}

func TestWriterListHasTheEpochOfANameOpenedDuringItsCheck(t *testing.T) {
	t.Parallel()
	listed, err := connectToRestartedNodes(t, 3).ListWriters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []WriterState{{WriterStatus: wire.WriterStatus{Name: "zone", Epoch: 1}, IsConnected: true}}, listed)
}

func TestWriterCheckAfterARestartSucceedsWithAShortTimeout(t *testing.T) {
	t.Parallel()
	client := connectToRestartedNodes(t, 3)
	ctx, cancel := context.WithTimeout(t.Context(), reconnectionTimeout/2)
	defer cancel()
	_, err := client.isWriterConnected(ctx, "free")
	require.NoError(t, err, "the check has timed out")
}

// No node has heard from any of the open names, so each check waits. "zone-0" reconnects once every name has had its first poll.
func TestChecksOfManyNamesShareTheirWait(t *testing.T) {
	t.Parallel()
	names, polledNames := map[string]bool{}, map[string]bool{}
	for index := range 3 * MaxConcurrentNameChecks {
		names[fmt.Sprint("zone-", index)] = true
	}
	var current *ring.Ring
	node := &scriptedNode{
		answerCommand: func(command *wire.Command) wire.CommandReply {
			return wire.CommandReply{IsDone: true, Events: []wire.WriterEvent{{Name: command.Name, Epoch: 1, IsAlive: true}}}
		},
		answerOther: func(message wire.Message) wire.Message {
			request, isPoll := message.(*wire.InspectWriters)
			if !isPoll {
				return wire.NewRingUpdate(current, 0)
			}
			if polledNames[request.Name] = true; len(polledNames) == len(names) && request.Name == "zone-0" {
				return &wire.InspectWritersReply{Names: []string{request.Name}}
			}
			return &wire.InspectWritersReply{}
		},
	}
	addresses, loop := startScriptedNodes(t, node, node, node)
	loop.Call(func() {
		current = placement.NewInitial(1, []ring.Node{{Address: addresses[0], DiskID: 1}, {Address: addresses[1], DiskID: 3}, {Address: addresses[2], DiskID: 5}}).Ring
		current.FormatVersion = wire.FormatVersion
	})
	client := NewClient(addresses, nil)
	defer client.Close()
	connectedNames, err := client.FilterConnectedWritersByName(t.Context(), names, time.Minute)
	require.NoError(t, err)
	require.Equal(t, []string{"zone-0"}, connectedNames)
}

func TestEachNameHasItsOwnTimeout(t *testing.T) {
	checks := make([]*writerCheck, 3*MaxConcurrentNameChecks)
	for index := range checks {
		checks[index] = &writerCheck{}
	}
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, visitChecks(t.Context(), checks, 2*time.Second, func(ctx context.Context, _ *writerCheck) error { return clock.Sleep(ctx, time.Second) }))
		startTime := time.Now()
		err := visitChecks(t.Context(), checks, time.Second, func(ctx context.Context, _ *writerCheck) error { return clock.Sleep(ctx, time.Hour) })
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.LessOrEqual(t, time.Since(startTime), 2*time.Second, "the checks continued after a failure")
	})
}

func TestLastPollStartsAtTheReconnectionTimeoutBesideASilentNode(t *testing.T) {
	for pollDuration := time.Duration(0); pollDuration <= inspectWritersTimeout; pollDuration += 10 * time.Millisecond {
		var pollStart time.Duration
		for pollStart < reconnectionTimeout {
			pollStart += pollDuration + getPollDelay(pollStart+pollDuration)
		}
		require.Equal(t, reconnectionTimeout, pollStart, "poll duration %v", pollDuration)
	}
}

// The client has already waited for the epoch, so only the restarts decide whether it waits again.
func TestCheckOfAStoppedWriterWaitsAgainOnlyAfterTheRestartOfAMajority(t *testing.T) {
	t.Parallel()
	for restartedCount, isWaitExpected := range map[int]bool{1: false, 2: true} {
		client, check := connectToRestartedNodes(t, restartedCount, "crashed"), &writerCheck{onlyName: "crashed"}
		client.stoppedWriters.Store(record.Writer{Name: "crashed", Epoch: 1}, true)
		_, err := client.checkName(t.Context(), check)
		require.NoError(t, err)
		require.Equal(t, isWaitExpected, check.waitDuration >= reconnectionTimeout, "%d restarted nodes", restartedCount)
	}
}

// droppingNode omits the reply to its first request for writers.
type droppingNode struct {
	scriptedNode
	hasDropped bool
}

func (n *droppingNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if eventloop.IsType[*wire.InspectWriters](message) && !n.hasDropped {
		n.hasDropped = true
		return
	}
	n.scriptedNode.HandleMessage(connection, message)
}

func TestPollIsRepeatedIfNoNodeAnswersInTime(t *testing.T) {
	t.Parallel()
	_, loop := startScriptedNodes(t)
	listener, err := transport.NewNetwork(loop, transport.Config{}).Listen("127.0.0.1:0", &droppingNode{scriptedNode: scriptedNode{
		answerCommand: func(*wire.Command) wire.CommandReply { return wire.CommandReply{IsDone: true} },
		answerOther:   func(wire.Message) wire.Message { return &wire.InspectWritersReply{Names: []string{"zone"}} },
	}})
	require.NoError(t, err)
	check := &writerCheck{addresses: []string{listener.GetAddress()}, connected: map[string]bool{}}
	client := NewClient(check.addresses, nil)
	defer client.Close()
	check.startTime, check.waitDuration = time.Now(), reconnectionTimeout
	firstStart := check.startTime
	_, err = client.pollNodes(t.Context(), check)
	require.NoError(t, err)
	require.True(t, check.connected["zone"])

	// Writers could not reconnect while no node answered, so their time starts again.
	require.GreaterOrEqual(t, check.startTime.Sub(firstStart), inspectWritersTimeout)
	require.Zero(t, check.waitDuration)
}

// The replies have only the fields of release 0.5, and no node lists a writer.
func TestLeaseCountsAsRunningUnderFormatVersion5(t *testing.T) {
	t.Parallel()
	var current *ring.Ring
	node := &scriptedNode{
		answerCommand: func(command *wire.Command) wire.CommandReply {
			return wire.CommandReply{
				IsDone: true, Writers: []wire.WriterStatus{{Name: command.Name, Epoch: 1, NeedsClose: command.Name == "crashed"}},
				Events: []wire.WriterEvent{{Name: command.Name, Epoch: 1, IsAlive: command.Name != "closed"}},
			}
		},
		answerOther: func(message wire.Message) wire.Message {
			if _, isHello := message.(*wire.Hello); isHello {
				return wire.NewRingUpdate(current, 0)
			}
			return &wire.InspectWritersReply{}
		},
	}
	addresses, loop := startScriptedNodes(t, node, node, node)
	loop.Call(func() {
		current = placement.NewInitial(1, []ring.Node{{Address: addresses[0], DiskID: 1}, {Address: addresses[1], DiskID: 3}, {Address: addresses[2], DiskID: 5}}).Ring
		current.FormatVersion = wire.FormatVersion5
	})
	client := NewClient(addresses, nil)
	defer client.Close()
	names, err := client.FilterConnectedWriters(t.Context(), map[string]bool{"closed": true, "crashed": true, "leased": true})
	require.NoError(t, err)
	require.Equal(t, []string{"leased"}, names)
	require.ErrorIs(t, client.CheckRetirement(t.Context(), "leased"), ErrNameHeld)
}
