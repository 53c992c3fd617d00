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
	Shared *Shared
	Names  *Names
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

	// state belongs to the name of writer, and ownWrites has the asynchronous writes of this connection alone.
	state          *nameState
	ownWrites      writeLog
	hasAsyncWrites bool
	window         asyncWindow

	mutex sync.Mutex
	// incomplete has the last asynchronous write of each key, until HandleCompletion.
	incomplete map[string]*ringkv.Future
}

// NewSession returns a session with the shared writer.
func NewSession(config SessionConfig) *Session {
	return &Session{config: config, writer: config.Shared.writer, state: &config.Shared.state}
}

// GetWriter returns nil if the connection has none.
func (s *Session) GetWriter() *ringkv.Writer { return s.writer }

// GetWriterID returns a random string that no other writer of any agent has.
func (s *Session) GetWriterID() (string, error) {
	markers, err := s.state.inbox.getMarkers(s.writer)
	if err != nil {
		return "", err
	}
	return markers.authorID, nil
}

// GetLease returns the lease of the writer that Open has opened, or zero.
func (s *Session) GetLease() time.Duration { return s.lease }

func (s *Session) waitForWriter(writer *ringkv.Writer) (err error) {
	ctx, cancel := context.WithTimeout(s.config.Context, s.config.Timeout)
	defer cancel()
	s.config.RunBlockingCall(func() { err = waitForWrites(ctx, writer) })
	return err
}

// waitForWrites returns nil once the earlier writes of writer are saved or have failed.
func waitForWrites(ctx context.Context, writer *ringkv.Writer) error {
	access := client.GetTarget(writer)
	return access.FlushCursor(ctx, access.NewCursor())
}

// Open replaces the connection's writer. It first waits for the writes of the previous one, and for the agent's writes under name.
// runOrdered runs the open itself, unless it returns an error of its own.
func (s *Session) Open(name string, options []ringkv.WriterOption, runOrdered func(open func() error) error) (err error) {
	if s.writer != nil {
		if err := s.waitForWriter(s.writer); err != nil && s.writer.Err() == nil {
			return fmt.Errorf("%w: the connection keeps its writer: %s", ringkv.ErrUnavailable, err.Error())
		}
	}
	entry := s.config.Names.addReference(name)
	if predecessor := s.config.Names.getWriter(entry); predecessor != nil {
		// A write to an unavailable range must not keep a restarted zone from its other keys.
		_ = s.waitForWriter(predecessor)
	}
	var (
		opened   *ringkv.Writer
		settings client.WriterOptions
	)
	if s.config.RunBlockingCall(func() { opened, err = s.openWriter(entry, options, runOrdered) }); err != nil {
		s.config.Names.removeReference(entry)
		return err
	}
	s.closeWriter()
	s.writer, s.state = opened, &entry.state
	for _, option := range options {
		option(&settings)
	}
	s.name, s.lease = entry, settings.Lease
	return nil
}

// openWriter opens the name of entry, after the agent's earlier opens of it.
func (s *Session) openWriter(entry *writerName, options []ringkv.WriterOption, runOrdered func(func() error) error) (opened *ringkv.Writer, _ error) {
	ctx, cancel := context.WithTimeout(s.config.Context, s.config.Timeout)
	defer cancel()
	select {
	case entry.turn <- struct{}{}:
		defer func() { <-entry.turn }()
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: another connection is still opening the writer %.64q", ringkv.ErrUnavailable, entry.name)
	}
	options = append(options, s.config.Shared.config.Option, func(options *client.WriterOptions) {
		options.HasCrashed, options.ShouldKeepLease = s.hasCrashed.Load, s.shouldKeepLease.Load
	})
	if err := runOrdered(func() (err error) {
		opened, err = s.config.Shared.client.OpenWriter(ctx, entry.name, options...)
		return err
	}); err != nil {
		return nil, err
	}
	if incarnation := client.GetTarget(opened).GetIncarnation(); incarnation != entry.incarnation {
		// Before the name's first open it has no mark, so that fails no flush.
		entry.state.writes.addKnownFailure(errRecoveredWrites)
		entry.incarnation = incarnation
	}
	entry.state.inbox.start(s.config.Shared.client, opened)
	s.config.Names.setWriter(entry, opened)
	return opened, nil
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
	closeError := s.config.Shared.closeWriter(s.state, s.writer)
	s.ownWrites.waitForWrites(context.Background())
	if err := cmp.Or(s.ownWrites.getUnreportedFailure(), closeError); err != nil {
		s.config.Shared.config.Logger.Warn("an asynchronous write failed", "writer", s.writer.Name(), "error", err)
	}
	s.config.Names.removeReference(s.name)
}
