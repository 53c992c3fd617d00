package antientropy

import (
	"slices"
	"time"

	"github.com/gammazero/deque"
)

// An export copies a third of the node's data, and yields to clients by the rule of transfers. No range waits for it, so it starts
// at a lower rate. For example, it reaches 256 MiB/s after 9 s if writes stay fast. journal/decisions/changes-at-peak.md has the measurements.

const (
	minExportRate = 4 << 20
	// From severeSlowdown percent on, writes are queueing for admission. Each such interval also divides the rate by severeRateDivisor.
	severeSlowdown, severeRateDivisor = 400, 3
	// maxExportWaitMultiple times Config.IdlePullInterval bounds the wait of a read, which must not reach the exporter's timeout.
	maxExportWaitMultiple = 5
	// While clients write, no read starts if maxRunningExportBytes are at the disk, not even an overdue one: a sync waits behind them.
	maxRunningExportBytes = 256 << 10
)

// exportQueue holds the reads of all exports that wait for their pacer.
type exportQueue struct {
	pacer pacer
	reads deque.Deque[exportRead]
	// runningBytes is the size of the reads that have started and not ended.
	runningBytes int
	// activeUntil is the time until which an export counts as running.
	activeUntil time.Duration
}

type exportRead struct {
	start    func(done func()) (keyCount, valueBytes int)
	deadline time.Duration
}

// PaceExportRead calls start, which returns the size of what it reads, now or within a second by default. The caller bounds the waiting reads.
// start must call done, possibly at once, when its read has ended.
func (e *Engine) PaceExportRead(start func(done func()) (keyCount, valueBytes int)) {
	queue, now := &e.exports, e.loop.Now()
	if now >= queue.activeUntil {
		queue.pacer.rate, queue.pacer.nextRequest = minExportRate, now
	}
	deadline := now + maxExportWaitMultiple*e.config.IdlePullInterval
	queue.activeUntil = deadline + e.config.RequestTimeout
	queue.reads.PushBack(exportRead{start, deadline})
	e.startExportReads()
}

func (e *Engine) startExportReads() {
	for queue := &e.exports; queue.reads.Len() > 0; {
		hasWrites := e.hasNearbyClientWrites()
		isPaced := hasWrites && e.loop.Now() < queue.reads.Front().deadline
		if hasWrites && queue.runningBytes >= maxRunningExportBytes || isPaced && !queue.pacer.admitRequest() {
			return
		}
		var keyCount, valueBytes int
		keyCount, valueBytes = queue.reads.PopFront().start(func() {
			e.loop.Defer(func() {
				queue.runningBytes -= valueBytes
				e.startExportReads()
			})
		})
		queue.runningBytes += valueBytes
		queue.pacer.chargeReply(isPaced, 0, keyCount*entryCostBytes+valueBytes)
	}
}

// hasNearbyClientWrites reports whether this node, or one whose log it follows, serves writes of clients.
func (e *Engine) hasNearbyClientWrites() bool {
	return e.config.WritePath.HasClientWrites() || slices.ContainsFunc(e.ranges, func(state *rangeState) bool {
		return slices.ContainsFunc(state.streams, func(s *stream) bool { return s.isResyncPaced })
	})
}

// adjustExportRate follows the slowest writes that need this node's disk.
func (e *Engine) adjustExportRate() {
	slowdown := e.writeSlowdown
	for _, state := range e.ranges {
		for _, s := range state.streams {
			if s.peer.IsReachable() {
				slowdown = max(slowdown, s.writeSlowdown)
			}
		}
	}
	if slowdown >= severeSlowdown {
		e.exports.pacer.rate /= severeRateDivisor
	}
	e.exports.pacer.adjustRate(minExportRate, slowdown)
	e.startExportReads()
}
