// Package rpc sends a controller's requests to other nodes, and limits how many are open at once.
package rpc

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// ReplyFunc receives the one reply to a command.
type ReplyFunc func(wire.CommandReply)

// Caller sends one controller's requests to nodes, its own node included. After Close it passes on no reply.
type Caller struct {
	config *env.Config
	// local receives what the controller sends to its own address.
	local    eventloop.Handler
	isClosed bool
}

// NewCaller returns a Caller whose connections to config.Address lead to local.
func NewCaller(config *env.Config, local eventloop.Handler) *Caller {
	return &Caller{config: config, local: local}
}

// Close drops the replies to all open calls.
func (c *Caller) Close() { c.isClosed = true }

// IsClosed reports whether the controller has stopped.
func (c *Caller) IsClosed() bool { return c.isClosed }

// Dial is eventloop.Network.Dial, but uses no network for the node's own address.
func (c *Caller) Dial(address string, handler eventloop.Handler) eventloop.Connection {
	if address != c.config.Address {
		return c.config.Network.Dial(address, handler)
	}
	dialed := &localConnection{loop: c.config.Loop, handler: handler}
	dialed.peer = &localConnection{loop: c.config.Loop, handler: c.local, peer: dialed}
	return dialed
}

// Call is eventloop.Call, but does not call done once c is closed.
func Call[Reply wire.Message](c *Caller, address string, request wire.Message, timeout time.Duration, done func(Reply, error)) {
	eventloop.Call(c.config.Loop, c.Dial, address, request, timeout, func(reply Reply, err error) {
		if !c.isClosed {
			done(reply, err)
		}
	})
}

// DelegateFormation passes command to the node that is to be the first member.
func (c *Caller) DelegateFormation(address string, command wire.Command, done ReplyFunc) {
	request := &wire.ForwardedCommand{Command: command, FormationAddress: address}
	Call(c, address, request, c.config.DemoteAfter, func(reply *wire.ForwardedReply, err error) {
		if err != nil {
			done(wire.NewFailure(wire.StatusUnavailable, "waiting for node %s: %v", address, err))
			return
		}
		done(reply.Reply)
	})
}
