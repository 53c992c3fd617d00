package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Each side first sends a preamble: the magic, its newest format version, and one byte
// with the count of older versions that it also speaks (high 4 bits) and a mode (low 4 bits).
// This layout is the same in every format version.
const (
	preambleMagic = "ringkv"
	preambleBytes = len(preambleMagic) + 2

	modePlaintext byte = 0
	modeTLS       byte = 1
	// modeFull refuses a connection past the listener's limit.
	modeFull byte = 2
	// modeBulk is added to the mode of DialBulk.
	modeBulk byte = 8
)

func encodePreamble(mode byte) []byte {
	return append([]byte(preambleMagic), wire.FormatVersion, (wire.FormatVersion-wire.MinFormatVersion)<<4|mode)
}

// versionRange is the format versions that a process speaks, both ends included.
type versionRange struct{ oldest, newest uint8 }

func (r versionRange) String() string {
	if r.oldest == r.newest {
		return fmt.Sprint(r.newest)
	}
	return fmt.Sprintf("%d to %d", r.oldest, r.newest)
}

// negotiateVersion returns the newest version in both r and peer.
func (r versionRange) negotiateVersion(peer versionRange) (uint8, error) {
	version := min(r.newest, peer.newest)
	if version >= max(r.oldest, peer.oldest) {
		return version, nil
	}
	outdated := "this process"
	if peer.newest < r.newest {
		outdated = "the peer"
	}
	return 0, fmt.Errorf("%w: the peer uses wire format %v, this process uses %v; upgrade %s as CHANGELOG.md describes", ErrOtherRelease, peer, r, outdated)
}

type handshakeResult struct {
	stream        *net.TCPConn
	cipher        *cipherStream
	formatVersion uint8
	// isBulk says that the peer has dialed with modeBulk.
	isBulk bool
}

// runHandshake blocks until stream is ready for frames or ctx ends. It calls runTLS if usesTLS. On failure it closes stream.
func (n *Network) runHandshake(ctx context.Context, stream *net.TCPConn, preambleTimeout time.Duration, isBulk, usesTLS bool,
	runTLS func(context.Context, *cipherStream) error,
) (handshakeResult, error) {
	result := handshakeResult{stream: stream}
	err := runHandshakeStep(ctx, stream, preambleTimeout, func(context.Context) (err error) {
		if err = n.configureStream(stream); err == nil {
			result.formatVersion, result.isBulk, err = exchangePreambles(stream, usesTLS, isBulk)
		}
		return err
	})
	if err == nil && usesTLS {
		result.cipher = &cipherStream{Conn: stream}
		err = runHandshakeStep(ctx, stream, tlsTimeout, func(ctx context.Context) error { return runTLS(ctx, result.cipher) })
	}
	if err != nil {
		return handshakeResult{}, fmt.Errorf("handshake: %w", err)
	}
	return result, nil
}

// runHandshakeStep closes stream if step fails, or has not returned when ctx or timeout ends.
func runHandshakeStep(ctx context.Context, stream *net.TCPConn, timeout time.Duration, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stopCancellation := context.AfterFunc(ctx, func() { _ = stream.Close() })
	err := step(ctx)
	if err != nil && ctx.Err() == nil {
		drainAndClose(stream)
	}
	if !stopCancellation() || err != nil && ctx.Err() != nil {
		_ = stream.Close()
		return fmt.Errorf("not completed within %s: %w", timeout, ctx.Err())
	}
	return err
}

func (n *Network) configureStream(stream *net.TCPConn) error {
	raw, err := stream.SyscallConn()
	if err != nil {
		return err
	}
	timeout := n.config.PeerTimeout
	// Old systems lack some keepalive options and keep their defaults.
	_ = stream.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timeout / 2, Interval: timeout / 10, Count: 5})
	return setUserTimeout(raw, timeout)
}

// exchangePreambles returns the format version of the connection.
func exchangePreambles(stream net.Conn, usesTLS, isBulk bool) (version uint8, isPeerBulk bool, err error) {
	mode, flags := modePlaintext, byte(0)
	if usesTLS {
		mode = modeTLS
	}
	if isBulk {
		flags = modeBulk
	}
	_, writeErr := stream.Write(encodePreamble(mode | flags))
	var preamble [preambleBytes]byte
	if _, err := io.ReadFull(stream, preamble[:]); err != nil {
		return 0, false, errors.Join(writeErr, err)
	}
	if string(preamble[:len(preambleMagic)]) != preambleMagic {
		return 0, false, fmt.Errorf("%w: the peer is not ringkv: it sent %q", ErrIncompatible, preamble[:])
	}
	peerNewest, olderCount, peerMode := preamble[preambleBytes-2], preamble[preambleBytes-1]>>4, preamble[preambleBytes-1]&0x0f
	version, err = versionRange{wire.MinFormatVersion, wire.FormatVersion}.negotiateVersion(versionRange{peerNewest - olderCount, peerNewest})
	return version, peerMode&modeBulk != 0, cmp.Or(err, checkPeerMode(mode, peerMode&^modeBulk), writeErr)
}

func checkPeerMode(mode, peerMode byte) error {
	switch peerMode {
	case mode:
		return nil
	case modeFull:
		return fmt.Errorf("%w: it is at its connection limit", ErrRefused)
	case modeTLS:
		return fmt.Errorf("%w: the peer requires credentials, and this process has none", ErrCredentials)
	case modePlaintext:
		return fmt.Errorf("%w: this process has credentials, and the peer has none", ErrCredentials)
	default:
		return fmt.Errorf("%w: unknown preamble mode %d", ErrIncompatible, peerMode)
	}
}

// drainAndClose closes stream without the reset that unread input causes, so
// that the peer can still read why it was refused.
func drainAndClose(stream *net.TCPConn) {
	_ = stream.CloseWrite()
	_ = stream.SetReadDeadline(time.Now().Add(250 * time.Millisecond))
	_, _ = io.Copy(io.Discard, stream)
	_ = stream.Close()
}
