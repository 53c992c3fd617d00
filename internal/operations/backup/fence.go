package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/client/view/query"
)

// SkipVersions implements Destination.
func (d *clusterDestination) SkipVersions(ctx context.Context, sourceClusterID uint64) error {
	for name := range d.checkedNames {
		if d.Identity.CanUseWriter(name) {
			return runWithTimeout(ctx, d.Timeout, func(ctx context.Context) (err error) {
				d.minGeneration, err = d.Admin.SkipVersions(ctx, sourceClusterID, name)
				return err
			})
		}
	}
	return nil // There is no key to write.
}

// FenceWriters implements Destination. It opens each name as a tool, so its state returns afterwards.
func (d *clusterDestination) FenceWriters(ctx context.Context) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(d.unfencedNames)), func(name string) bool { return d.retiredNames[name] })
	for chunk := range slices.Chunk(names, maxOpenWriters) {
		if err := d.closeWriters(); err != nil {
			return err
		}
		// A process that was only cut off may have returned since CheckCluster, with the checked epoch.
		unguardedNames := map[string]bool{}
		for index := 0; !d.IsForced && index < len(chunk); index++ {
			unguardedNames[chunk[index]] = true
		}
		if err := d.checkLiveWriters(ctx, unguardedNames); err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(maxConcurrentWrites)
		for _, name := range chunk {
			getWriter := d.addWriter(ctx, name)
			group.Go(func() error {
				_, err := getWriter()
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	if !d.ReplacesAllKeys || !d.canUseReleasingName() {
		return nil
	}
	// No fence stops a delayed write without a name. A listing settles the promise that it needs.
	writer, err := d.addWriter(ctx, d.releasingName)()
	if err != nil {
		return err
	}
	return checkEpoch(ctx, writer)
}

func (d *clusterDestination) canUseReleasingName() bool {
	return d.Identity.CanUseWriter(d.releasingName) && !d.retiredNames[d.releasingName]
}

// SettleWrites implements Destination. After the first barriers, every voter refuses the fenced writers. The
// second ones settle what a voter accepted before that, and carry the results to the others.
func (d *clusterDestination) SettleWrites(ctx context.Context) error {
	for range 2 {
		d.minReadTime = time.Now()
		err := runWithTimeout(ctx, d.Timeout, func(ctx context.Context) error { return d.Admin.RunBarriers(ctx, query.FindPrefixSpan(d.Prefix)) })
		if err != nil {
			return fmt.Errorf("settle the pending writes: %w", err)
		}
	}
	// An adoption changes the owners of keys without a write.
	d.reloadAdoptions()
	return nil
}
