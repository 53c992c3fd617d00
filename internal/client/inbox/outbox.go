package inbox

import (
	"errors"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// transferOverheadBytes approximates the memory of a transfer and of its writes, beyond its body.
const transferOverheadBytes = 2 << 10

// Outbox moves the entries that a writer's name owns to their inboxes, each in three steps and with no time limit:
//
//  1. One commit creates the message and an owned marker. It fails if the marker exists.
//  2. The entry is deleted.
//  3. The marker is deleted.
//
// For example, a zone dies after step 1, and the message is acknowledged and deleted. Its adopter finds the entry, is refused step 1, and continues with step 2.
type Outbox struct {
	config Config
	// transfers is indexed by ID, which an entry shares with its marker.
	transfers map[string]*transfer
	// listingCount is the number of calls of Resume that have yet to list every range.
	listingCount int
	idleWaiters  []func()
}

// transfer is the progress of one entry.
type transfer struct {
	outbox *Outbox
	// A key is empty until it is known.
	id, entryKey, markerKey string
	startTime               time.Duration
	reservedBytes           int64
	failureCount            int
}

func newOutbox(config Config) *Outbox {
	return &Outbox{config: config, transfers: map[string]*transfer{}}
}

// GetBacklog returns the number of entries that are being moved, and the longest time for which one has been.
func (o *Outbox) GetBacklog() (entryCount int, oldestAge time.Duration) {
	for _, running := range o.transfers {
		oldestAge = max(oldestAge, o.config.Loop.Now()-running.startTime)
	}
	return len(o.transfers), oldestAge
}

// IsIdle reports whether the outbox has finished all that it knows of.
func (o *Outbox) IsIdle() bool { return len(o.transfers) == 0 && o.listingCount == 0 }

// WaitForTransfers calls done once no entry is being moved, possibly before it returns.
func (o *Outbox) WaitForTransfers(done func()) {
	if len(o.transfers) == 0 {
		done()
	} else {
		o.idleWaiters = append(o.idleWaiters, done)
	}
}

// Resume finishes the entries and markers that the name owns. Call it after the writer has opened, and after each adoption that may have applied.
func (o *Outbox) Resume() {
	o.listingCount++
	o.listKeys(0)
}

func (o *Outbox) listKeys(failureCount int) {
	o.config.Writer.ListOutbox(o.config.ListTimeout, func(keys []string, err error) {
		for _, key := range keys {
			o.resumeKey(key)
		}
		if err == nil || o.config.Writer.IsStopped() {
			o.listingCount--
		} else {
			o.retryLater(failureCount, func() { o.listKeys(failureCount + 1) })
		}
	})
}

func (o *Outbox) retryLater(failureCount int, retry func()) {
	o.config.Loop.After(eventloop.DrawBackoff(o.config.Loop, o.config.MaxRetryDelay/1000, o.config.MaxRetryDelay, failureCount), retry)
}

// resumeKey relies on the order of a listing, in which an entry precedes its marker.
func (o *Outbox) resumeKey(key string) {
	switch t, isNew := o.findOrAddTransfer(getOutboxID(key)); {
	case strings.HasPrefix(key, entryPrefix) && isNew:
		t.entryKey = key
		t.loadEntry()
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
	if delete(o.transfers, t.id); len(o.transfers) == 0 {
		for _, done := range o.idleWaiters {
			done()
		}
		o.idleWaiters = nil
	}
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
	t.runStep(func() *writer.Operation {
		commit := &writer.Operation{}
		// Two small members are within the limits.
		_ = commit.SetMembers([]writer.Operation{
			{Kind: writer.KindPut, Key: t.markerKey, Value: []byte(ring.GetTag(t.entryKey)), Condition: writer.IfAbsent},
			writer.NewOverwrite(GetKey(address, t.id), message, writer.Timer{}, requireAbsent),
		})
		return commit
	}, func(result writer.Result) bool {
		isDelivered := result.Err == nil || errors.Is(result.Err, writer.ErrExists)
		if isDelivered {
			t.deleteEntry()
		}
		return isDelivered
	})
}

func (t *transfer) deleteEntry() {
	t.deleteKey(t.entryKey, func() {
		if t.markerKey == "" {
			t.finish()
		} else {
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
		case isRefusal && refusal.Owner == t.outbox.config.Writer.GetIdentity().Name:
			// The name has lost the key, and an adoption has brought it back.
			t.loadKey(key, func([]byte) { t.deleteKey(key, done) })
		case isRefusal:
			t.finish()
		default:
			return false
		}
		return true
	})
}
