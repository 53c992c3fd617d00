package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"strings"
)

const maxLeafCells, maxChildCount = 256, 32

// orderedCells is a set of cells in key order: a B-tree that holds 4 bytes for each key, and reads the keys from the arena.
// Each such read is a cache miss, so a leaf is sorted only when it is scanned or split. No node is empty.
type orderedCells struct {
	root *treeNode
}

// treeNode is a leaf, which has ids, or a branch.
type treeNode struct {
	isUnsorted bool
	ids        []CellID
	children   []treeChild
	// prefix is common to all bounds.
	prefix string
	// bounds has, for each child but the first, a key that is at most its keys and above the keys of earlier children.
	bounds *[]string
}

type treeChild struct {
	// head is the 8 bytes of the child's bound after the common prefix, so that a search rarely reads a bound.
	head uint64
	node *treeNode
}

// getHead returns the 8 bytes of key from offset, padded with zeros, as a number with the same order.
func getHead(key string, offset int) uint64 {
	var head [8]byte
	if len(key) >= offset+8 {
		return binary.BigEndian.Uint64([]byte(key[offset : offset+8]))
	}
	copy(head[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(head[:])
}

func getCommonPrefixLength(left, right string) (length int) {
	for length < min(len(left), len(right)) && left[length] == right[length] {
		length++
	}
	return length
}

// findChild returns the index of the child of a branch in which key is or would be inserted.
func (n *treeNode) findChild(key string) (index int) {
	if !strings.HasPrefix(key, n.prefix) {
		if key < n.prefix {
			return 0
		}
		return len(n.children) - 1
	}
	head := getHead(key, len(n.prefix))
	// A count has no mispredicted branch, and its loads overlap.
	for _, child := range n.children[1:] {
		_, isBelow := bits.Sub64(child.head, head, 0)
		index += int(isBelow)
	}
	if later := n.children[index+1:]; len(later) > 0 && later[0].head == head {
		index += sort.Search(len(later), func(offset int) bool { return later[offset].head > head || (*n.bounds)[index+offset] > key })
	}
	return index
}

// setChildren makes n a branch.
func (n *treeNode) setChildren(children []treeChild, bounds []string) *treeNode {
	n.children, n.bounds, n.prefix = children, &bounds, ""
	if len(bounds) > 0 {
		n.prefix = bounds[0][:getCommonPrefixLength(bounds[0], bounds[len(bounds)-1])]
	}
	for index, bound := range bounds {
		children[index+1].head = getHead(bound, len(n.prefix))
	}
	return n
}

// getLastLeaf returns nil for an empty set.
func (o *orderedCells) getLastLeaf() *treeNode {
	node := o.root
	for node != nil && node.children != nil {
		node = node.children[len(node.children)-1].node
	}
	return node
}

// findLeaf returns the leaf in which key is or would be inserted, or nil for an empty set.
func (o *orderedCells) findLeaf(key string) *treeNode {
	node := o.root
	for node != nil && node.children != nil {
		node = node.children[node.findChild(key)].node
	}
	return node
}

// appendCell adds id, whose key is greater than all others. It leaves the earlier leaves full.
func (o *orderedCells) appendCell(cells *arena, id CellID) {
	if last := o.getLastLeaf(); last != nil && len(last.ids) < maxLeafCells {
		last.ids = append(last.ids, id)
	} else {
		o.insertCell(cells, id, maxLeafCells)
	}
}

// insertCell adds id. If its leaf is full, that keeps its lowest keptCount cells.
func (o *orderedCells) insertCell(cells *arena, id CellID, keptCount int) {
	if o.root == nil {
		o.root = &treeNode{ids: []CellID{id}}
	} else if sibling, bound := o.root.insertCell(cells, id, keptCount); sibling != nil {
		o.root = new(treeNode).setChildren([]treeChild{{node: o.root}, {node: sibling}}, []string{bound})
	}
}

// insertCell returns the node that follows n, and its bound, if n has split.
func (n *treeNode) insertCell(cells *arena, id CellID, keptCount int) (sibling *treeNode, bound string) {
	if n.children == nil {
		return n.insertIntoLeaf(cells, id, keptCount)
	}
	index := n.findChild(cells.borrowKey(id))
	if sibling, bound = n.children[index].node.insertCell(cells, id, keptCount); sibling == nil {
		return nil, ""
	}
	children, bounds := slices.Insert(n.children, index+1, treeChild{node: sibling}), slices.Insert(*n.bounds, index, bound)
	if len(children) <= maxChildCount {
		n.setChildren(children, bounds)
		return nil, ""
	}
	const half = maxChildCount / 2
	n.setChildren(slices.Clone(children[:half]), slices.Clone(bounds[:half-1]))
	return new(treeNode).setChildren(slices.Clone(children[half:]), slices.Clone(bounds[half:])), bounds[half-1]
}

func (n *treeNode) insertIntoLeaf(cells *arena, id CellID, keptCount int) (sibling *treeNode, bound string) {
	if len(n.ids) < maxLeafCells {
		n.ids, n.isUnsorted = append(n.ids, id), true
		return nil, ""
	}
	n.sortLeaf(cells)
	sibling = &treeNode{ids: append(make([]CellID, 0, maxLeafCells), n.ids[keptCount:]...)}
	n.ids = n.ids[:keptCount]
	if len(sibling.ids) == 0 {
		sibling.ids = append(sibling.ids, id)
		return sibling, strings.Clone(cells.borrowKey(id))
	}
	target, bound := sibling, strings.Clone(cells.borrowKey(sibling.ids[0]))
	if cells.borrowKey(id) < bound {
		target = n
	}
	target.ids, target.isUnsorted = append(target.ids, id), true
	return sibling, bound
}

func (n *treeNode) sortLeaf(cells *arena) {
	if n.isUnsorted {
		var items [maxLeafCells]sortItem
		cells.sortByKey(n.ids, items[:len(n.ids)], 0)
		n.isUnsorted = false
	}
}

// removeCell removes id, if it is in the set.
func (o *orderedCells) removeCell(cells *arena, id CellID) {
	if o.root != nil && o.root.removeCell(cells, id) {
		o.root = nil
	}
	for o.root != nil && len(o.root.children) == 1 {
		o.root = o.root.children[0].node
	}
}

func (n *treeNode) removeCell(cells *arena, id CellID) (isEmpty bool) {
	if n.children == nil {
		if index, last := slices.Index(n.ids, id), len(n.ids)-1; index >= 0 {
			n.ids[index], n.isUnsorted = n.ids[last], n.isUnsorted || index < last
			if n.ids = n.ids[:last]; last < cap(n.ids)/4 {
				n.ids = slices.Clone(n.ids)
			}
		}
		return len(n.ids) == 0
	}
	index := n.findChild(cells.borrowKey(id))
	if isEmpty = n.children[index].node.removeCell(cells, id); !isEmpty || len(n.children) == 1 {
		return isEmpty
	}
	n.setChildren(slices.Delete(n.children, index, index+1), slices.Delete(*n.bounds, max(1, index)-1, max(1, index)))
	return false
}

// scanCells visits the cells from startKey, inclusive, and reports whether it reached the end.
func (o *orderedCells) scanCells(cells *arena, startKey string, visit func(CellID) bool) bool {
	return o.root == nil || o.root.scanCells(cells, startKey, visit)
}

func (n *treeNode) scanCells(cells *arena, startKey string, visit func(CellID) bool) bool {
	if n.children != nil {
		for _, child := range n.children[n.findChild(startKey):] {
			if !child.node.scanCells(cells, startKey, visit) {
				return false
			}
			startKey = ""
		}
		return true
	}
	n.sortLeaf(cells)
	for ids := range slices.Chunk(n.ids[cells.seekKey(n.ids, startKey):], PrefetchCount) {
		cells.prefetchCells(ids, 1)
		for _, id := range ids {
			if !visit(id) {
				return false
			}
		}
	}
	return true
}

// seekKey returns the number of the sorted ids that are below key. It takes two rounds of overlapping cache misses.
func (a *arena) seekKey(ids []CellID, key string) int {
	const stride = 16
	if key == "" {
		return 0
	}
	a.prefetchCells(ids, stride)
	start := stride * sort.Search((len(ids)-1)/stride, func(index int) bool { return a.borrowKey(ids[(index+1)*stride]) >= key })
	ids = ids[start:min(len(ids), start+stride)]
	a.prefetchCells(ids, 1)
	return start + sort.Search(len(ids), func(index int) bool { return a.borrowKey(ids[index]) >= key })
}
