package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func (h *harness) purgeWithPromise(key string, promise uint64) {
	h.store.AppendPromise(key, promise)
	h.store.Purge(key)
}

func TestKeyFloorOmitsOnlyThePurgesOfOtherKeys(t *testing.T) {
	h := startHarness(t, 1, Config{})
	slot := ring.HashKey("{a}")
	h.store.RaiseFloor(slot, 3)
	require.EqualValues(t, 3, h.store.GetKeyFloor("{a}new"))
	h.purgeWithPromise("{a}deleted", 5)
	h.purgeWithPromise("{a}sold", 10_005)
	require.EqualValues(t, 3, h.store.GetKeyFloor("{a}new"))
	require.EqualValues(t, 6, h.store.GetKeyFloor("{a}deleted"))
	require.EqualValues(t, 10_006, h.store.GetKeyFloor("{a}sold"))

	// A copied floor counts for every key, also if it is below that of the slot.
	h.store.RaiseFloor(slot, 100)
	require.EqualValues(t, 100, h.store.GetKeyFloor("{a}new"))
	require.EqualValues(t, 10_006, h.store.GetFloor(slot))

	h.waitUntilDurable()
	h.killProcess(true, 0)
	require.NoError(t, h.openStore())
	h.purgeWithPromise("{a}later", 20_000)
	require.EqualValues(t, 10_006, h.store.GetKeyFloor("{a}sold"))
}

func TestKeyFloorsAreBoundedAndCoverForgottenPurges(t *testing.T) {
	const keyCount, slotCount = 5 * minRememberedPurges, 1000
	var floors keyFloors
	var slotFloors [slotCount]uint64
	random, expectedFloors := rand.New(rand.NewPCG(1, 2)), make([]uint64, keyCount)
	for range keyCount {
		index := random.IntN(keyCount)
		slot := ring.Slot(index % slotCount)
		floor := 1 + random.Uint64N(slotFloors[slot]+10)
		floors.addPurge(fmt.Sprint(index), slot, slotFloors[slot], floor)
		slotFloors[slot], expectedFloors[index] = max(slotFloors[slot], floor), max(expectedFloors[index], floor)
	}
	require.LessOrEqual(t, len(floors.recent.byKeyHash)+len(floors.older.byKeyHash), 2*minRememberedPurges)
	for index, expected := range expectedFloors {
		slot := ring.Slot(index % slotCount)
		require.GreaterOrEqual(t, floors.getFloor(fmt.Sprint(index), slot, slotFloors[slot]), expected, "key %d", index)
	}
}
