package contents

import (
	"math"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/commit"
	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// removedBytesDivisor gives the part of Config.MaxBytes that the changes of keys which have entered and left the view between two passes may take.
const removedBytesDivisor = 4

// Config configures Contents.
type Config struct {
	Loop eventloop.Loop
	// StepKeys is the most keys that ListKeys visits.
	StepKeys int
	// MaxBytes is the view's limit, or zero.
	MaxBytes int64
	// Waiters are unblocked by each change of their key or prefix.
	Waiters *waiter.Set
	// Task runs after each growth past the argument of Editor.SetAlertBytes.
	Task *eventloop.Task
	// OnChange, if set, gets each announced change, with its lag as of GetChangeTime.
	OnChange      func(query.Item)
	GetChangeTime func() time.Duration
}

// Editor changes Contents, and keeps their size, observers, waiters and indexes in step. Call every method on the loop.
type Editor struct {
	contents   *Contents
	config     Config
	alertBytes int64
}

// Init returns the Editor of c, whose Reset must precede the first read.
func Init(c *Contents, config Config) *Editor {
	c.loop, c.editor = config.Loop, Editor{contents: c, config: config, alertBytes: math.MaxInt64}
	return &c.editor
}

// GetTable is for searches, and for the table.State of entries. Only the Editor adds, replaces or removes one.
func (e *Editor) GetTable() *table.Table { return &e.contents.table }

// GetPrefixes returns the watched prefixes.
func (e *Editor) GetPrefixes() *prefix.Set { return &e.contents.prefixes }

// GetWatermarks is for reads. Only the Editor changes a watermark.
func (e *Editor) GetWatermarks() *lag.Watermarks { return &e.contents.watermarks }

// GetPublishLock returns the lock under which the entries of a commit must change.
func (e *Editor) GetPublishLock() *commit.PublishLock { return &e.contents.publishLock }

// Reset removes every entry and prefix, and tells no observer.
func (e *Editor) Reset(partitions []lag.Partition) {
	c := e.contents
	c.watermarks.SetPartitions(partitions)
	c.prefixes.Reset(&c.table)
	c.ordered = orderedKeys{}
	c.table.Clear()
	c.totalBytes.Store(0)
}

// SetPartitions follows a split or a merge of ranges.
func (e *Editor) SetPartitions(partitions []lag.Partition) {
	e.contents.watermarks.SetPartitions(partitions)
	e.ReportWatermarks()
}

// SetWatermark must follow the changes that watermark covers.
func (e *Editor) SetWatermark(partitionIndex int, watermark time.Duration) {
	e.contents.watermarks.SetByIndex(partitionIndex, watermark)
	e.ReportWatermarks()
}

// SetStandbyLag is lag.Watermarks.SetStandby.
func (e *Editor) SetStandbyLag(history *standbylag.History) {
	e.contents.watermarks.SetStandby(history)
	e.ReportWatermarks()
}

// SetAlertBytes sets the size past which Config.Task runs.
func (e *Editor) SetAlertBytes(byteCount int64) { e.alertBytes = byteCount }

// AddBytes follows the growth of the view by byteCount, which may be negative.
func (e *Editor) AddBytes(byteCount int64) {
	if e.contents.totalBytes.Add(byteCount) > e.alertBytes {
		e.config.Task.Defer()
	}
}

// InsertEntry adds an entry whose key the view lacks.
func (e *Editor) InsertEntry(keyTag table.Tag, added *table.Entry, state table.State) table.Lookup {
	c := e.contents
	invariant.Check(!invariant.IsEnabled || c.table.Find(keyTag, added.GetKey()) == nil, "a key is inserted twice")
	e.AddBytes(added.GetBytes())
	c.changes.RecordInsertion(added.GetKey())
	inserted := c.table.Insert(keyTag, added, state)
	if !state.References.IsWatched() {
		c.prefixes.UpdateMembership(&inserted)
	}
	e.reportEntry(added.GetKey())
	return inserted
}

// ReplaceEntry makes replacement the entry of found.
func (e *Editor) ReplaceEntry(found *table.Lookup, replacement *table.Entry) {
	if difference := replacement.GetBytes() - found.Entry.GetBytes(); difference != 0 {
		e.AddBytes(difference)
	}
	found.Replace(replacement)
	e.reportEntry(replacement.GetKey())
}

// RemoveEntry removes the entry of found.
func (e *Editor) RemoveEntry(found *table.Lookup) {
	c := e.contents
	c.prefixes.RemoveMember(found)
	found.Remove()
	c.totalBytes.Add(-found.Entry.GetBytes())
	for _, dropped := range c.changes.RecordRemoval(found.Entry.GetKey(), e.config.MaxBytes/removedBytesDivisor) {
		e.ReportUnwatch(dropped, false)
	}
	e.reportEntry(found.Entry.GetKey())
}

// PublishPrefix makes the missing keys under the prefix of watch read as absent.
func (e *Editor) PublishPrefix(watch *prefix.Watch) {
	e.config.Waiters.Unblock(waiter.Target{Name: watch.Prefix, IsPrefix: true})
	e.contents.prefixes.Publish(watch)
}

// ClosePrefix follows the release of the last reference to watch.
func (e *Editor) ClosePrefix(watch *prefix.Watch) {
	e.config.Waiters.Unblock(waiter.Target{Name: watch.Prefix, IsPrefix: true})
	e.contents.prefixes.CloseWatch(watch)
	e.ReportUnwatch(watch.Prefix, true)
}

// AnnounceChange tells the application that changed has become readable, in the partition at partitionIndex.
func (e *Editor) AnnounceChange(partitionIndex int, changed *table.Entry) {
	c := e.contents
	isListed, onChange := c.changes.IsEnabled(), e.config.OnChange
	if !isListed && onChange == nil {
		return
	}
	// A key that the application retains must not keep an old value in memory.
	key := strings.Clone(changed.GetKey())
	if isListed {
		c.changes.Add(key)
	}
	if watermark := c.watermarks.GetByIndex(partitionIndex); onChange != nil && watermark != lag.NoWatermark {
		onChange(query.Item{
			Key: key, Value: changed.GetValue(), Found: changed.IsFound(), Version: changed.GetVersion(), Owner: changed.GetOwner(),
			Lag: lag.Compute(c.watermarks.GetStandby(), watermark, e.config.GetChangeTime()),
		})
	}
}

func (e *Editor) reportEntry(key string) {
	e.config.Waiters.Unblock(waiter.Target{Name: key})
	if e.contents.ordered.isUsed {
		e.contents.updateOrderedKey(key)
	}
	for _, observer := range e.contents.observers {
		observer.HandleEntry(key)
	}
}

// ReportWatermarks calls Observer.HandleWatermark.
func (e *Editor) ReportWatermarks() {
	for _, observer := range e.contents.observers {
		observer.HandleWatermark()
	}
}

// ReportClose calls Observer.HandleViewClose.
func (e *Editor) ReportClose() {
	for _, observer := range e.contents.observers {
		observer.HandleViewClose()
	}
}

// ReportUnwatch calls the argument of Contents.SetOnUnwatch.
func (e *Editor) ReportUnwatch(name string, isPrefix bool) {
	if callback := e.contents.onUnwatch.Load(); callback != nil {
		(*callback)(name, isPrefix)
	}
}
