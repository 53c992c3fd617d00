package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Causes that [eventloop.Handler.HandleClose] can get, for [errors.Is].
var (
	// ErrIncompatible reports a peer with another protocol or format version.
	ErrIncompatible = errors.New("incompatible peer")
	// ErrOtherRelease is the ErrIncompatible of a ringkv process with no common format version.
	ErrOtherRelease = fmt.Errorf("%w", ErrIncompatible)
	// ErrCredentials reports a credential, of either side, that is missing or not accepted.
	ErrCredentials = errors.New("authentication failed")
	// ErrRefused reports that the peer ended the connection and gave a reason.
	ErrRefused = errors.New("refused by the peer")
	// ErrFrameTooLarge reports a message over the wire format's limit.
	ErrFrameTooLarge = errors.New("frame too large")
	// ErrQueueFull reports a peer that reads too slowly.
	ErrQueueFull = errors.New("send queue full")
)

// Config configures a [Network]. The zero Config gives plaintext and the defaults.
type Config struct {
	// ClientTLS secures dialed connections, and ServerTLS accepted ones.
	ClientTLS, ServerTLS *tls.Config
	// IsTrustedDialer reports whether the peer of an accepted connection may raise the cut number by any amount. Default: none may, under TLS.
	IsTrustedDialer func(*x509.Certificate) bool
	// LocalAddress is the source IP address of dialed connections. Default: chosen by the system.
	LocalAddress string
	// MaxQueuedBytes limits the send queue of one connection. Default 64 MiB.
	MaxQueuedBytes int
	// MaxBufferedBytes limits the send queues and partly received frames of all connections together. Default 1 GiB.
	MaxBufferedBytes int
	// MaxConnections limits the connections of one listener. Default 16,384.
	MaxConnections int
	// HandshakeTimeout limits the time to connect to an IP address, and that to get the preamble of an accepted peer. A dialed
	// one has eventloop.ReachableTimeoutFactor times as long. A lookup and the TLS handshake have their own limits. Default 5 s.
	HandshakeTimeout time.Duration
	// PeerTimeout ends a connection whose peer's kernel acknowledges nothing, or
	// accepts no bytes, for this long. Default 10 s.
	PeerTimeout time.Duration
	// Logger gets refused connections, at most one a second. Default: none.
	Logger *slog.Logger
}

// Stats holds the totals of a [Network]. Bytes include frame and TLS overhead.
type Stats struct {
	// ConnectionCount is the number of established connections now.
	ConnectionCount                int
	SentMessages, ReceivedMessages uint64
	SentBytes, ReceivedBytes       uint64
	// SentBytesByKind counts queued frames, without TLS overhead, by wire.Kind.
	SentBytesByKind [256]uint64
	WriteCalls      uint64
	// RefusedConnections counts failed handshakes of accepted connections,
	// connections past the limit, and invalid frames.
	RefusedConnections uint64
}

// Network implements [eventloop.Network] with TCP.
type Network struct {
	loop       *Loop
	config     Config
	stats      Stats
	resolver   *resolver
	handshakes *handshakeQueue
	cutClock   *eventloop.CutClock
	// aheadAddresses holds the addresses of the last ResolveAhead.
	aheadAddresses map[string]bool
	reservations   *reservationState
	// addedBytes counts what connections have buffered since their total was last computed.
	addedBytes int
	// nextLogTime is the earliest time of the next logged refusal.
	nextLogTime time.Duration
}

var _ eventloop.Network = (*Network)(nil)

// NewNetwork returns a network whose events run on loop, and which ends with it.
func NewNetwork(loop *Loop, config Config) *Network {
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, 64<<20)
	config.MaxBufferedBytes = cmp.Or(config.MaxBufferedBytes, 1<<30)
	config.MaxConnections = cmp.Or(config.MaxConnections, 16384)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, 5*time.Second)
	config.PeerTimeout = cmp.Or(config.PeerTimeout, 10*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Network{
		loop: loop, config: config, resolver: newResolver(loop), handshakes: processHandshakes, cutClock: eventloop.NewCutClock(true),
		reservations: newReservationState(config.MaxBufferedBytes),
	}
}

// GetStats returns the totals. It may be called only on the loop.
func (n *Network) GetStats() Stats { return n.stats }

func (n *Network) addConnection(remoteAddress string, handler eventloop.Handler) *Connection {
	connection := &Connection{loop: n.loop, network: n, remoteAddress: remoteAddress, handler: handler}
	n.loop.connections[connection] = struct{}{}
	return connection
}

func (n *Network) reportRefusal(remoteAddress string, cause error) {
	n.stats.RefusedConnections++
	if now := readClock(); now >= n.nextLogTime {
		n.nextLogTime = now + time.Second
		n.config.Logger.Warn("connection refused", "peer", remoteAddress, "error", cause, "refused_total", n.stats.RefusedConnections)
	}
}
