// Package status describes the cluster to the operator: its problems, and what a command waits for. It changes no placement.
package status

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/sessions"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Config holds what a leader's descriptions are made from.
type Config struct {
	*env.Config
	Term     *raft.Term
	Identity *identity.Identity
	Nodes    *sessions.Table
	Lag      *health.LagDetector
	// ListNodesWithoutRoom returns the result of the last placement.Decide.
	ListNodesWithoutRoom func() []ring.NodeID
	// GetStandbyLag returns what the followers of a standby have reported to this node.
	GetStandbyLag func() time.Duration
}

// Rounds answers status requests. A round starts after its requests arrived: it commits an entry and asks every
// node for a report. One round runs at a time. For example, a request that arrives during round 7 is answered by round 8.
type Rounds struct {
	config          *Config
	waiting, active []rpc.ReplyFunc
	number          uint64
	// commitIndex is the index of the round's entry, once it is applied.
	commitIndex uint64
	timer       eventloop.Timer
}

// NewRounds returns Rounds without a request.
func NewRounds(config *Config) *Rounds { return &Rounds{config: config} }

// AddRequest passes done the status of the next round.
func (r *Rounds) AddRequest(done rpc.ReplyFunc) {
	r.waiting = append(r.waiting, done)
	r.startRound()
}

// CountWaitingRequests returns how many requests wait for the next round.
func (r *Rounds) CountWaitingRequests() int { return len(r.waiting) }

func (r *Rounds) startRound() {
	if len(r.active) > 0 || len(r.waiting) == 0 {
		return
	}
	r.number++
	r.active, r.waiting, r.commitIndex = r.waiting, nil, 0
	term, number := r.config.Term, r.number
	// A large cluster needs longer, and the node that forwarded the command waits for two heartbeat intervals.
	r.timer = r.config.Loop.After(min(term.GetLeaderTimeout(), 2*r.config.GetHeartbeatInterval())*3/4, r.finishRound)
	r.config.Nodes.RequestReports()
	term.Propose(replicated.Entry{}, func(result wire.CommandReply) {
		if result.Status == wire.StatusOK && number == r.number {
			r.commitIndex = term.GetAppliedIndex()
			r.CheckProgress()
		}
	})
}

// CheckProgress ends the round early, once no further answer can be expected.
func (r *Rounds) CheckProgress() {
	if len(r.active) == 0 || r.config.Nodes.IsAwaitingReports() || r.commitIndex == 0 {
		return
	}
	for _, replica := range r.config.Term.GetState().Replicas {
		if answer := r.config.Nodes.FindNode(replica.Node).FindAnswer(); answer != nil && answer.ReplicaID == replica.ID && !r.hasRoundEntry(replica.ID) {
			return
		}
	}
	// The caller may be in the middle of a change.
	r.timer.Stop()
	r.timer = r.config.Loop.After(0, r.finishRound)
}

func (r *Rounds) hasRoundEntry(replicaID uint64) bool {
	return r.commitIndex != 0 && r.config.Term.GetMatchIndex(replicaID) >= r.commitIndex
}

func (r *Rounds) finishRound() {
	if r.config.Term.HasEnded() {
		return
	}
	invariant.Check(len(r.active) > 0, "status round %d ends twice", r.number)
	cluster := (&describer{config: r.config, term: r.config.Term, nodes: r.config.Nodes, hasRoundEntry: r.hasRoundEntry}).describeCluster()
	for _, done := range r.active {
		done(wire.CommandReply{IsDone: true, Cluster: cluster})
	}
	r.active = nil
	r.startRound()
}
