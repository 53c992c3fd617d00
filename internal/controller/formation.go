package controller

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A Raft group is formed only on an operator's command, and always with one member,
// which then adds the others as it would replace them. All nodes choose the same
// first member, so concurrent commands form one group.

// inspection is the answer of one node, or why there was none.
type inspection struct {
	address string
	reply   *wire.InspectReply
	err     error
}

// inspectNodes asks all of addresses, which must not be empty, at once.
func (c *Controller) inspectNodes(addresses []string, request *wire.Inspect, done func([]inspection)) {
	results, remainingCount := make([]inspection, len(addresses)), len(addresses)
	for index, address := range addresses {
		callNode(c, address, request, 2*c.config.getHeartbeatInterval(), func(reply *wire.InspectReply, err error) {
			results[index] = inspection{address: address, reply: reply, err: err}
			if remainingCount--; remainingCount == 0 {
				done(results)
			}
		})
	}
}

// maxCheckedJoinAddresses limits the connections that a starting node opens.
const maxCheckedJoinAddresses = 5

func (c *Controller) listOtherJoinAddresses() []string {
	return slices.DeleteFunc(slices.Clone(c.config.JoinAddresses), func(address string) bool { return address == c.config.Address })
}

// checkJoinAddresses fails if the join addresses lead to a running cluster, and none
// to that of the data directory. The search for a leader would notice only if the
// directory's own leader did not announce itself first.
func (c *Controller) checkJoinAddresses() {
	clusterID := c.getClusterID()
	addresses := c.listOtherJoinAddresses()
	if clusterID == 0 || len(addresses) == 0 {
		return
	}
	c.inspectNodes(addresses[:min(len(addresses), maxCheckedJoinAddresses)], &wire.Inspect{}, func(results []inspection) {
		var refusal error
		for _, result := range results {
			switch {
			case result.err != nil || result.reply.Address == c.config.Address:
			case result.reply.ClusterID == clusterID:
				return
			case result.reply.ClusterID != 0 && result.reply.HasLeader:
				refusal = fmt.Errorf("%w: %s", ErrRefused, describeOtherCluster(clusterID, result.address, result.reply.ClusterID))
			}
		}
		if refusal != nil {
			c.fail(refusal)
		}
	})
}

func describeOtherCluster(ownID uint64, address string, otherID uint64) string {
	return fmt.Sprintf("the data directory belongs to cluster %d, but node %s belongs to cluster %d; check --join, or use an empty directory",
		ownID, address, otherID)
}

// delegateFormation passes command to the node that is to be the first member.
func (c *Controller) delegateFormation(address string, command wire.Command, done replyFunc) {
	request := &wire.ForwardedCommand{Command: command, FormationAddress: address}
	callNode(c, address, request, c.config.DemoteAfter, func(reply *wire.ForwardedReply, err error) {
		if err != nil {
			done(wire.NewFailure(wire.StatusUnavailable, "waiting for node %s: %v", address, err))
			return
		}
		done(reply.Reply)
	})
}

func newAlreadyFormedFailure(address string, clusterID uint64) wire.CommandReply {
	return wire.NewFailure(wire.StatusInvalid, "node %s already belongs to cluster %d: init runs once, and later nodes join by starting", address, clusterID)
}

// runInit forms a cluster from command.Addresses once all of them answer.
func (c *Controller) runInit(command wire.Command, isDelegated bool, done replyFunc) {
	switch clusterID := c.getClusterID(); {
	case command.ClusterID == 0:
		done(wire.NewFailure(wire.StatusInvalid, "init needs a cluster ID other than 0"))
	case clusterID == command.ClusterID:
		c.commands.forwardCommand(command, done)
	case clusterID != 0:
		done(newAlreadyFormedFailure(c.config.Address, clusterID))
	case len(command.Addresses) < ring.ReplicaCount || len(command.Addresses) > ring.MaxNodeCount:
		done(wire.NewFailure(wire.StatusInvalid, "init needs %d to %d nodes, and got %d", ring.ReplicaCount, ring.MaxNodeCount, len(command.Addresses)))
	default:
		c.surveyNodes(command.Addresses, func(results []inspection) {
			if c.getClusterID() != 0 {
				c.runInit(command, isDelegated, done)
			} else {
				c.finishInit(command, isDelegated, results, done)
			}
		})
	}
}

