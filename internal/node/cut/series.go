package cut

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// series is a node's part in the successive cuts of the archive or of one export: the newest snapshot, and the keys that have
// changed since an earlier one. The zero series does nothing.
type series struct {
	// id is that of an export. It is zero for the archive, and for an export of release 0.5, which has one cut.
	id     uint64
	number wire.CutNumber
	// capture is the snapshot of number, or nil, and pendingKeys holds the keys of its pending records.
	capture     *capture
	pendingKeys *changeTree
	changes     changeSet
	// The capture expires after retention without a use, and so does all of an export's series.
	retention, lastUse time.Duration
}

// startCut replaces the snapshot of s by one for number.
func (p *Participant) startCut(s *series, number wire.CutNumber, retention time.Duration) {
	s.discardCapture()
	current := p.host.GetRing()
	s.number, s.pendingKeys, s.retention, s.lastUse = number, newChangeTree(number), retention, p.loop.Now()
	s.capture = p.openCapture(wire.SnapshotTarget{ClusterID: current.ClusterID, Incarnation: current.Incarnation, Node: p.host.GetID(), CutID: number.Nonce})
	for key := range s.capture.unsettled {
		s.pendingKeys.addKey(ring.HashKey(key), key)
	}
	s.changes.startInterval(number, s.capture.ranges)
	if p.clockID == 0 {
		p.clockID = number.Nonce
	}
	p.scheduleExpiry()
}

// describeCut answers command once the snapshot of s is settled.
func (p *Participant) describeCut(s *series, connection eventloop.Connection, command *wire.SnapshotCommand) {
	described := s.capture
	described.awaitSettlement(command.SettleTimeout, func() {
		reply := &wire.SnapshotReply{RequestID: command.RequestID, Clock: wire.NodeClock{Node: described.target.Node, ID: p.clockID, Time: described.openTime}}
		reply.ReplyTime = p.loop.Now()
		described.describeValidity(reply)
		for _, voted := range reply.Ranges {
			if s.changes.hasChanges(voted.Span, command.Since) {
				reply.TrackedEpochs = append(reply.TrackedEpochs, voted.Epoch)
			}
		}
		connection.Send(reply)
	})
}

// handleSaved reports whether it has dropped the changed keys, since they passed limitBytes.
func (s *series) handleSaved(slot ring.Slot, key string, saved record.Version, isRepeatedDelete bool, limitBytes int64) (isDropped bool) {
	if s.capture != nil {
		s.capture.handleSaved(slot, key, saved)
	}
	if isRepeatedDelete {
		// The first delete is in the last cut, or in the change set.
		return false
	}
	if s.changes.addKey(slot, key); s.changes.getMemoryBytes() <= limitBytes {
		return false
	}
	s.changes = changeSet{}
	return true
}

// listChangeTrees returns the trees of the keys that the snapshot lists.
func (s *series) listChangeTrees() []*changeTree {
	return slices.Concat(s.changes.listTreesBefore(s.number), []*changeTree{s.pendingKeys})
}

// isExpired also makes the snapshot fail if the store needs its space. The capture then stays, so that a read is told the reason.
func (s *series) isExpired(now time.Duration) bool {
	if s.capture != nil {
		s.capture.snapshot.EnforceLimits()
	}
	return now-s.lastUse > s.retention
}

func (s *series) discardCapture() {
	if s.capture != nil {
		s.capture.close()
		s.capture, s.pendingKeys = nil, nil
	}
}
