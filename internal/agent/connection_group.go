package agent

import (
	"context"
	"sync"
)

// connectionGroup lets the shared writer be replaced while no connection is served.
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
