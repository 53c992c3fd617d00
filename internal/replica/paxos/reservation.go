package paxos

import (
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A writer that keeps deleting or releasing a key runs phase 1 each time, and would preempt every
// phase 2 of a slower one. See journal/bug-repeated-deletes-starve-slower-writer.md.
const (
	reservationDuration = time.Second
	maxReservationCount = 4096
)

// reservation keeps an origin from preempting a Prepare with priority, which it has received while it held previousPromise.
type reservation struct {
	previousPromise uint64
	until           time.Duration
}

// reservations is indexed by key.
type reservations map[string]reservation

// admitPrepare reports whether phase 1 may start for a key of which this origin holds held, and reserves the key if request has priority.
func (r reservations) admitPrepare(request *wire.Prepare, held record.State, now time.Duration) bool {
	if request.HasPriority {
		if len(r) < maxReservationCount {
			r[request.Key] = reservation{held.Promise, now + reservationDuration}
		}
		return true
	}
	reserved, isReserved := r[request.Key]
	newest := held.GetNewest()
	return !isReserved || newest.Owner.Name != "" || newest.Version.Generation > reserved.previousPromise
}

func (r reservations) removeExpired(now time.Duration) {
	maps.DeleteFunc(r, func(_ string, reserved reservation) bool { return now >= reserved.until })
}
