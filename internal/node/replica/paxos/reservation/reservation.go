// Package reservation keeps rival writers from starving each other. A writer that keeps running phase 1 would preempt every
// phase 2 of a slower one, whichever of the two owns the key. A reservation only refuses promises, which is always safe.
//
// For example, zone-2 was preempted twice, and repeats its phase 1 with priority. Until its call ends, and for 1 s at most,
// the voters refuse zone-1's phase 1 without priority. See journal/bugs/writer/busy-owner-starves-forced-acquisition.md.
package reservation

import (
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/timeouts"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Table holds a voter's reservations.
type Table struct {
	loop      eventloop.Loop
	registers *register.Store
	timeouts  *timeouts.Estimator
	entries   reservations
}

// New returns an empty Table.
func New(loop eventloop.Loop, registers *register.Store, estimator *timeouts.Estimator) *Table {
	return &Table{loop: loop, registers: registers, timeouts: estimator, entries: reservations{}}
}

// AdmitPrepare reports whether phase 1 may start for a key of which this origin holds held, and reserves the key if request has priority.
func (t *Table) AdmitPrepare(request *wire.Prepare, held record.State) bool {
	if request.HasPriority {
		t.entries.reserveKey(request.Key, request.Writer, held, t.loop.Now(), t.getTransactionDelayLimit())
	}
	return request.HasPriority || !t.IsReserved(request.Key, held)
}

// ReserveKey follows another origin's phase 1 with priority of holder. It copies key.
func (t *Table) ReserveKey(key string, holder record.Writer) {
	t.entries.reserveKey(strings.Clone(key), holder, t.registers.GetStateWithRemainingTTL(key), t.loop.Now(), t.getTransactionDelayLimit())
}

// IsReserved reports whether any writer has reserved key, of which this node holds held.
func (t *Table) IsReserved(key string, held record.State) bool {
	return t.entries.isReserved(key, held, t.loop.Now())
}

// IsReservedBy reports whether holder has reserved key, of which this node holds held.
func (t *Table) IsReservedBy(key string, held record.State, holder record.Writer) bool {
	reserved, isCurrent := t.entries.findReservation(key, held)
	return isCurrent && reserved.holder == holder && t.loop.Now() < reserved.until
}

// EndReservation ends the reservation of key, if holder has it.
func (t *Table) EndReservation(key string, holder record.Writer) {
	t.entries.endReservation(key, holder, t.loop.Now())
}

// RemoveExpired removes the entries that have no effect any more.
func (t *Table) RemoveExpired(now time.Duration) {
	invariant.Check(len(t.entries) <= maxReservationCount, "%d reservations exceed the limit of %d", len(t.entries), maxReservationCount)
	t.entries.removeExpired(now)
}

// getTransactionDelayLimit returns the longest reservation against the owner of a transactional key. It covers both phases at an origin.
func (t *Table) getTransactionDelayLimit() time.Duration {
	return 2 * t.timeouts.GetRecoveryDelay(t.loop.Now())
}
