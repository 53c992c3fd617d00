//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv"
	internalclient "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// writer is the target of a ringkv_writer.
type writer struct {
	*ringkv.Writer
	client client
	// completions counts the writes so far whose futures are incomplete. Each flush replaces it.
	completions *sync.WaitGroup
	// completeDone completes the future of ringkv_get_done_future. Call it once Err is set.
	completeDone func()
}

// openWriter returns when the writer has ended.
func (c client) openWriter(name string, expectedEpoch uint64, lease time.Duration, result future) {
	var options []ringkv.WriterOption
	if expectedEpoch != 0 {
		options = append(options, ringkv.IfEpoch(expectedEpoch))
	}
	if lease != 0 {
		options = append(options, ringkv.WithLease(lease))
	}
	opened, err := c.OpenWriter(context.Background(), name, options...)
	if err != nil {
		result.complete(err)
		return
	}
	done := future{C.bridge_add_done_future(result.native)}
	completeDone := sync.OnceFunc(func() {
		if errors.Is(opened.Err(), ringkv.ErrRecovered) {
			C.bridge_set_recovered(done.native)
		}
		done.complete(opened.Err())
	})
	result.completeOpen(&writer{Writer: opened, client: c, completions: &sync.WaitGroup{}, completeDone: completeDone}, opened.Epoch(), nil)
	<-opened.Done()
	completeDone()
}

// completeOperation completes result once the client's views, and the writer's error, reflect the operation.
func (w *writer) completeOperation(result future, err error, items ...ringkv.Item) {
	if w.client.waitForMirrors(); w.Err() != nil {
		w.completeDone()
	}
	result.complete(err, items...)
}

func (w *writer) startOperation(operation C.bridge_operation, next request) {
	var key string
	if len(next.arguments) > 0 {
		key = next.copyString(0)
	}
	switch operation {
	case C.BRIDGE_PUT:
		w.forwardOutcome(w.PutAsync(key, next.getBytes(1), next.listPutOptions()...), next.future, ringkv.Item{Key: key})
	case C.BRIDGE_DELETE:
		w.forwardOutcome(w.DeleteAsync(key, next.listPutOptions()...), next.future, ringkv.Item{Key: key})
	case C.BRIDGE_RELEASE:
		var finalValue []byte
		if len(next.arguments) == 2 {
			finalValue = next.getBytes(1)
		}
		w.forwardOutcome(w.ReleaseAsync(key, finalValue, next.listPutOptions()...), next.future, ringkv.Item{Key: key})
	case C.BRIDGE_ACQUIRE:
		w.startAcquire(next.copyStrings(), next.numbers[0] != 0, next.future)
	case C.BRIDGE_COMMIT:
		w.forwardOutcome(w.CommitAsync(w.buildBatch(next)), next.future)
	case C.BRIDGE_REFUSE_COMMIT:
		w.refuseCommit(next.copyStrings())
	case C.BRIDGE_SUBSCRIBE:
		internalclient.GetTarget(w.Writer).StartSubscribe(key, func(err error) { go w.completeOperation(next.future, err) })
	case C.BRIDGE_UNSUBSCRIBE:
		w.Unsubscribe(key)
	case C.BRIDGE_TAKE_MESSAGES:
		w.takeMessages(next.future)
	case C.BRIDGE_LOAD_OWN:
		delivery := internalclient.GetTarget(w.Writer).NewScanDelivery()
		go w.collectItems(delivery, delivery.Scan(context.Background(), key, nil), next.future, func(err error) error { return err })
	case C.BRIDGE_ADOPT:
		delivery := internalclient.GetTarget(w.Writer).NewScanDelivery()
		go w.collectItems(delivery, delivery.Adopt(context.Background(), key, uint64(next.numbers[0]), nil), next.future, classifyAdoptionError)
	case C.BRIDGE_FLUSH:
		// The errors that a flush without a future would cover remain for the next one.
		if next.future.native != nil {
			access := internalclient.GetTarget(w.Writer)
			failureReports.settleObserved()
			cursor := access.NewCursor()
			wait := access.StartFlush(cursor)
			w.completeFlush(next.future, func(ctx context.Context) error {
				err := wait(ctx)
				if err != nil {
					failureReports.addReport(next.future, cursor.SettleReports)
				}
				return err
			})
		}
	case C.BRIDGE_CLOSE_WRITER:
		// The flush reports the writes that were refused because the client had closed the writer.
		access := internalclient.GetTarget(w.Writer)
		failureReports.settleObserved()
		cursor := access.NewCursor()
		w.completeFlush(next.future, func(ctx context.Context) error { return cmp.Or(w.Close(), access.FlushCursor(ctx, cursor)) })
	default:
		invariant.Check(false, "operation %d is not a writer's", operation)
	}
}

