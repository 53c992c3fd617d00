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

// GetWriters returns the receiver of the nodes' renewals.
func (l *Leader) GetWriters() *writers.Registry { return l.writers }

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

func (l writerLeader) ListReportingNodes() (reporting []ring.NodeID, requiredCount int) {
	memberCount := 0
	for _, node := range l.term.GetRing().Nodes {
		if l.nodes.FindNode(node.ID).IsReporting() {
			memberCount, reporting = memberCount+1, append(reporting, node.ID)
		} else if node.State != ring.NodeReplaced && node.State != ring.NodeMaintenance {
			memberCount++
		}
	}
	return reporting, (memberCount + 1) / 2
}

func (l writerLeader) HasRecentQuorum() bool { return l.term.HasRecentQuorum() }

func (l writerLeader) HasAnnouncedToAll() bool { return l.nodes.HasAnnouncedToAll() }
