package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/helmsgate/ringkv/internal/runtime/tlswatch"
)

const (
	// maxRecordBytes is the most plaintext in one TLS record.
	maxRecordBytes = 16 << 10
	// MaxEncryptedBytes is below the 2^24.5 full records that RFC 8446, section 5.5, allows for
	// one AES-GCM key. crypto/tls never starts a key update, so the connection ends instead.
	MaxEncryptedBytes = 256 << 30
)

var errKeyLimit = errors.New("the TLS key has reached its usage limit")

// cipherStream is the [net.Conn] under a [tls.Conn]. During the handshake it is
// the TCP stream. Afterwards it reads and writes memory, so that the loop can
// drive TLS without blocking.
type cipherStream struct {
	net.Conn
	session         *tls.Conn
	peerCertificate *x509.Certificate
	handshake       tlswatch.Handshake
	isDetached      bool
	input, output   []byte
	encryptedBytes  int64
}

// Read reports a timeout when input is empty, which crypto/tls can resume from.
func (s *cipherStream) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	length := copy(buffer, s.input)
	s.input = s.input[length:]
	return length, nil
}

// Write appends to output once the handshake has ended.
func (s *cipherStream) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	s.output, s.encryptedBytes = append(s.output, data...), s.encryptedBytes+int64(len(data))
	return len(data), nil
}

// encrypt appends to buffer the records that decrypt generated, then plaintext's.
func (s *cipherStream) encrypt(buffer, plaintext []byte) ([]byte, error) {
	s.output = append(buffer, s.output...)
	_, err := s.session.Write(plaintext)
	buffer, s.output = s.output, nil
	return buffer, err
}

// decrypt returns 0 and no error when input holds no further complete record.
func (s *cipherStream) decrypt(buffer []byte) (int, error) {
	length, err := s.session.Read(buffer)
	switch {
	case len(s.output) > maxRecordBytes:
		return length, fmt.Errorf("%w: %d bytes of TLS key updates", ErrQueueFull, len(s.output))
	case err == nil || errors.Is(err, os.ErrDeadlineExceeded):
		return length, nil
	case errors.Is(err, io.EOF):
		return length, err
	}
	return length, classifyTLSError(err)
}

// classifyTLSError marks an alert from the peer, which in TLS 1.3 is how a dialer
// learns, after its own handshake, that its certificate was not accepted.
func classifyTLSError(err error) error {
	if operation, isNetwork := errors.AsType[*net.OpError](err); isNetwork && operation.Op == "remote error" {
		return fmt.Errorf("%w: %w", ErrCredentials, err)
	}
	if _, isInvalid := errors.AsType[*tls.CertificateVerificationError](err); isInvalid {
		return fmt.Errorf("%w: %w", ErrCredentials, err)
	}
	return err
}
