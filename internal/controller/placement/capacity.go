package placement

import (
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxFillPercent is how much of a disk live data may take. The log and the
	// cleaner need the rest.
	maxFillPercent = 80
	// checkpointPercent of the index's bytes bounds the two checkpoint files, for owner names of up to 56 bytes.
	checkpointPercent = 240
	// A node copies keys up to 7/6 of the index limit at which it refuses the keys of clients.
	copiedIndexPercent = 116
)

// dataSize is what keys take of a node: their values on its disk, and their memory in its index.
type dataSize struct{ valueBytes, indexBytes int64 }

func (s dataSize) add(other dataSize) dataSize {
	return dataSize{s.valueBytes + other.valueBytes, s.indexBytes + other.indexBytes}
}

// Capacity is the most that a node's disk and index can hold. A field is zero if it is unknown.
type Capacity struct {
	DiskBytes  int64 `json:"DiskBytes"`
	IndexBytes int64 `json:"IndexBytes"`
}

// GetCapacity returns the capacity of the node that made report.
func GetCapacity(report *wire.NodeReport) Capacity {
	capacity := Capacity{IndexBytes: report.Usage.IndexLimitBytes}
	if report.FreeBytes > 0 || report.IsDiskFull {
		capacity.DiskBytes = report.StoredBytes + report.ReclaimableBytes + max(1, report.FreeBytes)
	}
	return capacity
}

func (d *planner) getCapacity(id ring.NodeID) Capacity {
	if observed := d.getObservation(id); observed.IsReporting {
		return GetCapacity(&observed.Report)
	}
	return d.inputs.Capacities[id]
}

// hasCapacity reports whether the node can hold data of size in all.
func (d *planner) hasCapacity(id ring.NodeID, size dataSize) bool {
	diskBytes := d.getCapacity(id).DiskBytes
	return !d.getObservation(id).Report.IsFull() && d.fitsIndex(id, size, copiedIndexPercent) &&
		(diskBytes == 0 || d.estimateDiskBytes(id, size) <= diskBytes/100*maxFillPercent)
}

// estimateDiskBytes adds to the values of size what the node's checkpoint files would grow by.
func (d *planner) estimateDiskBytes(id ring.NodeID, size dataSize) int64 {
	indexBytes := d.getObservation(id).Report.Usage.IndexBytes
	if !d.getObservation(id).IsReporting {
		// An absent node keeps the ranges of its target.
		indexBytes = 0
		for _, committed := range d.base.Ring.Ranges {
			if slices.Contains(committed.Target, id) {
				kept, _ := d.estimateSize(committed.Span)
				indexBytes += kept.indexBytes
			}
		}
	}
	return size.valueBytes + max(0, size.indexBytes-indexBytes)*checkpointPercent/100
}

// fitsIndex reports whether size is within percent of the node's index limit, or the limit is unknown.
func (d *planner) fitsIndex(id ring.NodeID, size dataSize, percent int64) bool {
	limitBytes := d.getCapacity(id).IndexBytes
	return limitBytes <= 0 || size.indexBytes <= limitBytes*percent/100
}

// planIfCapacityAllows runs removeNodes, which takes nodes out of the plan, and plans again. If a node that gains
// data would then refuse writes, it undoes both and returns that node.
func (d *planner) planIfCapacityAllows(removeNodes func()) (overfilled *ring.Node) {
	members, ranges, lastRangeEpoch, needsPlan := maps.Clone(d.Members), d.Ring.Ranges, d.LastRangeEpoch, d.needsPlan
	sizesBefore := d.sumSizesByNode(getTarget)
	removeNodes()
	d.updateTargets()
	sizes := d.sumSizesByNode(getTarget)
	for index, node := range d.Ring.Nodes {
		size, before := sizes[node.ID], sizesBefore[node.ID]
		hasGained := size.valueBytes > before.valueBytes || size.indexBytes > before.indexBytes
		if hasGained && (!d.hasCapacity(node.ID, size) || !d.fitsIndex(node.ID, size, 100)) {
			d.Members, d.Ring.Ranges, d.LastRangeEpoch, d.needsPlan = members, ranges, lastRangeEpoch, needsPlan
			return &d.Ring.Nodes[index]
		}
	}
	return nil
}

// awaitsSizes reports whether a node or a range lacks a report that is about to arrive, as after a change of leader or of epoch.
// planIfCapacityAllows would take the range as empty, and before format version 4 the node's capacity as unlimited.
func (d *planner) awaitsSizes() bool {
	isUnknown := func(node ring.Node) bool {
		return d.Members[node.ID].isPlanned() && d.getHealth(node.ID) == healthUnknown
	}
	return slices.ContainsFunc(d.Ring.Nodes, isUnknown) || slices.ContainsFunc(d.base.Ring.Ranges, func(committed ring.Range) bool {
		_, isKnown := d.estimateSize(committed.Span)
		return !isKnown && len(d.listLiveNodes(committed.Voters)) > 0
	})
}

// awaitsNeighborSizes reports whether a range of a node that shares a target with id lacks a report that is about to arrive.
// Unlike awaitsSizes, it ignores distant ranges, one of which is always changing during a move in a large cluster.
func (d *planner) awaitsNeighborSizes(id ring.NodeID) bool {
	isNeighbor := map[ring.NodeID]bool{}
	for _, committed := range d.base.Ring.Ranges {
		for _, other := range committed.Target {
			isNeighbor[other] = isNeighbor[other] || slices.Contains(committed.Target, id)
		}
	}
	return slices.ContainsFunc(d.base.Ring.Ranges, func(committed ring.Range) bool {
		_, isKnown := d.estimateSize(committed.Span)
		return !isKnown && slices.ContainsFunc(committed.Target, func(other ring.NodeID) bool { return isNeighbor[other] }) &&
			slices.ContainsFunc(committed.Voters, func(voter ring.NodeID) bool { return !d.Members[voter].IsDown })
	})
}

// estimateSize returns the data in span, in proportion to the reports for the
// committed ranges. isKnown is false if one of them has no report yet.
func (d *planner) estimateSize(span ring.Span) (size dataSize, isKnown bool) {
	isKnown = true
	for _, committed := range d.base.Ring.Ranges[d.base.Ring.FindRangeIndex(span.First) : d.base.Ring.FindRangeIndex(span.Last)+1] {
		valueBytes, indexBytes := int64(-1), int64(0)
		for _, id := range committed.Voters {
			if report, exists := d.findRangeReport(id, committed.Epoch); exists {
				valueBytes = max(valueBytes, report.StoredBytes)
				indexBytes = max(indexBytes, d.getObservation(id).Report.Usage.RangeIndexBytes[committed.Epoch])
			}
		}
		sharedCount, slotCount := int64(span.CountSharedSlots(committed.Span)), int64(committed.CountSlots())
		size = size.add(dataSize{max(0, valueBytes) * sharedCount / slotCount, indexBytes * sharedCount / slotCount})
		isKnown = isKnown && valueBytes >= 0
	}
	return size, isKnown
}

func (d *planner) sumSizesByNode(listNodes func(*ring.Range) []ring.NodeID) map[ring.NodeID]dataSize {
	sums := make(map[ring.NodeID]dataSize, len(d.Ring.Nodes))
	for index := range d.Ring.Ranges {
		size, _ := d.estimateSize(d.Ring.Ranges[index].Span)
		for _, id := range listNodes(&d.Ring.Ranges[index]) {
			sums[id] = sums[id].add(size)
		}
	}
	return sums
}
