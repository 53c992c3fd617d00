package ringkv

import (
	"context"
	"iter"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// laterWrite is the strongest write of a key that the program has submitted since a scan's acquisition of it.
type laterWrite uint8

const (
	laterWriteNone laterWrite = iota
	// laterWritePlain is refused if the key is lost or blocked, and laterWriteAcquiring is not.
	laterWritePlain
	laterWriteAcquiring
)

// scanDelivery follows the keys of one Scan or Adopt from their acquisition until the program has them. Only then
// does a lost or blocked key become writable. One goroutine at a time may use it.
type scanDelivery struct {
	writer *Writer
	// laterWrites has the keys whose values are yet to be delivered. It is nil if the program gets no values. writer.mutex guards it.
	laterWrites map[string]laterWrite
	// confirmations has the confirmation of each lost or blocked key that is yielded, and yet to be delivered.
	confirmations map[string]*writer.Operation
}

// NewScanDelivery is for a caller that collects the keys of a scan, and their values if hasValues, before it passes them
// to the program. It must call ConfirmKey for each key that it passes on, and then Close.
func (a writerAccess) NewScanDelivery(hasValues bool) *scanDelivery {
	w := a.writer
	d := &scanDelivery{writer: w, confirmations: map[string]*writer.Operation{}}
	if hasValues {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		d.laterWrites, w.scanDeliveries = map[string]laterWrite{}, append(w.scanDeliveries, d)
	}
	return d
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
		d := writerAccess{w}.NewScanDelivery(true)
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
		d.laterWrites[key] = laterWriteNone
	}
}

// recordWrite follows the submission of operation. It needs writer.mutex.
func (d *scanDelivery) recordWrite(operation *writer.Operation) {
	for member := range operation.ListMembers {
		earlier, isTracked := d.laterWrites[member.Key]
		switch {
		case !isTracked || member.IsProvisional || member.IsInternal:
		case member.Kind.Acquires() || member.Condition == writer.IfAbsent:
			d.laterWrites[member.Key] = laterWriteAcquiring
		default:
			d.laterWrites[member.Key] = max(earlier, laterWritePlain)
		}
	}
}

// setConfirmation follows an acquisition of key. confirmation is nil unless the key is lost or blocked.
func (d *scanDelivery) setConfirmation(key string, confirmation *writer.Operation) {
	if delete(d.confirmations, key); confirmation != nil {
		d.confirmations[key] = confirmation
	}
}

// IsOutdated reports whether a write of the program may have replaced the value of key that the scan has acquired.
func (d *scanDelivery) IsOutdated(key string) bool {
	d.writer.mutex.Lock()
	defer d.writer.mutex.Unlock()
	return d.laterWrites[key] == laterWriteAcquiring || d.laterWrites[key] == laterWritePlain && d.confirmations[key] == nil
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
