package inbox

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// IsEntryKey reports whether key is that of a message in an outbox, and not of its marker.
func IsEntryKey(key string) bool { return strings.HasPrefix(key, entryPrefix) }

// transferOverheadBytes approximates the memory of a transfer and of its writes, beyond its body.
const transferOverheadBytes = 2 << 10

// Outbox moves the entries that a writer's name owns to their inboxes, each in three steps and with no time limit:
//
//  1. One commit creates the message and an owned marker. It fails if the marker exists.
//  2. The entry is deleted.
//  3. The marker is deleted.
//
// For example, a zone dies after step 1, and the message is acknowledged and deleted. Its adopter finds the entry, is refused step 1, and continues with step 2.
// An earlier owner of the entry can repeat step 1 until the marker's range has its fence, which a listing sends. So step 3 of a listed key waits for the listings.
type Outbox struct {
	config Config
	// transfers is indexed by ID, which an entry shares with its marker.
	transfers map[string]*transfer
	// listingCount is the number of calls of Resume that have yet to list every range. It has been positive since listingStartTime.
	listingCount     int
	listingStartTime time.Duration
	// unfencedTransfers wait with step 3 until listingCount is zero.
	unfencedTransfers []*transfer
	// progressTime is when a listing last ended, or a transfer ended or became unfenced.
	progressTime time.Duration
	idleWaiters  []func()
}

// transfer is the progress of one entry.
type transfer struct {
	outbox *Outbox
	// A key is empty until it is known.
	id, entryKey, markerKey string
	// lateEntryKey is an entry that was listed while the transfer knew only its marker.
	lateEntryKey  string
	startTime     time.Duration
	reservedBytes int64
	failureCount  int
	// isResumed is set unless this writer has committed the entry.
	isResumed bool
}

func newOutbox(config Config) *Outbox {
	return &Outbox{config: config, transfers: map[string]*transfer{}}
}

// GetBacklog returns the number of entries that are being moved, and the longest time for which one has been.
// An unfinished listing counts as one entry.
func (o *Outbox) GetBacklog() (entryCount int, oldestAge time.Duration) {
	now := o.config.Loop.Now()
	if o.listingCount > 0 {
		entryCount, oldestAge = 1, now-o.listingStartTime
	}
	for _, running := range o.transfers {
		oldestAge = max(oldestAge, now-running.startTime)
	}
	return entryCount + len(o.transfers), oldestAge
}

// IsIdle reports whether the outbox has finished all that it knows of.
func (o *Outbox) IsIdle() bool { return len(o.transfers) == 0 && o.listingCount == 0 }

// Drain calls done once, possibly before it returns: with nil when the outbox is idle or the writer has stopped, and with an
// ErrUnavailable when no transfer or listing has ended for stallTimeout. cancel passes done its cause, unless done has been called.
func (o *Outbox) Drain(stallTimeout time.Duration, done func(error)) (cancel func(cause error)) {
	loop, startTime, isDone := o.config.Loop, o.config.Loop.Now(), false
	finish := func(err error) {
		if !isDone {
			isDone = true
			done(err)
		}
	}
	var checkProgress func()
	checkProgress = func() {
		switch remaining := max(startTime, o.progressTime) + stallTimeout - loop.Now(); {
		case isDone || o.IsIdle() || o.config.Writer.IsStopped():
			finish(nil)
		case remaining > 0:
			loop.After(remaining, checkProgress)
		case len(o.transfers) > len(o.unfencedTransfers):
			finish(fmt.Errorf("%w: none of the %d messages in the outbox was delivered within %v", session.ErrUnavailable, len(o.transfers)-len(o.unfencedTransfers), stallTimeout))
		default:
			finish(fmt.Errorf("%w: the outbox was not listed within %v, and may have messages", session.ErrUnavailable, stallTimeout))
		}
	}
	if checkProgress(); !isDone {
		o.idleWaiters = append(o.idleWaiters, func() { finish(nil) })
	}
	return finish
}

// recordProgress follows the end of a transfer or a listing.
func (o *Outbox) recordProgress() {
	if o.progressTime = o.config.Loop.Now(); o.IsIdle() {
		for _, done := range o.idleWaiters {
			done()
		}
		o.idleWaiters = nil
	}
}

// Resume finishes the entries and markers that the name owns. Call it after the writer has opened, and after each adoption that may have applied.
func (o *Outbox) Resume() {
	if o.listingCount++; o.listingCount == 1 {
		o.listingStartTime = o.config.Loop.Now()
	}
	o.listKeys(0)
}

