package flow

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
)

const (
	// checkInterval is the period of checkOrigins. That grows to maxCheckInterval with the silence of nodes that have many clients.
	checkInterval, maxCheckInterval = 50 * time.Millisecond, 500 * time.Millisecond
	// minCrowdedSilence is described at shouldProbe.
	minCrowdedSilence = 250 * time.Millisecond
	// timeoutFactor multiplies the usual limit of latency to give a timeout.
	timeoutFactor = 4
	// Config.RequestTimeout divided by silenceDivisor is the silence of a node after which its awaited requests count as lost.
	silenceDivisor = 10
	// maxTransferTimePerByte lets a large value cross a shared 10 Mbit/s link several times before its timeout.
	maxTransferTimePerByte = 8 * time.Microsecond
)

// checkOrigins probes nodes that have stopped answering, and gives up on old requests.
func (t *Table) checkOrigins() {
	now := t.loop.Now()
	t.awaitedOrigins = slices.DeleteFunc(t.awaitedOrigins, func(target *origin) bool {
		target.isAwaited = target.requests.GetLength()+target.largeRequests.GetLength() > 0
		return !target.isAwaited
	})
	slices.SortFunc(t.awaitedOrigins, func(a, b *origin) int { return cmp.Compare(a.id, b.id) })
	interval := maxCheckInterval
	for _, target := range t.awaitedOrigins {
		id := target.id
		for _, requests := range []*intrusive.List[Request]{&target.requests, &target.largeRequests} {
			for oldest := requests.GetFirst(); oldest != nil && now-oldest.SentAt > t.getTimeout(oldest); oldest = requests.GetFirst() {
				t.loseRequest(oldest)
			}
			if t.isSilent(target, requests, now) {
				t.loseAwaitedRequests(requests)
			}
			if requests.GetLength() == 0 {
				continue
			}
			silence := target.getSilence(requests, now)
			if t.shouldProbe(id, silence, now) {
				t.session.Probe(id)
			}
			if interval = min(interval, max(checkInterval, silence/4)); !t.isCrowded(id) {
				interval = checkInterval
			}
		}
	}
	if len(t.requests) > 0 && !t.isClosed {
		t.checkTask.RunAt(now + interval)
	}
}

// isSilent reports whether target is suspected, and has sent nothing for a part of Config.RequestTimeout although it had one of requests.
func (t *Table) isSilent(target *origin, requests *intrusive.List[Request], now time.Duration) bool {
	minSilence := t.config.RequestTimeout / silenceDivisor
	return target.getSilence(requests, now) >= minSilence && t.session.IsSuspected(target.id) && now-t.session.GetProgress(target.id).ReceivedAt >= minSilence
}

// loseAwaitedRequests gives up on those of requests that keep a call from ending.
func (t *Table) loseAwaitedRequests(requests *intrusive.List[Request]) {
	for _, outstanding := range requests.ListElements() {
		if outstanding.Key != nil && t.config.IsAwaited(outstanding) {
			t.loseRequest(outstanding)
		}
	}
}

// isCrowded reports whether node id has many clients, or may have them behind relays.
func (t *Table) isCrowded(id ring.NodeID) bool {
	return t.session.GetPassTime(id) > 0 || t.session.UsesRelay()
}

// shouldProbe reports whether to probe node id, which has answered no request for silence. If it is crowded,
// it must have sent nothing for longer than a heartbeat, and for half of silence. A request that waits 2 s then causes 4 probes, not 40.
func (t *Table) shouldProbe(id ring.NodeID, silence, now time.Duration) bool {
	if !t.isCrowded(id) {
		return silence >= checkInterval
	}
	return min(silence, now-t.session.GetProgress(id).ReceivedAt) >= max(minCrowdedSilence+2*t.session.GetPassTime(id), silence/2)
}

// getTimeout returns the age at which outstanding counts as lost.
func (t *Table) getTimeout(outstanding *Request) time.Duration {
	return max(t.config.RequestTimeout, timeoutFactor*t.router.GetUsualWriteLimit()) + time.Duration(outstanding.transferBytes)*maxTransferTimePerByte
}
