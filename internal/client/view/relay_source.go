package view

import (
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A client with relays has session.RelayID as the source of every range, and never judges it range by range. Package relays compares
// relays as a whole, and a change of relay is a disconnect, after which each stream asks for a barrier. See journal/decisions/relays.md.

// selectRelay is selectSource for a client with relays. Without a connection it returns zero, and the session wakes the monitor later.
func (r *Reader) selectRelay(target *route) ring.NodeID {
	if !r.session.IsConnected(session.RelayID) {
		return 0
	}
	if r.loop.Now() < target.relayRetryTime {
		r.monitorTask.RunAt(target.relayRetryTime)
		return 0
	}
	target.source = session.RelayID
	return target.source
}

// delayRelayRetry follows the failure of a stream of target, other than by a disconnect.
func (r *Reader) delayRelayRetry(target *route) {
	target.relayRetryTime = r.loop.Now() + min(minRetryDelay<<min(target.failureCount, 8), maxRetryDelay)
	target.failureCount++
}
