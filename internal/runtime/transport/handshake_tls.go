package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"
)

// tlsTimeout limits a TLS handshake, from the peer's preamble on. It is long because the handshake may wait in the peer's
// handshakeQueue, and another dial would only join the end of that queue. Config.PeerTimeout detects a dead peer sooner.
const tlsTimeout = time.Minute

// nodeProtocol is the ALPN value by which a node asks for priorityNode. It grants no permission, and no listener selects it.
const nodeProtocol = "ringkv-node"

// pacedStream is the stream under a TLS handshake. From startPacing to stopPacing it holds a permit of queue, except during Read.
type pacedStream struct {
	net.Conn
	ctx   context.Context
	queue *handshakeQueue
	// priority applies to the handshake's next step.
	priority  handshakePriority
	hasPermit bool
}

func (s *pacedStream) startPacing(isNode bool) error {
	if s.priority = priorityNew; isNode {
		s.priority = priorityNode
	}
	return s.acquirePermit()
}

func (s *pacedStream) acquirePermit() error {
	err := s.queue.acquirePermit(s.ctx, s.priority)
	s.hasPermit, s.priority = err == nil, min(s.priority, priorityStarted)
	return err
}

func (s *pacedStream) stopPacing() {
	if s.hasPermit {
		s.hasPermit = false
		s.queue.releasePermit()
	}
}

func (s *pacedStream) Read(buffer []byte) (int, error) {
	if !s.hasPermit {
		return s.Conn.Read(buffer)
	}
	s.stopPacing()
	length, err := s.Conn.Read(buffer)
	if err == nil {
		err = s.acquirePermit()
	}
	return length, err
}

func (n *Network) runClientTLS(ctx context.Context, cipher *cipherStream) error {
	config, paced := n.config.ClientTLS.Clone(), &pacedStream{Conn: cipher.Conn, ctx: ctx, queue: n.handshakes}
	// Only a node listens.
	isNode := n.config.ServerTLS != nil
	if isNode {
		config.NextProtos = []string{nodeProtocol}
	}
	if err := paced.startPacing(isNode); err != nil {
		return err
	}
	return cipher.runTLS(paced, tls.Client(cipher, config))
}

// runServerTLS waits for its first permit once it has the ClientHello, which precedes all cryptography.
func (n *Network) runServerTLS(ctx context.Context, cipher *cipherStream) error {
	config, paced := n.config.ServerTLS, &pacedStream{Conn: cipher.Conn, ctx: ctx, queue: n.handshakes}
	return cipher.runTLS(paced, tls.Server(cipher, &tls.Config{
		MinVersion: config.MinVersion,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if err := paced.startPacing(slices.Contains(hello.SupportedProtos, nodeProtocol)); err != nil || config.GetConfigForClient == nil {
				return config, err
			}
			return config.GetConfigForClient(hello)
		},
	}))
}

// runTLS runs the handshake of session, which is on top of s, through paced.
func (s *cipherStream) runTLS(paced *pacedStream, session *tls.Conn) error {
	s.Conn, s.session = paced, session
	// runHandshakeStep closes the socket when paced.ctx ends. With that context, the session would close s on a goroutine that outlives it.
	err := session.HandshakeContext(s.handshake.NewContext(context.Background()))
	paced.stopPacing()
	if s.Conn = paced.Conn; err != nil {
		return classifyTLSError(err)
	}
	if certificates := session.ConnectionState().PeerCertificates; len(certificates) > 0 {
		s.peerCertificate = certificates[0]
	}
	s.isDetached = true
	return nil
}
