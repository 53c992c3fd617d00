//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"cmp"
	"context"
	"strings"
	"time"
	"unicode"

	"github.com/helmsgate/ringkv"
	internalclient "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// client is the target of a ringkv_client.
type client struct {
	*ringkv.Client
	writes *namelessWrites
}

func splitAddresses(list string) []string {
	return strings.FieldsFunc(list, func(letter rune) bool { return letter == ',' || unicode.IsSpace(letter) })
}

func startConnect(next request) {
	config := ringkv.Config{
		Addresses:          splitAddresses(next.copyString(0)),
		Relays:             splitAddresses(next.copyString(2)),
		Rack:               next.copyString(3),
		CredentialsFile:    next.copyString(1),
		ClusterID:          uint64(next.numbers[0]),
		Timeout:            next.getDuration(1),
		DisableCompression: next.numbers[2] != 0,
	}
	go func() {
		if connected, err := ringkv.Connect(context.Background(), config); err != nil {
			next.future.complete(err)
		} else {
			next.future.completeOpen(client{connected, &namelessWrites{timeout: cmp.Or(config.Timeout, ringkv.DefaultTimeout), lastWrites: map[string]chan struct{}{}}}, 0, nil)
		}
	}()
}

func (c client) startOperation(operation C.bridge_operation, next request) {
	if operation == C.BRIDGE_POLL {
		// The mirrors publish at the end of this batch.
		c.Poll(time.Duration(next.numbers[0]))
		next.future.complete(nil)
		return
	}
	arguments := next.copyStrings()
	switch operation {
	case C.BRIDGE_CREATE, C.BRIDGE_COMPARE_AND_SWAP:
		c.writes.startWrite(arguments[0], next.future, func(ctx context.Context) (func() error, error) {
			return nil, c.writeConditionally(ctx, operation == C.BRIDGE_CREATE, arguments, next)
		})
		return
	case C.BRIDGE_SEND, C.BRIDGE_CALL:
		c.startMessage(operation == C.BRIDGE_CALL, arguments, next)
		return
	}
	go func() {
		switch operation {
		case C.BRIDGE_CLOSE:
			err := c.writes.waitForAll()
			next.future.complete(cmp.Or(c.Close(), err))
		case C.BRIDGE_FETCH:
			items, err := c.GetMany(context.Background(), arguments...)
			next.future.complete(err, items...)
		case C.BRIDGE_FETCH_TTL:
			item, ttl, err := c.GetTTL(context.Background(), arguments[0])
			C.bridge_set_ttl(next.future.native, C.int64_t(ttl))
			next.future.complete(err, item)
		case C.BRIDGE_SCAN:
			c.scanPage(arguments, next)
		case C.BRIDGE_OPEN_VIEW:
			c.openView(int64(next.numbers[0]), next.future)
		case C.BRIDGE_OPEN_WRITER:
			c.openWriter(arguments[0], uint64(next.numbers[0]), next.getDuration(1), next.future)
		case C.BRIDGE_OPEN_WRITER_WATCH:
			next.future.completeOpen(newWriterWatch(c.NewWriterWatch(arguments[0])), 0, nil)
		default:
			invariant.Check(false, "operation %d is not a client's", operation)
		}
	}()
}

// waitForMirrors returns once the tables have what the client's views had at the call.
// A mirror publishes at the end of the loop's batch.
func (c client) waitForMirrors() { internalclient.GetTarget(c.Client).WaitForBatch() }
