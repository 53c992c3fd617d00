package antientropy

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// While a pull travels, origins send both of its ends further proposals. Listing those would cost a saturated node most, because its
// pulls wait longest. So a busy puller leaves its runs open. The source omits their later proposals too and names the last of each,
// and the puller checks that it has them by now. If not, it pulls again with closed runs. See journal/decisions/saturation.md.
// For example, a puller has an origin's proposals up to 100 when it asks, and the source has them up to 140 when it answers.
// The reply names 140 in place of 40 keys, and the puller accepts it if the origin has sent it 101 to 140 meanwhile.

// After a reply that assumed too much, runs stay closed for closedRoundTripCount times that pull's round trip.
// Under jitter many replies do, and each doubles the time of a barrier.
const closedRoundTripCount = 8

// openRuns returns the runs for the next pull of s. They stay closed if a second round trip is likely, or would delay a failover.
func (e *Engine) openRuns(s *stream, heldRuns []wire.ProposalRun) []wire.ProposalRun {
	if e.loop.Now() < s.closedUntil || !e.config.WritePath.HasClientWrites() || s.state.HasSuspectedVoter() {
		return heldRuns
	}
	opened := slices.Clone(heldRuns)
	for index, run := range heldRuns {
		if isLastOfOrigin := !slices.ContainsFunc(heldRuns[:index], func(other wire.ProposalRun) bool { return other.LogEpoch == run.LogEpoch }); isLastOfOrigin {
			opened[index].LastID = wire.OpenRunEnd
		}
	}
	return opened
}

func hasOpenRuns(pull *wire.Pull) bool {
	return slices.ContainsFunc(pull.HeldRuns, func(run wire.ProposalRun) bool { return run.LastID == wire.OpenRunEnd })
}

// checkAssumedRuns reports whether this node has every proposal that reply omits. sentRuns are those that it had when it sent the pull.
func (e *Engine) checkAssumedRuns(s *stream, reply *wire.PullReply, sentRuns []wire.ProposalRun) bool {
	assumed := s.peer.Link.AssumedRuns
	if assumed == nil || assumed.RequestID != reply.RequestID || len(assumed.Runs) != len(sentRuns) {
		return false
	}
	heldRuns := e.config.WritePath.ListHeldRuns(s.state.Range)
	for index, run := range assumed.Runs {
		if run.LastID > sentRuns[index].LastID && !slices.ContainsFunc(heldRuns, func(held wire.ProposalRun) bool {
			return held.Contains(run.LogEpoch, run.FirstID) && held.Contains(run.LogEpoch, run.LastID)
		}) {
			return false
		}
	}
	return true
}
