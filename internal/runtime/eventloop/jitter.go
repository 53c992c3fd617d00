package eventloop

import "time"

// DrawDuration returns a random duration from low to high, inclusive.
func DrawDuration(loop Loop, low, high time.Duration) time.Duration {
	return low + time.Duration(loop.Random().Int64N(int64(high-low)+1))
}

// DrawBackoff returns a random delay from half of a limit up to that limit. The limit
// starts at initial, and doubles with failureCount up to maximum.
func DrawBackoff(loop Loop, initial, maximum time.Duration, failureCount int) time.Duration {
	limit := min(initial<<min(failureCount, 16), maximum)
	return DrawDuration(loop, limit/2, limit)
}
