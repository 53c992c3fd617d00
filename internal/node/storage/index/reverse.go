package index

import "slices"

// ScanKeysBefore is [Index.ScanKeys] in descending order, for the keys below endKey, or for all if that is empty.
func (x *Index) ScanKeysBefore(endKey string, visit func(CellID) bool) bool {
	x.applySetChanges()
	return x.ordered.root == nil || x.ordered.root.scanCellsBefore(&x.cells, endKey, visit)
}

func (n *treeNode) scanCellsBefore(cells *arena, endKey string, visit func(CellID) bool) bool {
	if children := n.children; children != nil {
		if endKey != "" {
			children = children[:n.findChild(endKey)+1]
		}
		for _, child := range slices.Backward(children) {
			if !child.node.scanCellsBefore(cells, endKey, visit) {
				return false
			}
			endKey = ""
		}
		return true
	}
	n.sortLeaf(cells)
	end := len(n.ids)
	if endKey != "" {
		end = cells.seekKey(n.ids, endKey)
	}
	for ; end > 0; end -= PrefetchCount {
		ids := n.ids[max(end-PrefetchCount, 0):end]
		cells.prefetchCells(ids, 1)
		for _, id := range slices.Backward(ids) {
			if !visit(id) {
				return false
			}
		}
	}
	return true
}
