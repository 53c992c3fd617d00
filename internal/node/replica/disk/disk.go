// Package disk says how slow a node's disk is. Every timeout, limit and report that depends on that
// derives it here, from what the log measures. See journal/decisions/slow-parts.md.
package disk

import (
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

const (
	// maxSampleFactor times Config.RequestTimeout limits one sample.
	maxSampleFactor = 2
	// overdueFactor times the sync time of the fastest neighbor is the wait after which a sync is overdue.
	overdueFactor = 3
	// maxStallTime is the time without a finished sync past which the node does not count as accepting writes.
	maxStallTime = 2 * time.Second
	// A neighbor returns credit after its sync, so credit is multiplied by one more for each creditStep of latency.
	creditStep      = 100 * time.Millisecond
	maxCreditFactor = 4
)

// Config holds a Monitor's environment and tuning. See replica.Config.
type Config struct {
	Loop           eventloop.Loop
	Store          *storage.Store
	RequestTimeout time.Duration
	// MinOverdueWait is the least wait after which a sync is overdue.
	MinOverdueWait time.Duration
}

// Monitor follows one node's disk.
type Monitor struct {
	config   Config
	syncTime latency.Peak
	// resumeTime ended the last pause of the process that explained a wait.
	resumeTime time.Duration
}

// NewMonitor returns a Monitor with no sample.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, syncTime: latency.Peak{Window: config.RequestTimeout}}
}

// AddSync records a Sync of the write path that took duration and ended at now.
func (m *Monitor) AddSync(now, duration time.Duration) { m.syncTime.Add(now, m.LimitSample(duration)) }

// LimitSample keeps one stall from stretching a timeout without bound.
func (m *Monitor) LimitSample(duration time.Duration) time.Duration {
	return min(duration, maxSampleFactor*m.config.RequestTimeout)
}

// HandleTick excludes lateness, the time for which the process did not run, from the disk's wait. It reports whether that invalidates all recent samples.
func (m *Monitor) HandleTick(now, lateness time.Duration) (wasPaused bool) {
	if lateness > m.GetOldestWait(now)/2 {
		m.resumeTime = now
	}
	if wasPaused = lateness > m.config.RequestTimeout/4; wasPaused {
		m.syncTime.Reset()
	}
	return wasPaused
}

// GetOldestWait returns for how long the oldest unfinished Sync has waited.
func (m *Monitor) GetOldestWait(now time.Duration) time.Duration {
	return min(m.config.Store.GetOldestWait(), max(now-m.resumeTime, 0))
}

// GetLatency returns the time of a sync that meets no backlog.
func (m *Monitor) GetLatency() time.Duration { return m.config.Store.GetDiskLatency() }

// GetFinishedSyncTime returns the longest recent Sync that has ended.
func (m *Monitor) GetFinishedSyncTime(now time.Duration) time.Duration { return m.syncTime.Get(now) }

// GetSyncTime returns the longest recent Sync. One that is still running counts too, since a disk may have slowed down only now.
func (m *Monitor) GetSyncTime(now time.Duration) time.Duration {
	return max(m.syncTime.Get(now), m.LimitSample(m.GetOldestWait(now)))
}

// GetVoteTime returns how long a neighbor with a disk like this one may need for a vote: the sync in flight, and its own.
func (m *Monitor) GetVoteTime(now time.Duration) time.Duration {
	return 2 * min(max(m.GetLatency(), m.GetOldestWait(now)), m.config.RequestTimeout)
}

// GetCreditFactor returns how many times the usual unacknowledged bytes a neighbor with a disk like this one needs.
func (m *Monitor) GetCreditFactor() int {
	return int(min(1+m.GetLatency()/creditStep, maxCreditFactor))
}

// IsOverdue reports whether a sync has waited for much longer than neighborSyncTime, the sync time of the fastest neighbor.
func (m *Monitor) IsOverdue(now, neighborSyncTime time.Duration) bool {
	return m.GetOldestWait(now) >= max(m.config.MinOverdueWait, overdueFactor*neighborSyncTime)
}

// GetStallTime returns for how long a sync has waited without any finishing. A backlog on a slow disk does not count.
func (m *Monitor) GetStallTime() time.Duration {
	now := m.config.Loop.Now()
	return min(m.GetOldestWait(now), now-m.config.Store.GetLastSyncTime())
}

// IsStalled reports whether the disk is too slow for any write to wait for it.
func (m *Monitor) IsStalled() bool { return m.GetStallTime() > maxStallTime }
