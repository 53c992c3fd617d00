package controller

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// raiseFormatVersion commits wire.FormatVersion once every replica, and every other node that may be running, speaks it.
// It waits for a log position at which every fence is confirmed, which applyFormatVersion assumes.
func (l *leader) raiseFormatVersion() {
	if l.replica.state.FormatVersion >= wire.FormatVersion || l.membership == membershipPending || len(l.proposals)+len(l.fences.pending) > 0 {
		return
	}
	isOutdated := func(node ring.Node) bool {
		if open := l.getRecord(node.ID).session; open != nil {
			return open.connection.GetFormatVersion() < wire.FormatVersion
		}
		return node.State.IsRunning() || slices.ContainsFunc(l.replica.state.Replicas, func(replica placement.Replica) bool { return replica.Node == node.ID })
	}
	if !slices.ContainsFunc(l.getRing().Nodes, isOutdated) {
		l.propose(entry{FormatVersion: wire.FormatVersion}, func(wire.CommandReply) {})
	}
}

// applyFormatVersion makes the replicas' tables equal. A snapshot of format version 2 drops UnfencedEpoch, on which eviction depends from here on.
func (s *state) applyFormatVersion(version uint8) {
	previous := s.FormatVersion
	s.FormatVersion = version
	if previous >= wire.FormatVersion3 {
		return
	}
	s.LastUntrackedEpoch = s.LastWriterEpoch
	for name, current := range s.Writers {
		current.UnfencedEpoch = 0
		s.Writers[name] = current
	}
}

// isDowngraded reports whether the peer of connection lacks the rules by which this replica applies entries.
func (c *Controller) isDowngraded(connection eventloop.Connection) bool {
	return c.replica != nil && c.replica.state != nil && connection.GetFormatVersion() < c.replica.state.FormatVersion
}
