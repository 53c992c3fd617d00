package controller

import (
	"slices"
	"unicode/utf8"

	"github.com/helmsgate/ringkv/internal/controller/status"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxCommandBytes limits an encoded command, which a node holds and forwards. maxListCommandBytes is for those that list nodes or adoptions.
const maxCommandBytes, maxListCommandBytes = 64 << 10, 2 * writers.MaxAdoptionBytes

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
			ReconnectionWait: c.reconnections.getRemainingWait(c.config.Loop.Now()),
		})
	case command.Action == wire.ActionGetStandbyLag || command.Action == wire.ActionReportStandbyLag:
		done(c.exchangeStandbyLag(&command))
	case command.Action == wire.ActionInit:
		c.founder.RunInit(command, false, done)
	case command.Action.IsRecovery() && (command.Recovery == nil || command.Recovery.ID == 0):
		done(wire.NewFailure(wire.StatusInvalid, "%s needs a recovery with an ID other than 0", command.Action))
	case command.Action == wire.ActionRecover:
		c.coordinator.RunCommand(command, done)
	case command.Action == wire.ActionStatus && c.member.GetClusterID() == 0 && c.founder.GetExpectedClusterID() != 0:
		done(wire.NewFailure(wire.StatusUnavailable, "node %s has an empty data directory, and has not joined cluster %d: "+
			"if its volume is not mounted, mount it and restart the node", c.config.Address, c.founder.GetExpectedClusterID()))
	case command.Action == wire.ActionStatus && c.member.GetClusterID() == 0:
		done(wire.NewFailure(wire.StatusUnavailable, "node %s has not joined a cluster; to form one, run ringkv init", c.config.Address))
	case len(command.Writer.Name) > record.MaxWriterNameBytes, (command.Action == wire.ActionOpenWriter || command.Action == wire.ActionRetireWriter || command.Action == wire.ActionAdopt) &&
		(command.Name == "" || len(command.Name) > record.MaxWriterNameBytes || !utf8.ValidString(command.Name)):
		done(wire.NewFailure(wire.StatusInvalid, "writer name must be 1 to %d bytes of UTF-8", record.MaxWriterNameBytes))
	case command.Lease < 0 || command.Action == wire.ActionAdopt && (command.ExpectedEpoch == nil || command.Writer.Name == "" || command.Writer.Name == command.Name):
		done(wire.NewFailure(wire.StatusInvalid, "a lease must not be negative, and an adoption needs an epoch and two different names"))
	case command.Action == wire.ActionWatchWriters:
		c.watchWriters(command, done)
	default:
		c.client.ForwardCommand(command, done)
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
		c.founder.RunInit(message.Command, true, done)
	case message.FormationAddress != "" && message.Command.Action == wire.ActionRecover:
		c.runCommand(message.Command, done)
	case current != nil:
		current.RunCommand(message.Command, done)
	default:
		c.sendRedirect(connection)
	}
}

func (c *Controller) handleForwardedWriterCommand(connection eventloop.Connection, message *wire.ForwardedWriterCommand) {
	current := c.getLeader()
	if current == nil {
		c.sendRedirect(connection)
		return
	}
	requestID := message.Command.RequestID
	current.RunCommand(message.Command, func(reply wire.CommandReply) {
		reply.RequestID = requestID
		connection.Send(&wire.ForwardedWriterReply{Reply: reply})
	})
}

// watchWriters answers a client's wire.ActionWatchWriters from this node's mirror, which needs the cursors of format version 5.
func (c *Controller) watchWriters(command wire.Command, done rpc.ReplyFunc) {
	if current := c.config.Host.GetRing(); current == nil || current.FormatVersion < wire.FormatVersion5 || command.NeedsAdoptions {
		c.client.ForwardCommand(command, done)
		return
	}
	if c.writerMirror == nil {
		c.writerMirror = writers.NewMirror(c.config.Loop, c.config.GetHeartbeatInterval(), func(pull wire.Command, done func(wire.CommandReply)) {
			if !c.caller.IsClosed() {
				c.client.ForwardCommand(pull, done)
			}
		})
	}
	c.writerMirror.Serve(command, done)
}

// findAdoptedRecords runs wire.ActionFindAdoptedRecords.
func (c *Controller) findAdoptedRecords(command wire.Command, done rpc.ReplyFunc) {
	if c.member.GetClusterID() == 0 || command.ClusterID != c.member.GetClusterID() || !slices.Equal(command.RunningNodes, []ring.NodeID{c.identity.GetNodeID()}) {
		done(wire.NewFailure(wire.StatusUnavailable, "node %s is not node %v of cluster %d", c.config.Address, command.RunningNodes, command.ClusterID))
		return
	}
	var adoptions record.Adoptions
	lastEpochs := map[string]uint64{}
	for _, adopted := range command.Writers {
		adoptions = append(adoptions, record.Adoption{Name: adopted.Name, AfterEpoch: lastEpochs[adopted.Name], LastEpoch: adopted.Epoch})
		lastEpochs[adopted.Name] = adopted.Epoch
	}
	c.config.Host.FindAdoptedRecords(adoptions, func(held record.Adoptions) { done(wire.CommandReply{IsDone: true, Adoptions: held}) })
}
