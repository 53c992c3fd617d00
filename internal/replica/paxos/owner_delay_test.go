package paxos

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

var delayedOwner = record.Writer{Name: "owner", Epoch: 1}

func newForcedState(generation uint64) record.State {
	return record.State{Promise: generation + record.DisplacementGap, Saved: record.Header{Owner: delayedOwner, Version: record.Version{Generation: generation, Counter: 1}}}
}

func TestOnlyTheOwnerOfAForcedKeyIsDelayed(t *testing.T) {
	delays, held := ownerDelays{byKeyHash: map[uint64]ownerDelay{}}, newForcedState(1)
	require.False(t, delays.delayOwner(&wire.Prepare{Key: "k", Writer: record.Writer{Name: "acquirer", Epoch: 2}}, held, time.Hour))
	held.Promise--
	require.False(t, delays.delayOwner(&wire.Prepare{Key: "k", Writer: delayedOwner}, held, time.Hour))
}

func TestOwnerDelayDoublesUpToItsLimitAndRestarts(t *testing.T) {
	delays, request, now := ownerDelays{byKeyHash: map[uint64]ownerDelay{}}, &wire.Prepare{Key: "k", Writer: delayedOwner}, time.Hour
	generation := uint64(1)
	for range 2 {
		for _, factor := range []time.Duration{1, 2, 4, 8, 16, 16} {
			held, end := newForcedState(generation), now+factor*minOwnerDelay
			require.True(t, delays.delayOwner(request, held, now))
			require.True(t, delays.delayOwner(request, held, end-1))
			require.False(t, delays.delayOwner(request, held, end))
			require.False(t, delays.delayOwner(request, held, end+time.Hour))
			now, generation = end, held.Promise+1
		}
		now += ownerDelayRetention + 1
	}
}

func TestFullTableDelaysNoFurtherOwnerUntilItsDelaysHaveEnded(t *testing.T) {
	delays := ownerDelays{byKeyHash: map[uint64]ownerDelay{}}
	isDelayed := func(key string, elapsed time.Duration) bool {
		return delays.delayOwner(&wire.Prepare{Key: key, Writer: delayedOwner}, newForcedState(1), time.Hour+elapsed)
	}
	for index := range maxOwnerDelayCount {
		require.True(t, isDelayed(strconv.Itoa(index), 0))
	}
	require.True(t, isDelayed("0", 0))
	require.False(t, isDelayed("further", 2*minOwnerDelay))
	require.True(t, isDelayed("further", 3*minOwnerDelay))
	require.Len(t, delays.byKeyHash, 1)
}
