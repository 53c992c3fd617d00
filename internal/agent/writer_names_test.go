package agent

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client"
)

func TestEvictedNameKeepsItsFailure(t *testing.T) {
	names := writerNames{entries: map[string]*writerName{}}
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

func TestInheritedFailureEndsAfterItsRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures := &client.FailureLog{}
		failures.AddWrite(0, errors.New("refused"))
		flushAndReopen := func(source client.Source) error {
			cursor := failures.NewCursor(source)
			err := cursor.ReportFailures(cursor.GetLastSequence())
			cursor.SettleReports(client.ForeignFailureRetention)
			failures = inheritFailures(source+1, failures.ListUnsettled())
			return err
		}
		require.Error(t, flushAndReopen(0))
		time.Sleep(2 * client.ForeignFailureRetention)
		for source := range client.Source(2) {
			require.Error(t, flushAndReopen(source+1))
			time.Sleep(client.ForeignFailureRetention / 2)
		}
		require.Empty(t, failures.ListUnsettled())
	})
}
