package main

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
)

// change is one write of a commit, or a single write.
type change struct {
	*write
	value []byte
}

// driver is one of the product's interfaces: the Go client, the agent or the C library.
// Its errors match the Go client's sentinel errors. One goroutine calls its read methods.
type driver interface {
	// openWriter ignores a lease or an ifEpoch of 0. Only the Go client has a timeout for it.
	openWriter(name string, lease time.Duration, ifEpoch int, timeout time.Duration) (driverWriter, error)
	watchWriters(prefix string) (poll func() ([]ringkv.WriterEvent, error))
	watchPrefix(prefix string) error
	readView(keys []string) ([]ringkv.Item, error)
	fetchItems(keys []string) ([]ringkv.Item, error)
	// takeChanges returns a completed pass over the view's changes.
	takeChanges() ([]ringkv.Item, error)
}

type driverWriter interface {
	getEpoch() int
	// startWrite sends one change as a plain write, and several as a commit.
	// wait returns their versions, which are zero if the interface has none.
	startWrite(changes []change, timeout time.Duration) (wait func() ([]ringkv.Version, error))
	acquireGroup(keys []string, isForced bool) ([]ringkv.Item, error)
	// adoptKeys can return items together with an error. Only the Go client has a timeout for it.
	adoptKeys(target session, timeout time.Duration) ([]ringkv.Item, error)
	loadOwnKeys(prefix string) ([]ringkv.Item, error)
	// waitUntilDone returns the writer's error once it is closed or fenced, or nil if the interface cannot report that.
	waitUntilDone() error
	closeWriter()
}

type goDriver struct {
	client *ringkv.Client
	view   *ringkv.View
}

type goWriter struct{ writer *ringkv.Writer }

func newGoDriver(client *ringkv.Client) *goDriver {
	view, err := client.NewView(ringkv.ViewConfig{})
	requireNoError(err)
	return &goDriver{client, view}
}

func (d *goDriver) openWriter(name string, lease time.Duration, ifEpoch int, timeout time.Duration) (driverWriter, error) {
	var options []ringkv.WriterOption
	if lease != 0 {
		options = append(options, ringkv.WithLease(lease))
	}
	if ifEpoch != 0 {
		options = append(options, ringkv.IfEpoch(uint64(ifEpoch)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	writer, err := d.client.OpenWriter(ctx, name, options...)
	return goWriter{writer}, err
}

func (d *goDriver) watchWriters(prefix string) func() ([]ringkv.WriterEvent, error) {
	watch := d.client.NewWriterWatch(prefix)
	return func() ([]ringkv.WriterEvent, error) {
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		return watch.Poll(ctx)
	}
}

func (d *goDriver) watchPrefix(prefix string) error {
	return d.view.WatchPrefix(context.Background(), prefix)
}

// readView polls for up to 1 ms, and returns the first read that shows a change. That one is the likeliest to be torn.
func (d *goDriver) readView(keys []string) ([]ringkv.Item, error) {
	first, items := d.view.AppendItems(nil, keys...), d.view.AppendItems(nil, keys...)
	hasSameVersion := func(a, b ringkv.Item) bool { return a.Version == b.Version }
	for start := time.Now(); time.Since(start) < time.Millisecond && slices.EqualFunc(first, items, hasSameVersion); {
		items = d.view.AppendItems(items[:0], keys...)
	}
	return items, nil
}

func (d *goDriver) fetchItems(keys []string) ([]ringkv.Item, error) {
	return d.client.GetMany(context.Background(), keys...)
}

func (d *goDriver) takeChanges() ([]ringkv.Item, error) {
	return slices.Collect(d.view.Changes()), nil
}

func (w goWriter) getEpoch() int { return int(w.writer.Epoch()) }

func (w *write) getPutOptions() (options []ringkv.PutOption) {
	if w.TTL != 0 {
		options = append(options, ringkv.TTL(w.TTL))
	}
	if w.IsEphemeral {
		options = append(options, ringkv.Ephemeral())
	}
	switch w.Condition {
	case ifExists:
		options = append(options, ringkv.IfExists())
	case ifAbsent:
		options = append(options, ringkv.IfAbsent())
	}
	return options
}

func (w goWriter) startWrite(changes []change, timeout time.Duration) func() ([]ringkv.Version, error) {
	var batch ringkv.Batch
	var keys []string
	for _, c := range changes {
		keys = append(keys, c.Key)
		switch {
		case c.IsSplit:
			batch.Put(c.Key, c.value, c.getPutOptions()...)
			batch.Release(c.Key, nil)
		case c.Kind == kindPut:
			batch.Put(c.Key, c.value, c.getPutOptions()...)
		case c.isRelease():
			batch.Release(c.Key, c.value, c.getPutOptions()...)
		default:
			batch.Delete(c.Key)
		}
	}
	var future *ringkv.Future
	switch first := changes[0]; {
	case len(changes) == 1 && first.Kind == kindPut:
		future = w.writer.PutAsync(first.Key, first.value, first.getPutOptions()...)
	case len(changes) == 1 && first.isRelease() && !first.IsSplit:
		future = w.writer.ReleaseAsync(first.Key, first.value, first.getPutOptions()...)
	default:
		future = w.writer.CommitAsync(&batch)
	}
	timer := time.AfterFunc(timeout, future.Cancel)
	return func() ([]ringkv.Version, error) {
		defer timer.Stop()
		version, err := future.Wait(context.Background())
		if err != nil || len(keys) == 1 {
			return []ringkv.Version{version}, err
		}
		items, err := future.WaitItems(context.Background(), keys...)
		var versions []ringkv.Version
		for _, item := range items {
			versions = append(versions, item.Version)
		}
		return versions, err
	}
}

func (w goWriter) acquireGroup(keys []string, isForced bool) ([]ringkv.Item, error) {
	var options []ringkv.AcquireOption
	if isForced {
		options = append(options, ringkv.Force())
	}
	return w.writer.AcquireGroup(context.Background(), keys, options...)
}

func collectItems(sequence iter.Seq2[ringkv.Item, error]) (items []ringkv.Item, _ error) {
	for item, err := range sequence {
		if err != nil {
			return items, err
		}
		items = append(items, item)
	}
	return items, nil
}

func (w goWriter) adoptKeys(target session, timeout time.Duration) ([]ringkv.Item, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return collectItems(w.writer.Adopt(ctx, target.Name, uint64(target.Epoch)))
}

func (w goWriter) loadOwnKeys(prefix string) ([]ringkv.Item, error) {
	return collectItems(w.writer.Scan(context.Background(), prefix))
}

func (w goWriter) waitUntilDone() error {
	<-w.writer.Done()
	return cmp.Or(w.writer.Err(), errors.New("the writer is done, and has no error"))
}

// closeWriter drops the errors of asynchronous writes, which the history already holds.
func (w goWriter) closeWriter() { _ = w.writer.Close() }
