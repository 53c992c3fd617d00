package changes

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalDropsAtMostOneChange(t *testing.T) {
	var changes Set
	changes.Enable()
	keys := make([]string, 1000)
	for index := range keys {
		keys[index] = fmt.Sprint("k/", index)
	}
	for _, key := range keys {
		changes.RecordInsertion(key)
	}
	changes.Add(keys...)
	var droppedKeys []string
	for _, key := range keys[:900] {
		dropped := changes.RecordRemoval(key, 20_000)
		require.LessOrEqual(t, len(dropped), 1)
		droppedKeys = append(droppedKeys, dropped...)
	}
	require.Greater(t, len(droppedKeys), 700)
	require.Subset(t, changes.keys, keys[900:])
	require.ElementsMatch(t, keys, append(droppedKeys, changes.keys...))
}
