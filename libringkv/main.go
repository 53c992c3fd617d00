//go:build cgo && (linux || windows)

// Command libringkv is the C library, which scripts/build-library.sh builds and installs.
//
// Its native half, in C++, implements ringkv.h: it reads from a table in C memory, and queues
// every other call. This half runs the Go client, executes that queue and fills the table.
package main

/*
#cgo CXXFLAGS: -std=c++17 -O2 -Wall -Wextra -fvisibility=hidden
#cgo linux LDFLAGS: -Wl,--wrap=sigaction -Wl,--wrap=pthread_create
#include "bridge.h"
*/
import "C"

import (
	"os"
	"runtime"
	"runtime/cgo"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv"
)

// maxProcessorCount leaves a large machine's other cores to the host program.
const maxProcessorCount = 4

// The native half refuses what the client would. These fail to compile if the limits differ.
var (
	_ [ringkv.MaxKeyBytes]struct{}   = [C.BRIDGE_MAX_KEY_BYTES]struct{}{}
	_ [ringkv.MaxValueBytes]struct{} = [C.BRIDGE_MAX_VALUE_BYTES]struct{}{}
)

func init() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessorCount))
	}
	go func() {
		for {
			executeRequest(C.bridge_take_request())
		}
	}()
}

// main does not run in a shared library.
func main() {}

// request is a call of ringkv.h. bridge.h lists the arguments and numbers of each operation.
type request struct {
	// arguments is valid only until executeRequest returns.
	arguments []C.ringkv_bytes
	numbers   [3]C.int64_t
	future    future
}

func (r request) getBytes(index int) []byte {
	if r.arguments[index].length == 0 {
		return []byte{}
	}
	return unsafe.Slice((*byte)(unsafe.Pointer(r.arguments[index].data)), r.arguments[index].length)
}

// getDuration converts a number of milliseconds, and saturates instead of overflowing.
func (r request) getDuration(index int) time.Duration {
	return convertMilliseconds(r.numbers[index])
}

func convertMilliseconds(count C.int64_t) time.Duration {
	// The limit exceeds every valid TTL and lease, so the client refuses those that reach it.
	const limit = int64(ringkv.MaxTTL/time.Millisecond) + 1
	return time.Duration(min(max(int64(count), -limit), limit)) * time.Millisecond
}

func (r request) copyString(index int) string { return string(r.getBytes(index)) }

func (r request) copyStrings() []string {
	copied := make([]string, len(r.arguments))
	for index := range copied {
		copied[index] = r.copyString(index)
	}
	return copied
}

// executeRequest starts one operation and never waits for it, which keeps the order of writes.
func executeRequest(native *C.bridge_request) {
	next := request{arguments: unsafe.Slice(native.arguments, native.argument_count), numbers: native.numbers, future: future{native.future}}
	if native.operation == C.BRIDGE_CONNECT {
		startConnect(next)
		return
	}
	handle := cgo.Handle(native.target)
	handle.Value().(target).startOperation(native.operation, next)
	if C.bridge_is_close(native.operation) != 0 {
		handle.Delete()
	}
}

// target is what a handle refers to: a client, a view, a writer or a watch of writers.
type target interface {
	startOperation(operation C.bridge_operation, next request)
}
