package sessions

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// positionRecorder replicates the last log position of each disk, so that any later leader is a witness of it.
// For example, a node reports position 900, and restarts from a snapshot at 700. The first reply names 900, which exposes the rollback.
type positionRecorder struct {
	term     *raft.Term
	table    *Table
	isSaving bool
}

func (p *positionRecorder) recordPosition(open *session) {
	if open.isAdmitted() {
		open.node.position = replicated.DiskPosition{DiskID: open.heartbeat.Report.DiskID, Position: open.heartbeat.Report.Position}
	}
	if open.needsConfirmation() {
		p.savePositions()
	}
}

// savePositions replicates the positions that changed. The commit also proves that
// this leader's knowledge was current, so it confirms the disks that wait.
func (p *positionRecorder) savePositions() {
	if p.isSaving {
		return
	}
	changed := map[ring.NodeID]replicated.DiskPosition{}
	var unconfirmed []*session
	for _, member := range p.term.GetRing().Nodes {
		node := p.table.FindNode(member.ID)
		if node.position != p.term.GetState().Positions[member.ID] {
			changed[member.ID] = node.position
		}
		if node.session.needsConfirmation() {
			unconfirmed = append(unconfirmed, node.session)
		}
	}
	if len(changed) == 0 && len(unconfirmed) == 0 {
		return
	}
	p.isSaving = true
	p.term.Propose(replicated.Entry{Positions: changed}, func(result wire.CommandReply) {
		if p.isSaving = false; result.Status != wire.StatusOK {
			return
		}
		for _, open := range unconfirmed {
			if open.isAdmitted() {
				open.isConfirmed = true
				open.sendReply(false)
			}
		}
		if slices.ContainsFunc(p.term.GetRing().Nodes, func(node ring.Node) bool { return p.table.FindNode(node.ID).session.needsConfirmation() }) {
			p.savePositions()
		}
	})
}
