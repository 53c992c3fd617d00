package feed

import (
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// ClientStats describes the views of one connection.
type ClientStats struct {
	// WatchedKeyCount is a sum over the ranges. WatchedPrefixCount is a maximum, since each range has every prefix.
	WatchedKeyCount, WatchedPrefixCount int
	// BacklogKeyCount counts the changes that wait to be sent.
	BacklogKeyCount int
	// Lag estimates the views' lag from what was sent to them, and from when they last answered. It misses
	// a view without a source, so it stands in only for a client that sends no wire.LagReport.
	Lag time.Duration
}

// GetClientStats returns the state of the views of connection, which is zero if it has none.
func (f *Feed) GetClientStats(connection eventloop.Connection) (stats ClientStats) {
	c, now := f.clientsByConnection[connection], f.loop.Now()
	if c == nil || len(c.streams) == 0 {
		return stats
	}
	// A client that has stopped reading shows only by its silence, until its credit is used up.
	stats.Lag = now - c.readings[0].loopTime - pullInterval - f.config.MaxHeartbeat
	for _, s := range c.streams {
		stats.WatchedKeyCount += len(s.keys)
		stats.WatchedPrefixCount = max(stats.WatchedPrefixCount, len(s.prefixes))
		stats.BacklogKeyCount += len(s.changes) + s.largeValues.Len()
		stats.Lag = max(stats.Lag, now-s.getWatermark())
	}
	return stats
}
