package writers

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// SessionConfig configures a Session.
type SessionConfig struct {
	ConnectionID int64
	Shared       *Shared
	Names        *Names
	// Context ends with the connection, and Timeout bounds each wait for the cluster.
	Context context.Context
	Timeout time.Duration
	// RunBlockingCall runs every wait.
	RunBlockingCall func(call func())
}

// Session is the writer of one connection, with the connection's asynchronous writes. One goroutine uses it.
type Session struct {
	config SessionConfig
	// writer is the shared one, or nil, until Open. name is nil until then, and lease belongs to its writer.
	writer *ringkv.Writer
	name   *writerName
	lease  time.Duration
	// hasCrashed makes that lease count as lapsed, and shouldKeepLease leaves it running.
	hasCrashed, shouldKeepLease atomic.Bool

	// failures belongs to writer, and so has the failures of every connection under --writer.
	failures *writerFailures
	cursor   *client.FlushCursor
	// isUnconfirmed is set from an asynchronous write until a flush succeeds.
	isUnconfirmed bool
	window        asyncWindow

	mutex sync.Mutex
	// incomplete has the last asynchronous write of each key, until HandleCompletion.
	incomplete map[string]*ringkv.Future
}

// NewSession returns a session with the shared writer.
func NewSession(config SessionConfig) *Session {
	s := &Session{config: config}
	s.setWriter(config.Shared.writer, &config.Shared.failures)
	return s
}

func (s *Session) setWriter(writer *ringkv.Writer, failures *writerFailures) {
	s.writer, s.failures, s.cursor = writer, failures, failures.NewCursor(client.Source(s.config.ConnectionID))
}

// GetWriter returns nil if the connection has none.
func (s *Session) GetWriter() *ringkv.Writer { return s.writer }

// GetLease returns the lease of the writer that Open has opened, or zero.
func (s *Session) GetLease() time.Duration { return s.lease }

func (s *Session) waitForWriter(writer *ringkv.Writer) (err error) {
	ctx, cancel := context.WithTimeout(s.config.Context, s.config.Timeout)
	defer cancel()
	s.config.RunBlockingCall(func() { err = waitForWrites(ctx, writer) })
	return err
}

// Open replaces the connection's writer. It first waits for the writes of the previous one, and for the agent's writes under name.
// The next flush reports any that are not saved. runOrdered runs the open itself, unless it returns an error of its own.
func (s *Session) Open(name string, options []ringkv.WriterOption, runOrdered func(open func() error) error) (err error) {
	if s.writer != nil {
		if err := s.waitForWriter(s.writer); err != nil && s.writer.Err() == nil {
			return fmt.Errorf("%w: the connection keeps its writer: %s", ringkv.ErrUnavailable, err.Error())
		}
	}
	entry := s.config.Names.addReference(name)
	if predecessor, _ := s.config.Names.getWriter(entry); predecessor != nil {
		// A write to an unavailable range must not keep a restarted zone from its other keys.
		_ = s.waitForWriter(predecessor)
	}
	var (
		opened   *ringkv.Writer
		failures *writerFailures
		settings client.WriterOptions
	)
	if s.config.RunBlockingCall(func() { opened, failures, err = s.openWriter(entry, options, runOrdered) }); err != nil {
		s.config.Names.removeReference(entry)
		return err
	}
	s.closeWriter()
	s.setWriter(opened, failures)
	for _, option := range options {
		option(&settings)
	}
	s.name, s.lease = entry, settings.Lease
	return nil
}

// openWriter opens the name of entry, after the agent's earlier opens of it. It returns the writer and its log.
func (s *Session) openWriter(entry *writerName, options []ringkv.WriterOption, runOrdered func(func() error) error) (opened *ringkv.Writer, _ *writerFailures, _ error) {
	ctx, cancel := context.WithTimeout(s.config.Context, s.config.Timeout)
	defer cancel()
	select {
	case entry.turn <- struct{}{}:
		defer func() { <-entry.turn }()
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("%w: another connection is still opening the writer %.64q", ringkv.ErrUnavailable, entry.name)
	}
	options = append(options, s.config.Shared.config.Option, func(options *client.WriterOptions) {
		options.HasCrashed, options.ShouldKeepLease = s.hasCrashed.Load, s.shouldKeepLease.Load
	})
	if err := runOrdered(func() (err error) {
		opened, err = s.config.Shared.client.OpenWriter(ctx, entry.name, options...)
		return err
	}); err != nil {
		return nil, nil, err
	}
	failures := inheritFailure(cmp.Or(findUnsettledFailure(s.writer, s.failures), findUnsettledFailure(s.config.Names.getWriter(entry))))
	s.config.Names.setWriter(entry, opened, failures)
	return opened, failures, nil
}

// Ending is how a connection has ended.
type Ending uint8

const (
	// EndingQuit closes the writer.
	EndingQuit Ending = iota
	// EndingLost lets its lease lapse, since the client may have crashed.
	EndingLost
	// EndingByAgent first gives the client one lease to open its name again.
	EndingByAgent
)

// Close waits for the writes of the writer that Open has opened, if any, and closes it. agentContext ends when the agent stops.
// If the client may have crashed, the wait ends with its lease, so that another zone can adopt the keys.
func (s *Session) Close(agentContext context.Context, ending Ending) {
	if s.name == nil {
		return
	}
	s.hasCrashed.Store(ending != EndingQuit)
	ctx := agentContext
	if s.lease != 0 && ending != EndingQuit {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.lease)
		defer cancel()
	}
	// Without a deadline, the wait would end at the client's timeout.
	ctx, cancel := context.WithDeadline(ctx, time.Now().AddDate(100, 0, 0))
	defer cancel()
	_ = waitForWrites(ctx, s.writer) // closeWriter reports the writes that remain.
	if s.lease != 0 && ending == EndingByAgent {
		select {
		case <-time.After(s.lease):
		case <-s.writer.Done():
		case <-agentContext.Done():
		}
		s.shouldKeepLease.Store(agentContext.Err() != nil)
	}
	s.closeWriter()
}

func (s *Session) closeWriter() {
	if s.name == nil {
		return
	}
	closeError := s.writer.Close()
	if err := cmp.Or(findUnsettledFailure(s.writer, s.failures), closeError); err != nil {
		s.config.Shared.config.Logger.Warn("an asynchronous write failed", "writer", s.writer.Name(), "error", err)
	}
	s.config.Names.removeReference(s.name)
}
