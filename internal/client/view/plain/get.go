package plain

import (
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/barrier"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Get reads keys from one replica each, and calls done with an item for each key,
// never before it returns. It retains keys until then. cancel fails the read with
// cause, unless it has completed.
func (r *Reader) Get(keys []string, done func([]query.Item, error)) (cancel func(cause error)) {
	return r.startKeyRead(&keyRead{keys: keys}, 0, done)
}

// GetWithTimeout is Get with options. timeout, unless zero, replaces Config.Timeout.
// Before done, it sets each element of ttls, unless that is nil, to its key's remaining time to live, or zero.
func (r *Reader) GetWithTimeout(keys []string, ttls []time.Duration, timeout time.Duration, done func([]query.Item, error)) (cancel func(cause error)) {
	return r.startKeyRead(&keyRead{keys: keys, ttls: ttls}, timeout, done)
}

// GetWithHeaders is GetWithTimeout that sets each element of headers to its key's header, with the remaining time to live.
// Of a tombstone that readers no longer see, the header has only Deleted.
func (r *Reader) GetWithHeaders(keys []string, headers []record.Header, timeout time.Duration, done func([]query.Item, error)) (cancel func(cause error)) {
	return r.startKeyRead(&keyRead{keys: keys, headers: headers}, timeout, done)
}

// Probe is Get of no key in the range of a random slot. No node counts it as a read.
func (r *Reader) Probe(done func([]query.Item, error)) (cancel func(cause error)) {
	probe := r.newOperation(func(err error) { done(nil, err) })
	slot := ring.Slot(r.loop.Random().IntN(ring.SlotCount))
	var send func()
	send = func() {
		probe.startCall(r.routes.FindRoute(slot), wire.Read{}, func(*wire.ReadReply, time.Duration) error { return nil }, send)
	}
	send()
	return probe.end
}

func (r *Reader) startKeyRead(read *keyRead, timeout time.Duration, done func([]query.Item, error)) (cancel func(cause error)) {
	keys, items := read.keys, make([]query.Item, len(read.keys))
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
	if err := query.CheckKeys(keys...); err != nil || len(keys) == 0 {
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
	items []query.Item
	// ttls, if set, receives the remaining time to live of each key.
	ttls []time.Duration
	// headers, if set, receives the header of each key.
	headers []record.Header
}

// distribute reads the keys at indexes, all ranges in parallel.
func (k *keyRead) distribute(indexes []int) {
	var routes []*barrier.Route
	indexesByRoute := map[*barrier.Route][]int{}
	for _, index := range indexes {
		target := k.reader.routes.FindRoute(ring.HashKey(k.keys[index]))
		if indexesByRoute[target] == nil {
			routes = append(routes, target)
		}
		indexesByRoute[target] = append(indexesByRoute[target], index)
	}
	for _, target := range routes {
		k.readPage(target, indexesByRoute[target])
	}
}

func (k *keyRead) readPage(target *barrier.Route, indexes []int) {
	keyCount, isAtomic := k.planRequest(indexes)
	request := wire.Read{Keys: make([]string, keyCount), IsAtomic: isAtomic, IgnoresTTL: k.ttls == nil && k.headers == nil, MaxBytes: maxPageBytes}
	request.NeedsHiddenTombstones = k.headers != nil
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
			} else if k.headers != nil {
				k.headers[indexes[position]] = saved.Header
			}
		}
		for _, position := range reply.HiddenTombstoneIndexes {
			if k.headers == nil || int(position) >= len(reply.Records) {
				return fmt.Errorf("got a tombstone at index %d of %d records, which the request has not asked for", position, len(reply.Records))
			}
			k.headers[indexes[position]].Deleted = true
		}
		if remaining := indexes[len(reply.Records):]; len(remaining) > 0 {
			k.readPage(target, remaining)
		}
		return k.finishPage(indexes, reply.Records)
	}, func() { k.distribute(indexes) })
}
