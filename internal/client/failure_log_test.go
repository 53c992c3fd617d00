package client

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func reportAll(cursor *FlushCursor) error {
	defer cursor.SettleReports()
	return cursor.ReportFailures(cursor.GetLastSequence())
}

func TestFailureIsReportedUntilItsCursorSettlesIt(t *testing.T) {
	var log FailureLog
	first, second := log.NewCursor(1), log.NewCursor(2)
	firstError, secondError := errors.New("first"), errors.New("second")
	log.AddWrite(1, firstError)
	position := log.AddWrite(2, nil)
	position.AddFailure(secondError)
	for range 2 {
		require.Equal(t, secondError, second.ReportFailures(second.GetLastSequence()))
	}
	third := log.NewCursor(3)
	second.SettleReports()
	require.NoError(t, reportAll(second))
	require.NoError(t, reportAll(log.NewCursor(4)))
	require.Equal(t, firstError, reportAll(third))
	require.Equal(t, firstError, reportAll(first))
}

func TestFullFailureLogForgetsNoFailure(t *testing.T) {
	var log FailureLog
	early := log.NewCursor(1)
	slow, failure := log.AddWrite(1, nil), errors.New("early")
	log.AddWrite(1, failure)
	earlySequence := early.GetLastSequence()
	for index := range 3 * maxFailures {
		log.AddWrite(2, fmt.Errorf("write %d", index))
	}
	slow.RemoveFailure()
	require.Len(t, log.failures, maxFailures)
	require.Equal(t, failure, early.ReportFailures(earlySequence))
	require.Error(t, reportAll(early))
	require.NoError(t, reportAll(early))
}

func TestMergedFailureIsWithdrawnWithItsLastWrite(t *testing.T) {
	for _, keptIndex := range []int{-1, 0, 1, 99, 100, 101} {
		var log FailureLog
		positions := make([]LogPosition, maxFailures+100)
		var saved []LogPosition
		for index := range positions {
			positions[index] = log.AddWrite(1, errors.New("refused"))
			saved = append(saved, log.AddWrite(1, nil))
		}
		for index := range positions {
			if saved[index].RemoveFailure(); index != keptIndex {
				positions[index].RemoveFailure()
				positions[index].RemoveFailure()
			}
		}
		cursor := log.NewCursor(1)
		require.Equal(t, keptIndex >= 0, cursor.ReportFailures(cursor.GetLastSequence()) != nil, "keptIndex %d", keptIndex)
	}
}
