package leaderclient

import (
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/status"
	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxPendingCommands limits the commands that wait on one node.
const maxPendingCommands = 8192

// commandQueue holds the commands that wait for the leader. A duplicate is
// harmless, so it sends them again to each new leader.
type commandQueue struct {
	config  *Config
	client  *Client
	pending map[uint64]*pendingCommand
	lastID  uint64
}

type pendingCommand struct {
	message *wire.ForwardedCommand
	timer   eventloop.Timer
	done    rpc.ReplyFunc
	// waits describes the replicas that wait for witnesses, for a status without a leader.
	waits []string
}

func (q *commandQueue) forwardCommand(command wire.Command, done rpc.ReplyFunc) {
	if len(q.pending) >= maxPendingCommands {
		done(wire.NewFailure(wire.StatusOverloaded, "%d commands are waiting for the controller leader", len(q.pending)))
		return
	}
	q.lastID++
	command.RequestID = q.lastID
	config := q.config
	timeout := config.DemoteAfter
	if command.Action == wire.ActionStatus {
		timeout = 2 * config.GetHeartbeatInterval()
	}
	q.pending[command.RequestID] = &pendingCommand{
		message: &wire.ForwardedCommand{Command: command}, done: done,
		timer: config.Loop.After(timeout, func() {
			reply := wire.NewFailure(wire.StatusUnavailable, "node %s got no answer from a controller leader within %v", config.Address, timeout)
			if current := config.Host.GetRing(); command.Action == wire.ActionStatus && current != nil {
				reply = wire.CommandReply{IsDone: true, Cluster: status.DescribeRing(current)}
				reply.Cluster.Problems = []string{"no controller leader answered: start the stopped nodes; " + availability.RecoveryAdvice}
				reply.Cluster.Problems = append(slices.Compact(slices.Sorted(slices.Values(q.pending[command.RequestID].waits))), reply.Cluster.Problems...)
			}
			q.finishCommand(command.RequestID, reply)
		}),
	}
	if pending := q.pending[command.RequestID]; command.Action == wire.ActionStatus && q.client.GetLeaderAddress() == "" {
		if stop := q.config.Recovery.DescribeStop(); stop != "" {
			pending.waits = []string{stop}
		}
		q.collectWaits(func(problem string) { pending.waits = append(pending.waits, problem) })
	}
	q.sendCommand(command.RequestID)
}

func (q *commandQueue) sendCommand(id uint64) {
	if q.client.GetLeaderAddress() == "" {
		return
	}
	connection, message := q.client.link.connection, q.pending[id].message
	if message.Command.Action.IsWriterLifecycle() && connection.GetFormatVersion() >= wire.FormatVersion6 {
		connection.Send(&wire.ForwardedWriterCommand{Command: message.Command})
	} else {
		connection.Send(message)
	}
}

func (q *commandQueue) resendCommands() {
	for _, id := range slices.Sorted(maps.Keys(q.pending)) {
		q.sendCommand(id)
	}
}

func (q *commandQueue) finishCommand(id uint64, reply wire.CommandReply) {
	if command := q.pending[id]; command != nil {
		delete(q.pending, id)
		command.timer.Stop()
		command.done(reply)
	}
}

// collectWaits passes report the wait or the loss of each controller replica, as its answer arrives.
func (q *commandQueue) collectWaits(report func(problem string)) {
	current := q.config.Host.GetRing()
	if current == nil {
		return
	}
	for _, id := range current.Controllers {
		rpc.Call(q.config.Caller, q.config.Addresses.Resolve(id), &wire.Inspect{}, q.config.GetHeartbeatInterval(), func(reply *wire.InspectReply, err error) {
			switch {
			case err != nil || reply.ClusterID != current.ClusterID:
			case reply.Wait != "":
				report(reply.Wait)
			// A node with a newer ring may have left the group in an ordinary change.
			case reply.AppliedIndex == 0 && current.IsAdmitted(id, reply.DiskID) && reply.RingVersion <= current.Version:
				report(availability.DescribeLostReplica(reply.Address))
			}
		})
	}
}
