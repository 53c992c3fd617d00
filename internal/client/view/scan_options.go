package view

import "strings"

// ScanOptions selects a part of the keys under a prefix, and their order. The zero ScanOptions selects all, ascending.
type ScanOptions struct {
	// After, unless empty, omits itself and the keys that precede it in the order of the scan.
	After string
	// Limit, unless zero, is the most items.
	Limit       int
	IsReverse   bool
	OmitsValues bool
}

// compareKeys compares in the order of the scan.
func (o *ScanOptions) compareKeys(left, right string) int {
	if o.IsReverse {
		return strings.Compare(right, left)
	}
	return strings.Compare(left, right)
}

func (o *ScanOptions) isAfterStart(key string) bool {
	return o.After == "" || o.compareKeys(key, o.After) > 0
}