func (c *Controller) finishInit(command wire.Command, isDelegated bool, results []inspection, done replyFunc) {
	var nodes []ring.Node
	var token wire.CommandToken
	for _, result := range results {
		if result.err == nil && result.reply.ClusterID != 0 && result.reply.ClusterID != command.ClusterID {
			done(newAlreadyFormedFailure(result.address, result.reply.ClusterID))
			return
		}
	}
	if missing := slices.DeleteFunc(slices.Clone(results), inspection.isComplete); len(missing) > 0 {
		done(wire.NewFailure(wire.StatusUnavailable, "%s", describeMissingNodes(missing)))
		return
	}
	for _, result := range results {
		if result.reply.Address == "" || slices.ContainsFunc(nodes, func(node ring.Node) bool { return node.Address == result.reply.Address }) {
			done(wire.NewFailure(wire.StatusInvalid, "node %s advertises %q, which is empty or listed twice", result.address, result.reply.Address))
			return
		}
		nodes = append(nodes, ring.Node{Address: result.reply.Address, Rack: result.reply.Rack, DiskID: result.reply.DiskID})
		token.Nonce += result.reply.DiskID
	}
	slices.SortFunc(nodes, func(a, b ring.Node) int { return cmp.Compare(a.Address, b.Address) })
	switch {
	case nodes[0].Address != c.config.Address && !isDelegated:
		c.delegateFormation(nodes[0].Address, command, done)
	case nodes[0].Address != c.config.Address,
		slices.ContainsFunc(results, func(result inspection) bool { return result.reply.ClusterID != 0 }):
		done(wire.NewFailure(wire.StatusUnavailable, "waiting for node %s to join cluster %d", c.config.Address, command.ClusterID))
	case command.Token != token:
		// A delayed duplicate must not form the cluster again, on nodes whose volumes are unmounted.
		done(wire.CommandReply{Token: token})
	default:
		c.formGroup(newState(placement.NewInitial(command.ClusterID, nodes)))
		c.commands.forwardCommand(command, done)
	}
}

// maxNamedNodes limits the addresses in a message.
const maxNamedNodes = 8

func describeMissingNodes(missing []inspection) string {
	message := fmt.Sprintf("waiting for node %s to open its disk", missing[0].address)
	if missing[0].err != nil {
		message = fmt.Sprintf("waiting for node %s: %v", missing[0].address, missing[0].err)
	}
	if len(missing) > 1 {
		message += fmt.Sprintf("; and for %d more", len(missing)-1)
	}
	if len(missing) <= maxNamedNodes {
		for _, other := range missing[1:] {
			message += ", " + other.address
		}
	}
	return message
}

// formGroup makes this node the only member of a new Raft group. Nothing of initial
// leaves the node before it is durable, since the election that follows syncs.
func (c *Controller) formGroup(initial *state) {
	c.discardReplica()
	first := initial.Placement.Ring
	self := c.FindSelf(first, c.diskID)
	initial.Replicas, first.Controllers = []placement.Replica{{ID: c.replicaID, Node: self}}, []ring.NodeID{self}
	snapshot := buildSnapshot(initial, 1, 1)
	stored := newRaftStorage(c.config.Store, c.newRaftHeader(first.ClusterID, placement.GetGroup(first.Version)))
	stored.saveReady(&raft.Ready{Snapshot: snapshot})
	checkInvariant(stored.SetHardState(&raftpb.HardState{Term: new(stored.header.Term), Commit: new(stored.header.Commit)}))
	checkInvariant(c.startReplica(stored, snapshot, false))
	c.config.Logger.Info("formed the controller", "cluster_id", first.ClusterID, "ring_version", first.Version, "node_count", len(first.Nodes))
}
