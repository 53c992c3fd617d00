package reservation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestReservationEndsWithAnOwnerALaterRecordOrItsDuration(t *testing.T) {
	table, unowned := reservations{}, record.State{Promise: 5, Saved: record.Header{Version: record.Version{Generation: 5, Counter: 1}}}
	for index := range maxReservationCount + 1 {
		table.reserveKey(strconv.Itoa(index), keyAcquirer, unowned, 0, reservationDuration)
	}
	require.Len(t, table, maxReservationCount)
	owned, rewritten := unowned, unowned
	owned.Saved.Owner, rewritten.Saved.Version.Generation = record.Writer{Name: "owner", Epoch: 1}, 6
	require.False(t, table.isReserved("0", owned, 0))
	require.False(t, table.isReserved("0", rewritten, 0))
	table.removeExpired(reservationDuration - 1)
	require.True(t, table.isReserved("0", unowned, reservationDuration-1))
	table.removeExpired(reservationDuration)
	require.False(t, table.isReserved("0", unowned, reservationDuration))
}

var (
	keyOwner, keyAcquirer = record.Writer{Name: "owner", Epoch: 1}, record.Writer{Name: "acquirer", Epoch: 2}
	ownedState            = record.State{Promise: 5, Saved: record.Header{Version: record.Version{Generation: 5, Counter: 1}, Owner: keyOwner}}
)

func TestRepeatedReservationsLeaveAKeyUnreservedHalfOfTheTime(t *testing.T) {
	table, admittedCount := reservations{}, 0
	for step := range time.Duration(100) {
		now := step * reservationDuration / 10
		table.removeExpired(now)
		if table.reserveKey("k", keyAcquirer, ownedState, now, reservationDuration); !table.isReserved("k", ownedState, now) {
			admittedCount++
		}
	}
	require.Equal(t, 50, admittedCount)
}

func TestOnlyItsLastHolderEndsAReservation(t *testing.T) {
	table := reservations{}
	table.reserveKey("k", keyOwner, ownedState, 0, reservationDuration)
	table.reserveKey("k", keyAcquirer, ownedState, 0, reservationDuration)
	table.endReservation("k", keyOwner, 1)
	require.True(t, table.isReserved("k", ownedState, 1))
	table.endReservation("k", keyAcquirer, 1)
	require.False(t, table.isReserved("k", ownedState, 1))
	table.endReservation("k", keyAcquirer, 2)
	table.removeExpired(1 + reservationDuration)
	require.Empty(t, table)
}

func TestRemainingTTLLimitsOnlyAReservationAgainstTheOwner(t *testing.T) {
	held := ownedState
	held.Saved.Expiry = record.Expiry{ID: 1, TTL: 300 * time.Millisecond}
	for _, holder := range []record.Writer{keyOwner, keyAcquirer} {
		table := reservations{}
		table.reserveKey("k", holder, held, 0, reservationDuration)
		require.True(t, table.isReserved("k", held, 99*time.Millisecond))
		require.Equal(t, holder == keyOwner, table.isReserved("k", held, 100*time.Millisecond))
	}
}

func TestTransactionDelayLimitShortensOnlyAReservationAgainstTheOwnerOfATransactionalKey(t *testing.T) {
	const limit = 200 * time.Millisecond
	held := ownedState
	for _, held.Saved.Transactional = range []bool{false, true} {
		for _, holder := range []record.Writer{keyOwner, keyAcquirer} {
			table := reservations{}
			table.reserveKey("k", holder, held, 0, limit)
			require.True(t, table.isReserved("k", held, limit-1))
			require.Equal(t, holder == keyOwner || !held.Saved.Transactional, table.isReserved("k", held, limit))
		}
	}
}
