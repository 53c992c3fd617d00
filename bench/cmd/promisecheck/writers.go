package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	zoneCount      = 3
	zoneKeyCount   = 300
	sharedKeyCount = 24
	coldKeyCount   = 3000
	largeKeyCount  = 6
	agentKeyCount  = 40
)

// workload runs the clients. Each goroutine has a random stream of its own.
type workload struct {
	*cluster
	writers, readers  sync.WaitGroup
	lastValueID       atomic.Uint64
	valueBytes        atomic.Int64
	transientKeyCount int
	allKeys           []string
	clients           []*ringkv.Client
	views             []watchedView
	overloadWriters   []*owner
	// onBeginWrite, if set, is called before each write is sent.
	onBeginWrite func(*write)
	// onBeginCall records a call of a server before it is sent.
	onBeginCall func(call)
}

// owner is an open writer.
type owner struct {
	*workload
	client     *ringkv.Client
	clientName string
	writer     *ringkv.Writer
	session    session
	isFenced   atomic.Bool
}

func (l *workload) createKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%d", prefix, index)
	}
	l.allKeys = append(l.allKeys, keys...)
	return keys
}

func forkRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func (l *workload) connectClient() *ringkv.Client {
	client, err := ringkv.Connect(context.Background(), getNumberedClientConfig(l.getAddresses(), len(l.clients)))
	requireNoError(err)
	l.clients = append(l.clients, client)
	return client
}

// openOwner retries OpenWriter, and returns nil if ctx ends first.
func (l *workload) openOwner(ctx context.Context, client *ringkv.Client, s session, options ...ringkv.WriterOption) *owner {
	for ctx.Err() == nil {
		writer, err := client.OpenWriter(ctx, s.Name, options...)
		if err == nil {
			l.history.update(func() { l.history.openTimes[s] = l.history.getTime() })
			return &owner{workload: l, client: client, clientName: fmt.Sprintf("%p", client), writer: writer, session: s}
		}
		sleepUntilDone(ctx, 50*time.Millisecond)
	}
	return nil
}

func (o *owner) beginWrite(kind writeKind, key string, size int) (*write, []byte) {
	return o.beginWriteFrom(write{Key: key, Kind: kind}, size)
}

func (o *owner) beginWriteFrom(template write, size int) (*write, []byte) {
	w := &template
	w.Client, w.Session = o.clientName, o.session
	var value []byte
	if w.Kind == kindPut || w.Kind == kindRelease {
		w.ValueID = o.lastValueID.Add(1)
		if o.hasEditedValues {
			value = encodeEditedValue(w.Key, w.ValueID)
		} else {
			value = encodeValue(w.ValueID, size)
		}
		o.valueBytes.Add(int64(len(value)))
	}
	w.Start = o.history.getTime()
	if o.onBeginWrite != nil {
		o.onBeginWrite(w)
	}
	return w, value
}

func (o *owner) finishWrite(w *write, version ringkv.Version, err error) {
	w.End, w.Outcome = o.history.getTime(), outcomeSaved
	if err == nil {
		if w.Kind != kindReleaseKeepingValue {
			w.Version = version
		}
	} else {
		w.Error, w.Outcome, w.IsNotOwner = err.Error(), outcomeUnknown, errors.Is(err, ringkv.ErrNotOwner)
		matchCount := 0
		for _, refusal := range []error{
			ringkv.ErrUnavailable, ringkv.ErrNotOwner, ringkv.ErrFenced, ringkv.ErrOverloaded, ringkv.ErrTooLarge, ringkv.ErrInvalid, ringkv.ErrClosed,
			ringkv.ErrNotFound, ringkv.ErrExists,
		} {
			if errors.Is(err, refusal) {
				matchCount++
				w.Outcome = outcomeRefused
			}
		}
		if errors.Is(err, ringkv.ErrOutcomeUnknown) {
			matchCount++
		}
		if matchCount != 1 {
			o.history.addViolation("error-class", w.Key, "%+v matches %d error classes, expected 1", *w, matchCount)
		}
		if errors.Is(err, ringkv.ErrFenced) {
			o.isFenced.Store(true)
		}
	}
	o.history.addWrite(w)
}

func pickTimeout(random *rand.Rand) time.Duration {
	return []time.Duration{getRandomDuration(random, 5*time.Millisecond), 100 * time.Millisecond, 100 * time.Millisecond, time.Second, 2 * time.Second}[random.IntN(5)]
}

