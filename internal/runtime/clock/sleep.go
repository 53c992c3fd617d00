package clock

import (
	"context"
	"time"
)

// Sleep waits until duration has passed or ctx has ended, and returns ctx.Err(). State machines use eventloop.Loop instead.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
