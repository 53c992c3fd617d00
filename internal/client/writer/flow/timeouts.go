package flow

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
)

const (
	// checkInterval is the period of checkOrigins.
	checkInterval = 50 * time.Millisecond
	// minCrowdedSilence is described at shouldProbe.
	minCrowdedSilence = 250 * time.Millisecond
	// timeoutFactor multiplies the usual limit of latency to give a timeout.
	timeoutFactor = 4
	// maxTransferTimePerByte lets a large value cross a shared 10 Mbit/s link several times before its timeout.
	maxTransferTimePerByte = 8 * time.Microsecond
)

// checkOrigins probes nodes that have stopped answering, and gives up on old requests.
func (t *Table) checkOrigins() {
	now := t.loop.Now()
	var awaitedIDs []ring.NodeID
	for id, target := range t.origins {
		if target.requests.GetLength()+target.largeRequests.GetLength() > 0 {
			awaitedIDs = append(awaitedIDs, id)
		}
	}
	slices.Sort(awaitedIDs)
	for _, id := range awaitedIDs {
		target := t.getOrigin(id)
		for _, requests := range []*intrusive.List[Request]{&target.requests, &target.largeRequests} {
			for oldest := requests.GetFirst(); oldest != nil && now-oldest.SentAt > t.getTimeout(oldest); oldest = requests.GetFirst() {
				t.loseRequest(oldest)
			}
			if t.shouldProbe(id, target.getSilence(requests, now), now) {
				t.session.Probe(id)
			}
		}
	}
	t.checkTimer = nil
	if len(t.requests) > 0 && !t.isClosed {
		t.checkTimer = t.loop.After(checkInterval, t.checkOrigins)
	}
}

// shouldProbe reports whether to probe node id, which has answered no request for silence. If it has many clients, or may have them
// behind relays, it must have sent nothing for longer than a heartbeat, and for half of silence. A request that waits 2 s then causes 4 probes, not 40.
func (t *Table) shouldProbe(id ring.NodeID, silence, now time.Duration) bool {
	passTime := t.session.GetPassTime(id)
	if passTime == 0 && !t.session.UsesRelay() {
		return silence >= checkInterval
	}
	return min(silence, now-t.session.GetProgress(id).ReceivedAt) >= max(minCrowdedSilence+2*passTime, silence/2)
}

// getTimeout returns the age at which outstanding counts as lost.
func (t *Table) getTimeout(outstanding *Request) time.Duration {
	return max(t.config.RequestTimeout, timeoutFactor*t.router.GetUsualWriteLimit()) + time.Duration(outstanding.transferBytes)*maxTransferTimePerByte
}
