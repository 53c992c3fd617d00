package controller

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxIncarnationStep bounds the random step of the Raft group's number, by which two sides that both recover get
// different incarnations. About 1,000 recoveries pass before an epoch exceeds 2^53, the largest exact integer in a double.
const maxIncarnationStep = 4096

// recoveryRun is one attempt of wire.ActionRecover, on the node that has received it. It first asks all members, and checks the request.
//
// Without AcceptsDataLoss, it then ends the survivors' waits, so that they can elect a leader, which retires the lost disks.
// Otherwise it seals the survivors, and forms a new Raft group from their longest log, whether or not the old one has a leader.
// journal/decisions/incarnations.md has the reasons.
type recoveryRun struct {
	controller *Controller
	command    wire.Command
	done       rpc.ReplyFunc
}

func (c *Controller) runRecovery(command wire.Command, done rpc.ReplyFunc) {
	switch current, request := c.config.Host.GetRing(), command.Recovery; {
	case current == nil:
		done(wire.NewFailure(wire.StatusUnavailable, "node %s has not joined a cluster", c.config.Address))
	case request.AcceptsDataLoss && (request.ID == current.Recovery.ID || c.member.HasNewGroup()):
		c.commands.forwardCommand(command, done)
	case !request.IsDryRun && !c.isRecent(command.Token.IssuedAt):
		done(wire.CommandReply{Token: wire.CommandToken{IssuedAt: c.identity.GetProcessTime()}})
	default:
		(&recoveryRun{controller: c, command: command, done: done}).surveyMembers(current)
	}
}

func (r *recoveryRun) surveyMembers(known *ring.Ring) {
	c := r.controller
	addresses := append(slices.Clone(c.config.JoinAddresses), c.config.Address)
	for _, node := range known.Nodes {
		addresses = append(addresses, c.addresses.ResolveInRing(known, node.ID))
	}
	request := &wire.Inspect{RingVersion: known.Version, NeedsRing: true, Recovery: &wire.RecoveryStep{}}
	c.caller.InspectNodes(slices.Compact(slices.Sorted(slices.Values(addresses))), request, func(results []rpc.Inspection) {
		survey, refusal := newRecoverySurvey(r.command.Recovery, known, results)
		switch {
		case refusal != nil:
			r.done(*refusal)
		case survey.request.AcceptsDataLoss && survey.ring.Recovery.ID == survey.request.ID && survey.ringAddress != "":
			// This node may never get that ring, for example if the new leader has found its disk outdated.
			c.caller.DelegateFormation(survey.ringAddress, r.command, r.done)
		case slices.ContainsFunc(survey.ring.Nodes, func(node ring.Node) bool { return known.FindNode(node.ID) == nil }):
			r.surveyMembers(survey.ring)
		default:
			r.runPlan(survey)
		}
	})
}

func (r *recoveryRun) runPlan(survey *recoverySurvey) {
	c, request := r.controller, survey.request
	switch refusal := survey.checkPlan(); {
	case refusal != nil:
		r.done(*refusal)
	case request.IsDryRun && request.AcceptsDataLoss:
		r.done(wire.CommandReply{IsDone: true, Recovery: survey.getResult()})
	case request.IsDryRun:
		r.done(wire.CommandReply{IsDone: true})
	case !request.AcceptsDataLoss:
		r.sendStep(survey, wire.RecoveryStep{TrustsDisk: true}, func(_ []rpc.Inspection, failure *wire.CommandReply) {
			if failure != nil {
				r.done(*failure)
			} else {
				c.commands.forwardCommand(r.command, r.done)
			}
		})
	default:
		r.startIncarnation(survey)
	}
}

// startIncarnation runs on the first survivor that has a ring, and there one attempt at a time. Otherwise
// a concurrent attempt could seal some nodes with a higher number than that of the group which this one forms.
func (r *recoveryRun) startIncarnation(survey *recoverySurvey) {
	c, survivors := r.controller, survey.listSurvivors()
	switch index := slices.IndexFunc(survivors, func(survivor rpc.Inspection) bool { return survivor.Reply.RingVersion != 0 }); {
	case index < 0:
		r.done(wire.NewFailure(wire.StatusUnavailable, "no surviving member has a ring"))
	case survivors[index].Reply.DiskID != c.identity.GetDiskID():
		delegated := r.command
		delegated.Token.IssuedAt = survivors[index].Reply.Recovery.Time
		c.caller.DelegateFormation(survivors[index].Reply.Address, delegated, r.done)
	case c.isSealingSurvivors || c.member.HasNewGroup() || placement.GetRecoveryNumber(c.config.GetRingVersion()) > placement.GetRecoveryNumber(survey.ring.Version):
		r.done(wire.NewFailure(wire.StatusUnavailable, "node %s is starting a new incarnation", c.config.Address))
	default:
		highest := max(survey.ring.Version, c.seal.Version)
		for _, survivor := range survivors {
			highest = max(highest, survivor.Reply.Recovery.SealVersion)
		}
		firstVersion := placement.GetNextGroupVersion(highest, 1+c.config.Loop.Random().Uint64N(maxIncarnationStep))
		c.isSealingSurvivors = true
		r.sendStep(survey, wire.RecoveryStep{SealVersion: firstVersion}, func(results []rpc.Inspection, failure *wire.CommandReply) {
			if c.isSealingSurvivors = false; failure != nil {
				r.done(*failure)
			} else {
				r.done(r.formIncarnation(survey.ring, results, firstVersion))
			}
		})
	}
}

// sendStep passes the replies to done once every survivor has applied step, and otherwise a failure.
func (r *recoveryRun) sendStep(survey *recoverySurvey, step wire.RecoveryStep, done func([]rpc.Inspection, *wire.CommandReply)) {
	survivors := survey.listSurvivors()
	var addresses []string
	for _, survivor := range survivors {
		addresses = append(addresses, survivor.Address)
	}
	r.controller.caller.InspectEach(addresses, func(index int) *wire.Inspect {
		own := step
		own.SurveyedAt = survivors[index].Reply.Recovery.Time
		return &wire.Inspect{RingVersion: survey.ring.Version, NeedsRing: true, Recovery: &own}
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
func (r *recoveryRun) formIncarnation(known *ring.Ring, results []rpc.Inspection, firstVersion uint64) wire.CommandReply {
	c, request := r.controller, r.command.Recovery
	if c.seal.Version != firstVersion {
		return wire.NewFailure(wire.StatusUnavailable, "a concurrent recovery has stopped node %s", c.config.Address)
	}
	survey, refusal := newRecoverySurvey(request, known, results)
	if refusal == nil {
		refusal = survey.checkPlan()
	}
	if refusal != nil {
		return *refusal
	}
	recovered, err := survey.buildState(firstVersion)
	if err != nil {
		return wire.NewFailure(wire.StatusInvalid, "cannot start incarnation %d: %v", firstVersion, err)
	}
	// The reply may not arrive.
	c.config.Logger.Warn("starting a new incarnation", "incarnation", firstVersion, "lost", recovered.Placement.ListLostAddresses(),
		"restarted_range_count", len(request.Sources), "is_writer_table_exact", survey.getResult().IsWriterTableExact)
	c.member.FormGroup(recovered)
	return wire.CommandReply{Message: "waiting for the restarted controller to elect its leader", Recovery: survey.getResult()}
}
