package controller

import (
	"cmp"
	"fmt"

	"github.com/helmsgate/ringkv/internal/controller/recovery"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// AddRoutes makes router pass the control plane's messages to the controller.
func (c *Controller) AddRoutes(router *eventloop.Router) {
	router.AddRouteForAll(c.handleMessage, new(wire.Heartbeat), new(wire.NodeUsage), new(wire.DiskWaits), new(wire.RaftEnvelope),
		new(wire.ExtendedRaftEnvelope), new(wire.Inspect), new(wire.Locate),
		new(wire.ForwardedCommand), new(wire.Command), new(wire.OpenWriter), new(wire.FenceBatchReply), new(wire.RenewLeases),
		new(wire.ForwardedRenewals), new(wire.RenewalPoll), new(wire.ForwardedWriterCommand), new(wire.OpenFencesReply))
}

// handleMessage handles a message on an accepted connection.
func (c *Controller) handleMessage(connection eventloop.Connection, message wire.Message) {
	if !c.ensureStarted() {
		return
	}
	switch message := message.(type) {
	case *wire.Heartbeat:
		c.founder.RecordSighting(message.ClusterID)
		if current, known := c.getLeader(), c.config.Host.GetRing(); current == nil && known != nil && recovery.IsOmittedSender(known, message) {
			connection.Send(recovery.NewRetiredRedirect(known))
		} else if current == nil {
			c.sendRedirect(connection)
		} else {
			current.GetSessions().HandleHeartbeat(connection, message)
		}
	case *wire.FenceBatchReply:
		if current := c.getLeader(); current != nil {
			current.HandleFenceReply(connection, message)
		}
	case *wire.OpenFencesReply:
		if current := c.getLeader(); current != nil {
			current.GetWriters().HandleOpenFencesReply(connection, message)
		}
	case *wire.RenewLeases:
		c.client.ForwardRenewal(connection, message)
	case *wire.ForwardedRenewals:
		if current := c.getLeader(); current != nil {
			connection.Send(current.GetWriters().RenewLeases(&message.RenewLeases))
		} else {
			c.sendRedirect(connection)
		}
	case *wire.RenewalPoll:
		if current := c.getLeader(); current != nil {
			current.GetWriters().HandlePollAnswer(message)
		}
	case *wire.NodeUsage:
		if current := c.getLeader(); current != nil {
			current.GetSessions().HandleUsage(connection, message)
		}
	case *wire.DiskWaits:
		if current := c.getLeader(); current != nil {
			current.GetSessions().HandleDiskWaits(connection, message)
		}
	case *wire.RaftEnvelope:
		c.founder.RecordSighting(message.ClusterID)
		c.handleEnvelope(connection, message)
	case *wire.ExtendedRaftEnvelope:
		c.founder.RecordSighting(message.ClusterID)
		c.handleEnvelope(connection, &message.RaftEnvelope)
	case *wire.Locate:
		c.founder.RecordSighting(message.ClusterID)
		c.addresses.HandleLocate(connection, message)
	case *wire.Inspect:
		c.handleInspect(connection, message)
	case *wire.ForwardedCommand:
		c.handleForwardedCommand(connection, message)
	case *wire.ForwardedWriterCommand:
		c.handleForwardedWriterCommand(connection, message)
	case *wire.Command:
		c.runCommand(*message, func(reply wire.CommandReply) {
			reply.RequestID = message.RequestID
			connection.Send(&reply)
		})
	case *wire.OpenWriter:
		c.handleOpenWriter(connection, message)
	}
}

func (c *Controller) handleOpenWriter(connection eventloop.Connection, request *wire.OpenWriter) {
	c.runCommand(request.GetCommand(), func(reply wire.CommandReply) {
		connection.Send(&wire.OpenWriterReply{
			RequestID: request.RequestID, Status: reply.Status, Epoch: reply.Epoch, Adoptions: reply.Adoptions, NeedsConfirmation: reply.NeedsConfirmation,
		})
	})
}

// HandleClose removes the state of an accepted connection.
func (c *Controller) HandleClose(connection eventloop.Connection) {
	if current := c.getLeader(); current != nil {
		current.GetSessions().HandleClose(connection)
	}
}

// maxReferrals is to how many nodes this one names the leader in a heartbeat interval. The others back off.
// Without it, the nodes that have queued at a busy leader all move on to its successor, and depose that too.
const maxReferrals = 16

func (c *Controller) sendRedirect(connection eventloop.Connection) {
	redirect := &wire.Redirect{HasNoCluster: c.member.GetClusterID() == 0 && c.client.GetLeaderAddress() == ""}
	if c.referralCount++; c.referralCount > maxReferrals/2 {
		connection.Send(redirect)
		return
	}
	redirect.LeaderAddress = cmp.Or(c.member.GetLeaderAddress(), c.client.GetLeaderAddress())
	connection.Send(redirect)
}

func (c *Controller) handleInspect(connection eventloop.Connection, request *wire.Inspect) {
	if request.ProbedNode != 0 && c.config.Host.GetRing() != nil {
		c.handleProbeRequest(connection, request.ProbedNode)
		return
	}
	report := c.getReport()
	reply := &wire.InspectReply{
		Address: c.config.Address, Rack: c.config.Rack, ClusterID: c.member.GetClusterID(), DiskID: report.DiskID, Node: c.identity.GetNodeID(),
		ReplicaID: c.member.GetReplicaID(), RingVersion: c.config.GetRingVersion(),
		FormatVersion: connection.GetFormatVersion(), IsNewDisk: c.identity.GetAdmission().DiskID != report.DiskID,
		HasLeader: c.client.GetLeaderAddress() != "",
		Padding:   rpc.ProbePadding[:min(len(request.Padding), rpc.PaddingBytes)],
	}
	if reply.IsNewDisk {
		reply.AdmittedDiskID = c.identity.GetAdmission().DiskID
	}
	if reply.ClusterID == 0 {
		reply.ExpectedClusterID, reply.Uptime = c.founder.GetExpectedClusterID(), c.config.Loop.Now()-c.startedAt
	}
	if c.member.IsVoter() {
		reply.AppliedIndex = c.member.GetAppliedIndex()
	}
	if reply.Wait = c.DescribeStop(); reply.Wait == "" {
		reply.Wait = c.member.DescribeWait()
	}
	if current := c.config.Host.GetRing(); current != nil {
		if request.NeedsRing && current.Version > request.RingVersion || request.LeaderAddress != "" && recovery.HasReplaced(current, request.RingVersion) {
			reply.Ring = current
		}
	}
	if request.Recovery != nil {
		reply.IsDiskFull, reply.IsIndexFull = report.IsDiskFull, report.IsIndexFull
		c.participant.RunStep(request, func(result *wire.RecoveryReport) {
			reply.Recovery = result
			connection.Send(reply)
		})
		return
	}
	connection.Send(reply)
	if request.LeaderAddress != "" {
		c.client.HandleAnnouncement(request)
	}
}

// handleProbeRequest answers a wire.Inspect whose ProbedNode is id.
func (c *Controller) handleProbeRequest(connection eventloop.Connection, id ring.NodeID) {
	rpc.Call(c.caller, c.ResolveAddress(id), &wire.Inspect{Padding: rpc.ProbePadding}, c.config.DemoteAfter, func(probed *wire.InspectReply, err error) {
		reply := &wire.InspectReply{}
		if err == nil {
			reply.ProbedDiskID = probed.DiskID
		}
		connection.Send(reply)
	})
}

// handleEnvelope closes a connection that was meant for another replica, so that the sender resolves the address again.
func (c *Controller) handleEnvelope(connection eventloop.Connection, envelope *wire.RaftEnvelope) {
	if envelope.ClusterID != c.member.GetClusterID() || !c.addresses.RecordAddress(envelope.Sender) || envelope.To != c.member.GetReplicaID() {
		connection.Send(&wire.Refusal{
			Cause:  wire.RefusalWrongNode,
			Reason: fmt.Sprintf("node %s does not connect controller replica %x of cluster %d to replica %x", c.config.Address, envelope.From, envelope.ClusterID, envelope.To),
		})
		connection.Close()
		return
	}
	if c.member.IsDowngraded(connection) || c.participant.IsSealed() && !c.member.HasNewGroup() {
		return
	}
	if err := c.member.HandleEnvelope(envelope); err != nil {
		c.invalidateDisk(err)
	}
}

// localHandler receives the connections of a controller to its own node.
type localHandler struct{ controller *Controller }

func (h localHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	h.controller.handleMessage(connection, message)
}

func (h localHandler) HandleClose(connection eventloop.Connection, _ error) {
	h.controller.HandleClose(connection)
}
