// Package formation runs ringkv init, and keeps a node from forming or joining the wrong cluster.
//
// A Raft group is formed only on an operator's command, and always with one member,
// which then adds the others as it would replace them. All nodes choose the same
// first member, so concurrent commands form one group.
// For example, an init of A, B and C that reaches C is passed to A, which has the lowest address.
package formation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Config holds the dependencies of a Founder.
type Config struct {
	*env.Config
	Caller *rpc.Caller
	Member *raft.Member
	// ForwardCommand passes a command to the leader.
	ForwardCommand func(wire.Command, rpc.ReplyFunc)
	// Fail stops the node.
	Fail func(cause error)
}

// Founder is a node's part in forming a cluster.
type Founder struct {
	config *Config
	// initSurvey is the last survey that is incomplete, or nil.
	initSurvey *initSurvey
	// hasWaitedForInit means that a survey has lacked answers. surveyedToken is then the result of the last complete survey.
	hasWaitedForInit bool
	surveyedToken    wire.CommandToken
	sighting         clusterSighting
}

// NewFounder returns a Founder that has seen no cluster.
func NewFounder(config Config) *Founder { return &Founder{config: &config} }

// CheckJoinAddresses fails if the join addresses lead to a running cluster, and none
// to the cluster of the data directory. The search for a leader would notice only if the
// directory's own leader did not announce itself first.
func (f *Founder) CheckJoinAddresses() {
	clusterID := f.config.Member.GetClusterID()
	addresses := f.config.ListOtherJoinAddresses()
	if clusterID == 0 || len(addresses) == 0 {
		return
	}
	f.config.Caller.InspectNodes(addresses[:min(len(addresses), identity.MaxCheckedJoinAddresses)], &wire.Inspect{}, func(results []rpc.Inspection) {
		var refusal error
		for _, result := range results {
			switch {
			case result.Err != nil || result.Reply.Address == f.config.Address:
			case result.Reply.ClusterID == clusterID:
				return
			case result.Reply.ClusterID != 0 && result.Reply.HasLeader:
				refusal = fmt.Errorf("%w: %s", env.ErrRefused, identity.DescribeOtherCluster(clusterID, result.Address, result.Reply.ClusterID))
			}
		}
		if refusal != nil {
			f.config.Fail(refusal)
		}
	})
}

func newAlreadyFormedFailure(address string, clusterID uint64) wire.CommandReply {
	return wire.NewFailure(wire.StatusInvalid, "node %s already belongs to cluster %d: init runs once, and later nodes join by starting", address, clusterID)
}

