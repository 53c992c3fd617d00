package security

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/tlswatch"
)

// connectionCheckInterval is the time between two reads of the file while it has open connections.
const connectionCheckInterval = time.Second

// errLimitsChanged ends a connection whose peer would otherwise go on applying the limits of an earlier certificate.
var errLimitsChanged = errors.New("the writer names or key prefixes of this process's credential have changed")

// openConnection is a connection that was authenticated with some version of the file.
type openConnection struct {
	peer *x509.Certificate
	// presented is the identity that this process has shown to the peer, or nil if the peer does not depend on its limits.
	presented *Identity
	end       func(cause error)
	// checkedFile is the last version that checkConnections has found to cover the connection.
	checkedFile *credentialFile
}

// connectionSet holds the open connections of one Credentials.
type connectionSet struct {
	mutex       sync.Mutex
	connections map[*openConnection]struct{}
	// isChecking is set while a call of checkConnections is scheduled or running.
	isChecking bool
}

// loadForHandshake returns the newest version of the file, for the handshake that has ctx.
func (c *Credentials) loadForHandshake(ctx context.Context, isDialer bool) *credentialFile {
	file := c.reloadFile()
	// A listener enforces the limits of its dialer, and a client checks its calls against those of its relays.
	var presented *Identity
	if isDialer || file.identity.Role == RoleRelay {
		presented = &file.identity
	}
	tlswatch.SetWatchFunc(ctx, func(peer *x509.Certificate, end func(error)) func() {
		return c.addConnection(&openConnection{peer: peer, presented: presented, end: end})
	})
	return file
}

func (c *Credentials) addConnection(added *openConnection) (remove func()) {
	set := &c.open
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if !set.isChecking {
		set.isChecking, set.connections = true, map[*openConnection]struct{}{}
		time.AfterFunc(connectionCheckInterval, c.checkConnections)
	}
	set.connections[added] = struct{}{}
	return func() { set.removeConnection(added) }
}

func (s *connectionSet) removeConnection(removed *openConnection) (wasOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, wasOpen = s.connections[removed]
	delete(s.connections, removed)
	return wasOpen
}

// checkConnections ends the connections that the newest version of the file does not cover. It runs again while any is open.
func (c *Credentials) checkConnections() {
	set := &c.open
	set.mutex.Lock()
	connections := slices.Collect(maps.Keys(set.connections))
	set.isChecking = len(connections) > 0
	set.mutex.Unlock()
	if len(connections) == 0 {
		return
	}
	// Many peers share a certificate, whose signature is verified once.
	file, peerErrors := c.reloadFile(), map[string]error{}
	for _, open := range connections {
		if open.checkedFile == file {
			continue
		}
		open.checkedFile = file
		cause, isKnown := peerErrors[string(open.peer.Raw)]
		if !isKnown {
			cause = file.checkPeer(open.peer)
			peerErrors[string(open.peer.Raw)] = cause
		}
		if cause == nil && open.presented != nil && !file.identity.hasSameLimits(open.presented) {
			cause = errLimitsChanged
		}
		if cause != nil && set.removeConnection(open) {
			open.end(cause)
		}
	}
	time.AfterFunc(connectionCheckInterval, c.checkConnections)
}

// checkPeer returns an error unless the authorities of f cover the certificate of a peer that is already connected.
func (f *credentialFile) checkPeer(peer *x509.Certificate) error {
	if _, err := f.verifyCertificate(peer); err != nil {
		return fmt.Errorf("certificate %q is no longer trusted: %w", peer.Subject.CommonName, err)
	}
	return nil
}

func (i Identity) hasSameLimits(other *Identity) bool {
	return slices.Equal(i.WriterNames, other.WriterNames) && slices.Equal(i.KeyPrefixes, other.KeyPrefixes)
}
