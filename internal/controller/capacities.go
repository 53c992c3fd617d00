package controller

import (
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// diskToleranceDivisor gives the fraction by which a disk's capacity may differ from the replicated one. It varies with the garbage in the log.
const diskToleranceDivisor = 16

// saveCapacities replicates the capacities that have changed, so that any leader knows those of absent nodes.
func (l *leader) saveCapacities() {
	if l.isSavingCapacities {
		return
	}
	changed := map[ring.NodeID]placement.Capacity{}
	for _, member := range l.term.GetRing().Nodes {
		node := l.getRecord(member.ID)
		if !l.isIntact(node) {
			continue
		}
		report := l.detector.observeNode(node).Report
		current, saved := placement.GetCapacity(&report), l.term.GetState().Capacities[member.ID]
		if current.IndexBytes != saved.IndexBytes || max(current.DiskBytes-saved.DiskBytes, saved.DiskBytes-current.DiskBytes) > saved.DiskBytes/diskToleranceDivisor {
			changed[member.ID] = current
		}
	}
	if len(changed) > 0 {
		l.isSavingCapacities = true
		l.term.Propose(replicated.Entry{Capacities: changed}, func(wire.CommandReply) { l.isSavingCapacities = false })
	}
}
