// Package prefixes finds which of many prefixes cover a key, with one hash lookup for each distinct length.
package prefixes

import (
	"iter"
	"slices"
)

// Lengths counts the prefixes of a set by their length. The zero Lengths is empty.
type Lengths struct {
	distinct List
	counts   map[int]int
}

// List holds distinct lengths in increasing order. It is immutable.
type List []int

// Add counts prefix.
func (l *Lengths) Add(prefix string) {
	if l.counts == nil {
		l.counts = map[int]int{}
	}
	if l.counts[len(prefix)]++; l.counts[len(prefix)] == 1 {
		index, _ := slices.BinarySearch(l.distinct, len(prefix))
		l.distinct = slices.Concat(l.distinct[:index], List{len(prefix)}, l.distinct[index:])
	}
}

// Remove undoes one Add of prefix.
func (l *Lengths) Remove(prefix string) {
	if l.counts[len(prefix)]--; l.counts[len(prefix)] == 0 {
		index, _ := slices.BinarySearch(l.distinct, len(prefix))
		l.distinct = slices.Concat(l.distinct[:index], l.distinct[index+1:])
	}
}

// GetList returns the distinct lengths.
func (l *Lengths) GetList() List { return l.distinct }

// ListCandidates yields the prefixes of key that have one of the lengths, shortest first.
func (l List) ListCandidates(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, length := range l {
			if length > len(key) || !yield(key[:length]) {
				return
			}
		}
	}
}
