package query

import (
	"strings"
)

// ScanOptions selects a part of the keys under a prefix, and their order. The zero ScanOptions selects all, ascending.
type ScanOptions struct {
	// After, unless empty, omits itself and the keys that precede it in the order of the scan.
	After string
	// Limit, unless zero, is the most items.
	Limit       int
	IsReverse   bool
	OmitsValues bool
}

// CompareKeys compares in the order of the scan.
func (o *ScanOptions) CompareKeys(left, right string) int {
	if o.IsReverse {
		return strings.Compare(right, left)
	}
	return strings.Compare(left, right)
}

// IsAfterStart reports whether After allows key.
func (o *ScanOptions) IsAfterStart(key string) bool {
	return o.After == "" || o.CompareKeys(key, o.After) > 0
}