// runWrite makes one blocking call, sometimes with a timeout that interrupts it, and reports whether it was saved.
func (o *owner) runWrite(random *rand.Rand, kind writeKind, key string, size int) bool {
	timeout := pickTimeout(random)
	template := write{Key: key, Kind: kind}
	if kind == kindPut {
		template.Condition = []condition{"", "", "", "", ifExists, ifAbsent}[random.IntN(6)]
	}
	w, value := o.beginWriteFrom(template, size)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var item ringkv.Item
	var err error
	switch kind {
	case kindPut:
		item.Version, err = o.writer.Put(ctx, key, value, w.getPutOptions()...)
	case kindDelete:
		item.Version, err = o.writer.Delete(ctx, key)
	case kindRelease:
		item.Version, err = o.writer.Release(ctx, key, value)
	case kindAcquire:
		item, err = o.writer.Acquire(ctx, key)
	case kindForce:
		item, err = o.writer.Acquire(ctx, key, ringkv.Force())
	}
	if w.isAcquire() && err == nil {
		w.ValueID = o.history.getValueID(item)
		o.history.addItem(read{Session: o.session, Start: w.Start, End: o.history.getTime()}, item)
	}
	o.finishWrite(w, item.Version, err)
	if err == nil && random.IntN(4) == 0 {
		start := o.history.getTime()
		if item, err := o.client.Get(ctx, key); err == nil {
			o.history.addItem(read{Client: o.clientName, Start: start, End: o.history.getTime()}, item)
		}
	}
	return err == nil
}

// startWrite makes one asynchronous put or delete.
func (o *owner) startWrite(kind writeKind, key string, size int) *ringkv.Future {
	return o.startWriteFrom(write{Key: key, Kind: kind}, size)
}

func (o *owner) startWriteFrom(template write, size int) *ringkv.Future {
	w, value := o.beginWriteFrom(template, size)
	var future *ringkv.Future
	if w.Kind == kindDelete {
		future = o.writer.DeleteAsync(w.Key)
	} else {
		future = o.writer.PutAsync(w.Key, value, w.getPutOptions()...)
	}
	o.writers.Add(1)
	future.OnDone(func(version ringkv.Version, err error) {
		o.finishWrite(w, version, err)
		o.writers.Done()
	})
	return future
}

// recordScan records the items of a complete scan, and each omitted key of keys as absent.
func (h *history) recordScan(template read, keys []string, items func(func(ringkv.Item, error) bool)) bool {
	template.Start = h.getTime()
	isFound := map[string]bool{}
	previousKey := ""
	for item, err := range items {
		if err != nil {
			return false
		}
		// A writer's scan yields the keys of a range last if that range is over a second late.
		canBeLate := template.Session.Name != "" && h.getTime()-template.Start >= time.Second
		if isFound[item.Key] || item.Key < previousKey && !canBeLate {
			h.addViolation("scan-order", item.Key, "%+v yielded it after %q", template, previousKey)
		}
		previousKey, isFound[item.Key], template.End = item.Key, true, h.getTime()
		h.addItem(template, item)
	}
	template.End = h.getTime()
	for _, key := range keys {
		if !isFound[key] {
			h.addItem(template, ringkv.Item{Key: key, Lag: unknownLag})
		}
	}
	return true
}

// runZone restarts one writer name on alternating clients, while each predecessor goes on writing.
func (l *workload) runZone(ctx context.Context, random *rand.Rand, name string, keys []string, clients [2]*ringkv.Client) {
	for epoch := 0; ; epoch++ {
		o := l.openOwner(ctx, clients[epoch%2], session{name, epoch})
		if o == nil {
			return
		}
		// One restart in three writes without loading its keys first.
		for epoch%3 != 2 && !l.history.recordScan(read{Session: o.session}, keys, o.writer.Scan(ctx, name+"/")) {
			if !sleepUntilDone(ctx, 50*time.Millisecond) {
				return
			}
		}
		const workerCount = 4
		var workers sync.WaitGroup
		for worker := range workerCount {
			workerRandom := forkRandom(random)
			workerKeys := keys[worker*len(keys)/workerCount : (worker+1)*len(keys)/workerCount]
			workers.Go(func() { o.writeZoneKeys(ctx, workerRandom, workerKeys) })
		}
		l.writers.Go(func() {
			workers.Wait()
			// Close repeats the errors of asynchronous writes, which the history already holds.
			_ = o.writer.Close()
		})
		sleepUntilDone(ctx, getRandomDuration(random, 8*time.Second))
	}
}

func (o *owner) writeZoneKeys(ctx context.Context, random *rand.Rand, keys []string) {
	kinds := []writeKind{kindPut, kindPut, kindPut, kindPut, kindDelete, kindDelete, kindAcquire}
	for !o.isFenced.Load() && sleepUntilDone(ctx, getRandomDuration(random, 16*time.Millisecond)) {
		key := o.pickKey(random, keys)
		if random.IntN(3) > 0 {
			o.runWrite(random, o.pickKind(random, kinds...), key, o.pickSize(random))
			continue
		}
		for range 1 + random.IntN(4) {
			if future := o.startWrite(o.pickKind(random, kinds[:len(kinds)-1]...), key, o.pickSize(random)); random.IntN(20) == 0 {
				future.Cancel()
			}
		}
	}
}

