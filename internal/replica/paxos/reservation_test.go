package paxos

import (
	"strconv"
	"testing"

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
