package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// A clock that advances in larger steps than the error that lag allows for would understate lag by up to one step.
func TestClockStepIsWithinTheDurationError(t *testing.T) {
	steps := make([]time.Duration, 101)
	for index := range steps {
		start, end := readMonotonicClock(), readMonotonicClock()
		for end == start {
			end = readMonotonicClock()
		}
		steps[index] = end - start
	}
	// The median ignores the steps in which the thread was descheduled.
	slices.Sort(steps)
	require.Positive(t, steps[0])
	require.Less(t, steps[len(steps)/2], clock.GetDurationError(0)/10)
}
