package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

var errRecoveredWrites = fmt.Errorf("%w: the cluster was recovered, and any write before that may be lost", ringkv.ErrOutcomeUnknown)

// connectionGroup lets server.writer be replaced while no connection is served.
type connectionGroup struct {
	// mutex is held for reading by each connection, from its start to its end.
	mutex  sync.RWMutex
	ctx    context.Context
	cancel context.CancelFunc
}

func (g *connectionGroup) resetContext(parent context.Context) {
	g.ctx, g.cancel = context.WithCancel(parent)
}

// runConnection calls serve with a context that runExclusively cancels.
func (g *connectionGroup) runConnection(serve func(context.Context)) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	serve(g.ctx)
}

// runExclusively ends every connection, and delays new ones until task has returned. One goroutine calls it.
func (g *connectionGroup) runExclusively(parent context.Context, task func()) {
	g.cancel()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	task()
	g.resetContext(parent)
}

// superviseSharedWriter reopens server.writer after each recovery, until it is fenced otherwise or ctx ends.
// Clients see what they see after a crash of the agent: a closed connection, and a flush that fails.
func (s *server) superviseSharedWriter(ctx context.Context) {
	for s.writer != nil && !s.isFenced.Load() {
		select {
		case <-s.writer.Done():
		case <-ctx.Done():
			return
		}
		if !errors.Is(s.writer.Err(), ringkv.ErrRecovered) {
			s.markFenced()
			return
		}
		s.config.Logger.Warn("the cluster was recovered: closing all connections to reopen the writer", "epoch", s.writer.Epoch())
		recovered := s.writer
		s.connectionGroup.runExclusively(ctx, func() {
			s.failures.AddWrite(client.NoSource, errRecoveredWrites)
			if err := s.openAndStoreEpoch(ctx); err != nil {
				s.config.Logger.Warn("the writer was not reopened", "error", err)
				s.markFenced()
			}
		})
		// Its close follows the open, so that no watch sees the name closed. The error is in server.failures.
		_ = recovered.Close()
	}
}
