//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"iter"
	"runtime/cgo"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv"
	internalclient "github.com/helmsgate/ringkv/internal/client"
)

// scanDelivery decides which lost or blocked keys of a scan become writable.
type scanDelivery interface {
	WaitForWrites()
	IsOutdated(key string) bool
	MayBecomeOutdated(key string) bool
	ConfirmKey(key string)
	Close()
}

// scanResult is the keys in the future of a scan or an adoption, until the program reads or frees that.
type scanResult struct {
	writer   *writer
	delivery scanDelivery
	keys     []string
}

// collectItems completes result with the items of sequence, also after an error. It omits each key for which
// a write of the program may have been saved meanwhile. A refused write omits nothing.
func (w *writer) collectItems(delivery scanDelivery, sequence iter.Seq2[ringkv.Item, error], result future, classify func(error) error) {
	var (
		items   []ringkv.Item
		failure error
	)
	for item, err := range sequence {
		if failure = err; err == nil && result.native != nil {
			items = append(items, item)
		}
	}
	// A range that is late yields its keys last.
	slices.SortFunc(items, func(a, b ringkv.Item) int { return strings.Compare(a.Key, b.Key) })
	delivery.WaitForWrites()
	collected := &scanResult{writer: w, delivery: delivery}
	for index, item := range items {
		if items[index].Value = nil; !delivery.IsOutdated(item.Key) {
			result.addItem(item)
			collected.keys = append(collected.keys, item.Key)
		}
	}
	if len(collected.keys) > 0 {
		C.bridge_set_scan_result(result.native, C.uintptr_t(cgo.NewHandle(collected)))
	} else {
		delivery.Close()
	}
	w.completeOperation(result, classify(failure))
}

// startOperation closes r. A key that the program has written between the completion and its read has an outdated item,
// which can no longer be omitted. So that key is blocked, or the program would save the item over its own write.
func (r *scanResult) startOperation(_ C.bridge_operation, next request) {
	defer r.delivery.Close()
	if next.numbers[0] == 0 {
		return
	}
	var outdatedKeys []string
	for _, key := range r.keys {
		if r.delivery.MayBecomeOutdated(key) {
			outdatedKeys = append(outdatedKeys, key)
		} else {
			r.delivery.ConfirmKey(key)
		}
	}
	if len(outdatedKeys) > 0 {
		internalclient.GetTarget(r.writer.Writer).RefuseMail(outdatedKeys)
	}
}
