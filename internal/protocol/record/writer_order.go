package record

import "github.com/tidwall/btree"

// NewWritersByEpoch returns an empty set that is ordered by epoch, and then by name. It has no lock.
func NewWritersByEpoch() *btree.BTreeG[Writer] {
	return btree.NewBTreeGOptions(func(a, b Writer) bool {
		return a.Epoch < b.Epoch || a.Epoch == b.Epoch && a.Name < b.Name
	}, btree.Options{NoLocks: true})
}
