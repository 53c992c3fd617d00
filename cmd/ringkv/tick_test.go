package main

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

func TestStalledGameLoopKeepsItsLeaseAndNeverUnderstatesLag(t *testing.T) {
	t.Parallel()
	const tick, lease = 33 * time.Millisecond, 2 * time.Second
	c := startCluster(t, 3, "")
	zone, other := c.connectWithTimeout(waitTimeout), c.openSetupWriter("other")
	leased, err := zone.OpenWriter(t.Context(), "zone", ringkv.WithLease(lease))
	require.NoError(t, err)
	view := watchPrefix(t, zone, "")
	view.SetTick(time.Now(), tick)

	// savedTimes has, for each value of the key, a time by which it was saved.
	var savedTimes []time.Time
	runTicks := func(duration time.Duration, isPolled bool) {
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(tick) {
			if isPolled {
				leased.PutAsync("presence", []byte("online"), ringkv.Ephemeral())
				zone.Poll(tick)
			}
			_, err := other.Put(t.Context(), "key", []byte(strconv.Itoa(len(savedTimes))))
			require.NoError(t, err)
			savedTimes = append(savedTimes, time.Now())
			time.Sleep(tick / 4)
			readTime := time.Now()
			item, _ := view.Get("key")
			if seenIndex, _ := strconv.Atoi(string(item.Value)); seenIndex+1 < len(savedTimes) {
				require.GreaterOrEqual(t, item.Lag, readTime.Sub(savedTimes[seenIndex+1]))
			}
		}
	}
	runTicks(time.Second, true)
	zone.Poll(tick)
	leased.PutAsync("last", []byte("before the stall"))
	runTicks(3*lease, false)
	waitUntil(t, "the stalled client sends its write and follows the key", func() bool {
		item, _ := view.Get("key")
		return c.readAll()["last"][1] != "" && string(item.Value) == strconv.Itoa(len(savedTimes)-1)
	})
	require.Equal(t, "online", c.readAll()["presence"][1])
	runTicks(time.Second, true)
	require.NoError(t, leased.Flush(t.Context()))

	for _, node := range c.nodes {
		node.sendSignal(syscall.SIGSTOP)
	}
	stopTime := time.Now()
	for range 15 {
		zone.Poll(tick)
		time.Sleep(tick)
	}
	// A signal takes a moment to stop a process.
	require.GreaterOrEqual(t, view.Lag(), time.Since(stopTime)/2, "a poll without a reply must not lower the lag")
	for _, node := range c.nodes {
		node.sendSignal(syscall.SIGCONT)
	}
}
