package controller

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// findCommonFormatVersion returns the newest format version that this node shares with every node of results.
func findCommonFormatVersion(results []rpc.Inspection) uint8 {
	version := uint8(wire.FormatVersion)
	for _, result := range results {
		version = min(version, result.Reply.FormatVersion)
	}
	return version
}

// getReportedFormatVersion returns the newest format version that this leader and node id share. It returns
// zero for a node that does not report, which may return on any release.
func (l *leader) getReportedFormatVersion(id ring.NodeID) uint8 {
	if node := l.getRecord(id); l.detector.isReporting(node) {
		return node.session.connection.GetFormatVersion()
	}
	return 0
}

// raiseFormatVersion commits the newest format version that every member reports, whatever the member's state.
// A member that does not report counts as wire.MinFormatVersion, since no older release can connect.
func (l *leader) raiseFormatVersion() {
	applied := l.term.GetState()
	if applied.FormatVersion >= wire.FormatVersion || l.isRaisingFormatVersion || l.term.IsMembershipPending() {
		return
	}
	// applyFormatVersion leaves version 2, in which release 0.2 has stored its state, at a log position at which every fence is confirmed.
	if applied.FormatVersion < wire.FormatVersion3 && (l.term.HasOpenProposals() || l.writers.HasPendingFences()) {
		return
	}
	version := uint8(wire.FormatVersion)
	for _, node := range l.term.GetRing().Nodes {
		if node.DiskID != placement.RetiredDiskID {
			version = min(version, max(l.getReportedFormatVersion(node.ID), wire.MinFormatVersion))
		}
	}
	if version <= applied.FormatVersion {
		return
	}
	l.isRaisingFormatVersion = true
	l.term.Propose(replicated.Entry{FormatVersion: version}, func(reply wire.CommandReply) {
		if l.isRaisingFormatVersion = false; reply.Status == wire.StatusOK {
			l.config.Logger.Info("raised the controller's format version", "version", version)
			l.scheduleDecision()
		}
	})
}

// listFormatWarnings names the members that keep the format version from rising.
func (l *leader) listFormatWarnings() []string {
	current := l.term.GetState().GetFormatVersion()
	var awaited []string
	for _, node := range l.term.GetRing().Nodes {
		if current < wire.FormatVersion && l.getReportedFormatVersion(node.ID) < wire.FormatVersion {
			awaited = append(awaited, node.Address)
		}
	}
	if len(awaited) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the upgrade is unfinished, and the controller keeps the rules of wire format %d until every member runs format %d: "+
		"start the new release on %s; ringkv leave removes a node that is lost", current, wire.FormatVersion, rpc.FormatAddresses(awaited))}
}

// refuseDowngradedNode answers the heartbeat of a node that isDowngraded. As a voter it would drop the fields of records that it does not know.
func (l *leader) refuseDowngradedNode(connection eventloop.Connection) {
	refusal := &wire.Redirect{Refusal: fmt.Sprintf("the cluster uses wire format %d, and this node's release has format %d: upgrade it",
		l.term.GetState().FormatVersion, connection.GetFormatVersion())}
	if open := l.sessions[connection]; open != nil {
		l.rejectSession(open, refusal)
	} else {
		connection.Send(refusal)
	}
}
