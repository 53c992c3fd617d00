package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const maxIdleCallersPerAddress = 4

// ErrRefused reports that a node refused the connection or the request, for
// example because of the credential. A retry does not help.
var ErrRefused = wire.ErrRefused

// errNoAnswer reports a node that has accepted the connection.
var errNoAnswer = errors.New("no reply")

// errOtherEpoch reports a node whose ring is older or newer than the caller's.
var errOtherEpoch = errors.New("is not a voter of the range in the requested epoch")

// takeCaller returns an idle or a new caller. Each has one call at a time, since replies have no ID. It runs on the loop.
func (c *Client) takeCaller(address string) *eventloop.Caller {
	if idle := c.idleCallers[address]; len(idle) > 0 {
		c.idleCallers[address] = idle[:len(idle)-1]
		return idle[len(idle)-1]
	}
	return &eventloop.Caller{Loop: c.loop, Dial: c.dialNode, Address: address, ConvertRefusal: (*wire.Refusal).ToError}
}

// releaseCaller keeps the connection of a call that got reply, which is nil after a failure. It runs on the loop.
func (c *Client) releaseCaller(caller *eventloop.Caller, reply wire.Message) {
	// After a Hello the node pushes ring updates, which a later Hello would take for its reply.
	if idle := c.idleCallers[caller.Address]; reply != nil && !eventloop.IsType[*wire.RingUpdate](reply) && len(idle) < maxIdleCallersPerAddress {
		c.idleCallers[caller.Address] = append(idle, caller)
	} else {
		caller.Disconnect(nil)
	}
}

// newIdentityCheck returns the Hello that keeps request from reaching another node than the
// one that has address in the last ring, or nil if nothing is expected of the receiver.
func (c *Client) newIdentityCheck(address string, request wire.Message) *wire.Hello {
	check, known := &wire.Hello{ClusterID: c.pinnedClusterID, IsCheckOnly: true}, c.lastRing.Load()
	switch request.(type) {
	case *wire.Hello:
		return nil
	case *wire.Command: // Any node forwards it.
	case *wire.InspectDisk, *wire.ListCopy, *wire.ReadCopy: // They concern a disk, which may be no member's.
	default:
		if known != nil && known.FindNodeByAddress(address) != nil {
			check.Node = known.FindNodeByAddress(address).ID
		}
	}
	if known != nil {
		check.ClusterID = known.ClusterID
	}
	if check.ClusterID == 0 {
		return nil
	}
	return check
}

// callNode sends request to the node at address and returns its first message of type Reply.
func callNode[Reply wire.Message](ctx context.Context, client *Client, address string, request wire.Message) (Reply, error) {
	// caller is nil unless the call is open. It belongs to the loop.
	var caller *eventloop.Caller
	message, err := awaitOnLoop(ctx, client, func(done func(wire.Message, error)) {
		requests := []wire.Message{request}
		if check := client.newIdentityCheck(address, request); check != nil {
			requests = []wire.Message{check, request}
		}
		caller = client.takeCaller(address)
		caller.StartCall(0, eventloop.IsType[Reply], func(message wire.Message, err error) {
			client.releaseCaller(caller, message)
			caller = nil
			done(message, err)
		}, requests...)
	})
	reply, _ := message.(Reply)
	if err == nil {
		return reply, nil
	}
	if errors.Is(err, ctx.Err()) {
		wait := errors.New("no reply")
		client.loop.Call(func() {
			if caller != nil {
				if wait = errNoAnswer; caller.GetPhase() != eventloop.PhaseEstablished {
					wait = errors.New(caller.GetPhase().DescribeWait())
				}
				caller.Disconnect(ctx.Err())
			}
		})
		err = fmt.Errorf("%w: %w", wait, err)
	}
	return reply, fmt.Errorf("node %s: %w", address, err)
}

// callWithTimeout is callNode with requestTimeout, which starts once the IP address is known.
func callWithTimeout[Reply wire.Message](ctx context.Context, client *Client, address string, request wire.Message) (Reply, error) {
	if client.relays == nil {
		client.network.WaitForLookup(ctx, address)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return callNode[Reply](ctx, client, address, request)
}

// awaitOnLoop runs start on the loop, and returns what it passes to done, at most once.
func awaitOnLoop[T any](ctx context.Context, client *Client, start func(done func(T, error))) (T, error) {
	var none T
	if err := ctx.Err(); err != nil {
		return none, err
	}
	var result T
	errs := make(chan error, 1)
	client.loop.Post(func() {
		start(func(value T, err error) {
			result = value
			errs <- err
		})
	})
	select {
	case err := <-errs:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// checkStatus returns the error for a node's reply with status, or nil.
func checkStatus(address string, status wire.Status) error {
	switch status {
	case wire.StatusOK:
		return nil
	case wire.StatusWrongNode:
		return fmt.Errorf("node %s %w", address, errOtherEpoch)
	case wire.StatusUnavailable:
		return fmt.Errorf("node %s is catching up or cannot reach a second voter", address)
	case wire.StatusOverloaded:
		return fmt.Errorf("node %s has too many open operator requests", address)
	case wire.StatusDenied:
		return fmt.Errorf("node %s: %w: the credential does not allow the request", address, ErrRefused)
	default:
		return fmt.Errorf("node %s replied with status %d", address, status)
	}
}
