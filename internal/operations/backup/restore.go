package backup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Restore makes the keys under config.Prefix equal to the keys in state, of the cluster with clusterID, with the checks of an import.
// It writes only the keys that differ, so repeating it continues an interrupted run. Summary.ResumedKeyCount counts the others.
func Restore(ctx context.Context, config ImportConfig, state *archive.State, clusterID uint64) (Summary, error) {
	startTime := time.Now()
	config.Surplus = DeleteSurplus
	source := pageSource{
		name: config.Path, clusterID: clusterID, size: ring.SlotCount, isEmptinessMeant: true,
		getID: func() string { return fmt.Sprint("cut ", state.GetCut().Sequence) },
		visitPages: func(ctx context.Context, visit func([]Entry, int64) error) error {
			return visitStatePages(ctx, state, config.Prefix, visit)
		},
		mayBeSaved: func(int64) (bool, time.Duration) { return true, time.Since(startTime) },
		onSaved:    func(int64) error { return nil },
	}
	if err := source.checkSourceCluster(ctx, config, "the archive"); err != nil {
		return Summary{}, err
	}
	// The pages have only the keys under config.Prefix.
	if err := config.checkStateMarkers(ctx, state); err != nil {
		return Summary{}, fmt.Errorf("%s: %w; nothing was changed", source.name, err)
	}
	return importPages(ctx, config, source)
}

// DeletePrefix deletes the keys under config.Prefix, with the checks of an import. It fails if there are none, or if a writer creates one meanwhile.
func DeletePrefix(ctx context.Context, config ImportConfig) (Summary, error) {
	config.Surplus = DeleteSurplus
	return importPages(ctx, config, pageSource{
		name: "delete", clusterID: config.Cluster.ClusterID, isEmptinessMeant: true, keepsAbsentKeys: true,
		visitPages: func(context.Context, func([]Entry, int64) error) error { return nil },
	})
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
		for stored, err := range state.ScanWithTombstones(ctx, archive.Selection{Prefix: prefix}) {
			if err == nil && (pageBytes >= targetPageBytes || len(entries) == maxPageEntries) {
				err, entries, pageBytes = sendPage(entries), nil, 0
			}
			if err != nil {
				return err
			}
			entry := Entry{Key: stored.Key, IsAbsent: true, Lineage: stored.Lineage, isTombstone: true}
			// The writer of an ephemeral key is not restored.
			if !stored.IsEphemeral && !stored.IsTombstone() {
				entry = Entry{Key: stored.Key, Owner: stored.Owner.Name, IsAbsent: stored.IsDeleted, Value: stored.Value, TTL: stored.TTL, Lineage: stored.Lineage}
				entry.applyAdoption(state.ResolveOwner(stored))
			}
			if !entry.isTombstone || !entry.Lineage.FormerOwners.IsEmpty() {
				entries, pageBytes = append(entries, entry), pageBytes+len(entry.Key)+len(entry.Value)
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
