package paxos

import (
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A forced phase 1 preempts the key's owner, whose next write runs phase 1 in turn. A busy owner would so preempt every
// phase 2 of the acquirer. See journal/bug-busy-owner-starves-forced-acquisition.md.
const (
	// The delay starts at minOwnerDelay, and doubles with each forced phase 1 that follows within ownerDelayRetention of its end.
	minOwnerDelay, maxOwnerDelay = 500 * time.Millisecond, 8 * time.Second
	ownerDelayRetention          = 10 * time.Second
	maxOwnerDelayCount           = 1 << 15
)

// ownerDelay is the time for which a voter refuses the phase 1 of the owner of a record in generation.
type ownerDelay struct {
	generation      uint64
	until, duration time.Duration
}

// ownerDelays keeps an ended delay while it has room, so that an abandoned acquisition delays the owner only once.
type ownerDelays struct {
	byKeyHash map[uint64]ownerDelay
	trimAt    time.Duration
}

// delayOwner reports whether request must wait for a forced acquisition of its key, of which this voter holds held.
func (d *ownerDelays) delayOwner(request *wire.Prepare, held record.State, now time.Duration) bool {
	newest := held.GetNewest()
	if newest.Owner.Name != request.Writer.Name || held.Promise < newest.Version.Generation+record.DisplacementGap {
		return false
	}
	hash := xxh3.HashString(request.Key)
	delay, isKnown := d.byKeyHash[hash]
	if !isKnown && !d.makeRoom(now) {
		return false
	}
	if delay.generation != newest.Version.Generation {
		if now > delay.until+ownerDelayRetention {
			delay.duration = 0
		}
		delay.duration = min(max(2*delay.duration, minOwnerDelay), maxOwnerDelay)
		delay.generation, delay.until = newest.Version.Generation, now+delay.duration
		d.byKeyHash[hash] = delay
	}
	return now < delay.until
}

// makeRoom reports whether another delay fits. It keeps a delay until the owner has had the time to retry.
func (d *ownerDelays) makeRoom(now time.Duration) bool {
	if len(d.byKeyHash) == maxOwnerDelayCount && now >= d.trimAt {
		d.trimAt = now + minOwnerDelay
		maps.DeleteFunc(d.byKeyHash, func(_ uint64, delay ownerDelay) bool { return now > delay.until+minOwnerDelay })
	}
	return len(d.byKeyHash) < maxOwnerDelayCount
}
