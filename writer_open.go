package ringkv

import (
	"context"
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/writer"
)

// WriterOption is an option of [Client.OpenWriter].
type WriterOption func(*writerOptions)

type writerOptions struct {
	writer.Options
	errorHandler func(key string, err error)
	hasLease     bool
}

// WithErrorHandler has handler called for each failed asynchronous write, one call at
// a time, on a goroutine of its own. It misses failures if it falls 65,536 behind.
func WithErrorHandler(handler func(key string, err error)) WriterOption {
	return func(options *writerOptions) { options.errorHandler = handler }
}

// WithMaxPendingBytes limits the memory of incomplete writes; further writes fail with
// ErrOverloaded. The default is 256 MiB. Each write counts 256 bytes beyond its key and value.
func WithMaxPendingBytes(byteCount int64) WriterOption {
	return func(options *writerOptions) { options.MaxPendingBytes = byteCount }
}

// WithMaxCachedKeys limits the keys whose version the writer caches, at about 150 bytes
// each beyond the key. The default is 1,048,576. The next write to an evicted key takes
// an extra round trip. An evicted key still costs up to 40 bytes while the name owns it, so
// that Put never creates a key again that another owner has taken and deleted. Such a key is
// forgotten only after keyCount further evictions.
func WithMaxCachedKeys(keyCount int) WriterOption {
	return func(options *writerOptions) { options.MaxCachedKeys = keyCount }
}

// IfEpoch makes OpenWriter fail with ErrFenced, and fence nobody, if the name has been
// opened or adopted since the Writer whose [Writer.Epoch] was epoch. Of several calls with one epoch,
// at most one succeeds. After ErrUnavailable, repeat the call on the same Client.
//
// The controller remembers at least the 6,000 names that were opened last. Any other
// name is at epoch zero.
func IfEpoch(epoch uint64) WriterOption {
	return func(options *writerOptions) { options.IsConditional, options.ExpectedEpoch = true, epoch }
}

// OpenWriter opens name, and fences any earlier Writer of that name in any process.
// It needs a majority of the controller replicas.
func (c *Client) OpenWriter(ctx context.Context, name string, options ...WriterOption) (*Writer, error) {
	opened, err := c.openWriter(ctx, name, options)
	if err != nil {
		return nil, fmt.Errorf("open writer %.64q: %w", name, err)
	}
	return opened, nil
}

func (c *Client) openWriter(ctx context.Context, name string, options []WriterOption) (*Writer, error) {
	var settings writerOptions
	for _, option := range options {
		option(&settings)
	}
	switch {
	case name == "":
		return nil, errors.New("the name is empty")
	case len(name) > MaxWriterNameBytes:
		return nil, newTooLargeError("name", len(name), MaxWriterNameBytes)
	case settings.hasLease && (settings.Lease < MinLease || settings.Lease > MaxLease):
		return nil, fmt.Errorf("the lease is %v, expected %v to %v", settings.Lease, MinLease, MaxLease)
	case settings.MaxPendingBytes < 0 || settings.MaxCachedKeys < 0:
		return nil, fmt.Errorf("negative limit: %d pending bytes, %d cached keys", settings.MaxPendingBytes, settings.MaxCachedKeys)
	}
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	core, err := callLoop(ctx, c, func(done func(*writer.Writer, error)) func(error) {
		return c.dispatcher.OpenWriter(name, settings.Options, done)
	})
	if err != nil {
		return nil, err
	}
	opened := &Writer{client: c, core: core, unyieldedKeys: map[record.Writer][]string{}, failures: failureLog{handler: settings.errorHandler}}
	opened.onSubmitted = opened.takeSubmitted
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writers == nil {
		return nil, errClientClosed
	}
	c.writers[opened] = struct{}{}
	return opened, nil
}
