package ringkv

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// scanDelivery follows the keys of one Scan or Adopt from their acquisition until the program has them. Only then
// does a lost or blocked key become writable. One goroutine at a time may use it.
type scanDelivery struct {
	writer *Writer
	// laterWrites has the keys whose values are yet to be delivered. Both maps are nil if the program gets no values. writer.mutex guards it.
	laterWrites map[string]laterWrites
	// confirmations has the confirmation of each lost or blocked key that is yielded, and yet to be delivered.
	confirmations map[string]*writer.Operation
}

// NewScanDelivery is for a caller that collects the keys of a scan and their values before it passes them
// to the program. It must call ConfirmKey for each key that it passes on, and then Close.
func (a writerAccess) NewScanDelivery() *scanDelivery {
	w := a.writer
	d := &scanDelivery{writer: w, laterWrites: map[string]laterWrites{}, confirmations: map[string]*writer.Operation{}}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.scanDeliveries = append(w.scanDeliveries, d)
	return d
}

// ScanUnconfirmed is scanDelivery.Scan for a program that gets no values. So a lost or blocked key stays so.
func (a writerAccess) ScanUnconfirmed(ctx context.Context, prefix string, caller *security.Identity) iter.Seq2[Item, error] {
	return (&scanDelivery{writer: a.writer}).Scan(ctx, prefix, caller)
}

// AdoptUnconfirmed is scanDelivery.Adopt for a program as in ScanUnconfirmed.
func (a writerAccess) AdoptUnconfirmed(ctx context.Context, name string, epoch uint64, caller *security.Identity) iter.Seq2[Item, error] {
	return (&scanDelivery{writer: a.writer}).Adopt(ctx, name, epoch, caller)
}

// Scan is Writer.Scan for a caller whose identity, unless nil, restricts it beyond the client's credential.
func (d *scanDelivery) Scan(ctx context.Context, prefix string, caller *security.Identity) iter.Seq2[Item, error] {
	return d.writer.scanKeys(ctx, prefix, caller, d)
}

// Adopt is Writer.Adopt for a caller as in Scan.
func (d *scanDelivery) Adopt(ctx context.Context, name string, epoch uint64, caller *security.Identity) iter.Seq2[Item, error] {
	return d.writer.adoptKeys(ctx, name, epoch, caller, d)
}

// deliverItems returns the sequence that start returns, and confirms each of its keys just before it yields it.
func (w *Writer) deliverItems(start func(*scanDelivery) iter.Seq2[Item, error]) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		d := writerAccess{w}.NewScanDelivery()
		defer d.Close()
		for item, err := range start(d) {
			if err == nil {
				d.ConfirmKey(item.Key)
			}
			if !yield(item, err) {
				return
			}
		}
	}
}

// trackKey precedes an acquisition of key.
func (d *scanDelivery) trackKey(key string) {
	if d.laterWrites != nil {
		d.writer.mutex.Lock()
		defer d.writer.mutex.Unlock()
		d.laterWrites[key] = laterWrites{}
	}
}

// recordWrite follows the submission of future. It needs writer.mutex.
func (d *scanDelivery) recordWrite(future *Future) {
	for member := range future.operation.ListMembers {
		if writes, isTracked := d.laterWrites[member.Key]; isTracked && !member.IsProvisional && !member.IsInternal {
			writes.addWrite(future, member)
			d.laterWrites[member.Key] = writes
		}
	}
}

// recordAcquisition follows the end of acquisition, and reports whether the program has submitted a write of its key since.
// Even a refused write counts, because a failed commit blocks the key for the confirmation of any earlier acquisition.
func (d *scanDelivery) recordAcquisition(acquisition *Future) (hasLaterWrite bool) {
	key := acquisition.operation.Key
	delete(d.confirmations, key)
	if confirmation := acquisition.operation.NewConfirmation(acquisition.result); confirmation != nil && d.confirmations != nil {
		d.confirmations[key] = confirmation
	}
	d.writer.mutex.Lock()
	defer d.writer.mutex.Unlock()
	writes, isTracked := d.laterWrites[key]
	if isTracked && acquisition.result.Err == nil {
		writes.acquiredValue = acquisition.result.GetDeliveredValue()
		d.laterWrites[key] = writes
	}
	return writes.hasWrite
}

// WaitForWrites waits, for up to Config.Timeout, for the outcomes of the writes that the program has submitted for undelivered keys.
func (d *scanDelivery) WaitForWrites() {
	var futures []*Future
	d.writer.mutex.Lock()
	for _, writes := range d.laterWrites {
		futures = append(futures, writes.futures...)
	}
	d.writer.mutex.Unlock()
	client := d.writer.client
	client.loop.AddWaiter()
	defer client.loop.RemoveWaiter()
	timeout := time.After(client.config.Timeout)
	for _, future := range futures {
		select {
		case <-future.Done():
		case <-timeout:
			return
		}
	}
}

// IsOutdated reports whether a complete write of the program may have replaced the value of key that the scan has acquired.
func (d *scanDelivery) IsOutdated(key string) bool {
	d.writer.mutex.Lock()
	defer d.writer.mutex.Unlock()
	writes := d.laterWrites[key]
	return writes.mayReplaceValue(false)
}

// MayBecomeOutdated is IsOutdated, and also counts each incomplete write that can be saved.
func (d *scanDelivery) MayBecomeOutdated(key string) bool {
	d.writer.mutex.Lock()
	defer d.writer.mutex.Unlock()
	writes := d.laterWrites[key]
	return writes.mayReplaceValue(d.confirmations[key] == nil || writes.mayEndRefusal)
}

// ConfirmKey says that the program has got key. If that is lost or blocked, the writes that are submitted later may write it.
func (d *scanDelivery) ConfirmKey(key string) {
	confirmation := d.confirmations[key]
	if d.DropKey(key); confirmation != nil {
		// A failure leaves the key lost, which its next write reports.
		d.writer.submit(*confirmation)
	}
}

// DropKey says that the program will not get key.
func (d *scanDelivery) DropKey(key string) {
	d.writer.mutex.Lock()
	defer d.writer.mutex.Unlock()
	delete(d.laterWrites, key)
	delete(d.confirmations, key)
}

// Close drops the remaining keys.
func (d *scanDelivery) Close() {
	w := d.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.scanDeliveries = slices.DeleteFunc(w.scanDeliveries, func(open *scanDelivery) bool { return open == d })
}
