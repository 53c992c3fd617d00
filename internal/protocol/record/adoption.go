package record

import (
	"slices"
	"strings"
)

// Adoption says that the records of Name with an epoch above AfterEpoch, up to LastEpoch, belong to
// the name Owner. They name their old owner until the new one writes them.
type Adoption struct {
	Name       string `json:"Name"`
	AfterEpoch uint64 `json:"AfterEpoch"`
	LastEpoch  uint64 `json:"LastEpoch"`
	Owner      string `json:"Owner"`
	// DecisionEpoch is LastEpoch or, if an earlier Owner was adopted in turn, the epoch that the last adoption named.
	DecisionEpoch uint64 `json:"DecisionEpoch"`
}

// Covers reports whether a concerns a record whose Header.Owner is stamp.
func (a Adoption) Covers(stamp Writer) bool {
	return a.Name == stamp.Name && a.AfterEpoch < stamp.Epoch && stamp.Epoch <= a.LastEpoch
}

// Adoptions is a list in the order of the controller's decisions.
type Adoptions []Adoption

// ResolveOwner returns the name that owns a record whose Header.Owner is stamp.
func (a Adoptions) ResolveOwner(stamp Writer) string {
	for _, adoption := range a {
		if adoption.Covers(stamp) {
			return adoption.Owner
		}
	}
	return stamp.Name
}

// MatchWriterName reports whether name is one of patterns, in which a trailing "*" matches any suffix.
func MatchWriterName(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, hasWildcard := strings.CutSuffix(pattern, "*")
		return name == pattern || hasWildcard && strings.HasPrefix(name, prefix)
	})
}
