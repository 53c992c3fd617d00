// Package channel carries many virtual connections on one real connection, its carrier. A relay thus passes on
// whatever its clients and the nodes say to each other, and neither of them needs to know.
//
// It is a deterministic state machine: call every method on the loop.
package channel

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// ErrClosed is the cause that a handler gets when the other end has closed its channel without a reason.
var ErrClosed = errors.New("channel closed by the peer")

// Set is the channels of one carrier.
type Set struct {
	loop     eventloop.Loop
	carrier  eventloop.Connection
	channels map[uint64]*Channel
	// lastID is the highest ID that has been opened.
	lastID uint64
}

// NewSet returns a Set with no channel. The handler of carrier must call HandleMessage, and Fail when carrier ends.
func NewSet(loop eventloop.Loop, carrier eventloop.Connection) *Set {
	return &Set{loop: loop, carrier: carrier, channels: map[uint64]*Channel{}}
}

// Open starts a channel, with address and formatVersion as the fields of its wire.OpenChannel.
func (s *Set) Open(address string, formatVersion uint8, handler eventloop.Handler) *Channel {
	opened := s.addChannel(s.lastID+1, address, formatVersion, handler)
	s.carrier.Send(&wire.OpenChannel{Channel: opened.id, Address: address, FormatVersion: formatVersion})
	return opened
}

// Accept adds the channel of request, or fails if its ID has been used or the Set has maxCount channels.
func (s *Set) Accept(request *wire.OpenChannel, maxCount int, handler eventloop.Handler) error {
	if request.Channel <= s.lastID {
		return fmt.Errorf("%w: channel %d was opened after channel %d", wire.ErrMalformed, request.Channel, s.lastID)
	}
	if len(s.channels) >= maxCount {
		return fmt.Errorf("the connection has its limit of %d channels", maxCount)
	}
	s.addChannel(request.Channel, request.Address, max(request.FormatVersion, wire.MinFormatVersion), handler)
	return nil
}

func (s *Set) addChannel(id uint64, address string, formatVersion uint8, handler eventloop.Handler) *Channel {
	added := &Channel{set: s, id: id, address: address, formatVersion: formatVersion, handler: handler, receivedAt: s.loop.Now()}
	s.channels[id], s.lastID = added, id
	return added
}

// HandleMessage passes a wire.Forwarded or a wire.CloseChannel to its channel, and reports false for any other message.
func (s *Set) HandleMessage(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Forwarded:
		if target := s.channels[message.Channel]; target != nil {
			target.receivedAt, target.isReceivingBulk = s.loop.GetTimeUpperBound(), message.IsBulk
			target.handler.HandleMessage(target, message.Message)
		}
	case *wire.CloseChannel:
		if target := s.channels[message.Channel]; target != nil {
			cause := ErrClosed
			if message.Reason != "" {
				cause = errors.New(message.Reason)
			}
			target.remove()
			target.handler.HandleClose(target, cause)
		}
	default:
		return false
	}
	return true
}

// Fail ends every present channel at both ends, and gives cause to their handlers before it returns.
func (s *Set) Fail(cause error) { s.FailMatching(cause, func(*Channel) bool { return true }) }

// FailMatching is Fail for the channels that match.
func (s *Set) FailMatching(cause error, matches func(*Channel) bool) {
	for _, id := range slices.Sorted(maps.Keys(s.channels)) {
		// An earlier handler may have closed it.
		if failed := s.channels[id]; failed != nil && matches(failed) {
			failed.Close()
			failed.handler.HandleClose(failed, cause)
		}
	}
}

// Channel implements eventloop.Connection. It has no queue of its own, and so reports the carrier's.
type Channel struct {
	set     *Set
	id      uint64
	address string
	handler eventloop.Handler
	// receivedAt is the time of the last message, or of the start.
	receivedAt time.Duration
	// bulkEndBytes is the carrier's Progress.BulkQueuedBytes after the channel's last SendBulk.
	bulkEndBytes              uint64
	isReceivingBulk, isClosed bool
	// formatVersion is the wire.OpenChannel.FormatVersion.
	formatVersion uint8
	// outgoing saves an allocation in each Send.
	outgoing wire.Forwarded
}

