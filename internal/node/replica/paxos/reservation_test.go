package paxos

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

// uniformSlot is a ttlSource that lists one record keyCount times, with half of its TTL remaining.
type uniformSlot struct {
	key      string
	owner    record.Writer
	ttl      time.Duration
	keyCount int
}

func (s uniformSlot) ScanSlot(_ ring.Slot, _ string, visit func(string, record.State) bool) {
	state := ownedState
	state.Saved.Owner, state.Saved.Expiry.TTL = s.owner, s.ttl
	for range s.keyCount {
		if !visit(s.key, state) {
			return
		}
	}
}

func (uniformSlot) GetRemainingTTL(_ string, expiry record.Expiry) time.Duration {
	return expiry.TTL / 2
}

func TestTTLsOfTheOwnersTagLimitAReservation(t *testing.T) {
	const ttl = 600 * time.Millisecond
	var scan tagScan
	for index, test := range []struct {
		slot             uniformSlot
		isGrouped        bool
		ownTTL, expected time.Duration
	}{
		{uniformSlot{"{a}2", keyOwner, ttl, 1}, false, 0, ttl / 6},
		{uniformSlot{"{a}2", keyOwner, ttl, 1}, true, time.Hour, ttl / 6},
		{uniformSlot{"{a}2", keyOwner, ttl, 1}, true, ttl / 4, ttl / 12},
		{uniformSlot{"{b}2", keyOwner, ttl, 1}, true, 0, reservationDuration},
		{uniformSlot{"{a}2", keyAcquirer, ttl, 1}, true, 0, reservationDuration},
		{uniformSlot{"{a}2", keyOwner, 0, maxTagScanCount}, true, 0, reservationDuration},
		{uniformSlot{"{a}2", keyOwner, 0, 2 * maxTagScanCount}, true, 0, 0},
		{uniformSlot{"{a}2", keyOwner, 0, 2 * maxTagScanCount}, false, 0, reservationDuration},
	} {
		table, held, now := reservations{}, ownedState, time.Duration(index)*tagScanLifetime
		held.Saved.Grouped, held.Saved.Expiry.TTL = test.isGrouped, test.ownTTL
		table.reserveKey("{a}1", keyAcquirer, scan.applyTagTTL(test.slot, "{a}1", held, now), now)
		require.Equal(t, test.expected, table["{a}1"].until-now, "case %d", index)
		require.LessOrEqual(t, scan.visitedCount, maxTagScanCount+1)
	}
}

func TestTagScanIsSharedOnlyWithinATagAndAnOwner(t *testing.T) {
	slot, otherState := uniformSlot{"{a}2", keyOwner, 2 * time.Second, 1}, ownedState
	otherState.Saved.Owner = keyAcquirer
	for previousKey, previousState := range map[string]record.State{"{b}1": ownedState, "{a}3": otherState} {
		var scan tagScan
		scan.applyTagTTL(slot, previousKey, previousState, 0)
		require.Equal(t, time.Second, scan.applyTagTTL(slot, "{a}1", ownedState, 0).Saved.Expiry.TTL)
		require.Equal(t, time.Second, scan.applyTagTTL(uniformSlot{}, "{a}4", ownedState, 1).Saved.Expiry.TTL)
	}
}
