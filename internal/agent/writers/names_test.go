package writers

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkOfAnEvictedNameIsUnknown(t *testing.T) {
	names := NewNames()
	var marks []Position
	for index := range maxClosedNames + 1 {
		entry := names.addReference(fmt.Sprint(index))
		marks = append(marks, entry.state.writes.getMark())
		names.removeReference(entry)
	}
	require.Len(t, names.entries, maxClosedNames)
	require.NoError(t, names.addReference("1").state.writes.flushSince(t.Context(), marks[1]))
	require.ErrorIs(t, names.addReference("0").state.writes.flushSince(t.Context(), marks[0]), errUnknownMark)
}
