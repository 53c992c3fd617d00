package controller

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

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
