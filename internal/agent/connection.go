package agent

import (
	"context"
	"errors"
	"io"
	"net"

	"github.com/helmsgate/ringkv/internal/agent/barrier"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/duplicate"
	"github.com/helmsgate/ringkv/internal/agent/notify"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/agent/socket"
	"github.com/helmsgate/ringkv/internal/agent/writers"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
)

// connection executes one client's commands. One goroutine uses it.
type connection struct {
	server *server
	id     int64
	name   string
	// ctx ends with the connection.
	ctx    context.Context
	cancel context.CancelFunc
	access access

	input  *socket.Input
	stream *pipeline.Stream
	// reply is stream.Reply, and output stream.Output.
	reply, output *resp.Buffer
	memory        memory
	reader        reader
	gate          *writeGate
	barriers      *barrier.Connection
	duplicates    *duplicate.Connection
	session       *writers.Session
	transaction   transaction
	// subscription is nil until RKV.WATCH, and writerWatch until RKV.WRITERS with BLOCK.
	subscription *notify.Subscription
	writerWatch  *writerWatch
	hasQuit      bool
	// barrierWriterID belongs to the last reply to RKV.BARRIER.
	barrierWriterID string

	// keys has the keys of the current command. The keys of a read point into its request.
	keys []string
	// writes has its writes of keys with a {tag}, and hasMail is set if it is the EXEC of a transaction with RKV.ACK or RKV.SEND.
	writes  []duplicate.Write
	hasMail bool
	// isReceivingRead is set while the arguments of a command that reads keys arrive.
	isReceivingRead bool
}

func (s *server) serveConnection(serverContext context.Context, accepted net.Conn, gate *writeGate, slot *connlimit.Slot) {
	ctx, cancel := context.WithCancel(serverContext)
	defer cancel()
	s.connectionCancels.Store(gate.id, cancel)
	defer s.connectionCancels.Delete(gate.id)
	context.AfterFunc(ctx, func() { _ = accepted.Close() })
	secured, err := s.secureSocket(ctx, accepted, slot)
	if err != nil {
		// A client that only connects and leaves is a port probe.
		if !errors.Is(err, io.EOF) && !errors.Is(err, oserror.ConnectionReset) && ctx.Err() == nil {
			s.denials.LogDenial(s.config.Logger, "connection refused", accepted.RemoteAddr(), err)
		}
		return
	}
	stopTrustWatch := secured.cancelWhenUntrusted(cancel)
	c := s.newConnection(ctx, cancel, secured, gate)
	c.executeRequests()
	c.discardTransaction(true)
	c.stream.EndOutput()
	ending := writers.EndingLost
	if isUntrusted := stopTrustWatch(); c.hasQuit {
		ending = writers.EndingQuit
	} else if isUntrusted || secured.isKeyExhausted() || serverContext.Err() != nil {
		ending = writers.EndingByAgent
	}
	c.stream.Close()
	c.memory.shrinkCommand(commandSize{})
	if gate.close(); c.subscription != nil {
		c.subscription.Close()
	}
	c.session.Close(serverContext, ending)
}

func (s *server) newConnection(ctx context.Context, cancel context.CancelFunc, secured access, gate *writeGate) *connection {
	c := &connection{server: s, id: gate.id, ctx: ctx, cancel: cancel, access: secured, gate: gate, barriers: s.barriers.NewConnection(uint64(gate.id))}
	c.duplicates = s.duplicates.NewConnection(gate.id)
	source, timeout := io.Reader(secured.socket), s.config.WriteTimeout
	if s.config.WriterName != "" {
		source = gate.scanner.Wrap(source)
	}
	c.input = socket.NewInput(source, s.budget.GetShare(budget.ReadAhead), timeout, gate.handleHangup)
	c.stream = pipeline.New(pipeline.Config{
		Context: ctx, Cancel: cancel, Socket: secured.socket, Input: c.input,
		Share: s.budget.GetShare(budget.Pipelines), Timeout: timeout, OnHangup: gate.handleHangup,
	})
	c.reply, c.output = &c.stream.Reply, &c.stream.Output
	c.memory = memory{ctx: ctx, budget: s.budget, cache: s.cache, feed: s.feed, stream: c.stream, account: s.budget.NewAccount()}
	c.reader = reader{ctx: client.WithStallTimeout(ctx, timeout), client: s.client, view: s.view, cache: s.cache, stream: c.stream, memory: &c.memory}
	c.session = writers.NewSession(writers.SessionConfig{
		Shared: s.sharedWriter, Names: s.writerNames, Context: ctx, Timeout: timeout, RunBlockingCall: c.stream.RunBlockingCall,
	})
	gate.ctx, gate.stream, gate.input = ctx, c.stream, c.input
	if s.passwordHash == nil {
		c.markAuthenticated()
	}
	return c
}

