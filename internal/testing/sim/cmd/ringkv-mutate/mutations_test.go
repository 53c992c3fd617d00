package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The program takes too long to run with every change, so a rewrite of a mutated line would otherwise go unnoticed.
func TestEachMutationMatchesItsSourceOnce(t *testing.T) {
	const internalDirectory = "../../../.."
	for _, bug := range slices.Concat(mutations, commitMutations, ownershipMutations, archiveMutations, standbyMutations, deltaMutations, relayMutations, routerMutations, messageMutations) {
		for _, change := range bug.replacements {
			source, err := os.ReadFile(filepath.Join(internalDirectory, change.file))
			require.NoError(t, err)
			assert.Equal(t, 1, strings.Count(string(source), change.original), "%s: occurrences of %q in %s", bug.name, change.original, change.file)
		}
	}
}