// RunInit forms a cluster from command.Addresses once all of them answer.
func (f *Founder) RunInit(command wire.Command, isDelegated bool, done rpc.ReplyFunc) {
	switch clusterID := f.config.Member.GetClusterID(); {
	case command.ClusterID == 0:
		done(wire.NewFailure(wire.StatusInvalid, "init needs a cluster ID other than 0"))
	case clusterID == command.ClusterID:
		f.config.ForwardCommand(command, done)
	case clusterID != 0:
		done(newAlreadyFormedFailure(f.config.Address, clusterID))
	case len(command.Addresses) < ring.ReplicaCount || len(command.Addresses) > ring.MaxNodeCount:
		done(wire.NewFailure(wire.StatusInvalid, "init needs %d to %d nodes, and got %d", ring.ReplicaCount, ring.MaxNodeCount, len(command.Addresses)))
	default:
		others := slices.DeleteFunc(f.config.ListOtherJoinAddresses(), func(address string) bool { return slices.Contains(command.Addresses, address) })
		f.config.Caller.InspectNodes(others, &wire.Inspect{}, func(otherResults []rpc.Inspection) {
			f.surveyNodes(command.Addresses, func(results []rpc.Inspection) {
				if f.config.Member.GetClusterID() != 0 {
					f.RunInit(command, isDelegated, done)
				} else if refusal := findExistingCluster(slices.Concat(results, otherResults), command.ClusterID); refusal != nil {
					done(*refusal)
				} else {
					f.finishInit(command, isDelegated, results, done)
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

// RecordSighting notes the cluster of a member that looks for its leader or its peers here.
func (f *Founder) RecordSighting(clusterID uint64) {
	if clusterID != 0 {
		f.sighting = clusterSighting{clusterID: clusterID, seenAt: f.config.Loop.Now()}
	}
}

// GetExpectedClusterID returns the existing cluster that a node without one is meant for, or zero.
func (f *Founder) GetExpectedClusterID() uint64 {
	if f.config.ClusterID == 0 && f.config.Loop.Now()-f.sighting.seenAt < 2*f.config.DemoteAfter {
		return f.sighting.clusterID
	}
	return f.config.ClusterID
}

// findExistingCluster returns the refusal of an init of clusterID if one of results shows another cluster, or nil.
func findExistingCluster(results []rpc.Inspection, clusterID uint64) *wire.CommandReply {
	for _, result := range results {
		switch reply := result.Reply; {
		case result.Err != nil || reply.ClusterID == clusterID:
		case reply.ClusterID != 0:
			return new(newAlreadyFormedFailure(result.Address, reply.ClusterID))
		case reply.ExpectedClusterID != 0 && reply.ExpectedClusterID != clusterID:
			return new(wire.NewFailure(wire.StatusInvalid, "node %s has an empty data directory, but its --cluster-id, the record of its volume or a running node expects it in cluster %d: "+
				"if its volume is not mounted, mount it and restart the node", result.Address, reply.ExpectedClusterID))
		}
	}
	return nil
}

func (f *Founder) finishInit(command wire.Command, isDelegated bool, results []rpc.Inspection, done rpc.ReplyFunc) {
	var nodes []ring.Node
	var token wire.CommandToken
	if missing := slices.DeleteFunc(slices.Clone(results), rpc.Inspection.IsComplete); len(missing) > 0 {
		f.hasWaitedForInit = true
		done(wire.NewFailure(wire.StatusUnavailable, "%s", describeMissingNodes(missing)))
		return
	}
	for _, result := range results {
		if result.Reply.Address == "" || slices.ContainsFunc(nodes, func(node ring.Node) bool { return node.Address == result.Reply.Address }) {
			done(wire.NewFailure(wire.StatusInvalid, "node %s advertises %q, which is empty or listed twice", result.Address, result.Reply.Address))
			return
		}
		if result.Reply.Uptime < command.MinUptime {
			done(wire.NewFailure(wire.StatusUnavailable, "waiting to see whether an existing cluster looks for node %s", result.Address))
			return
		}
		nodes = append(nodes, ring.Node{Address: result.Reply.Address, Rack: result.Reply.Rack, DiskID: result.Reply.DiskID})
		token.Nonce += result.Reply.DiskID
	}
	slices.SortFunc(nodes, func(a, b ring.Node) int { return cmp.Compare(a.Address, b.Address) })
	switch {
	case nodes[0].Address != f.config.Address && !isDelegated:
		f.config.Caller.DelegateFormation(nodes[0].Address, command, done)
	case nodes[0].Address != f.config.Address,
		slices.ContainsFunc(results, func(result rpc.Inspection) bool { return result.Reply.ClusterID != 0 }):
		done(wire.NewFailure(wire.StatusUnavailable, "waiting for node %s to join cluster %d", f.config.Address, command.ClusterID))
	case command.Token == wire.CommandToken{} && f.hasWaitedForInit && f.surveyedToken != token:
		// The first answers may be old, and a command gets only one token.
		f.surveyedToken = token
		done(wire.NewFailure(wire.StatusUnavailable, "waiting for the nodes to answer a second time"))
	case command.Token == wire.CommandToken{}:
		done(wire.CommandReply{Token: token})
	case command.Token != token:
		done(wire.NewFailure(wire.StatusInvalid, "the nodes have other data directories than when this init began, so it may have formed "+
			"the cluster on volumes that are not mounted now: mount them and restart the nodes, or else run init again"))
	default:
		initial := replicated.NewState(placement.NewInitial(command.ClusterID, nodes))
		initial.FormatVersion = findCommonFormatVersion(results)
		initial.Placement.Ring.FormatVersion = initial.GetRingFormatVersion()
		initial.Placement.Ring.Standby.IsFollowing = command.IsStandby
		f.config.Member.FormGroup(initial)
		f.config.ForwardCommand(command, done)
	}
}

func describeMissingNodes(missing []rpc.Inspection) string {
	message := fmt.Sprintf("waiting for node %s to open its disk", missing[0].Address)
	if missing[0].Err != nil {
		message = fmt.Sprintf("waiting for node %s: %v", missing[0].Address, missing[0].Err)
	}
	if len(missing) > 1 {
		message += fmt.Sprintf("; and for %d more", len(missing)-1)
	}
	if len(missing) <= rpc.MaxNamedNodes {
		for _, other := range missing[1:] {
			message += ", " + other.Address
		}
	}
	return message
}

// findCommonFormatVersion returns the newest format version that this node shares with every node of results.
func findCommonFormatVersion(results []rpc.Inspection) uint8 {
	version := uint8(wire.FormatVersion)
	for _, result := range results {
		version = min(version, result.Reply.FormatVersion)
	}
	return version
}
