package bucket

import (
	"cmp"
	"context"
	"fmt"
)

// fileCallSlots bounds the calls to directories that run at once. One that hangs keeps its slot and its thread.
var fileCallSlots = make(chan struct{}, 1024)

// runFileCall returns the result of call, or an error once ctx or the timeout has ended. call then continues, with a context that has ended:
// a system call on a network file system can block for ever, and cannot be cancelled.
func runFileCall[T any](ctx context.Context, b *directoryBucket, name string, call func(context.Context) (T, error)) (zero T, _ error) {
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, cmp.Or(b.timeout, requestTimeout), ErrTimeout)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	select {
	case fileCallSlots <- struct{}{}:
		go func() {
			value, err := call(ctx)
			<-fileCallSlots
			results <- result{value, err}
		}()
	case <-ctx.Done():
	}
	select {
	case finished := <-results:
		if finished.err == nil || ctx.Err() == nil {
			return finished.value, finished.err
		}
	case <-ctx.Done():
	}
	return zero, fmt.Errorf("%s: %w", b.getPath(name), context.Cause(ctx))
}
