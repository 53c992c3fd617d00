package view

// FindRangeIndex returns a number that the keys of one range share until the ring changes. It is safe on any goroutine.
func (v *View) FindRangeIndex(key string) int {
	return v.layout.Load().findPartitionIndex(computeTag(key).getSlot())
}
