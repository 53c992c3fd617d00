package client

import "context"

type toolKey struct{}

// MarkToolContext returns the context with which ringkv.Connect makes a client of the operator's
// command line. A recovered cluster serves only those until ringkv resume.
func MarkToolContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, toolKey{}, true)
}

// IsToolContext reports whether ctx derives from a result of [MarkToolContext].
func IsToolContext(ctx context.Context) bool { return ctx.Value(toolKey{}) != nil }