// executeRequests returns when the input or the connection has ended.
func (c *connection) executeRequests() {
	defer c.stream.FinishPending()
	requests, limits := resp.NewReader(c.stream, c.reserveArgument), resp.UnauthenticatedLimits
	for authenticatedLimits := c.server.getRequestLimits(); c.ctx.Err() == nil; {
		if c.access.isKeyExhausted() {
			c.server.config.Logger.Warn("closing a connection whose TLS key has reached its usage limit", "client", c.access.socket.RemoteAddr())
			return
		}
		if c.access.isAuthenticated {
			limits = authenticatedLimits
		}
		next, err := requests.ReadRequest(limits)
		if errors.Is(err, resp.ErrProtocol) || errors.Is(err, socket.ErrInputDiscarded) {
			c.executeRequest(resp.Request{Err: err})
		}
		if err != nil {
			return
		}
		if len(next.Arguments) > 0 || next.Err != nil {
			c.executeRequest(next)
			c.resetKeys()
		}
		c.gate.scanner.RecordExecution()
		// The first closed connection could need the memory that this one holds.
		if c.memory.shrinkCommand(c.transaction.size); c.memory.account.Command.GetBytes() == 0 {
			c.gate.waitForEarlierHangups()
		}
	}
}

const maxCommandNameBytes = 32

// reserveArgument is the connection's resp.ReserveFunc.
func (c *connection) reserveArgument(byteCount, argumentCount int, arguments [][]byte) error {
	size := commandSize{byteCount: byteCount, argumentCount: argumentCount}
	switch len(arguments) {
	case 0:
		// The class of the reservation depends on the command's name.
		size.argumentCount, c.isReceivingRead = 0, false
		if byteCount <= maxCommandNameBytes {
			// The name alone may be the EXEC or DISCARD that frees the memory.
			return nil
		}
	case 1:
		c.isReceivingRead = commands[string(resp.ConvertToUpper(arguments[0]))].readsKeys()
	}
	if c.isReceivingRead {
		size.readKeyCount = argumentCount - 1
	}
	return c.memory.reserveCommand(c.transaction.size.add(size), c.isReceivingRead)
}

// executeRequest runs or starts one command, and puts its reply in order.
func (c *connection) executeRequest(next resp.Request) {
	if err := c.dispatchCommand(next); err != nil {
		c.access.logIfDenied(err)
		if c.access.isAuthenticated && len(next.Arguments) > 0 && string(resp.ConvertToUpper(next.Arguments[0])) == "RKV.SETASYNC" {
			// A client that may not use the name has no write of it to lose.
			if writer := c.session.GetWriter(); writer != nil && c.access.checkWriterName(writer.Name()) == nil {
				c.session.RecordRefusedWrite(err)
			}
		}
		if c.transaction.abortIfOpen(); len(next.Arguments) > 0 && string(next.Arguments[0]) == "EXEC" {
			// A client takes any reply to EXEC for the end of its transaction.
			c.discardTransaction(true)
		}
		c.reply.Reset()
		c.reply.WriteError(err)
	}
	c.stream.QueueReply()
	c.stream.WaitForCapacity()
}

// newCallContext bounds one call to the cluster.
func (c *connection) newCallContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.ctx, c.server.config.WriteTimeout)
}
