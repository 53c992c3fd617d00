package controller

import (
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/helmsgate/ringkv/internal/controller/status"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxPendingCommands limits the commands that wait on one node.
const maxPendingCommands = 8192

// maxCommandBytes limits an encoded command, which a node holds and forwards. maxListCommandBytes is for those that list nodes or adoptions.
const maxCommandBytes, maxListCommandBytes = 64 << 10, 2 * writers.MaxAdoptionBytes

// commandQueue holds the commands that wait for the leader. A duplicate is
// harmless, so it sends them again to each new leader.
type commandQueue struct {
	controller *Controller
	pending    map[uint64]*pendingCommand
	lastID     uint64
}

type pendingCommand struct {
	message *wire.ForwardedCommand
	timer   eventloop.Timer
	done    rpc.ReplyFunc
	// waits describes the replicas that wait for witnesses, for a status without a leader.
	waits []string
}

// runCommand answers a command from a client or an operator.
func (c *Controller) runCommand(command wire.Command, done rpc.ReplyFunc) {
	byteLimit := maxCommandBytes
	if command.Action == wire.ActionInit || command.Action == wire.ActionRecover || command.Action == wire.ActionFindAdoptedRecords || command.Action == wire.ActionSaveStandby {
		byteLimit = maxListCommandBytes
	}
	switch byteCount := len(env.EncodeJSON(command)); {
	case byteCount > byteLimit:
		done(wire.NewFailure(wire.StatusInvalid, "the command has %d bytes, expected at most %d", byteCount, byteLimit))
	case command.Action == wire.ActionFindAdoptedRecords:
		c.findAdoptedRecords(command, done)
	case command.Action == wire.ActionDescribeDiskWait:
		done(wire.CommandReply{
			IsDone: true, Message: status.DescribeDiskWaits(c.config.Host.GetRing(), c.config.Address, c.getReport().DiskWaits),
			ReconnectionWait: c.reconnections.getRemainingWait(c.config.Loop.Now()), AnnouncedEpoch: c.config.Host.GetAnnouncedEpoch(command.Name),
		})
	case command.Action == wire.ActionGetStandbyLag || command.Action == wire.ActionReportStandbyLag:
		done(c.exchangeStandbyLag(&command))
	case command.Action == wire.ActionInit:
		c.runInit(command, false, done)
	case command.Action.IsRecovery() && (command.Recovery == nil || command.Recovery.ID == 0):
		done(wire.NewFailure(wire.StatusInvalid, "%s needs a recovery with an ID other than 0", command.Action))
	case command.Action == wire.ActionRecover:
		c.runRecovery(command, done)
	case command.Action == wire.ActionStatus && c.member.GetClusterID() == 0 && c.getExpectedClusterID() != 0:
		done(wire.NewFailure(wire.StatusUnavailable, "node %s has an empty data directory, and has not joined cluster %d: "+
			"if its volume is not mounted, mount it and restart the node", c.config.Address, c.getExpectedClusterID()))
	case command.Action == wire.ActionStatus && c.member.GetClusterID() == 0:
		done(wire.NewFailure(wire.StatusUnavailable, "node %s has not joined a cluster; to form one, run ringkv init", c.config.Address))
	case (command.Action == wire.ActionOpenWriter || command.Action == wire.ActionRetireWriter || command.Action == wire.ActionAdopt) &&
		(command.Name == "" || len(command.Name) > record.MaxWriterNameBytes || !utf8.ValidString(command.Name)):
		done(wire.NewFailure(wire.StatusInvalid, "writer name must be 1 to %d bytes of UTF-8", record.MaxWriterNameBytes))
	case command.Lease < 0 || command.Action == wire.ActionAdopt && (command.ExpectedEpoch == nil || command.Writer.Name == "" ||
		len(command.Writer.Name) > record.MaxWriterNameBytes || command.Writer.Name == command.Name):
		done(wire.NewFailure(wire.StatusInvalid, "a lease must not be negative, and an adoption needs an epoch and two different names"))
	case command.Action == wire.ActionWatchWriters:
		c.watchWriters(command, done)
	default:
		c.commands.forwardCommand(command, done)
	}
}

func (c *Controller) handleForwardedCommand(connection eventloop.Connection, message *wire.ForwardedCommand) {
	done := func(reply wire.CommandReply) {
		reply.RequestID = message.Command.RequestID
		connection.Send(&wire.ForwardedReply{Reply: reply})
	}
	switch current := c.getLeader(); {
	case message.FormationAddress != "" && message.FormationAddress != c.config.Address:
		done(wire.NewFailure(wire.StatusUnavailable, "a connection to %s reached node %s", message.FormationAddress, c.config.Address))
	case message.FormationAddress != "" && message.Command.Action == wire.ActionInit:
		c.runInit(message.Command, true, done)
	case message.FormationAddress != "" && message.Command.Action == wire.ActionRecover:
		c.runCommand(message.Command, done)
	case current != nil:
		current.RunCommand(message.Command, done)
	default:
		c.sendRedirect(connection)
	}
}

func (q *commandQueue) forwardCommand(command wire.Command, done rpc.ReplyFunc) {
	if len(q.pending) >= maxPendingCommands {
		done(wire.NewFailure(wire.StatusOverloaded, "%d commands are waiting for the controller leader", len(q.pending)))
		return
	}
	q.lastID++
	command.RequestID = q.lastID
	config := &q.controller.config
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
	if pending := q.pending[command.RequestID]; command.Action == wire.ActionStatus && q.controller.client.getLeaderAddress() == "" {
		if stop := q.controller.DescribeStop(); stop != "" {
			pending.waits = []string{stop}
		}
		q.controller.collectWaits(func(problem string) { pending.waits = append(pending.waits, problem) })
	}
	q.sendCommand(command.RequestID)
}

func (q *commandQueue) sendCommand(id uint64) {
	if client := &q.controller.client; client.getLeaderAddress() != "" {
		client.link.connection.Send(q.pending[id].message)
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
func (c *Controller) collectWaits(report func(problem string)) {
	current := c.config.Host.GetRing()
	if current == nil {
		return
	}
	for _, id := range current.Controllers {
		rpc.Call(c.caller, c.ResolveAddress(id), &wire.Inspect{}, c.config.GetHeartbeatInterval(), func(reply *wire.InspectReply, err error) {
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
