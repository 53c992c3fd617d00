package reservation

import (
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const (
	reservationDuration = time.Second
	// remainingTTLDivisor limits a reservation to a part of the key's remaining TTL, which leaves the owner time for a renewal.
	// For example, a key with 300 ms left is reserved against its owner for 100 ms.
	remainingTTLDivisor = 3
	maxReservationCount = 4096
)

// reservation keeps an origin from preempting the phase 1 with priority of holder.
type reservation struct {
	holder record.Writer
	// previousPromise and previousOwner describe the key at the start of the reservation.
	previousPromise uint64
	previousOwner   string
	until           time.Duration
}

// reservations is indexed by key. An entry outlasts its reservation by reservationDuration, and prevents the next one meanwhile
// unless the key has a later record. For example, a writer that asks every 100 ms has the key reserved for only every other second.
type reservations map[string]reservation

// findReservation returns the entry of key, and reports whether it exists and precedes no record of held.
func (r reservations) findReservation(key string, held record.State) (reservation, bool) {
	reserved, exists := r[key]
	newest := held.GetNewest()
	hasNewOwner := newest.Owner.Name != "" && newest.Owner.Name != reserved.previousOwner
	return reserved, exists && !hasNewOwner && newest.Version.Generation <= reserved.previousPromise
}

// reserveKey follows a phase 1 with priority of holder. held has what remains of its TTL. The owner of a transactional key
// waits for transactionDelayLimit at most, since its commits may renew other keys with shorter TTLs.
func (r reservations) reserveKey(key string, holder record.Writer, held record.State, now, transactionDelayLimit time.Duration) {
	reserved, isCurrent := r.findReservation(key, held)
	if !isCurrent {
		reserved = reservation{previousPromise: held.Promise, previousOwner: held.GetNewest().Owner.Name, until: now + reservationDuration}
		if owner := held.Saved.Owner.Name; held.Saved.Transactional && owner != "" && owner != holder.Name {
			reserved.until = min(reserved.until, now+transactionDelayLimit)
		}
		if held.Saved.Owner.Name != holder.Name && held.Saved.Expiry.TTL > 0 {
			reserved.until = min(reserved.until, now+held.Saved.Expiry.TTL/remainingTTLDivisor)
		}
	}
	if reserved.holder = holder; len(r) < maxReservationCount {
		r[key] = reserved
	}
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
