package view

import (
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// maxPageBytes is the reply size asked for.
const maxPageBytes = 1 << 20

// operation is the calls that make up one plain read. It completes once.
type operation struct {
	reader    *Reader
	startTime time.Duration
	// timeout is the call.timeout of each call.
	timeout time.Duration
	calls   map[*call]struct{}
	// onEnd runs after the last call, or at the first error.
	onEnd   func(error)
	isEnded bool
	// observedReplies holds those that the ordered view has yet to reach, and cancelWait is set while o waits for that.
	observedReplies []observedReply
	cancelWait      func(cause error)
}

func (r *Reader) newOperation(onEnd func(error)) *operation {
	return &operation{reader: r, startTime: r.loop.Now(), calls: map[*call]struct{}{}, onEnd: onEnd}
}

// startCall sends request. Either callback may start further calls.
func (o *operation) startCall(
	target *route, request wire.Read, onReply func(*wire.ReadReply, time.Duration) error, onRestart func(),
) {
	started := &call{route: target, request: request, timeout: o.timeout, onError: o.end}
	started.onRestart = func() {
		delete(o.calls, started)
		onRestart()
	}
	started.onReply = func(reply *wire.ReadReply, watermark time.Duration) {
		delete(o.calls, started)
		if err := onReply(reply, watermark); err != nil {
			o.end(err)
		} else if o.observeReply(started, reply, watermark); len(o.calls) == 0 {
			o.succeed()
		}
	}
	o.calls[started] = struct{}{}
	o.reader.startCall(started)
}

func (o *operation) end(err error) {
	if o.isEnded {
		return
	}
	o.isEnded = true
	for open := range o.calls {
		open.stop()
	}
	if o.cancelWait != nil {
		o.cancelWait(err)
	}
	o.reader.loop.Defer(func() { o.onEnd(err) })
}

// acceptRecord converts a record that a plain read has returned, and lets the views
// catch up with it. Until setLags, the item's Lag holds watermark.
func (o *operation) acceptRecord(saved *record.Record, watermark time.Duration) (Item, error) {
	o.updateViews(saved)
	return decodeItem(saved, watermark)
}

func (o *operation) updateViews(saved *record.Record) {
	for _, v := range o.reader.views {
		// The record must not reach a view without the rest of a commit.
		if !saved.Version.IsZero() && !v.mayFollowCommit(saved) {
			v.applyOverlay(saved, o.startTime)
		}
	}
}

func decodeItem(saved *record.Record, watermark time.Duration) (Item, error) {
	item := Item{Key: saved.Key, Found: saved.IsLive(), Version: saved.Version, Owner: saved.Owner.Name, Lag: watermark}
	if item.Found {
		value, err := record.DecompressValue(saved.Header, saved.Value)
		if err != nil {
			return Item{}, fmt.Errorf("key %q: %w", saved.Key, err)
		}
		if item.Value = value; value == nil {
			item.Value = []byte{}
		}
	}
	return item, nil
}

// setLags replaces the watermark that each item's Lag holds with the lag as of now.
func (r *Reader) setLags(items []Item) {
	now := r.loop.Now()
	for index := range items {
		items[index].Lag = clock.ComputeAge(convertWatermark(r.standbyLag, items[index].Lag), now)
	}
}

// Get reads keys from one replica each, and calls done with an item for each key,
// never before it returns. It retains keys until then. cancel fails the read with
// cause, unless it has completed.
func (r *Reader) Get(keys []string, done func([]Item, error)) (cancel func(cause error)) {
	return r.startKeyRead(&keyRead{keys: keys}, 0, done)
}

// GetWithTimeout is Get with options. timeout, unless zero, replaces Config.ReadTimeout.
// Before done, it sets each element of ttls, unless that is nil, to its key's remaining time to live, or zero.
func (r *Reader) GetWithTimeout(keys []string, ttls []time.Duration, timeout time.Duration, done func([]Item, error)) (cancel func(cause error)) {
	return r.startKeyRead(&keyRead{keys: keys, ttls: ttls}, timeout, done)
}

// Probe is Get of no key in the range of a random slot. No node counts it as a read.
func (r *Reader) Probe(done func([]Item, error)) (cancel func(cause error)) {
	probe := r.newOperation(func(err error) { done(nil, err) })
	slot := ring.Slot(r.loop.Random().IntN(ring.SlotCount))
	var send func()
	send = func() {
		probe.startCall(r.findRoute(slot), wire.Read{}, func(*wire.ReadReply, time.Duration) error { return nil }, send)
	}
	send()
	return probe.end
}

func (r *Reader) startKeyRead(read *keyRead, timeout time.Duration, done func([]Item, error)) (cancel func(cause error)) {
	keys, items := read.keys, make([]Item, len(read.keys))
	read.items = items
	read.operation = r.newOperation(func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		r.setLags(items)
		done(items, nil)
	})
	read.timeout = timeout
	if err := checkKeys(keys...); err != nil || len(keys) == 0 {
		read.end(err)
		return read.end
	}
	indexes := make([]int, len(keys))
	for index := range indexes {
		indexes[index] = index
	}
	read.sortBySlot(indexes)
	read.distribute(indexes)
	return read.end
}

type keyRead struct {
	*operation
	groupRead
	keys  []string
	items []Item
	// ttls, if set, receives the remaining time to live of each key.
	ttls []time.Duration
}

// distribute reads the keys at indexes, all ranges in parallel.
func (k *keyRead) distribute(indexes []int) {
	var routes []*route
	indexesByRoute := map[*route][]int{}
	for _, index := range indexes {
		target := k.reader.findRoute(ring.HashKey(k.keys[index]))
		if indexesByRoute[target] == nil {
			routes = append(routes, target)
		}
		indexesByRoute[target] = append(indexesByRoute[target], index)
	}
	for _, target := range routes {
		k.readPage(target, indexesByRoute[target])
	}
}

func (k *keyRead) readPage(target *route, indexes []int) {
	keyCount, isAtomic := k.planRequest(indexes)
	request := wire.Read{Keys: make([]string, keyCount), IsAtomic: isAtomic, IgnoresTTL: k.ttls == nil, MaxBytes: maxPageBytes}
	for position := range request.Keys {
		request.Keys[position] = k.keys[indexes[position]]
	}
	k.startCall(target, request, func(reply *wire.ReadReply, watermark time.Duration) (err error) {
		for position := range reply.Records {
			if saved := &reply.Records[position]; saved.Key != request.Keys[position] {
				return fmt.Errorf("asked for key %q and got key %q", request.Keys[position], saved.Key)
			} else if k.items[indexes[position]], err = k.acceptRecord(saved, watermark); err != nil {
				return err
			} else if k.ttls != nil {
				k.ttls[indexes[position]] = saved.Expiry.TTL
			}
		}
		if remaining := indexes[len(reply.Records):]; len(remaining) > 0 {
			k.readPage(target, remaining)
		}
		return k.finishPage(indexes, reply.Records)
	}, func() { k.distribute(indexes) })
}
