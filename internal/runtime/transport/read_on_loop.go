package transport

import (
	"context"
	"fmt"
	"time"
)

// readTimeout is how long ReadOnLoop waits for the loop.
const readTimeout = 5 * time.Second

// ReadOnLoop returns the result of read, which runs on loop. Unlike [Loop.Call] it fails if the loop is stuck, so it suits a health check.
func ReadOnLoop[T any](ctx context.Context, loop *Loop, read func() T) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	results := make(chan T, 1)
	loop.Post(func() {
		if ctx.Err() == nil {
			results <- read()
		}
	})
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		var none T
		return none, fmt.Errorf("the event loop did not respond within %v", readTimeout)
	}
}
