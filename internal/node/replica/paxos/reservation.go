package paxos

import (
	"maps"
	"math"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A writer that keeps running phase 1 would preempt every phase 2 of a slower one, whichever of the two owns the key.
// A reservation only refuses promises, which is always safe. See journal/bugs/writer/busy-owner-starves-forced-acquisition.md.
const (
	reservationDuration = time.Second
	// remainingTTLDivisor limits a reservation to a part of the key's remaining TTL, which leaves the owner time for a renewal.
	remainingTTLDivisor = 3
	maxReservationCount = 4096
	// maxTagScanCount bounds the keys of a slot that one tagScan visits. The members of a group share a scan for tagScanLifetime.
	maxTagScanCount = 4096
	tagScanLifetime = 10 * time.Millisecond
)

// reservation keeps an origin from preempting the phase 1 with priority of holder.
type reservation struct {
	holder record.Writer
	// previousPromise and previousOwner describe the key at the start of the reservation.
	previousPromise uint64
	previousOwner   string
	until           time.Duration
}

// reservations is indexed by key. An entry outlasts its reservation by reservationDuration, and prevents
// the next one meanwhile unless the key has a later record. So no series of requests keeps a key reserved.
type reservations map[string]reservation

// findReservation returns the entry of key, and reports whether it exists and precedes no record of held.
func (r reservations) findReservation(key string, held record.State) (reservation, bool) {
	reserved, exists := r[key]
	newest := held.GetNewest()
	hasNewOwner := newest.Owner.Name != "" && newest.Owner.Name != reserved.previousOwner
	return reserved, exists && !hasNewOwner && newest.Version.Generation <= reserved.previousPromise
}

// reserveKey follows a phase 1 with priority of holder. held is a result of applyTagTTL.
func (r reservations) reserveKey(key string, holder record.Writer, held record.State, now time.Duration) {
	reserved, isCurrent := r.findReservation(key, held)
	if !isCurrent {
		reserved = reservation{previousPromise: held.Promise, previousOwner: held.GetNewest().Owner.Name, until: now + reservationDuration}
		if held.Saved.Owner.Name != holder.Name && held.Saved.Expiry.TTL > 0 {
			reserved.until = min(reserved.until, now+held.Saved.Expiry.TTL/remainingTTLDivisor)
		}
	}
	if reserved.holder = holder; len(r) < maxReservationCount {
		r[key] = reserved
	}
}

// admitPrepare reports whether phase 1 may start for a key of which this origin holds held, and reserves the key if request has priority.
func (r reservations) admitPrepare(request *wire.Prepare, held record.State, now time.Duration) bool {
	if request.HasPriority {
		r.reserveKey(request.Key, request.Writer, held, now)
		return true
	}
	return !r.isReserved(request.Key, held, now)
}

func (r reservations) isReserved(key string, held record.State, now time.Duration) bool {
	reserved, isCurrent := r.findReservation(key, held)
	return isCurrent && now < reserved.until
}

// endReservation ends the reservation of key, if holder has it.
func (r reservations) endReservation(key string, holder record.Writer, now time.Duration) {
	if reserved := r[key]; reserved.holder == holder && now < reserved.until {
		reserved.until = now
		r[key] = reserved
	}
}

func (r reservations) removeExpired(now time.Duration) {
	maps.DeleteFunc(r, func(_ string, reserved reservation) bool { return now >= reserved.until+reservationDuration })
}

// getStateWithRemainingTTL returns the state of key, whose saved record has what remains of its TTL.
func (v *Voter) getStateWithRemainingTTL(key string) record.State {
	held, _ := v.store.Get(key)
	if held.Saved.Expiry.TTL > 0 {
		held.Saved.Expiry.TTL = v.store.GetRemainingTTL(key, held.Saved.Expiry)
	}
	return held
}

// ttlSource is the part of the store that a tagScan reads.
type ttlSource interface {
	ScanSlot(slot ring.Slot, startKey string, visit func(key string, state record.State) bool)
	GetRemainingTTL(key string, expiry record.Expiry) time.Duration
}

// tagScan caches the shortest remaining TTL of the keys that one name owns under one tag.
type tagScan struct {
	tag, ownerName string
	minTTL, until  time.Duration
	visitedCount   int
}

// applyTagTTL returns held, the state of key, with the shortest remaining TTL of its owner's keys under its tag.
// A reservation of key delays each commit that includes key, and such a commit may renew any of them.
func (s *tagScan) applyTagTTL(store ttlSource, key string, held record.State, now time.Duration) record.State {
	tag, ownerName := ring.GetTag(key), held.Saved.Owner.Name
	if tag == "" || ownerName == "" {
		return held
	}
	if s.tag != tag || s.ownerName != ownerName || now >= s.until {
		*s = tagScan{tag: strings.Clone(tag), ownerName: ownerName, minTTL: math.MaxInt64, until: now + tagScanLifetime}
		store.ScanSlot(ring.HashKey(key), "", func(otherKey string, other record.State) bool {
			if saved := other.Saved; saved.IsLive() && saved.Expiry.TTL > 0 && saved.Owner.Name == ownerName && ring.GetTag(otherKey) == tag {
				s.minTTL = min(s.minTTL, store.GetRemainingTTL(otherKey, saved.Expiry))
			}
			s.visitedCount++
			return s.visitedCount <= maxTagScanCount
		})
	}
	if s.visitedCount > maxTagScanCount && held.Saved.Grouped {
		// A member of the key's commits that the scan has not reached may be about to expire.
		held.Saved.Expiry.TTL = time.Nanosecond
	} else if held.Saved.Expiry.TTL == 0 || s.minTTL < held.Saved.Expiry.TTL {
		held.Saved.Expiry.TTL = s.minTTL
	}
	return held
}

// admitPrepare is reservations.admitPrepare with the TTLs of the key's tag.
func (v *Voter) admitPrepare(request *wire.Prepare, held record.State) bool {
	if request.HasPriority {
		held = v.lastTagScan.applyTagTTL(v.store, request.Key, held, v.loop.Now())
	}
	return v.reservations.admitPrepare(request, held, v.loop.Now())
}
