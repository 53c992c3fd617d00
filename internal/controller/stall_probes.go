package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A path may stall each connection only after more bytes than a probe has. A neighbor that is repeatedly silent, and yet
// answers its probes, therefore gets a long probe. Each round trip has its own timeout, so a slow link or node passes it.

const (
	// longProbeRoundCount round trips carry over 1 MB in each direction.
	longProbeRoundCount = 128
	// minAnsweredProbeCount answered probes, within stallWindowMultiple times Config.DemoteAfter, start one long probe.
	minAnsweredProbeCount, stallWindowMultiple = 3, 20
	// minStallCount consecutive stalls make a link count as cut. One may be the crash of the neighbor.
	minStallCount = 2
	// minFailureCount consecutive long probes that end early for any reason do too. A reset or a restart ends one at once, so this takes about as long.
	minFailureCount = 8
)

// linkHistory is the result of the recent probes of one node.
type linkHistory struct {
	expiresAt          time.Duration
	answeredProbeCount int
	// failureCount counts the long probes that have failed after their first reply since another result. stallCount counts the timeouts among them.
	failureCount, stallCount int
	isProbing                bool
}

func (l *linkHistory) isCut() bool {
	return l.stallCount >= minStallCount || l.failureCount >= minFailureCount
}

func (d *impairmentDetector) recordAnsweredProbe(id ring.NodeID) {
	if d.links[id] == nil {
		d.links[id] = &linkHistory{expiresAt: d.config.Loop.Now() + stallWindowMultiple*d.config.DemoteAfter}
	}
	if d.links[id].answeredProbeCount++; d.links[id].answeredProbeCount == minAnsweredProbeCount {
		d.startLongProbe(id)
	}
}

// checkLinks repeats the long probes that have failed, also once the node is no longer a neighbor.
func (d *impairmentDetector) checkLinks(current *ring.Ring) {
	for _, id := range slices.Sorted(maps.Keys(d.links)) {
		switch link := d.links[id]; {
		case link.isProbing:
		case link.failureCount > 0 && current.FindNode(id) != nil:
			d.startLongProbe(id)
		case d.config.Loop.Now() >= link.expiresAt:
			delete(d.links, id)
		}
	}
}

func (d *impairmentDetector) startLongProbe(id ring.NodeID) {
	link := d.links[id]
	link.isProbing = true
	d.continueLongProbe(link, &eventloop.Caller{Loop: d.config.Loop, Dial: d.controller.dialNode, Address: d.controller.ResolveAddress(id)}, 0)
}

func (d *impairmentDetector) continueLongProbe(link *linkHistory, caller *eventloop.Caller, replyCount int) {
	deadline := d.config.Loop.Now() + d.config.DemoteAfter
	caller.StartCall(d.config.DemoteAfter, eventloop.IsType[*wire.InspectReply], func(_ wire.Message, err error) {
		switch {
		case err == nil && replyCount+1 < longProbeRoundCount:
			d.continueLongProbe(link, caller, replyCount+1)
			return
		case err != nil && replyCount > 0:
			if link.failureCount++; d.config.Loop.Now() >= deadline {
				link.stallCount++
			}
		default:
			// The short probes detect a node that does not answer at all.
			link.failureCount, link.stallCount = 0, 0
		}
		link.isProbing = false
		caller.Disconnect(nil)
	}, &wire.Inspect{Padding: probePadding})
}