func (w *writer) buildBatch(commit request) *ringkv.Batch {
	var batch ringkv.Batch
	for index := 0; index < len(commit.arguments); index += 3 {
		var header C.bridge_write
		copy(unsafe.Slice((*byte)(unsafe.Pointer(&header)), unsafe.Sizeof(header)), commit.getBytes(index+2))
		options := listTimerOptions(convertMilliseconds(header.ttl_milliseconds), header.is_ephemeral != 0)
		switch key, value := commit.copyString(index), commit.getBytes(index+1); header.kind {
		case C.RINGKV_PUT:
			batch.Put(key, value, options...)
		case C.RINGKV_PUT_IF_EXISTS:
			batch.Put(key, value, append(options, ringkv.IfExists())...)
		case C.RINGKV_PUT_IF_ABSENT:
			batch.Put(key, value, append(options, ringkv.IfAbsent())...)
		case C.RINGKV_DELETE:
			batch.Delete(key)
		case C.RINGKV_DELETE_IF_EXISTS:
			batch.Delete(key, ringkv.IfExists())
		case C.RINGKV_RELEASE:
			batch.Release(key, value, options...)
		case C.RINGKV_RELEASE_KEEP_VALUE:
			batch.Release(key, nil, options...)
		case C.RINGKV_ACK:
			batch.Ack(internalclient.GetTarget(w.Writer).ParseToken(key), value)
		case C.RINGKV_SEND:
			batch.Send(key, value)
		}
	}
	return &batch
}

// listPutOptions returns the options in the numbers of a put, a delete or a release.
func (r request) listPutOptions() []ringkv.PutOption {
	options := listTimerOptions(r.getDuration(0), r.numbers[1] != 0)
	switch r.numbers[2] {
	case C.RINGKV_IF_EXISTS:
		return append(options, ringkv.IfExists())
	case C.RINGKV_IF_ABSENT:
		return append(options, ringkv.IfAbsent())
	}
	return options
}

func listTimerOptions(ttl time.Duration, isEphemeral bool) (options []ringkv.PutOption) {
	if ttl != 0 {
		options = append(options, ringkv.TTL(ttl))
	}
	if isEphemeral {
		options = append(options, ringkv.Ephemeral())
	}
	return options
}

// forwardOutcome leaves a failure for Flush to report too, unless the caller observes it in result.
// On success, result gets items with the version of write.
func (w *writer) forwardOutcome(write *ringkv.Future, result future, items ...ringkv.Item) {
	if result.native == nil {
		return
	}
	completions := w.completions
	completions.Add(1)
	write.OnDone(func(version ringkv.Version, err error) {
		for index := range items {
			items[index].Version = version
		}
		if err != nil {
			failureReports.addReport(result, func() { internalclient.GetTarget(w.Writer).UntrackWrite(write) })
		}
		w.completeOperation(result, err, items...)
		completions.Done()
	})
}

func (w *writer) startAcquire(keys []string, isForced bool, result future) {
	var options []ringkv.AcquireOption
	if isForced {
		options = append(options, ringkv.Force())
	}
	acquisition := w.AcquireGroupAsync(keys, options...)
	if result.native == nil {
		return
	}
	// A refused acquisition loses no write, and the caller must look at result to use its keys.
	internalclient.GetTarget(w.Writer).UntrackWrite(acquisition)
	completions := w.completions
	completions.Add(1)
	acquisition.OnDone(func(ringkv.Version, error) {
		items, err := acquisition.WaitItems(context.Background(), keys...)
		w.completeOperation(result, err, items...)
		completions.Done()
	})
}

// completeFlush completes result after the futures of the earlier writes, unless flush gives up on them.
func (w *writer) completeFlush(result future, flush func(context.Context) error) {
	earlier := w.completions
	w.completions = &sync.WaitGroup{}
	w.completions.Go(earlier.Wait)
	go func() {
		err := flush(context.Background())
		if !errors.Is(err, ringkv.ErrOutcomeUnknown) {
			earlier.Wait()
		}
		w.completeOperation(result, err)
	}()
}
