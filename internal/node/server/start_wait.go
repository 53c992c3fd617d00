package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const (
	startProbeInterval = 250 * time.Millisecond
	startLogInterval   = 10 * time.Second
)

// errAskingNodes is the cause of a wait until its first check has ended.
var errAskingNodes = errors.New("it is asking the other nodes")

// waitBeforeStart repeats check until it returns nil. Meanwhile it logs logMessage, and handler answers at the listen address.
func (s *Server) waitBeforeStart(ctx context.Context, handler *waitHandler, logMessage string, check func() error) error {
	// The server's own loop is inside node.New.
	loop := transport.NewLoop()
	defer loop.Close()
	handler.setCause(errAskingNodes)
	network := transport.NewNetwork(loop, transport.Config{ServerTLS: s.config.Credentials.GetServerTLS(), MaxConnections: s.descriptors.acceptedCount})
	if _, err := network.Listen(s.config.ListenAddress, s.config.Credentials.Authorize(handler, s.config.Logger)); err != nil {
		return err
	}
	for logTime := (time.Time{}); ; time.Sleep(startProbeInterval) {
		cause := check()
		if cause == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if handler.setCause(cause); time.Since(logTime) >= startLogInterval {
			logTime = time.Now()
			s.config.Logger.Warn(logMessage, "cause", cause)
		}
	}
}

// waitHandler answers for a node that is in waitBeforeStart.
type waitHandler struct {
	// purpose completes "the node waits to".
	purpose string
	refusal atomic.Pointer[wire.Refusal]
}

func (h *waitHandler) setCause(cause error) {
	// With RefusalWrongNode the receiver tries other nodes, and this one again later.
	h.refusal.Store(&wire.Refusal{Cause: wire.RefusalWrongNode, Reason: fmt.Sprintf("the node waits to %s: %v", h.purpose, cause)})
}

// HandleMessage implements eventloop.Handler.
func (h *waitHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if hello, isHello := message.(*wire.Hello); !isHello || !hello.IsCheckOnly {
		connection.Send(h.refusal.Load())
		connection.Close()
	}
}

// HandleClose implements eventloop.Handler.
func (*waitHandler) HandleClose(eventloop.Connection, error) {}
