//go:build !(linux && amd64)

package transport

import "time"

func readClockUpperBound() time.Duration { return readClock() }
