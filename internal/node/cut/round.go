package cut

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// ErrNoQuorum reports a slot for which fewer than two voters of one epoch answered, with a valid snapshot if one was asked for.
var ErrNoQuorum = errors.New("no quorum")

// maxReportedFailures limits the nodes that an error names.
const maxReportedFailures = 3

// round is one command to many nodes. It ends when all have answered or failed, or
// gracePeriod after every slot has a quorum, so that a dead node delays it little.
type round struct {
	command              wire.SnapshotCommand
	timeout, gracePeriod time.Duration
	done                 func(ended *round, err error)

	// responders holds the nodes that answered before the end, and parts what they vote in.
	responders []*link
	parts      []Part
	// offsets has an element for each of responders. It has a meaning only if the command takes snapshots.
	offsets   []*clockOffset
	startTime time.Duration

	answersByEpoch                    map[uint64]*rangeAnswers
	quorumSlotCount, trackedSlotCount int
	outstandingCount                  int
	failures                          []error
	graceTimer                        eventloop.Timer
	isEnded                           bool
}

func (c *Coordinator) startRound(links []*link, r *round) {
	r.answersByEpoch, r.outstandingCount, r.startTime = map[uint64]*rangeAnswers{}, len(links), c.config.Loop.Now()
	for _, target := range links {
		target.sendCommand(r.command, r.timeout, func(reply *wire.SnapshotReply, err error) {
			if r.isEnded {
				return
			}
			r.addResult(target, reply, err)
			if r.outstandingCount == 0 {
				r.endRound()
			} else if r.hasEnoughAnswers() && r.graceTimer == nil {
				r.graceTimer = c.runAfter(r.gracePeriod, r.endRound)
			}
		})
	}
}

// hasEnoughAnswers is false while a further answer may spare a range its resync, which takes longer than the round's timeout.
func (r *round) hasEnoughAnswers() bool {
	if r.command.Since != (wire.CutNumber{}) {
		return r.trackedSlotCount >= ring.SlotCount
	}
	return r.quorumSlotCount >= ring.SlotCount
}

func (r *round) addResult(responder *link, reply *wire.SnapshotReply, err error) {
	r.outstandingCount--
	if err != nil {
		r.failures = append(r.failures, err)
		return
	}
	r.responders, r.offsets = append(r.responders, responder), append(r.offsets, newClockOffset(responder, reply, r.startTime))
	for _, voted := range reply.Ranges {
		group := r.answersByEpoch[voted.Epoch]
		if group == nil {
			group = &rangeAnswers{span: voted.Span}
			r.answersByEpoch[voted.Epoch] = group
		}
		quorumBefore, trackedBefore := group.countSlots()
		group.addAnswer(responder.node, voted.Epoch, reply)
		quorumCount, trackedCount := group.countSlots()
		r.quorumSlotCount += quorumCount - quorumBefore
		r.trackedSlotCount += trackedCount - trackedBefore
	}
}

func (r *round) endRound() {
	r.isEnded = true
	if r.graceTimer != nil {
		r.graceTimer.Stop()
	}
	for _, epoch := range slices.Sorted(maps.Keys(r.answersByEpoch)) {
		r.parts = append(r.parts, r.answersByEpoch[epoch].parts...)
	}
	slices.SortStableFunc(r.parts, func(a, b Part) int { return cmp.Compare(a.First, b.First) })
	nextSlot := 0
	for _, covered := range r.parts {
		if int(covered.First) == nextSlot {
			nextSlot = int(covered.Last) + 1
		}
	}
	if nextSlot == ring.SlotCount && r.quorumSlotCount == ring.SlotCount {
		r.done(r, nil)
		return
	}
	err := fmt.Errorf("%w: fewer than %d voters of one epoch answered for slot %d", ErrNoQuorum, ring.QuorumSize, nextSlot)
	for _, group := range r.answersByEpoch {
		if len(group.answers) >= ring.QuorumSize && nextSlot < ring.SlotCount && group.span.Contains(ring.Slot(nextSlot)) {
			err = fmt.Errorf("%w: slot %d had a write that was preempted, or not saved in time", ErrNoQuorum, nextSlot)
		}
	}
	r.done(r, errors.Join(append([]error{err}, r.failures[:min(len(r.failures), maxReportedFailures)]...)...))
}
