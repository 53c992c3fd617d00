package security

import (
	"log/slog"
	"sync"
	"time"
)

// DenialLog limits the warnings about refused connections and denied requests to one a second. It is safe for concurrent use.
type DenialLog struct {
	mutex       sync.Mutex
	nextLogTime time.Time
	count       uint64
}

// LogDenial counts a denial, and logs it unless another was logged within the last second.
func (d *DenialLog) LogDenial(logger *slog.Logger, message string, peer any, cause error) {
	d.mutex.Lock()
	d.count++
	now, count := time.Now(), d.count
	isDue := now.After(d.nextLogTime)
	if isDue {
		d.nextLogTime = now.Add(time.Second)
	}
	d.mutex.Unlock()
	if isDue {
		logger.Warn(message, "peer", peer, "error", cause, "denied_total", count)
	}
}
