package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/wire"
)

const maxIdleLinksPerAddress = 4

// ErrRefused reports that a node refused the connection or the request, for
// example because of the credential. A retry does not help.
var ErrRefused = errors.New("refused")

// link is a connection that carries one request at a time. It belongs to the loop.
type link struct {
	client     *Client
	address    string
	connection eventloop.Connection
	// isReply and results are set while a request is outstanding.
	isReply func(wire.Message) bool
	results chan<- callResult
}

type callResult struct {
	reply wire.Message
	err   error
}

// HandleMessage implements eventloop.Handler.
func (l *link) HandleMessage(_ eventloop.Connection, message wire.Message) {
	if refusal, isRefusal := message.(*wire.Refusal); isRefusal {
		if refusal.Cause == wire.RefusalOther {
			l.close(fmt.Errorf("%w: %s", ErrRefused, refusal.Reason))
		} else {
			// A retry resolves the address again.
			l.close(errors.New(refusal.Reason))
		}
		return
	}
	if l.results == nil || !l.isReply(message) {
		return
	}
	l.results <- callResult{reply: message}
	l.results = nil
	// After a Hello the node pushes ring updates, which a later Hello would take for its reply.
	_, isSubscribed := message.(*wire.RingUpdate)
	if idle := l.client.idleLinks[l.address]; !isSubscribed && len(idle) < maxIdleLinksPerAddress {
		l.client.idleLinks[l.address] = append(idle, l)
		return
	}
	l.connection.Close()
}

// HandleClose implements eventloop.Handler.
func (l *link) HandleClose(_ eventloop.Connection, cause error) { l.close(cause) }

func (l *link) close(cause error) {
	l.connection.Close()
	l.client.idleLinks[l.address] = slices.DeleteFunc(l.client.idleLinks[l.address], func(other *link) bool { return other == l })
	if l.results != nil {
		l.results <- callResult{err: cause}
		l.results = nil
	}
}

// takeLink returns an idle or a new link to address. It runs on the loop.
func (c *Client) takeLink(address string) *link {
	if idle := c.idleLinks[address]; len(idle) > 0 {
		c.idleLinks[address] = idle[:len(idle)-1]
		return idle[len(idle)-1]
	}
	created := &link{client: c, address: address}
	created.connection = c.network.Dial(address, created)
	return created
}

// newIdentityCheck returns the Hello that keeps request from reaching another node than the
// one that has address in the last ring, or nil if nothing is expected of the receiver.
func (c *Client) newIdentityCheck(address string, request wire.Message) *wire.Hello {
	check, known := &wire.Hello{ClusterID: c.pinnedClusterID, IsCheckOnly: true}, c.lastRing.Load()
	switch request.(type) {
	case *wire.Hello:
		return nil
	case *wire.Command: // Any node forwards it.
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
	results := make(chan callResult, 1)
	var used *link
	client.loop.Post(func() {
		used = client.takeLink(address)
		used.results = results
		used.isReply = func(message wire.Message) bool {
			_, isReply := message.(Reply)
			return isReply
		}
		if check := client.newIdentityCheck(address, request); check != nil {
			used.connection.Send(check)
		}
		used.connection.Send(request)
	})
	var result callResult
	select {
	case result = <-results:
	case <-ctx.Done():
		result.err = fmt.Errorf("no reply: %w", ctx.Err())
		client.loop.Post(func() {
			if used.results == results {
				used.close(ctx.Err())
			}
		})
	}
	if result.err != nil {
		var none Reply
		return none, fmt.Errorf("node %s: %w", address, result.err)
	}
	reply, _ := result.reply.(Reply)
	return reply, nil
}

// checkStatus returns the error for a node's reply with status, or nil.
func checkStatus(address string, status wire.Status) error {
	switch status {
	case wire.StatusOK:
		return nil
	case wire.StatusWrongNode:
		return fmt.Errorf("node %s is not a voter of the range in the requested epoch", address)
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
