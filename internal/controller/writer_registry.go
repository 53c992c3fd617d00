package controller

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// writerLeader implements writers.Leader.
type writerLeader struct {
	*leader
	queries *rpc.Window
}

func newWriterRegistry(l *leader) *writers.Registry {
	return writers.NewRegistry(writers.Config{
		Loop: l.config.Loop, Logger: l.config.Logger, HeartbeatInterval: l.config.GetHeartbeatInterval(),
		Table: &l.term.GetState().Table, Host: l.config.Host, Leader: writerLeader{l, rpc.NewWindow(l.config)},
	})
}

func (l writerLeader) GetRing() *ring.Ring { return l.term.GetRing() }

func (l writerLeader) GetStepInterval() time.Duration { return l.getVersionInterval() }

func (l writerLeader) ProposeChange(change writers.Change, done func(wire.CommandReply)) {
	l.term.Propose(replicated.Entry{Change: change}, done)
}

func (l writerLeader) IsNodeIntact(id ring.NodeID) bool { return l.isIntact(l.getRecord(id)) }

func (l writerLeader) FindSession(id ring.NodeID) (connection eventloop.Connection, progress *writers.FenceProgress, isAdmitted bool) {
	if node := l.getRecord(id); node != nil && node.session != nil {
		return node.session.connection, &node.session.fences, l.isAdmitted(node.session)
	}
	return nil, nil, false
}

func (l writerLeader) QueryNode(address string, command *wire.Command, timeout time.Duration, done func(*wire.CommandReply, error)) {
	l.queries.AddRequest(func(finish func()) {
		rpc.Call(l.controller.caller, address, command, timeout, func(reply *wire.CommandReply, err error) {
			finish()
			done(reply, err)
		})
	})
}

// CanReceiveRenewals reports whether at least half of the members report to this leader. A client repeats its renewal through random
// nodes, so it then soon finds one. For example, if slow lookups keep four of five nodes from a new leader, no lease lapses.
func (l writerLeader) CanReceiveRenewals() bool {
	memberCount, reportingCount := 0, 0
	for _, node := range l.term.GetRing().Nodes {
		if l.detector.isReporting(l.getRecord(node.ID)) {
			memberCount, reportingCount = memberCount+1, reportingCount+1
		} else if node.State != ring.NodeReplaced && node.State != ring.NodeMaintenance {
			memberCount++
		}
	}
	return l.hasAnnouncedToAll && 2*reportingCount >= memberCount
}

// watchWriters answers a client's wire.ActionWatchWriters from this node's mirror, which needs the cursors of format version 5.
func (c *Controller) watchWriters(command wire.Command, done rpc.ReplyFunc) {
	if current := c.config.Host.GetRing(); current == nil || current.FormatVersion < wire.FormatVersion5 || command.NeedsAdoptions {
		c.commands.forwardCommand(command, done)
		return
	}
	if c.writerMirror == nil {
		c.writerMirror = writers.NewMirror(c.config.Loop, c.config.GetHeartbeatInterval(), func(pull wire.Command, done func(wire.CommandReply)) {
			if !c.caller.IsClosed() {
				c.commands.forwardCommand(pull, done)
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
