//go:build !windows

package transport

import "time"

var monotonicOrigin = time.Now().Add(-time.Second)

func readMonotonicClock() time.Duration { return time.Since(monotonicOrigin) }
