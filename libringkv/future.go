//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"errors"
	"runtime/cgo"
	"unsafe"

	"github.com/helmsgate/ringkv"
)

// statuses maps errors to statuses. The first match counts, and the default is RINGKV_INVALID.
var statuses = []struct {
	err    error
	status C.ringkv_status
}{
	{ringkv.ErrOutcomeUnknown, C.RINGKV_OUTCOME_UNKNOWN},
	{ringkv.ErrDenied, C.RINGKV_DENIED},
	{ringkv.ErrClosed, C.RINGKV_CLOSED},
	{ringkv.ErrNotOwner, C.RINGKV_NOT_OWNER},
	{ringkv.ErrNotFound, C.RINGKV_NOT_FOUND},
	{ringkv.ErrExists, C.RINGKV_EXISTS},
	{ringkv.ErrConflict, C.RINGKV_CONFLICT},
	{ringkv.ErrInboxFull, C.RINGKV_INBOX_FULL},
	{ringkv.ErrFenced, C.RINGKV_FENCED},
	{ringkv.ErrOverloaded, C.RINGKV_OVERLOADED},
	{ringkv.ErrViewFull, C.RINGKV_OVERLOADED},
	{ringkv.ErrTooLarge, C.RINGKV_TOO_LARGE},
	{ringkv.ErrUnavailable, C.RINGKV_UNAVAILABLE},
}

// future receives the outcome of a request. native is nil if the caller does not need it.
type future struct{ native *C.ringkv_future }

func (f future) addItem(item ringkv.Item) {
	if f.native != nil {
		C.bridge_add_result(f.native, getHeader(item), getStringData(item.Key), getValueData(item), getStringData(item.Owner))
	}
}

// complete sets the outcome, which has items unless err is set. Call it exactly once.
func (f future) complete(err error, items ...ringkv.Item) {
	if f.native == nil {
		return
	}
	if err == nil {
		for _, item := range items {
			f.addItem(item)
		}
		C.bridge_complete(f.native, C.RINGKV_OK, nil, 0)
		return
	}
	message := err.Error()
	C.bridge_complete(f.native, getStatus(err), getStringData(message), C.size_t(len(message)))
}

// completeOpen succeeds with a new handle for opened.
func (f future) completeOpen(opened target, epoch uint64, table *C.bridge_table) {
	C.bridge_set_opened(f.native, C.uintptr_t(cgo.NewHandle(opened)), C.uint64_t(epoch), table)
	f.complete(nil)
}

func getStatus(err error) C.ringkv_status {
	for _, candidate := range statuses {
		if errors.Is(err, candidate.err) {
			return candidate.status
		}
	}
	return C.RINGKV_INVALID
}

// getHeader returns item without its pointers, which cgo allows only as arguments of their own.
func getHeader(item ringkv.Item) (header C.ringkv_item) {
	header.key.length, header.value.length, header.owner.length = C.size_t(len(item.Key)), C.size_t(len(item.Value)), C.size_t(len(item.Owner))
	header.generation, header.counter = C.uint64_t(item.Version.Generation), C.uint64_t(item.Version.Counter)
	header.lag_nanoseconds = C.int64_t(item.Lag)
	if item.Found {
		header.is_found = 1
	}
	return header
}

func getStringData(text string) *C.char { return (*C.char)(unsafe.Pointer(unsafe.StringData(text))) }

func getValueData(item ringkv.Item) *C.char {
	return (*C.char)(unsafe.Pointer(unsafe.SliceData(item.Value)))
}
