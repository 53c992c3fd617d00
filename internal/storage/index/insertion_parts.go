package index

import (
	"slices"
	"sync"
)

const (
	// A set with minSplitLeaves leaves that gains minSplitInsertions keys at once is split into setPartCount parts.
	// An insertion into such a set takes longer than all else that the loop does for a key.
	minSplitLeaves, minSplitInsertions = 128, 1024
	setPartCount                       = 3
)

// splitSet is a large set whose runs of leaves take their insertions concurrently, as sets of their own.
type splitSet struct {
	whole *orderedCells
	parts [setPartCount]orderedCells
}

// findLargeSet returns the set that takes most of insertions, if it is worth splitting, or nil.
func findLargeSet(insertions []insertion) *orderedCells {
	if len(insertions) < minSplitInsertions {
		return nil
	}
	set, count := insertions[len(insertions)/2].set, 0
	for index := range insertions {
		if insertions[index].set == set {
			count++
		}
	}
	if len(set.leaves) < minSplitLeaves || 2*count < len(insertions) {
		return nil
	}
	return set
}

// createJobs returns a job for each part. Together they perform those of insertions that are for the set, and change none.
func (s *splitSet) createJobs(cells *arena, insertions []insertion) (jobs []func()) {
	leaves := s.whole.leaves
	for part := range s.parts {
		start, end := len(leaves)*part/setPartCount, len(leaves)*(part+1)/setPartCount
		jobs = append(jobs, sync.OnceFunc(func() {
			target := &s.parts[part]
			target.leaves = append(make([]*leaf, 0, (end-start)*9/8), leaves[start:end]...)
			selected := make([]insertion, 0, 2*len(insertions)/setPartCount)
			for index := range insertions {
				id := insertions[index].id
				if key := cells.borrowKey(id); insertions[index].set == s.whole &&
					(start == 0 || key >= leaves[start].lowerBound) && (end == len(leaves) || key < leaves[end].lowerBound) {
					selected = append(selected, insertion{set: target, id: id})
				}
			}
			cells.insertCells(selected)
		}))
	}
	return jobs
}

// joinParts must follow the jobs.
func (s *splitSet) joinParts() {
	s.whole.leaves = s.whole.leaves[:0]
	for _, part := range s.parts {
		s.whole.leaves = append(s.whole.leaves, part.leaves...)
	}
}

// listOtherInsertions returns those of insertions that are not for the set.
func (s *splitSet) listOtherInsertions(insertions []insertion) []insertion {
	if !slices.ContainsFunc(insertions, func(other insertion) bool { return other.set != s.whole }) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(insertions), func(other insertion) bool { return other.set == s.whole })
}
