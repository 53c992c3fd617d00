package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/archive/standby"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// pointRestoreFlags are those that --follow excludes.
var pointRestoreFlags = []string{"time", "cut", "prefix", "force", "released", "dry-run", "from-cluster", "accept-unfinished"}

func newRestoreCommand() *cobra.Command {
	options := importFlags{isExact: true}
	command := &cobra.Command{
		Use:   "restore URL --time TIME | --cut NUMBER | --follow",
		Short: "Return one player, or every key, to an earlier state from an archive, or feed a standby",
		Long: `Make the keys equal to those at the newest restore point up to TIME: keys that were created
since are deleted. Everything is checked before the first write, and only keys that differ
are written, so the same command continues an interrupted run. With --prefix the keys are
restored without an owner, so that their zone can keep running.

With --follow, apply every cut to a standby until it is promoted. Start two: one waits
while the other runs.`,
		Args: requireArguments(1, 1),
	}
	options.cluster = newClusterFlags(command, defaultPageTimeout, "writing one page of keys")
	flags := command.Flags()
	timeText := flags.String("time", "", "`TIME` in RFC 3339, such as 2030-01-31T14:05:00Z, or "+latestTime)
	cutSequence := flags.Uint64("cut", 0, "restore the cut with this `NUMBER`, in place of --time")
	flags.StringVar(&options.prefix, "prefix", "", "restore only the keys that start with `PREFIX`")
	flags.BoolVar(&options.isForced, "force", false, "take keys from live writers, and fence the owners of the restored keys or, without --prefix, every writer")
	flags.BoolVar(&options.isReleased, "released", false, "write the keys with no owner (default true with --prefix)")
	flags.BoolVar(&options.acceptsUnfinished, "accept-unfinished", false, "accept a restore point within an unfinished restore or import")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check the restore, list the keys that it would create, update or delete, and change nothing")
	flags.Uint64Var(&options.sourceClusterID, "from-cluster", 0, "accept the archive of the other cluster with this `ID`, although there are keys to overwrite")
	follows := flags.Bool("follow", false, "apply the archive and each new cut to a cluster from ringkv init --standby")
	incarnation := flags.Uint64("incarnation", 0, "with --follow, continue past the recovery of the primary that started the incarnation `NUMBER`, which deletes the keys that it has lost")
	var logging logFlags
	logging.register(flags)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if trimPadding(&arguments[0]); *follows {
			if index := slices.IndexFunc(pointRestoreFlags, flags.Changed); index >= 0 {
				return fmt.Errorf("--follow copies every key of every cut, and takes no --%s", pointRestoreFlags[index])
			}
			config := standby.Config{URL: arguments[0], AcceptedIncarnation: *incarnation}
			if config.Logger, err = logging.newLogger(); err != nil {
				return err
			}
			return followArchive(command.Context(), options.cluster, config)
		}
		if flags.Changed("time") == (*cutSequence > 0) || flags.Changed("incarnation") {
			return errors.New("expected either --time, or --follow with an optional --incarnation; a --cut above 0 may replace --time")
		}
		var instant time.Time
		if *cutSequence == 0 {
			if instant, err = parsePointTime("time", *timeText); err != nil {
				return err
			}
		}
		if flags.Changed("prefix") && options.prefix == "" {
			return errors.New("--prefix is empty: omit it to restore all keys")
		}
		if !flags.Changed("released") {
			options.isReleased = options.prefix != ""
		}
		return options.restoreKeys(command.Context(), arguments[0], instant, *cutSequence)
	}
	return command
}

// restoreKeys restores the cut with cutSequence or, if that is zero, the restore point of instant.
func (f *importFlags) restoreKeys(ctx context.Context, url string, instant time.Time, cutSequence uint64) error {
	source, err := archive.Open(ctx, url)
	if err != nil {
		return err
	}
	var state *archive.State
	if cutSequence > 0 {
		state, err = source.OpenState(ctx, cutSequence)
	} else {
		state, err = source.OpenStateAt(ctx, instant)
	}
	if err != nil {
		return err
	}
	return f.runImport(ctx, func(destination backup.Destination, current *ring.Ring) error {
		if cutSequence == 0 && current.ClusterID == source.GetClusterID() {
			if err := f.checkLastCut(ctx, source, instant); errors.Is(err, archive.ErrDamaged) {
				return fmt.Errorf("%w; --cut %d restores its newest point all the same; nothing was changed", err, state.GetCut().Sequence)
			} else if err != nil {
				return err
			}
		}
		fmt.Fprintf(stderr, "restore point: cut %d, of %s\n", state.GetCut().Sequence, formatCutTime(state.GetCut()))
		releaseHold, err := f.holdPoint(ctx, state)
		if err != nil {
			return err
		}
		bar := newProgressBar("restore")
		config := f.getImportConfig(destination, current, bar)
		config.Path = url
		summary, err := backup.Restore(ctx, config, state, source.GetClusterID())
		if bar.clear(); errors.Is(err, backup.ErrIncomplete) {
			return fmt.Errorf("%w; --cut %d selects the same point", err, state.GetCut().Sequence)
		}
		if releaseHold(); err != nil || f.isDryRun {
			return err
		}
		fmt.Fprintf(stdout, "restored %d keys, deleted %d, and left %d unchanged\n", summary.KeyCount-summary.ResumedKeyCount, summary.DeletedKeyCount, summary.ResumedKeyCount)
		if f.prefix != "" {
			fmt.Fprintln(stderr, "keys outside the prefix are unchanged: messages since that point are not delivered again, and the other side of a trade stays as it is")
		}
		return nil
	})
}

// checkLastCut compares source with the last cut that the cluster has recorded.
func (f *importFlags) checkLastCut(ctx context.Context, source *archive.Archive, instant time.Time) error {
	return f.cluster.runClient(ctx, func(client *ringkv.Client) error {
		timeoutContext, cancel := f.cluster.withTimeout(ctx)
		defer cancel()
		item, err := client.Get(timeoutContext, archive.LastCutKey)
		if err != nil {
			return fmt.Errorf("read the last cut that the cluster has published, which --cut does not need: %w", err)
		}
		return source.CheckLastCut(ctx, item.Value, instant)
	})
}

// holdPoint keeps the workers from thinning state. A bucket that is full or read-only must not prevent a restore, so it only causes a warning.
func (f *importFlags) holdPoint(ctx context.Context, state *archive.State) (release func(), err error) {
	if f.isDryRun {
		return func() {}, nil
	}
	releaseHold, err := state.Hold(ctx)
	if errors.Is(err, archive.ErrNoRestorePoint) || ctx.Err() != nil {
		return nil, cmp.Or(err, ctx.Err())
	} else if err != nil {
		newWarningLogger().Warn("cannot hold the restore point, so stop the archive's workers until the restore has ended", "error", err)
		return func() {}, nil
	}
	return func() {
		if err := releaseHold(context.WithoutCancel(ctx)); err != nil {
			newWarningLogger().Warn("cannot release the restore point, whose hold ends by itself", "error", err)
		}
	}, nil
}
