package paxos

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

func TestReservationEndsWithAnOwnerALaterRecordOrItsDuration(t *testing.T) {
	table, plain, unowned := reservations{}, &wire.Prepare{Key: "0"}, record.State{Promise: 5, Saved: record.Header{Version: record.Version{Generation: 5, Counter: 1}}}
	for index := range maxReservationCount + 1 {
		require.True(t, table.admitPrepare(&wire.Prepare{Key: strconv.Itoa(index), HasPriority: true}, unowned, 0))
	}
	require.Len(t, table, maxReservationCount)
	owned, rewritten := unowned, unowned
	owned.Saved.Owner, rewritten.Saved.Version.Generation = record.Writer{Name: "owner", Epoch: 1}, 6
	require.True(t, table.admitPrepare(plain, owned, 0))
	require.True(t, table.admitPrepare(plain, rewritten, 0))
	table.removeExpired(reservationDuration - 1)
	require.False(t, table.admitPrepare(plain, unowned, reservationDuration-1))
	table.removeExpired(reservationDuration)
	require.True(t, table.admitPrepare(plain, unowned, reservationDuration))
}

var (
	keyOwner, keyAcquirer = record.Writer{Name: "owner", Epoch: 1}, record.Writer{Name: "acquirer", Epoch: 2}
	ownedState            = record.State{Promise: 5, Saved: record.Header{Version: record.Version{Generation: 5, Counter: 1}, Owner: keyOwner}}
	plainPrepare          = &wire.Prepare{Key: "k"}
)

func TestRepeatedReservationsLeaveAKeyUnreservedHalfOfTheTime(t *testing.T) {
	table, admittedCount := reservations{}, 0
	for step := range time.Duration(100) {
		now := step * reservationDuration / 10
		table.removeExpired(now)
		if table.reserveKey("k", keyAcquirer, ownedState, now); table.admitPrepare(plainPrepare, ownedState, now) {
			admittedCount++
		}
	}
	require.Equal(t, 50, admittedCount)
}

func TestOnlyItsLastHolderEndsAReservation(t *testing.T) {
	table := reservations{}
	table.reserveKey("k", keyOwner, ownedState, 0)
	table.reserveKey("k", keyAcquirer, ownedState, 0)
	table.endReservation("k", keyOwner, 1)
	require.False(t, table.admitPrepare(plainPrepare, ownedState, 1))
	table.endReservation("k", keyAcquirer, 1)
	require.True(t, table.admitPrepare(plainPrepare, ownedState, 1))
	table.endReservation("k", keyAcquirer, 2)
	table.removeExpired(1 + reservationDuration)
	require.Empty(t, table)
}

func TestRemainingTTLLimitsOnlyAReservationAgainstTheOwner(t *testing.T) {
	held := ownedState
	held.Saved.Expiry = record.Expiry{ID: 1, TTL: 300 * time.Millisecond}
	for _, holder := range []record.Writer{keyOwner, keyAcquirer} {
		table := reservations{}
		table.reserveKey("k", holder, held, 0)
		require.False(t, table.admitPrepare(plainPrepare, held, 99*time.Millisecond))
		require.Equal(t, holder == keyAcquirer, table.admitPrepare(plainPrepare, held, 100*time.Millisecond))
	}
}