// ResumeKeys finishes the entries and markers of keys, which is sorted. It acquires those without an owner, and skips those of other names.
func (o *Outbox) ResumeKeys(keys []string) {
	for _, key := range keys {
		o.resumeKey(key)
	}
}

func (o *Outbox) listKeys(failureCount int) {
	o.config.Writer.ListOutbox(o.config.ListTimeout, func(keys []string, err error) {
		o.ResumeKeys(keys)
		if err == nil || o.config.Writer.IsStopped() {
			o.endListing()
		} else {
			o.retryLater(failureCount, func() { o.listKeys(failureCount + 1) })
		}
	})
}

func (o *Outbox) endListing() {
	if o.listingCount--; o.listingCount == 0 {
		for _, t := range o.unfencedTransfers {
			t.deleteKey(t.markerKey, t.finish)
		}
		o.unfencedTransfers = nil
	}
	o.recordProgress()
}

func (o *Outbox) retryLater(failureCount int, retry func()) {
	o.config.Loop.After(eventloop.DrawBackoff(o.config.Loop, o.config.MaxRetryDelay/1000, o.config.MaxRetryDelay, failureCount), retry)
}

// resumeKey starts a transfer from the first of its keys. An entry precedes its marker, unless its range is listed later.
func (o *Outbox) resumeKey(key string) {
	t, isNew := o.findOrAddTransfer(getOutboxID(key))
	switch t.isResumed = t.isResumed || isNew; {
	case IsEntryKey(key) && isNew:
		t.entryKey = key
		t.loadEntry()
	case IsEntryKey(key):
		t.lateEntryKey = key
	case strings.HasPrefix(key, markerPrefix):
		if t.markerKey = key; isNew {
			t.loadMarker()
		}
	case isNew:
		t.finish()
	}
}

func (o *Outbox) findOrAddTransfer(id string) (t *transfer, isNew bool) {
	if t = o.transfers[id]; t != nil {
		return t, false
	}
	t = &transfer{outbox: o, id: id, startTime: o.config.Loop.Now()}
	o.transfers[id] = t
	t.reserveBytes(transferOverheadBytes)
	return t, true
}

// addEntries precedes the commit of entries. Otherwise a listing could find one and finish it, and startEntries would send it again.
func (o *Outbox) addEntries(entries []writer.Operation) {
	for index := range entries {
		t, _ := o.findOrAddTransfer(getOutboxID(entries[index].Key))
		t.entryKey = entries[index].Key
	}
}

// startEntries follows the commit of entries, which has ended with err. A writer.Handler may call it.
func (o *Outbox) startEntries(entries []writer.Operation, err error) {
	for index := range entries {
		t, value := o.transfers[getOutboxID(entries[index].Key)], entries[index].Value
		o.config.Loop.Defer(func() {
			switch {
			case err == nil:
				t.forwardEntry(value)
			case errors.Is(err, writer.ErrOutcomeUnknown):
				t.loadEntry()
			default:
				t.finish()
			}
		})
	}
}

// reserveBytes counts against the writer's limit, so that it refuses new writes while the outbox is stuck.
func (t *transfer) reserveBytes(byteCount int64) {
	t.reservedBytes += byteCount
	t.outbox.config.Writer.AddPendingBytes(byteCount)
}

func (t *transfer) finish() {
	o := t.outbox
	t.reserveBytes(-t.reservedBytes)
	if delete(o.transfers, t.id); t.entryKey == "" && t.lateEntryKey != "" {
		o.resumeKey(t.lateEntryKey)
	}
	o.recordProgress()
}

// runStep repeats the operation that build returns until handle accepts its result, or the writer stops.
func (t *transfer) runStep(build func() *writer.Operation, handle func(writer.Result) (isAccepted bool)) {
	o, operation := t.outbox, build()
	operation.IsInternal = true
	operation.Handler = writer.HandlerFunc(func(result writer.Result) {
		o.config.Loop.Defer(func() {
			switch {
			case o.config.Writer.IsStopped():
				t.finish()
			case !handle(result):
				if t.failureCount++; t.failureCount == loggedFailureCount {
					o.config.Logger.Warn("an outbox entry cannot be delivered yet", "key", operation.Key, "error", result.Err)
				}
				o.retryLater(t.failureCount, func() { t.runStep(build, handle) })
			}
		})
	})
	o.config.Writer.Submit(operation)
}