var _ eventloop.PathMeter = (*Channel)(nil)

// Send implements eventloop.Connection.
func (c *Channel) Send(message wire.Message) {
	if !c.isClosed {
		c.outgoing = wire.Forwarded{Channel: c.id, Message: message}
		c.set.carrier.Send(&c.outgoing)
		c.outgoing.Message = nil
	}
}

// SendBulk implements eventloop.Connection.
func (c *Channel) SendBulk(message wire.Message) {
	if !c.isClosed {
		c.set.carrier.SendBulk(&wire.Forwarded{Channel: c.id, IsBulk: true, Message: message})
		c.bulkEndBytes = c.set.carrier.GetProgress().BulkQueuedBytes
	}
}

// IsReceivingBulk reports whether the message that is being handled was sent with SendBulk.
func (c *Channel) IsReceivingBulk() bool { return c.isReceivingBulk }

// GetProgress implements eventloop.Connection. Bytes of other channels count as an arrival
// only while a message of this one may be waiting behind them, so a silent peer shows as silent.
func (c *Channel) GetProgress() eventloop.Progress {
	progress := c.set.carrier.GetProgress()
	if !progress.HasPartialMessage() && progress.BulkDeliveredBytes >= c.bulkEndBytes {
		progress.ReceivedAt = min(progress.ReceivedAt, c.receivedAt)
	}
	return progress
}

// GetQueuedBytes implements eventloop.Connection.
func (c *Channel) GetQueuedBytes() int { return c.set.carrier.GetQueuedBytes() }

// GetFormatVersion implements eventloop.Connection. At the accepting end it covers the whole path from the client. At the opening
// end it covers only the carrier, so a client also needs ring.Ring.FormatVersion before it sends a node anything of a newer version.
func (c *Channel) GetFormatVersion() uint8 {
	return min(c.set.carrier.GetFormatVersion(), c.formatVersion)
}

// Close implements eventloop.Connection. Bulk messages that are still in transit are lost.
func (c *Channel) Close() { c.CloseWithReason("") }

// CloseWithReason is Close, and makes reason the cause that the other end's handler gets.
func (c *Channel) CloseWithReason(reason string) {
	if !c.isClosed {
		c.set.carrier.Send(&wire.CloseChannel{Channel: c.id, Reason: reason})
		c.remove()
	}
}

func (c *Channel) remove() {
	c.isClosed = true
	delete(c.set.channels, c.id)
}

// GetPath implements eventloop.PathMeter, for the carrier.
func (c *Channel) GetPath() eventloop.Path {
	if meter, isMeter := c.set.carrier.(eventloop.PathMeter); isMeter {
		return meter.GetPath()
	}
	return eventloop.Path{}
}

// CheckReachability implements eventloop.ReachabilityChecker, for the carrier. A relay ends the channels to a node that it cannot reach.
func (c *Channel) CheckReachability(timeout time.Duration) bool {
	return eventloop.CheckReachability(c.set.carrier, timeout)
}

// GetPeerCertificate returns the carrier's, or nil without TLS.
func (c *Channel) GetPeerCertificate() *x509.Certificate {
	if secured, isSecured := c.set.carrier.(interface{ GetPeerCertificate() *x509.Certificate }); isSecured {
		return secured.GetPeerCertificate()
	}
	return nil
}

// GetAddress returns its wire.OpenChannel.Address.
func (c *Channel) GetAddress() string { return c.address }

// GetCarrier returns the connection that the channel shares.
func (c *Channel) GetCarrier() eventloop.Connection { return c.set.carrier }

// GetRemoteAddress returns the remote addresses of the channel and of its carrier.
func (c *Channel) GetRemoteAddress() string {
	return c.address + " via " + GetRemoteAddress(c.set.carrier)
}

// GetRemoteAddress returns the address of the peer of connection, or "" if that has none.
func GetRemoteAddress(connection eventloop.Connection) string {
	if addressed, hasAddress := connection.(interface{ GetRemoteAddress() string }); hasAddress {
		return addressed.GetRemoteAddress()
	}
	return ""
}

// IsChannel reports whether connection shares a carrier.
func IsChannel(connection eventloop.Connection) bool {
	_, isChannel := connection.(*Channel)
	return isChannel
}
