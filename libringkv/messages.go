//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"

	"github.com/helmsgate/ringkv"
	internalclient "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/inbox"
)

// scanPage runs a BRIDGE_SCAN.
func (c client) scanPage(arguments []string, next request) {
	options := []ringkv.ScanOption{ringkv.After(arguments[1])}
	if next.numbers[0] != 0 {
		options = append(options, ringkv.Limit(int(next.numbers[0])))
	}
	if next.numbers[1] != 0 {
		options = append(options, ringkv.Reverse())
	}
	if next.numbers[2] != 0 {
		options = append(options, ringkv.KeysOnly())
	}
	var failure error
	for item, err := range c.Scan(context.Background(), arguments[0], options...) {
		if failure = err; err == nil {
			next.future.addItem(item)
		}
	}
	next.future.complete(failure)
}

// writeConditionally runs a BRIDGE_CREATE or a BRIDGE_COMPARE_AND_SWAP, and adds its result to the future.
func (c client) writeConditionally(ctx context.Context, isCreate bool, arguments []string, next request) error {
	var options []ringkv.UpdateOption
	if next.numbers[0] == C.RINGKV_KEEP_TTL {
		options = append(options, ringkv.KeepTTL())
	} else if next.numbers[0] != 0 {
		options = append(options, ringkv.TTL(next.getDuration(0)))
	}
	var err error
	saved := ringkv.Item{Key: arguments[0]}
	switch expected := (ringkv.Version{Generation: uint64(next.numbers[1]), Counter: uint64(next.numbers[2])}); {
	case isCreate:
		saved.Version, err = c.Create(ctx, saved.Key, []byte(arguments[1]), options...)
	case len(arguments) == 1:
		saved.Version, err = c.CompareAndDelete(ctx, saved.Key, expected)
	default:
		saved.Version, err = c.CompareAndSwap(ctx, saved.Key, expected, []byte(arguments[1]), options...)
	}
	if exists, isExisting := errors.AsType[*ringkv.ExistsError](err); isExisting {
		next.future.addItem(exists.Item)
	} else if conflict, isConflict := errors.AsType[*ringkv.ConflictError](err); isConflict {
		next.future.addItem(conflict.Item)
	}
	if c.waitForMirrors(); err == nil {
		next.future.addItem(saved)
	}
	return err
}

// startMessage starts a BRIDGE_SEND or a BRIDGE_CALL. A close waits for the message of a call, but not for its reply.
func (c client) startMessage(isCall bool, arguments []string, next request) {
	var options []ringkv.SendOption
	if next.numbers[0] != 0 {
		options = append(options, ringkv.DeduplicateFor(next.getDuration(0)))
	}
	if next.numbers[1] != 0 {
		options = append(options, ringkv.TTL(next.getDuration(1)))
	}
	if next.numbers[2] != 0 {
		options = append(options, ringkv.MaxInboxKeys(int(next.numbers[2])))
	}
	address, body, id := arguments[0], []byte(arguments[1]), arguments[2]
	c.writes.startWrite(inbox.GetKey(address, id), next.future, func(ctx context.Context) (func() error, error) {
		if !isCall {
			return nil, c.Send(ctx, address, id, body, options...)
		}
		waitForReply, err := internalclient.GetTarget(c.Client).StartCall(ctx, c.Client, address, id, body, options)
		if err != nil {
			return nil, err
		}
		return func() error {
			reply, err := waitForReply()
			if err == nil {
				next.future.addItem(ringkv.Item{Key: address, Value: reply, Found: true})
			}
			return err
		}, nil
	})
}

func (w *writer) takeMessages(result future) {
	for _, message := range w.TakeMessages() {
		token := internalclient.GetTarget(w.Writer).GetToken(message)
		fields := message.Address + message.ID + token + string(message.Body)
		C.bridge_add_message(result.native, getStringData(fields), C.size_t(len(message.Address)), C.size_t(len(message.ID)), C.size_t(len(token)), C.size_t(len(message.Body)))
	}
	result.complete(nil)
}

// refuseCommit blocks keys, as the commit with an acknowledgement or a send that the native half has refused would have.
func (w *writer) refuseCommit(keys []string) {
	var batch ringkv.Batch
	for _, key := range keys {
		batch.Delete(key)
	}
	// The zero Message fails the commit.
	batch.Ack(ringkv.Message{}, nil)
	internalclient.GetTarget(w.Writer).UntrackWrite(w.CommitAsync(&batch))
}
