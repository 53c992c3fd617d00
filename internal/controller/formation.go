package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

// inspectNodes asks all of addresses at once.
func (c *Controller) inspectNodes(addresses []string, request *wire.Inspect, done func([]inspection)) {
	c.inspectEach(addresses, func(int) *wire.Inspect { return request }, done)
}

// inspectEach is inspectNodes with a request for each index of addresses.
func (c *Controller) inspectEach(addresses []string, buildRequest func(index int) *wire.Inspect, done func([]inspection)) {
	if len(addresses) == 0 {
		done(nil)
	}
	results, remainingCount := make([]inspection, len(addresses)), len(addresses)
	for index, address := range addresses {
		callNode(c, address, buildRequest(index), 2*c.config.getHeartbeatInterval(), func(reply *wire.InspectReply, err error) {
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
		others := slices.DeleteFunc(c.listOtherJoinAddresses(), func(address string) bool { return slices.Contains(command.Addresses, address) })
		c.inspectNodes(others, &wire.Inspect{}, func(otherResults []inspection) {
			c.surveyNodes(command.Addresses, func(results []inspection) {
				if c.getClusterID() != 0 {
					c.runInit(command, isDelegated, done)
				} else if refusal := findExistingCluster(slices.Concat(results, otherResults), command.ClusterID); refusal != nil {
					done(*refusal)
				} else {
					c.finishInit(command, isDelegated, results, done)
				}
			})
		})
	}
}

// clusterSighting is the last message in which a member of a cluster addressed this node, which had none.
type clusterSighting struct {
	clusterID uint64
	seenAt    time.Duration
}

// recordSighting notes the cluster of a member that looks for its leader or its peers here.
func (c *Controller) recordSighting(clusterID uint64) {
	if clusterID != 0 {
		c.sighting = clusterSighting{clusterID: clusterID, seenAt: c.config.Loop.Now()}
	}
}

// getExpectedClusterID returns the existing cluster that a node without one is meant for, or zero.
func (c *Controller) getExpectedClusterID() uint64 {
	if c.config.ClusterID == 0 && c.config.Loop.Now()-c.sighting.seenAt < 2*c.config.DemoteAfter {
		return c.sighting.clusterID
	}
	return c.config.ClusterID
}

// findExistingCluster returns the refusal of an init of clusterID if one of results shows another cluster, or nil.
func findExistingCluster(results []inspection, clusterID uint64) *wire.CommandReply {
	for _, result := range results {
		switch reply := result.reply; {
		case result.err != nil || reply.ClusterID == clusterID:
		case reply.ClusterID != 0:
			return new(newAlreadyFormedFailure(result.address, reply.ClusterID))
		case reply.ExpectedClusterID != 0 && reply.ExpectedClusterID != clusterID:
			return new(wire.NewFailure(wire.StatusInvalid, "node %s has an empty data directory, but its --cluster-id or a running node expects it in cluster %d: "+
				"if its volume is not mounted, mount it and restart the node", result.address, reply.ExpectedClusterID))
		}
	}
	return nil
}

func (c *Controller) finishInit(command wire.Command, isDelegated bool, results []inspection, done replyFunc) {
	var nodes []ring.Node
	var token wire.CommandToken
	if missing := slices.DeleteFunc(slices.Clone(results), inspection.isComplete); len(missing) > 0 {
		c.hasWaitedForInit = true
		done(wire.NewFailure(wire.StatusUnavailable, "%s", describeMissingNodes(missing)))
		return
	}
	for _, result := range results {
		if result.reply.Address == "" || slices.ContainsFunc(nodes, func(node ring.Node) bool { return node.Address == result.reply.Address }) {
			done(wire.NewFailure(wire.StatusInvalid, "node %s advertises %q, which is empty or listed twice", result.address, result.reply.Address))
			return
		}
		if result.reply.Uptime < command.MinUptime {
			done(wire.NewFailure(wire.StatusUnavailable, "waiting to see whether an existing cluster looks for node %s", result.address))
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
	case command.Token == wire.CommandToken{} && c.hasWaitedForInit && c.surveyedToken != token:
		// The first answers may be old, and a command gets only one token.
		c.surveyedToken = token
		done(wire.NewFailure(wire.StatusUnavailable, "waiting for the nodes to answer a second time"))
	case command.Token == wire.CommandToken{}:
		done(wire.CommandReply{Token: token})
	case command.Token != token:
		done(wire.NewFailure(wire.StatusInvalid, "the nodes have other data directories than when this init began, so it may have formed "+
			"the cluster on volumes that are not mounted now: mount them and restart the nodes, or else run init again"))
	case command.IsStandby && findCommonFormatVersion(results) < wire.FormatVersion5:
		done(wire.NewFailure(wire.StatusInvalid, "a standby needs every node to run 0.5 or later"))
	default:
		initial := newState(placement.NewInitial(command.ClusterID, nodes))
		initial.FormatVersion = findCommonFormatVersion(results)
		initial.Placement.Ring.FormatVersion = initial.getRingFormatVersion()
		initial.Placement.Ring.Standby.IsFollowing = command.IsStandby
		c.formGroup(initial)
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
	stored := newRaftStorage(c.config.Store, c.newRaftHeader(first.ClusterID, placement.GetRecoveryNumber(first.Version)))
	stored.saveReady(&raft.Ready{Snapshot: snapshot})
	checkInvariant(stored.SetHardState(&raftpb.HardState{Term: new(stored.header.Term), Commit: new(stored.header.Commit)}))
	checkInvariant(c.startReplica(stored, snapshot, false))
	c.config.Logger.Info("formed the controller", "cluster_id", first.ClusterID, "ring_version", first.Version, "node_count", len(first.Nodes))
}
