package cut

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// findExport returns the series with id, or nil.
func (p *Participant) findExport(id uint64) *series {
	for _, export := range p.exports {
		if export.id == id && id != 0 {
			return export
		}
	}
	return nil
}

// areAllSnapshotsInUse reports whether the export with id can get no snapshot.
func (p *Participant) areAllSnapshotsInUse(id uint64) bool {
	return len(p.exports) == maxSnapshots && p.findExport(id) == nil &&
		!slices.ContainsFunc(p.exports, func(export *series) bool { return p.loop.Now()-export.lastUse > maxRenewalInterval })
}

// captureSnapshot answers wire.SnapshotCapture.
//
// Unlike a marker, a hold does not order the records of a node that misses it. So a node drops changed keys only at a cut in which
// it took part. For example, C has the cuts 3 and 5, and misses 4. For the changes since 4 it lists all since 3.
func (p *Participant) captureSnapshot(connection eventloop.Connection, command *wire.SnapshotCommand) {
	export, number := p.findExport(command.Series), wire.CutNumber{Counter: command.Counter, Nonce: command.Target.CutID}
	switch {
	case export == nil:
		if len(p.exports) == maxSnapshots {
			oldest := slices.MinFunc(p.exports, func(a, b *series) int { return cmp.Compare(a.lastUse, b.lastUse) })
			p.discardExports(func(candidate *series) bool { return candidate == oldest })
		}
		export = &series{id: command.Series}
		p.exports = append(p.exports, export)
	case number.Counter <= export.number.Counter:
		connection.Send(&wire.SnapshotReply{RequestID: command.RequestID, Status: wire.StatusWrongNode, Reason: "it has a later cut of this export"})
		return
	case command.Since == export.number:
		export.changes.dropPublished(command.Since)
	}
	if p.startCut(export, number, command.Duration); export.id == 0 {
		export.changes = changeSet{}
	}
	p.describeCut(export, connection, command)
}

// getCopyLimitBytes returns the memory for the changed keys of one of the running copies.
func (p *Participant) getCopyLimitBytes() int64 {
	copyCount := len(p.exports)
	if p.archive.isCopying {
		copyCount++
	}
	return p.host.GetCopyLimitBytes() / int64(copyCount)
}

// needsNewCut reports whether the export should end its round, while the node can still keep its changed keys through the next.
// A node of release 0.5 keeps none, so while the ring may have one, a new cut could cost the export all that it has copied.
func (p *Participant) needsNewCut(export *series) bool {
	trees := export.changes.trees
	return len(trees) > 0 && p.host.GetRing().FormatVersion >= wire.FormatVersion6 &&
		(export.capture.snapshot.IsNearLimits() || trees[len(trees)-1].memoryBytes > p.getCopyLimitBytes()/4)
}

func (p *Participant) discardExports(isDiscarded func(*series) bool) {
	p.exports = slices.DeleteFunc(p.exports, func(export *series) bool {
		if !isDiscarded(export) {
			return false
		}
		export.discardCapture()
		return true
	})
}
