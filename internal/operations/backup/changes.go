package backup

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// ChangeKind says what the write of an entry does to its key.
type ChangeKind string

// The kinds of changes. An update changes the value, the owner or the TTL.
const (
	ChangeCreate ChangeKind = "create"
	ChangeUpdate ChangeKind = "update"
	ChangeDelete ChangeKind = "delete"
)

// Change is the effect of one entry on a destination.
type Change struct {
	Kind ChangeKind
	Key  string
}

// ListChanges implements Destination.
func (d *clusterDestination) ListChanges(ctx context.Context, entries []Entry) (changes []Change, err error) {
	var mutex sync.Mutex
	err = d.readEntries(ctx, entries, func(entry Entry, existing ringkv.Item, header record.Header) error {
		kind := ChangeUpdate
		switch {
		case existing.Found && entry.IsAbsent:
			kind = ChangeDelete
		case !existing.Found && !entry.IsAbsent:
			kind = ChangeCreate
		case existing.Owner == entry.Owner && header.Expiry.TTL == entry.TTL && !header.IsEphemeral && bytes.Equal(existing.Value, entry.Value):
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		changes = append(changes, Change{kind, entry.Key})
		return nil
	})
	slices.SortFunc(changes, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	return changes, err
}

// ScanKeys implements Destination.
func (d *clusterDestination) ScanKeys(ctx context.Context, prefix string) iter.Seq2[ringkv.Item, error] {
	return client.GetTarget(d.Client).ScanSavedKeys(ctx, prefix)
}
