package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

// recordRemoteKey gives key 0 to another process, and stops the clock at now.
func (f *fixture) recordRemoteKey(now time.Duration) {
	f.RecordRemoteWrites(func(keyIndex int) bool { return keyIndex == 0 }, func() time.Duration { return now })
}

// The verdict depends on the clock alone, so a process that is short of CPU time reports no false violation.
func TestRemoteWriteIsVisibleOnlyNearItsScheduledTime(t *testing.T) {
	for number, expected := range map[int]Kind{firstUpdate: UnissuedWrite, deletion: MissingKey} {
		for _, earliness := range []time.Duration{remoteIssueLead + 1, remoteIssueLead, -time.Hour} {
			f := newFixture()
			f.recordRemoteKey(f.Writes[number].At - earliness)
			item := &target.Item{}
			if number != deletion {
				item = f.newItem(number, 1)
			}
			_, isValid := f.ResolveItem(0, item, Observation{})
			counts, _ := f.violations.GetSummary()
			require.Equal(t, earliness <= remoteIssueLead, isValid)
			require.Equal(t, !isValid, counts[expected] == 1)
		}
	}
}

func TestEvidenceOfTwoProcesses(t *testing.T) {
	const clockError = 5 * time.Millisecond
	for name, test := range map[string]struct {
		saveLatency time.Duration
		writeError  error
		// The reader gets write readNumber, with a lag that covers the time until coveredTime.
		readNumber  int
		coveredTime time.Duration
		expected    Kind
	}{
		"fresh read":                     {saveLatency: time.Millisecond, readNumber: firstUpdate, coveredTime: 1900 * time.Millisecond},
		"read misses a saved write":      {saveLatency: time.Millisecond, coveredTime: 1100 * time.Millisecond, expected: UnderstatedLag},
		"read before a slow save":        {saveLatency: 200 * time.Millisecond, coveredTime: 1100 * time.Millisecond},
		"read within the clock error":    {saveLatency: 200 * time.Millisecond, coveredTime: 1204 * time.Millisecond},
		"read after a slow save":         {saveLatency: 200 * time.Millisecond, coveredTime: 1210 * time.Millisecond, expected: UnderstatedLag},
		"read misses a refused write":    {writeError: target.ErrNotApplied, coveredTime: 1900 * time.Millisecond},
		"read returns the refused write": {writeError: target.ErrNotApplied, readNumber: firstUpdate, expected: FailedWriteVisible},
	} {
		t.Run(name, func(t *testing.T) {
			owner, reader, merged := newFixture(), newFixture(), newFixture()
			owner.RecordIssue(firstUpdate, time.Second)
			owner.RecordCompletion(firstUpdate, time.Second+test.saveLatency, test.writeError)
			reader.recordRemoteKey(0)
			reader.subscriber.CheckRemoteRead(0, reader.newItem(test.readNumber, 1), Observation{}, test.coveredTime)
			localCounts, _ := reader.violations.GetSummary()
			require.Empty(t, localCounts)

			merged.CheckEvidence([]Evidence{owner.CollectEvidence(), reader.CollectEvidence()}, clockError)
			counts, _ := merged.violations.GetSummary()
			if test.expected == "" {
				require.Empty(t, counts)
			} else {
				require.Equal(t, map[Kind]int{test.expected: 1}, counts)
			}
		})
	}
}

func TestFinalRemoteWriteMustReachSubscribers(t *testing.T) {
	f := newFixture()
	f.recordRemoteKey(0)
	require.True(t, f.subscriber.IsCaughtUp())
	f.RecordFinalWrite(f.CheckFinalValue(0, f.newItem(firstUpdate, 1), time.Minute))
	f.subscriber.Finish()
	counts, _ := f.violations.GetSummary()
	require.Equal(t, map[Kind]int{UndeliveredWrite: 1}, counts)
}
