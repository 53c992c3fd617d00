// Package standby runs package follower in a process, with an archive in a bucket or a directory.
package standby

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const (
	// The delay after a failure doubles from minRetryDelay, until a cut is applied.
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 2 * time.Second
	// closeTimeout bounds the report of the follower's end, without which a spare waits for its lease.
	closeTimeout = time.Second
	// ringPollInterval is the time between two checks for the first ring.
	ringPollInterval = 5 * time.Millisecond
)

// Config configures Follow and Promote.
type Config struct {
	// URL locates the archive. Promote takes the last follower's if it is empty.
	URL string
	// Admin has reached the standby, which has ClusterID, at one of Addresses.
	Admin       *admin.Client
	ClusterID   uint64
	Addresses   []string
	Credentials *security.Credentials
	// AcceptedIncarnation is archive.ChangesConfig.Incarnation.
	AcceptedIncarnation uint64
	Logger              *slog.Logger
}

func (c *Config) getState(ctx context.Context) (*wire.StandbyState, error) {
	if err := c.Credentials.RequireRole(security.RoleOperator, security.RoleNode); err != nil {
		return nil, err
	}
	reply, err := c.Admin.RunCommand(ctx, wire.Command{Action: wire.ActionGetStandby}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Standby, nil
}

// openArchive refuses another archive than the one that progress is of. It makes c.URL valid in any working directory.
func (c *Config) openArchive(ctx context.Context, progress wire.StandbyProgress) (source *archive.Archive, err error) {
	if c.URL != "" && !bucket.IsURL(c.URL) {
		if c.URL, err = filepath.Abs(c.URL); err != nil {
			return nil, err
		}
	}
	if source, err = archive.Open(ctx, c.URL); err != nil {
		return nil, fmt.Errorf("open archive %s: %w", c.URL, err)
	}
	if err = source.CheckCursor(progress.Cursor, allKeys); err != nil {
		return nil, fmt.Errorf("the standby follows another archive than %s, last seen at %s: %w", c.URL, progress.ArchiveURL, err)
	}
	return source, nil
}

// Follow applies the archive to the standby, or waits while another process does, through any outage of either.
// It returns nil once the standby is promoted. The result after the end of ctx has no meaning.
func Follow(ctx context.Context, config Config) error {
	state, err := config.getState(ctx)
	if err != nil {
		return err
	}
	if state.IsPromoted {
		return fmt.Errorf("cluster %d has been promoted, and follows no archive any more", config.ClusterID)
	}
	source, err := config.openArchive(ctx, state.Progress)
	for delay := minRetryDelay; bucket.IsOutage(err) && clock.Sleep(ctx, delay) == nil; delay = min(2*delay, maxRetryDelay) {
		config.Logger.Warn("waiting for the bucket", "error", err)
		source, err = config.openArchive(ctx, state.Progress)
	}
	if err != nil {
		return err
	}
	config.Logger.Info("follower started; it waits while another one runs", "archive", config.URL)
	r := newRunner(config)
	defer r.close()
	switch err = r.runFollowers(ctx, source, false, func(err error) bool {
		return !errors.Is(err, archive.ErrRecovered) && !errors.Is(err, archive.ErrCursorExpired) && !errors.Is(err, archive.ErrCursorInvalid)
	}); {
	case ctx.Err() != nil:
		return nil
	case err == nil:
		config.Logger.Info("the standby has been promoted")
		return nil
	}
	return explainError(err, r.getProgress())
}

// explainError adds the choices that an operator has at progress to an error of the archive.
func explainError(err error, progress wire.StandbyProgress) error {
	if recovered, isRecovered := errors.AsType[*archive.RecoveredError](err); isRecovered {
		contents, commands := "keeps the last cut before that", "promote or export it"
		if !progress.IsAtCut() {
			contents, commands = fmt.Sprintf("has only a part of cut %d, which the archive has thinned", progress.StartedSequence), "export it"
		}
		return fmt.Errorf("the primary: %w; the standby %s, and may have the only copy of the lost keys: %s, or else add --incarnation %d, which deletes them",
			err, contents, commands, recovered.Incarnation)
	}
	if errors.Is(err, archive.ErrCursorExpired) && progress.IsAtCut() {
		return fmt.Errorf("the archive does not continue the standby: %w; form a new standby, or run ringkv promote --skip-archive to use cut %d", err, progress.AppliedSequence)
	}
	if errors.Is(err, archive.ErrCursorExpired) || errors.Is(err, archive.ErrCursorInvalid) {
		return fmt.Errorf("the archive does not continue the standby, which is unchanged: %w; form a new standby", err)
	}
	return err
}

// runner holds the connections to the standby.
type runner struct {
	config Config
	loop   *transport.Loop
	core   client.Core
	// progress is the last that a follower of this process has reported. It belongs to the loop.
	progress wire.StandbyProgress
	// checkPromotion is follower.Config.CheckPromotion.
	checkPromotion func(done func(error))
}

func (r *runner) getProgress() (progress wire.StandbyProgress) {
	r.loop.Call(func() { progress = r.progress })
	return progress
}

func newRunner(config Config) *runner {
	r := &runner{config: config, loop: transport.NewLoop()}
	network := transport.NewNetwork(r.loop, transport.Config{ClientTLS: config.Credentials.GetClientTLS()})
	r.loop.Call(func() {
		r.core = client.New(client.Config{Session: session.Config{Loop: r.loop, Network: network, Addresses: config.Addresses, ClusterID: config.ClusterID, IsTool: true}})
	})
	return r
}

func (r *runner) close() {
	reported := make(chan struct{})
	r.loop.Call(func() { r.core.Control.WaitForWithdrawals(func(error) { close(reported) }) })
	select {
	case <-reported:
	case <-time.After(closeTimeout):
	}
	r.loop.Close()
}

// runFollowers runs one follower after another, until the promotion or an error that isRetried does not accept.
func (r *runner) runFollowers(ctx context.Context, source *archive.Archive, promotes bool, isRetried func(error) bool) error {
	for hasRing := false; !hasRing; {
		if err := clock.Sleep(ctx, ringPollInterval); err != nil {
			return err
		}
		r.loop.Call(func() { hasRing = r.core.Session.GetRing() != nil })
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		previousSequence := r.getProgress().AppliedSequence
		err := r.runFollower(ctx, source, promotes)
		if err == nil || ctx.Err() != nil || !isRetried(err) {
			return err
		}
		if r.getProgress().AppliedSequence > previousSequence {
			delay = minRetryDelay
		}
		r.config.Logger.Warn("the follower will start again", "error", err)
		if clock.Sleep(ctx, delay) != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}

func (r *runner) runFollower(ctx context.Context, source *archive.Archive, promotes bool) error {
	errs := make(chan error, 1)
	var running *follower.Follower
	r.loop.Call(func() {
		running = follower.Start(follower.Config{
			Loop: r.loop, Core: r.core, ArchiveURL: r.config.URL, AcceptedIncarnation: r.config.AcceptedIncarnation, Promotes: promotes,
			CheckPromotion: r.checkPromotion,
			OnProgress:     func(progress wire.StandbyProgress) { r.progress = progress },
			OpenStream: func(progress wire.StandbyProgress) follower.Stream {
				if !promotes {
					r.config.Logger.Info("applying the archive", "applied_cut", progress.AppliedSequence)
				}
				return openStream(ctx, r.loop, source, progress, !promotes, r.config.Logger)
			},
		}, func(err error) { errs <- err })
	})
	defer context.AfterFunc(ctx, func() { r.loop.Post(func() { running.Stop(context.Cause(ctx)) }) })()
	return <-errs
}
