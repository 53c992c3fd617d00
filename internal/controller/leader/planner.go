package leader

import (
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/sessions"
	"github.com/helmsgate/ringkv/internal/controller/status"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

type queuedCommand struct {
	command wire.Command
	done    rpc.ReplyFunc
}

// maxNodeVersionsPerHeartbeat limits the node count times the ring versions in one heartbeat
// interval. A version costs each client time in proportion to the node count, and a longer
// pause between decisions puts more steps into one version. journal/decisions/scale.md has the measurements.
const maxNodeVersionsPerHeartbeat = 10_000

// A version is announced by every node to every client, so its cost grows with the square of the cluster's size. From
// fullSpacingNodeCount nodes on, a version that is not urgent follows the last one by a whole heartbeat interval.
const fullSpacingNodeCount = 240

// planner runs the placement decisions. A decision is scheduled, then computed off the loop, then proposed. One runs at a time.
type planner struct {
	config   *Config
	term     *raft.Term
	nodes    *sessions.Table
	lag      *health.LagDetector
	blockers *status.Blockers
	group    *group
	recorder *recorder

	needsDecision, isDeciding bool
	// proposedAt is the time of the last ring version. isDeferring means that a decision is scheduled for a change that could wait.
	decidedAt, proposedAt time.Duration
	isDeferring           bool
	// nodesWithoutRoom is the result of the last placement.Decide.
	nodesWithoutRoom []ring.NodeID
	// commands wait for the next decision.
	commands []queuedCommand
	// removalStartedAt is keyed by range epoch.
	removalStartedAt map[uint64]time.Duration
}

// handleTick also starts a periodic decision, which covers what no event announces, such as freed disk space.
func (p *planner) handleTick(hasHealthChanged bool) {
	if hasHealthChanged || p.config.Loop.Now()-p.decidedAt >= p.config.DemoteAfter {
		p.scheduleDecision()
	}
}

// queueCommand passes command to the next placement decision.
func (p *planner) queueCommand(command wire.Command, done rpc.ReplyFunc) {
	p.commands = append(p.commands, queuedCommand{command: command, done: done})
	p.scheduleDecision()
}

// getVersionInterval returns the least time between two ring versions.
func (p *planner) getVersionInterval() time.Duration {
	return p.config.GetHeartbeatInterval() * time.Duration(len(p.term.GetRing().Nodes)) / maxNodeVersionsPerHeartbeat
}

// deferChange reports whether the next version that is not urgent must wait, and then schedules a decision for that time.
func (p *planner) deferChange() bool {
	nodeCount := time.Duration(min(len(p.term.GetRing().Nodes), fullSpacingNodeCount))
	delay := p.proposedAt + p.config.GetHeartbeatInterval()*nodeCount*nodeCount/(fullSpacingNodeCount*fullSpacingNodeCount) - p.config.Loop.Now()
	if delay > 0 && !p.isDeferring {
		p.isDeferring = true
		p.config.Loop.After(delay, func() {
			p.isDeferring = false
			p.scheduleDecision()
		})
	}
	return delay > 0
}

// scheduleDecision starts a decision after a delay that lets related reports arrive.
func (p *planner) scheduleDecision() {
	p.needsDecision = true
	if !p.isDeciding {
		p.isDeciding = true
		p.config.Loop.After(max(p.config.GetHeartbeatInterval()/500, p.decidedAt+p.getVersionInterval()-p.config.Loop.Now()), p.startDecision)
	}
}

func (p *planner) startDecision() {
	if p.term.HasEnded() {
		return
	}
	p.needsDecision, p.decidedAt = false, p.config.Loop.Now()
	p.recorder.raiseFormatVersion()
	p.group.changeMembership()
	current, commands := p.term.GetPlacement(), p.commands
	inputs := p.collectInputs()
	p.commands = nil
	var change *placement.Change
	var replies []wire.CommandReply
	var nodesWithoutRoom []ring.NodeID
	var err error
	// A plan for 1,000 nodes takes tens of milliseconds, and this loop also serves data.
	p.config.Loop.RunBlocking(func() {
		if change, replies, nodesWithoutRoom = placement.Decide(current, inputs); change != nil {
			err = current.CheckChange(change)
		}
	}, func() {
		p.nodesWithoutRoom = nodesWithoutRoom
		switch {
		case p.term.HasEnded():
		case err != nil:
			// Committed, the change would stop every replica.
			p.config.Logger.Error("dropped an invalid ring change", "error", err)
			p.finishDecision(commands, replies, wire.NewFailure(wire.StatusUnavailable, "invalid ring change: %v", err))
		case len(commands) == 0 && (change == nil || !placement.IsUrgent(current, change, inputs) && p.deferChange()):
			p.finishDecision(nil, nil, wire.CommandReply{})
		default:
			if change != nil {
				p.proposedAt = p.config.Loop.Now()
			}
			p.term.Propose(replicated.Entry{Placement: change, Positions: p.nodes.CollectLearnerPositions(change)}, func(result wire.CommandReply) {
				p.finishDecision(commands, replies, result)
			})
		}
	})
}

func (p *planner) finishDecision(commands []queuedCommand, replies []wire.CommandReply, result wire.CommandReply) {
	invariant.Check(p.isDeciding, "a decision ends that has not started")
	for index, queued := range commands {
		if result.Status != wire.StatusOK {
			replies[index] = result
		} else if replies[index].IsDone {
			p.blockers.AddProgress(&queued.command, &replies[index])
		}
		queued.done(replies[index])
	}
	if p.isDeciding = false; p.needsDecision {
		p.scheduleDecision()
	}
}

func (p *planner) collectInputs() *placement.Inputs {
	inputs := &placement.Inputs{
		Replicas:      p.term.GetState().Replicas,
		StalledEpochs: map[uint64]bool{}, MaxCopiesPerNode: p.config.MaxCopiesPerNode,
		FormatVersion:        p.term.GetState().GetRingFormatVersion(),
		Standby:              p.term.GetState().Standby.Decided,
		IsChangingMembership: !p.term.IsMembershipSettled(), Capacities: maps.Clone(p.term.GetState().Capacities),
	}
	for _, queued := range p.commands {
		inputs.Commands = append(inputs.Commands, queued.command)
		if node := p.term.GetRing().FindNodeByAddress(queued.command.Address); queued.command.Action == wire.ActionStartMaintenance && node != nil &&
			p.term.GetPlacement().Members[node.ID].MayBeRequeued && p.blockers.FindStopBlocker(node.ID) == "" {
			inputs.SafeNodes = append(inputs.SafeNodes, node.ID)
		}
	}
	p.nodes.ObserveNodes(inputs)
	p.lag.UpdateFindings(p.term.GetPlacement())
	inputs.Lag = p.lag.GetFindings()
	now, startedAt := p.config.Loop.Now(), map[uint64]time.Duration{}
	for index := range p.term.GetRing().Ranges {
		if current := &p.term.GetRing().Ranges[index]; len(current.Previous) > 0 {
			startedAt[current.Epoch] = now
			if earlier, exists := p.removalStartedAt[current.Epoch]; exists {
				startedAt[current.Epoch], inputs.StalledEpochs[current.Epoch] = earlier, now-earlier > p.config.DemoteAfter
			}
		}
	}
	p.removalStartedAt = startedAt
	return inputs
}
