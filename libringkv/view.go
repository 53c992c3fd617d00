//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// view is the target of a ringkv_view.
type view struct {
	*ringkv.View
	client client
	mirror *mirror

	mutex sync.Mutex
	// lastOperations has, for each key or prefix with an incomplete operation, a channel
	// that is closed when the last of them is complete.
	lastOperations map[watchTarget]chan struct{}
}

type watchTarget struct {
	name     string
	isPrefix bool
}

func (c client) openView(maxBytes int64, result future) {
	attached, err := openMirror(c.Client, maxBytes)
	if err != nil {
		result.complete(err)
		return
	}
	result.completeOpen(&view{View: attached.source, client: c, mirror: attached, lastOperations: map[watchTarget]chan struct{}{}}, 0, attached.table)
}

func (v *view) startOperation(operation C.bridge_operation, next request) {
	names, isPrefix := next.copyStrings(), next.numbers[0] != 0
	switch operation {
	case C.BRIDGE_WATCH:
		v.startInOrder(names, isPrefix, next.future, v.watchNames)
	case C.BRIDGE_UNWATCH:
		v.startInOrder(names, isPrefix, next.future, v.unwatchNames)
	case C.BRIDGE_SET_TICK:
		v.SetTick(time.Now().Add(time.Duration(next.numbers[0])), time.Duration(next.numbers[1]))
	case C.BRIDGE_CLOSE_VIEW:
		go func() {
			v.mirror.close()
			next.future.complete(nil)
		}()
	default:
		invariant.Check(false, "operation %d is not a view's", operation)
	}
}

// startInOrder runs operation on a goroutine, after the earlier operations on any of names.
func (v *view) startInOrder(names []string, isPrefix bool, result future, operation func(names []string, isPrefix bool) error) {
	var predecessors []chan struct{}
	done := make(chan struct{})
	v.mutex.Lock()
	for _, name := range names {
		if last := v.lastOperations[watchTarget{name, isPrefix}]; last != nil && last != done {
			predecessors = append(predecessors, last)
		}
		v.lastOperations[watchTarget{name, isPrefix}] = done
	}
	v.mutex.Unlock()
	go func() {
		for _, predecessor := range slices.Compact(predecessors) {
			<-predecessor
		}
		err := operation(names, isPrefix)
		v.client.waitForMirrors()
		result.complete(err)
		close(done)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		for _, name := range names {
			if v.lastOperations[watchTarget{name, isPrefix}] == done {
				delete(v.lastOperations, watchTarget{name, isPrefix})
			}
		}
	}()
}

func (v *view) watchNames(names []string, isPrefix bool) error {
	if !isPrefix {
		return v.Watch(context.Background(), names...)
	}
	if err := v.WatchPrefix(context.Background(), names[0]); err != nil {
		return err
	}
	// A key that the table lacks counts as absent only once the table has the prefix's keys.
	v.client.waitForMirrors()
	v.mirror.countPrefixReference(names[0], 1)
	return nil
}

func (v *view) unwatchNames(names []string, isPrefix bool) error {
	if isPrefix {
		v.mirror.countPrefixReference(names[0], -1)
		v.UnwatchPrefix(names[0])
	} else {
		v.Unwatch(names...)
	}
	return nil
}
