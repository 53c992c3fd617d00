//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
)

var writerStates = map[ringkv.WriterState]C.int{
	ringkv.WriterAlive:       C.RINGKV_WRITER_ALIVE,
	ringkv.WriterClosed:      C.RINGKV_WRITER_CLOSED,
	ringkv.WriterLeaseLapsed: C.RINGKV_WRITER_LEASE_LAPSED,
	ringkv.WriterAdopted:     C.RINGKV_WRITER_ADOPTED,
	ringkv.WriterRecovered:   C.RINGKV_WRITER_RECOVERED,
}

// writerWatch is the target of a ringkv_writer_watch.
type writerWatch struct {
	*ringkv.WriterWatch
	// ctx ends when the watch is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// hasState is set once a poll has returned the present state.
	hasState atomic.Bool
}

func newWriterWatch(watch *ringkv.WriterWatch) *writerWatch {
	ctx, cancel := context.WithCancel(context.Background())
	return &writerWatch{WriterWatch: watch, ctx: ctx, cancel: cancel}
}

func (w *writerWatch) startOperation(operation C.bridge_operation, next request) {
	if operation == C.BRIDGE_POLL_WRITERS {
		go func() { next.future.complete(w.addEvents(next.future)) }()
		return
	}
	w.cancel()
	next.future.complete(nil)
}

// addEvents adds the present state to result, or waits for changes and adds those.
func (w *writerWatch) addEvents(result future) error {
	for {
		events, err := w.Poll(w.ctx)
		if w.ctx.Err() != nil {
			return fmt.Errorf("the watch of writers is %w", ringkv.ErrClosed)
		} else if err != nil {
			return err
		}
		for _, event := range events {
			var isAlive C.int
			if event.IsAlive {
				isAlive = 1
			}
			C.bridge_add_writer_event(result.native, getStringData(event.Name), C.size_t(len(event.Name)), C.uint64_t(event.Epoch), isAlive, writerStates[event.State])
		}
		if !w.hasState.Swap(true) || len(events) > 0 {
			return nil
		}
	}
}

// classifyAdoptionError keeps RINGKV_UNAVAILABLE for a call that had no effect. An adoption may have been decided.
func classifyAdoptionError(err error) error {
	if errors.Is(err, ringkv.ErrUnavailable) {
		return fmt.Errorf("%w: %w", ringkv.ErrOutcomeUnknown, err)
	}
	return err
}
