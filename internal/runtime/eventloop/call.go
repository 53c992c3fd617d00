package eventloop

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// HandlerFuncs adapts functions to Handler, for one connection. OnMessage may be nil.
type HandlerFuncs struct {
	OnMessage func(wire.Message)
	OnClose   func(cause error)
}

// HandleMessage implements Handler.
func (h *HandlerFuncs) HandleMessage(_ Connection, message wire.Message) {
	if h.OnMessage != nil {
		h.OnMessage(message)
	}
}

// HandleClose implements Handler.
func (h *HandlerFuncs) HandleClose(_ Connection, cause error) { h.OnClose(cause) }

// Caller sends requests to Address and passes each reply to its call. It dials at the first
// call, and again at the first one after a failure. A failure ends every open call.
type Caller struct {
	Loop    Loop
	Dial    func(address string, handler Handler) Connection
	Address string
	// ConvertRefusal, unless it is nil, returns the failure that a refusal is.
	ConvertRefusal func(*wire.Refusal) error
	// MinProgressBytes, unless it is zero, restarts a timeout during which that many bytes have arrived.
	MinProgressBytes uint64

	connection Connection
	calls      []*call
}

// call is a request that waits for its reply.
type call struct {
	isReply func(wire.Message) bool
	done    func(wire.Message, error)
	// timer is nil for a call with no timeout.
	timer Timer
}

// IsType reports whether message is a T.
func IsType[T wire.Message](message wire.Message) bool {
	_, isType := message.(T)
	return isType
}

// HasOpenCalls reports whether any call waits for its reply.
func (c *Caller) HasOpenCalls() bool { return len(c.calls) > 0 }

// GetPhase returns the phase of the connection, which must have an open call.
func (c *Caller) GetPhase() Phase { return c.connection.GetProgress().Phase }

// StartCall sends requests, and passes done the first message that isReply accepts, or the failure. A zero timeout is none.
func (c *Caller) StartCall(timeout time.Duration, isReply func(wire.Message) bool, done func(wire.Message, error), requests ...wire.Message) {
	if c.connection == nil {
		c.connection = c.Dial(c.Address, c)
	}
	started := &call{isReply: isReply, done: done}
	c.calls = append(c.calls, started)
	if timeout != 0 {
		c.startTimer(started, timeout)
	}
	for _, request := range requests {
		c.connection.Send(request)
	}
}

func (c *Caller) startTimer(open *call, timeout time.Duration) {
	startBytes := c.connection.GetProgress().ReceivedBytes
	open.timer = c.Loop.After(timeout, func() {
		if c.MinProgressBytes > 0 && c.connection.GetProgress().ReceivedBytes-startBytes >= c.MinProgressBytes {
			c.startTimer(open, timeout)
		} else {
			c.Disconnect(fmt.Errorf("no reply within %v", timeout))
		}
	})
}

// HandleMessage implements Handler.
func (c *Caller) HandleMessage(_ Connection, message wire.Message) {
	if refusal, isRefusal := message.(*wire.Refusal); isRefusal && c.ConvertRefusal != nil {
		c.Disconnect(c.ConvertRefusal(refusal))
	} else if index := slices.IndexFunc(c.calls, func(open *call) bool { return open.isReply(message) }); index >= 0 {
		answered := c.calls[index]
		c.calls = slices.Delete(c.calls, index, index+1)
		answered.end(message, nil)
	}
}

// HandleClose implements Handler.
func (c *Caller) HandleClose(_ Connection, cause error) { c.Disconnect(cause) }

// Disconnect closes the connection, and fails the open calls with cause before it returns.
func (c *Caller) Disconnect(cause error) {
	if c.connection != nil {
		c.connection.Close()
	}
	failed := c.calls
	c.connection, c.calls = nil, nil
	for _, open := range failed {
		open.end(nil, cause)
	}
}

func (c *call) end(reply wire.Message, err error) {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.done(reply, err)
}

// Call sends request to address on a connection of its own. It passes done the first message
// of type Reply, or an error if the connection ends or timeout passes before that.
func Call[Reply wire.Message](loop Loop, dial func(address string, handler Handler) Connection,
	address string, request wire.Message, timeout time.Duration, done func(Reply, error),
) {
	caller := &Caller{Loop: loop, Dial: dial, Address: address}
	caller.StartCall(timeout, IsType[Reply], func(message wire.Message, err error) {
		caller.Disconnect(nil)
		reply, _ := message.(Reply)
		done(reply, err)
	}, request)
}
