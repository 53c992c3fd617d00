//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"slices"
	"sync"
)

// minSweepLength is the length below which addReport does not sweep the list.
const minSweepLength = 64

// failureReports holds the failed writes and flushes of all writers, until the caller has observed or freed their
// futures. A flush repeats a failure unless ringkv_wait has returned it, as in Go unless Future.Wait or Flush has.
var failureReports failureReportList

type failureReportList struct {
	mutex   sync.Mutex
	reports []failureReport
	// sweptLength is the length of reports after the last sweep.
	sweptLength int
}

// failureReport has a reference to result. settle keeps later flushes from repeating the error of result.
type failureReport struct {
	result future
	settle func()
}

// addReport must precede the completion of result.
func (l *failureReportList) addReport(result future, settle func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A program that never flushes thus keeps at most twice the failed futures that it has not freed.
	if len(l.reports) >= max(2*l.sweptLength, minSweepLength) {
		l.sweepReports()
	}
	C.bridge_retain_future(result.native)
	l.reports = append(l.reports, failureReport{result, settle})
}

// settleObserved must precede each flush and close.
func (l *failureReportList) settleObserved() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sweepReports()
}

// sweepReports settles the observed reports, and removes those and the ones that nobody can observe any more.
func (l *failureReportList) sweepReports() {
	l.reports = slices.DeleteFunc(l.reports, func(report failureReport) bool {
		// The caller can observe the future until it frees it, so the reference count is read first.
		isShared, isObserved := C.bridge_is_shared(report.result.native) != 0, C.bridge_is_observed(report.result.native) != 0
		if isObserved {
			report.settle()
		} else if isShared {
			return false
		}
		C.ringkv_free_future(report.result.native)
		return true
	})
	l.sweptLength = len(l.reports)
}