// loggedFailureCount is more than a failover causes.
const loggedFailureCount = 10

// loadKey passes done the value of key, or nil. An acquisition, unlike a read, also decides a commit that may still be applied.
// A key of another name ends the transfer.
func (t *transfer) loadKey(key string, done func(value []byte)) {
	t.runStep(func() *writer.Operation { return &writer.Operation{Kind: writer.KindAcquire, Key: key} }, func(result writer.Result) bool {
		var value []byte
		err := result.Err
		if err == nil && result.Acquired.IsLive() {
			value, err = record.DecompressValue(result.Acquired.Header, result.Acquired.Value)
		}
		switch {
		case err == nil:
			done(value)
		case isForeign(err):
			t.finish()
		default:
			return false
		}
		return true
	})
}

func isForeign(err error) bool {
	return errors.Is(err, writer.ErrNotOwner) && !errors.Is(err, session.ErrDenied)
}

// loadMarker finds the entry of a marker, whose value is the entry's tag.
func (t *transfer) loadMarker() {
	t.loadKey(t.markerKey, func(tag []byte) {
		if tag == nil {
			t.deleteKey(t.markerKey, t.finish)
			return
		}
		t.entryKey = formatOutboxKey(entryPrefix, string(tag), t.id)
		t.loadEntry()
	})
}

func (t *transfer) loadEntry() {
	t.loadKey(t.entryKey, func(value []byte) {
		if value == nil {
			t.deleteEntry()
		} else {
			t.forwardEntry(value)
		}
	})
}

func (t *transfer) forwardEntry(value []byte) {
	address, body, err := parseEntry(value)
	if err != nil {
		t.outbox.config.Logger.Error("an outbox entry is malformed, and stays", "key", t.entryKey, "error", err)
		t.finish()
		return
	}
	message := (&Message{kind: kindTransfer, Body: body}).encode()
	t.markerKey = formatOutboxKey(markerPrefix, ring.GetTag(address), t.id)
	t.reserveBytes(int64(len(message)))
	// Another name that has listed the absent marker acquires it before its delete, and may stop in between. The marker belongs with the entry.
	isMarkerForeign := false
	t.runStep(func() *writer.Operation {
		if isMarkerForeign {
			return &writer.Operation{Kind: writer.KindAcquire, Key: t.markerKey, Mode: record.AcquireForce}
		}
		commit := &writer.Operation{}
		// Two small members are within the limits.
		_ = commit.SetMembers([]writer.Operation{
			{Kind: writer.KindPut, Key: t.markerKey, Value: []byte(ring.GetTag(t.entryKey)), Condition: writer.IfAbsent},
			writer.NewOverwrite(GetKey(address, t.id), message, writer.Timer{}, requireAbsent),
		})
		return commit
	}, func(result writer.Result) bool {
		isDelivered := !isMarkerForeign && (result.Err == nil || errors.Is(result.Err, writer.ErrExists))
		if isMarkerForeign = !isMarkerForeign && isForeign(result.Err); isDelivered {
			t.deleteEntry()
		}
		return isDelivered
	})
}

func (t *transfer) deleteEntry() {
	t.deleteKey(t.entryKey, func() {
		switch o := t.outbox; {
		case t.markerKey == "":
			t.finish()
		case t.isResumed && o.listingCount > 0:
			// The message is delivered, and must not keep the writer from the ranges that work.
			t.reserveBytes(-t.reservedBytes)
			o.unfencedTransfers, o.progressTime = append(o.unfencedTransfers, t), o.config.Loop.Now()
		default:
			t.deleteKey(t.markerKey, t.finish)
		}
	})
}

// deleteKey also accepts a key without a value that the name has lost.
func (t *transfer) deleteKey(key string, done func()) {
	t.runStep(func() *writer.Operation { return &writer.Operation{Kind: writer.KindDelete, Key: key} }, func(result writer.Result) bool {
		switch refusal, isRefusal := errors.AsType[*writer.NotOwnerError](result.Err); {
		case result.Err == nil || isRefusal && !refusal.IsLive:
			done()
		case isRefusal && (refusal.Owner == "" || refusal.Owner == t.outbox.config.Writer.GetIdentity().Name):
			// The key was released, or the name has lost it and an adoption has brought it back.
			t.loadKey(key, func([]byte) { t.deleteKey(key, done) })
		case isRefusal:
			t.finish()
		default:
			return false
		}
		return true
	})
}
