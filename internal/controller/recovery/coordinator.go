package recovery

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxIncarnationStep bounds the random step of the Raft group's number, by which two sides that both recover get
// different incarnations. About 1,000 recoveries pass before an epoch exceeds 2^53, the largest exact integer in a double.
const maxIncarnationStep = 4096

// attempt is one attempt of wire.ActionRecover, on the node that has received it. It first asks all members, and checks the request.
//
// Without AcceptsDataLoss, it then ends the survivors' waits, so that they can elect a leader, which retires the lost disks.
// Otherwise it seals the survivors, and forms a new Raft group from their longest log, whether or not the old one has a leader.
// For example, A is left of A, B and C. It seals itself, forms a group of one, and forwards the command to its own leader.
// journal/decisions/incarnations.md has the reasons.
type attempt struct {
	coordinator *Coordinator
	command     wire.Command
	done        rpc.ReplyFunc
}

// Coordinator runs the attempts of wire.ActionRecover that reach this node.
type Coordinator struct {
	config      *Config
	participant *Participant
	// isSealingSurvivors is set while an attempt waits for the answers to its seals.
	isSealingSurvivors bool
}

// NewCoordinator takes the Participant of the same node.
func NewCoordinator(config *Config, participant *Participant) *Coordinator {
	return &Coordinator{config: config, participant: participant}
}

// RunCommand runs one attempt of command, which has a wire.RecoveryRequest.
func (c *Coordinator) RunCommand(command wire.Command, done rpc.ReplyFunc) {
	switch current, request := c.config.Host.GetRing(), command.Recovery; {
	case current == nil:
		done(wire.NewFailure(wire.StatusUnavailable, "node %s has not joined a cluster", c.config.Address))
	case request.AcceptsDataLoss && (request.ID == current.Recovery.ID || c.config.Member.HasNewGroup()):
		c.config.ForwardCommand(command, done)
	case !request.IsDryRun && !c.participant.isRecent(command.Token.IssuedAt):
		done(wire.CommandReply{Token: wire.CommandToken{IssuedAt: c.config.Identity.GetProcessTime()}})
	default:
		(&attempt{coordinator: c, command: command, done: done}).surveyMembers(current)
	}
}

func (r *attempt) surveyMembers(known *ring.Ring) {
	c := r.coordinator
	addresses := append(slices.Clone(c.config.JoinAddresses), c.config.Address)
	for _, node := range known.Nodes {
		addresses = append(addresses, c.config.Addresses.ResolveInRing(known, node.ID))
	}
	request := &wire.Inspect{RingVersion: known.Version, NeedsRing: true, Recovery: &wire.RecoveryStep{}}
	c.config.Caller.InspectNodes(slices.Compact(slices.Sorted(slices.Values(addresses))), request, func(results []rpc.Inspection) {
		answers, refusal := newSurvey(r.command.Recovery, known, results)
		switch {
		case refusal != nil:
			r.done(*refusal)
		case answers.request.AcceptsDataLoss && answers.ring.Recovery.ID == answers.request.ID && answers.ringAddress != "":
			// This node may never get that ring, for example if the new leader has found its disk outdated.
			c.config.Caller.DelegateFormation(answers.ringAddress, r.command, r.done)
		case slices.ContainsFunc(answers.ring.Nodes, func(node ring.Node) bool { return known.FindNode(node.ID) == nil }):
			r.surveyMembers(answers.ring)
		default:
			r.runPlan(answers)
		}
	})
}

func (r *attempt) runPlan(answers *survey) {
	c, request := r.coordinator, answers.request
	switch refusal := answers.checkPlan(); {
	case refusal != nil:
		r.done(*refusal)
	case request.IsDryRun && request.AcceptsDataLoss:
		r.done(wire.CommandReply{IsDone: true, Recovery: answers.getResult()})
	case request.IsDryRun:
		r.done(wire.CommandReply{IsDone: true})
	case !request.AcceptsDataLoss:
		r.sendStep(answers, wire.RecoveryStep{TrustsDisk: true}, func(_ []rpc.Inspection, failure *wire.CommandReply) {
			if failure != nil {
				r.done(*failure)
			} else {
				c.config.ForwardCommand(r.command, r.done)
			}
		})
	default:
		r.startIncarnation(answers)
	}
}

