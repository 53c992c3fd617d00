package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	maxConcurrentReleases = 64
	// listTimeout bounds the wait for one page of a writer's keys, or for one message of its outbox.
	listTimeout = 10 * time.Second
)

// CheckRetirement fails with ErrNameHeld if the writer of name runs. A retired name passes, although a node may still list its fenced process.
func (c *Client) CheckRetirement(ctx context.Context, name string) error {
	status, err := c.getWriterStatus(ctx, name)
	if err != nil || status.IsRetired {
		return err
	}
	return c.OpenFreeName(ctx, name, time.Time{}, func(context.Context, WriterOption) error { return nil })
}

// getWriterStatus returns the zero value if the controller lacks name.
func (c *Client) getWriterStatus(ctx context.Context, name string) (wire.WriterStatus, error) {
	listed, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionListWriters, Name: name}, nil)
	if err != nil {
		return wire.WriterStatus{}, err
	}
	if index := slices.IndexFunc(listed.Writers, func(status wire.WriterStatus) bool { return status.Name == name }); index >= 0 {
		return listed.Writers[index], nil
	}
	return wire.WriterStatus{}, nil
}

// RetireWriter fences name permanently, delivers its outbox, releases its other keys with their newest values,
// and returns their number. Repeating it finishes an interrupted call.
func (c *Client) RetireWriter(ctx context.Context, name string) (int64, error) {
	current, err := c.GetRing(ctx)
	if err != nil {
		return 0, err
	}
	listed, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionListWriters, Name: name}, nil)
	if err != nil {
		return 0, err
	}
	if !listed.IsNameKnown && !slices.ContainsFunc(listed.Writers, func(status wire.WriterStatus) bool { return status.Name == name }) {
		return 0, fmt.Errorf("no writer was ever opened with the name %q", name)
	}
	reply, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionRetireWriter, Name: name}, nil)
	if err != nil {
		return 0, err
	}
	var connections *session.Session
	c.loop.Call(func() {
		connections = session.New(session.Config{Loop: c.loop, Network: c.network, Addresses: c.addresses, ClusterID: current.ClusterID})
	})
	defer c.loop.Call(connections.Close)
	retired, err := c.openRetiredWriter(ctx, connections, name, reply)
	if err != nil {
		return 0, fmt.Errorf("fence writer %q: %w", name, err)
	}
	defer c.loop.Call(retired.Close)
	if err := c.deliverOutbox(ctx, retired, connections.GetLogger()); err != nil {
		return 0, fmt.Errorf("deliver the outbox of writer %q: %w; the name is retired, so repeat the command", name, err)
	}
	keys, err := awaitOnLoop(ctx, c, func(done func([]string, error)) { retired.ListKeys("", listTimeout, done) })
	if err != nil {
		return 0, fmt.Errorf("list the keys of writer %q: %w", name, err)
	}
	var releasedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReleases)
	for _, key := range keys {
		group.Go(func() error {
			switch err := c.releaseKey(ctx, retired, key); {
			case err == nil:
				releasedCount.Add(1)
			case !errors.Is(err, writer.ErrNotOwner):
				return fmt.Errorf("release key %q: %w", key, err)
			}
			return nil
		})
	}
	err = group.Wait()
	return releasedCount.Load(), err
}

func (c *Client) openRetiredWriter(ctx context.Context, connections *session.Session, name string, retirement *wire.CommandReply) (*writer.Writer, error) {
	err := retryUntilDone(ctx, func() (err error) {
		c.loop.Call(func() {
			if connections.GetRing() == nil {
				err = errors.New("no node has sent the ring")
			}
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return awaitOnLoop(ctx, c, func(done func(*writer.Writer, error)) {
		config := writer.Config{Loop: c.loop, Session: connections, Router: router.New(c.loop, connections, router.Config{}), Control: control.NewClient(c.loop, connections)}
		connections.AddListener(config.Control)
		writer.NewDispatcher(config).OpenWriter(name, writer.Options{Epoch: retirement.Epoch, Adoptions: retirement.Adoptions}, done)
	})
}

// deliverOutbox also returns nil if retired has been fenced, which then fails its listing.
func (c *Client) deliverOutbox(ctx context.Context, retired *writer.Writer, logger *slog.Logger) error {
	_, err := awaitOnLoop(ctx, c, func(done func(struct{}, error)) {
		outbox := inbox.NewMailbox(inbox.Config{Loop: c.loop, Writer: retired, Logger: logger}).Outbox
		outbox.Resume()
		outbox.Drain(listTimeout, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// releaseKey fails with writer.ErrNotOwner if key has passed to another owner.
func (c *Client) releaseKey(ctx context.Context, retired *writer.Writer, key string) error {
	resumed, err := c.submitOperation(ctx, retired, &writer.Operation{Kind: writer.KindResume, Key: key})
	if err != nil {
		return err
	}
	release := &writer.Operation{Kind: writer.KindDelete, Key: key}
	if newest := resumed.Acquired; newest.IsLive() && (newest.Expiry.TTL > 0 || newest.IsDelta()) {
		release.Kind = writer.KindReleaseKeepingValue // That keeps the deadline and the anchor, for another phase 1.
	} else if newest.IsLive() {
		release.Kind, release.Value, release.IsCompressed = writer.KindRelease, newest.Value, newest.Compressed
	}
	_, err = c.submitOperation(ctx, retired, release)
	return err
}

func (c *Client) submitOperation(ctx context.Context, target *writer.Writer, operation *writer.Operation) (writer.Result, error) {
	return awaitOnLoop(ctx, c, func(done func(writer.Result, error)) {
		operation.Handler = writer.HandlerFunc(func(result writer.Result) { done(result, result.Err) })
		target.Submit(operation)
	})
}
