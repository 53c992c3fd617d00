package client

import (
	"context"
	"time"
)

type stallTimeoutKey struct{}

// WithStallTimeout returns a context under which a watch, a read or a scan fails after timeout without progress.
// The agent's commands thus have another timeout than its ringkv.Client.
func WithStallTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, stallTimeoutKey{}, timeout)
}

// GetStallTimeout returns the timeout of WithStallTimeout, or zero.
func GetStallTimeout(ctx context.Context) time.Duration {
	timeout, _ := ctx.Value(stallTimeoutKey{}).(time.Duration)
	return timeout
}