// startIncarnation runs on the first survivor that has a ring, and there one attempt at a time. Otherwise
// a concurrent attempt could seal some nodes with a higher number than the group which this one forms.
func (r *attempt) startIncarnation(answers *survey) {
	c, survivors := r.coordinator, answers.listSurvivors()
	switch index := slices.IndexFunc(survivors, func(survivor rpc.Inspection) bool { return survivor.Reply.RingVersion != 0 }); {
	case index < 0:
		r.done(wire.NewFailure(wire.StatusUnavailable, "no surviving member has a ring"))
	case survivors[index].Reply.DiskID != c.config.Identity.GetDiskID():
		delegated := r.command
		delegated.Token.IssuedAt = survivors[index].Reply.Recovery.Time
		c.config.Caller.DelegateFormation(survivors[index].Reply.Address, delegated, r.done)
	case c.isSealingSurvivors || c.config.Member.HasNewGroup() || ring.GetRecoveryNumber(c.config.GetRingVersion()) > ring.GetRecoveryNumber(answers.ring.Version):
		r.done(wire.NewFailure(wire.StatusUnavailable, "node %s is starting a new incarnation", c.config.Address))
	default:
		highest := max(answers.ring.Version, c.participant.GetSealVersion())
		for _, survivor := range survivors {
			highest = max(highest, survivor.Reply.Recovery.SealVersion)
		}
		firstVersion := ring.GetNextGroupVersion(highest, 1+c.config.Loop.Random().Uint64N(maxIncarnationStep))
		c.isSealingSurvivors = true
		r.sendStep(answers, wire.RecoveryStep{SealVersion: firstVersion}, func(results []rpc.Inspection, failure *wire.CommandReply) {
			if c.isSealingSurvivors = false; failure != nil {
				r.done(*failure)
			} else {
				r.done(r.formIncarnation(answers.ring, results, firstVersion))
			}
		})
	}
}

// sendStep passes the replies to done once every survivor has applied step, and otherwise a failure.
func (r *attempt) sendStep(answers *survey, step wire.RecoveryStep, done func([]rpc.Inspection, *wire.CommandReply)) {
	survivors := answers.listSurvivors()
	var addresses []string
	for _, survivor := range survivors {
		addresses = append(addresses, survivor.Address)
	}
	r.coordinator.config.Caller.InspectEach(addresses, func(index int) *wire.Inspect {
		own := step
		own.SurveyedAt = survivors[index].Reply.Recovery.Time
		return &wire.Inspect{RingVersion: answers.ring.Version, NeedsRing: true, Recovery: &own}
	}, func(results []rpc.Inspection) {
		for _, result := range results {
			if result.Err != nil || result.Reply.Recovery == nil || !result.Reply.Recovery.IsApplied {
				done(nil, new(wire.NewFailure(wire.StatusUnavailable, "waiting for node %s to take part in the recovery", result.Address)))
				return
			}
		}
		done(results, nil)
	})
}

// formIncarnation checks the request again, since the ring may have changed until the seals.
func (r *attempt) formIncarnation(known *ring.Ring, results []rpc.Inspection, firstVersion uint64) wire.CommandReply {
	c, request := r.coordinator, r.command.Recovery
	if c.participant.GetSealVersion() != firstVersion {
		return wire.NewFailure(wire.StatusUnavailable, "a concurrent recovery has stopped node %s", c.config.Address)
	}
	answers, refusal := newSurvey(request, known, results)
	if refusal == nil {
		refusal = answers.checkPlan()
	}
	if refusal != nil {
		return *refusal
	}
	recovered, err := answers.buildState(firstVersion)
	if err != nil {
		return wire.NewFailure(wire.StatusInvalid, "cannot start incarnation %d: %v", firstVersion, err)
	}
	// The reply may not arrive.
	c.config.Logger.Warn("starting a new incarnation", "incarnation", firstVersion, "lost", recovered.Placement.ListLostAddresses(),
		"restarted_range_count", len(request.Sources), "is_writer_table_exact", answers.getResult().IsWriterTableExact)
	c.config.Member.FormGroup(recovered)
	return wire.CommandReply{Message: "waiting for the restarted controller to elect its leader", Recovery: answers.getResult()}
}
