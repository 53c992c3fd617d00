package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowDiskTakesABacklogInLargeSyncs(t *testing.T) {
	h := startHarness(t, 1, Config{})
	h.putValue("first", 10)
	h.waitUntilDurable()
	h.process.ExtraBlockingDelay = 400 * time.Millisecond
	firstCount := h.store.GetStats().SyncCount
	for index := range 60 {
		h.putValue(fmt.Sprint("key", index), 100_000)
		h.startSync()
		h.world.RunFor(5 * time.Millisecond)
	}
	h.waitUntilDurable()
	require.LessOrEqual(t, int(h.store.GetStats().SyncCount-firstCount), 5)
	h.process.ExtraBlockingDelay = 0
	h.killProcess(false, 1)
	h.recoverStore()
	h.checkContents()
}
