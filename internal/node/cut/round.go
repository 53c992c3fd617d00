package cut

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// ErrNoQuorum reports a range of which fewer than two voters of one epoch answered.
var ErrNoQuorum = errors.New("no quorum")

// maxReportedFailures limits the nodes that an error names.
const maxReportedFailures = 3

// rangeVoters is a range with the voters that answered for it.
type rangeVoters struct {
	wire.SnapshotRange
	voters []*link
}

// round is one command to many nodes. It ends when all have answered or failed, or
// gracePeriod after every slot has a quorum, so that a dead node delays it little.
type round struct {
	action                         wire.SnapshotAction
	duration, timeout, gracePeriod time.Duration
	done                           func(ended *round, err error)

	// responders holds the nodes that answered before the end, and ranges what they vote in.
	responders []*link
	ranges     []*rangeVoters

	rangesByEpoch    map[uint64]*rangeVoters
	quorumSlotCount  int
	outstandingCount int
	failures         []error
	graceTimer       eventloop.Timer
	isEnded          bool
}

func (c *Coordinator) startRound(links []*link, r *round) {
	r.rangesByEpoch, r.outstandingCount = map[uint64]*rangeVoters{}, len(links)
	for _, target := range links {
		target.sendCommand(r.action, r.duration, r.timeout, func(reply *wire.SnapshotReply, err error) {
			if r.isEnded {
				return
			}
			r.addResult(target, reply, err)
			if r.outstandingCount == 0 {
				r.endRound()
			} else if r.quorumSlotCount >= ring.SlotCount && r.graceTimer == nil {
				r.graceTimer = c.runAfter(r.gracePeriod, r.endRound)
			}
		})
	}
}

func (r *round) addResult(responder *link, reply *wire.SnapshotReply, err error) {
	r.outstandingCount--
	if err != nil {
		r.failures = append(r.failures, err)
		return
	}
	r.responders = append(r.responders, responder)
	for _, voted := range reply.Ranges {
		group := r.rangesByEpoch[voted.Epoch]
		if group == nil {
			group = &rangeVoters{SnapshotRange: voted}
			r.rangesByEpoch[voted.Epoch] = group
		}
		group.voters = append(group.voters, responder)
		if len(group.voters) == ring.QuorumSize {
			r.ranges = append(r.ranges, group)
			r.quorumSlotCount += voted.CountSlots()
		}
	}
}

func (r *round) endRound() {
	r.isEnded = true
	if r.graceTimer != nil {
		r.graceTimer.Stop()
	}
	slices.SortStableFunc(r.ranges, func(a, b *rangeVoters) int { return cmp.Compare(a.First, b.First) })
	nextSlot := 0
	for _, covered := range r.ranges {
		if int(covered.First) == nextSlot {
			nextSlot = int(covered.Last) + 1
		}
	}
	if nextSlot == ring.SlotCount && r.quorumSlotCount == ring.SlotCount {
		r.done(r, nil)
		return
	}
	err := fmt.Errorf("%w: fewer than %d voters of one epoch answered for slot %d", ErrNoQuorum, ring.QuorumSize, nextSlot)
	r.done(r, errors.Join(append([]error{err}, r.failures[:min(len(r.failures), maxReportedFailures)]...)...))
}