// raceForKeys competes with other names for keys.
func (o *owner) raceForKeys(ctx context.Context, random *rand.Rand, keys []string) {
	kinds := []writeKind{kindAcquire, kindAcquire, kindForce, kindPut, kindPut, kindPut, kindRelease, kindDelete}
	for sleepUntilDone(ctx, getRandomDuration(random, 10*time.Millisecond)) {
		key := o.pickKey(random, keys)
		if random.IntN(4) == 0 {
			// The client coalesces these writes, while other names take the key.
			for range 2 + random.IntN(3) {
				o.startWrite(o.pickKind(random, kindPut, kindPut, kindDelete), key, o.pickSize(random))
			}
		}
		for count := 0; count < 4 && o.runWrite(random, o.pickKind(random, kinds...), key, o.pickSize(random)); count++ {
		}
	}
}

// writeColdKeys writes each key rarely, so that a lost write is not overwritten and tombstones are purged.
func (o *owner) writeColdKeys(ctx context.Context, random *rand.Rand, keys []string) {
	for sleepUntilDone(ctx, 10*time.Millisecond) {
		for range o.batchSize {
			o.startWrite(o.pickKind(random, kindPut, kindDelete), keys[random.IntN(len(keys))], o.pickSize(random))
		}
	}
}

func getTransientKey(index int) string { return fmt.Sprintf("transient/%d", index) }

// writeTransientKeys creates keys that are never used again, and deletes each soon after. State kept for deleted keys then shows as growth.
func (o *owner) writeTransientKeys(ctx context.Context, random *rand.Rand, _ []string) {
	const liveKeyCount = 500
	for ; o.transientKeyCount%o.batchSize != 0 || sleepUntilDone(ctx, 5*time.Millisecond); o.transientKeyCount++ {
		o.startWrite(kindPut, getTransientKey(o.transientKeyCount), o.pickSize(random))
		if o.transientKeyCount >= liveKeyCount {
			o.startWrite(kindDelete, getTransientKey(o.transientKeyCount-liveKeyCount), 0)
		}
	}
}

func (o *owner) writeLargeKeys(ctx context.Context, random *rand.Rand, keys []string) {
	for sleepUntilDone(ctx, getRandomDuration(random, o.largeWriteGap)) {
		size := []int{ringkv.MaxValueBytes, random.IntN(ringkv.MaxValueBytes), random.IntN(300 << 10)}[random.IntN(3)]
		o.runWrite(random, []writeKind{kindPut, kindPut, kindPut, kindDelete, kindAcquire}[random.IntN(5)], o.pickKey(random, keys), size)
	}
}

// startWriters loads the cold keys, and starts writers that run until ctx ends.
func (l *workload) startWriters(ctx context.Context, random *rand.Rand) {
	start := func(run func(context.Context, *rand.Rand, []string), keys []string) {
		workerRandom := forkRandom(random)
		l.writers.Go(func() { run(ctx, workerRandom, keys) })
	}
	sharedKeys := l.createKeys("shared/", sharedKeyCount)
	for index := range 3 {
		o := l.openOwner(ctx, l.connectClient(), session{Name: fmt.Sprintf("racer-%d", index)})
		start(o.raceForKeys, sharedKeys[:sharedKeyCount/2])
		start(o.raceForKeys, sharedKeys[sharedKeyCount/2:])
	}
	l.createKeys(applicationName+"/", zoneKeyCount/3)
	clients := [2]*ringkv.Client{l.connectClient(), l.connectClient()}
	for index := range zoneCount {
		name := fmt.Sprintf("zone-%d", index)
		start(func(ctx context.Context, random *rand.Rand, keys []string) {
			l.runZone(ctx, random, name, keys, clients)
		}, l.createKeys(name+"/", zoneKeyCount))
	}
	o := l.openOwner(ctx, l.connectClient(), session{Name: "bulk"})
	start(o.writeLargeKeys, l.createKeys("large/", largeKeyCount))
	coldKeys := append(l.createKeys("cold/", coldKeyCount), l.createKeys("cold/{tag}/", coldKeyCount/10)...)
	for _, key := range coldKeys {
		o.startWrite(kindPut, key, o.pickSize(random))
	}
	requireNoError(o.writer.Flush(ctx))
	start(o.writeColdKeys, coldKeys)
	start(o.writeTransientKeys, nil)
	l.startHotKeys(ctx, random)
	if l.hasOverload {
		l.overloadWriters = l.openOverloadWriters()
	}
}
