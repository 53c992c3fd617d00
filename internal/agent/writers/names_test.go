package writers

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictedNameKeepsItsFailure(t *testing.T) {
	names := Names{entries: map[string]*writerName{}}
	for index := range maxClosedNames + maxEvictedNames + 2 {
		entry := names.addReference(fmt.Sprint(index))
		entry.failures.AddWrite(1, errors.New("refused"))
		if names.removeReference(entry); index == maxClosedNames {
			require.NotEmpty(t, names.addReference("0").failures.ListUnsettled())
			require.Empty(t, names.addReference("unused").failures.ListUnsettled())
		}
	}
	require.Len(t, names.closed, maxClosedNames)
	require.Empty(t, names.evicted)
	require.NotEmpty(t, names.addReference("1").failures.ListUnsettled())
}
