//go:build linux && cgo

package main

// #include "bridge.h"
import "C"

import (
	"slices"
	"sync"

	internalclient "github.com/helmsgate/ringkv/internal/client"
)

// flushReports holds the failed flushes of all writers, until the caller has observed or freed their futures.
var flushReports flushReportList

type flushReportList struct {
	mutex   sync.Mutex
	reports []flushReport
}

// flushReport has a reference to result, whose error is a report of cursor.
type flushReport struct {
	result future
	cursor *internalclient.FlushCursor
}

// addReport must precede the completion of result.
func (l *flushReportList) addReport(result future, cursor *internalclient.FlushCursor) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	C.bridge_retain_future(result.native)
	l.reports = append(l.reports, flushReport{result, cursor})
}

// settleObserved precedes each flush and close, which then repeat only the failures that ringkv_wait has not returned.
func (l *flushReportList) settleObserved() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reports = slices.DeleteFunc(l.reports, func(report flushReport) bool {
		// The caller can observe the future until it frees it, so the reference count is read first.
		isShared, isObserved := C.bridge_is_shared(report.result.native) != 0, C.bridge_is_observed(report.result.native) != 0
		if isObserved {
			report.cursor.SettleReports()
		} else if isShared {
			return false
		}
		C.ringkv_free_future(report.result.native)
		return true
	})
}
