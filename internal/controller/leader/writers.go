package leader

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/sessions"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// writerLeader implements writers.Leader.
type writerLeader struct {
	config  *Config
	term    *raft.Term
	nodes   *sessions.Table
	planner *planner
	queries *rpc.Window
}

func (l writerLeader) FindSession(id ring.NodeID) (eventloop.Connection, *writers.FenceProgress, bool) {
	return l.nodes.FindSession(id)
}

func (l writerLeader) GetRing() *ring.Ring { return l.term.GetRing() }

func (l writerLeader) GetStepInterval() time.Duration { return l.planner.getVersionInterval() }

func (l writerLeader) ProposeChange(change writers.Change, done func(wire.CommandReply)) {
	l.term.Propose(replicated.Entry{Change: change}, done)
}

func (l writerLeader) IsNodeIntact(id ring.NodeID) bool { return l.nodes.FindNode(id).IsIntact() }

func (l writerLeader) QueryNode(address string, command *wire.Command, timeout time.Duration, done func(*wire.CommandReply, error)) {
	l.queries.AddRequest(func(finish func()) {
		rpc.Call(l.config.Caller, address, command, timeout, func(reply *wire.CommandReply, err error) {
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
		if l.nodes.FindNode(node.ID).IsReporting() {
			memberCount, reportingCount = memberCount+1, reportingCount+1
		} else if node.State != ring.NodeReplaced && node.State != ring.NodeMaintenance {
			memberCount++
		}
	}
	return l.nodes.HasAnnouncedToAll() && 2*reportingCount >= memberCount
}
