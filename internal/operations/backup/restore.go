package backup

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Restore makes the keys under config.Prefix equal to the keys in state, with the checks of an import. It writes only the keys
// that differ, so repeating it continues an interrupted run. Summary.ResumedKeyCount counts the others.
func Restore(ctx context.Context, config ImportConfig, state *archive.State) (Summary, error) {
	startTime := time.Now()
	config.Surplus = DeleteSurplus
	return importPages(ctx, config, pageSource{
		name: config.Path, size: ring.SlotCount, isEmptinessMeant: true,
		visitPages: func(ctx context.Context, visit func([]Entry, int64) error) error {
			return visitStatePages(ctx, state, config.Prefix, visit)
		},
		mayBeSaved: func(int64) (bool, time.Duration) { return true, time.Since(startTime) },
		onSaved:    func(int64) error { return nil },
	})
}

// DeletePrefix deletes the keys under config.Prefix, with the checks of an import. It fails if there are none, or if a writer creates one meanwhile.
func DeletePrefix(ctx context.Context, config ImportConfig) (Summary, error) {
	config.Surplus = DeleteSurplus
	return importPages(ctx, config, pageSource{
		name: "delete", isEmptinessMeant: true, visitPages: func(context.Context, func([]Entry, int64) error) error { return nil },
	})
}

// HasKeys reports whether destination has a key under prefix that a restore could overwrite or delete.
func HasKeys(ctx context.Context, destination Destination, prefix string) (bool, error) {
	for key, err := range destination.ScanKeys(ctx, prefix) {
		if err != nil || !strings.HasPrefix(key, archive.ReservedPrefix) {
			return err == nil, err
		}
	}
	return false, nil
}

// visitStatePages passes pages of the entries under prefix to visit, each with its last slot. It reads one page ahead.
func visitStatePages(ctx context.Context, state *archive.State, prefix string, visit func([]Entry, int64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan []Entry)
	sendPage := func(entries []Entry) error {
		select {
		case pages <- entries:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	group.Go(func() error {
		defer close(pages)
		var entries []Entry
		pageBytes := 0
		for stored, err := range state.Scan(ctx, archive.Selection{Prefix: prefix}) {
			if err == nil && (pageBytes >= targetPageBytes || len(entries) == maxPageEntries) {
				err, entries, pageBytes = sendPage(entries), nil, 0
			}
			if err != nil {
				return err
			}
			// The writer of an ephemeral key is not restored.
			if !stored.IsEphemeral {
				entries = append(entries, Entry{Key: stored.Key, Owner: state.ResolveOwner(stored), IsAbsent: stored.IsDeleted, Value: stored.Value, TTL: stored.TTL})
				pageBytes += len(stored.Key) + len(stored.Value)
			}
		}
		if len(entries) == 0 {
			return nil
		}
		return sendPage(entries)
	})
	group.Go(func() error {
		for entries := range pages {
			if err := visit(entries, int64(ring.HashKey(entries[len(entries)-1].Key))); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
