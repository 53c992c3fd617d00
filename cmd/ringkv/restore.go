package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/archive/standby"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

type restoreFlags struct {
	importFlags
	sourceClusterID uint64
}

// pointRestoreFlags are those that --follow excludes.
var pointRestoreFlags = []string{"time", "prefix", "force", "released", "dry-run", "from-cluster"}

func newRestoreCommand() *cobra.Command {
	options := restoreFlags{importFlags: importFlags{takesIdleKeys: true}}
	command := &cobra.Command{
		Use:   "restore URL --time TIME | --follow",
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
	flags.StringVar(&options.prefix, "prefix", "", "restore only the keys that start with `PREFIX`")
	flags.BoolVar(&options.isForced, "force", false, "take keys from live writers and, unless the keys are released, fence the processes that hold their owners' names")
	flags.BoolVar(&options.isReleased, "released", false, "write the keys with no owner, and fence nobody (default true with --prefix)")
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
		if !flags.Changed("time") || flags.Changed("incarnation") {
			return errors.New("expected either --time, or --follow with an optional --incarnation")
		}
		instant, err := parsePointTime("time", *timeText)
		if err != nil {
			return err
		}
		if !flags.Changed("released") {
			options.isReleased = options.prefix != ""
		}
		return options.restoreKeys(command.Context(), arguments[0], instant)
	}
	return command
}

func (f *restoreFlags) restoreKeys(ctx context.Context, url string, instant time.Time) error {
	source, err := archive.Open(ctx, url)
	if err != nil {
		return err
	}
	state, err := source.OpenStateAt(ctx, instant)
	if err != nil {
		return err
	}
	return f.runImport(ctx, func(destination backup.Destination, current *ring.Ring) error {
		if sourceID := source.GetClusterID(); sourceID != current.ClusterID && sourceID != f.sourceClusterID {
			if hasKeys, err := backup.HasKeys(ctx, destination, f.prefix); err != nil {
				return err
			} else if hasKeys {
				return fmt.Errorf("the archive is of cluster %d, not of cluster %d, which has keys under %q: --from-cluster %[1]d overwrites and deletes them",
					sourceID, current.ClusterID, f.prefix)
			}
		}
		fmt.Fprintf(stderr, "restore point: cut %d, of %s\n", state.GetCut().Sequence, formatCutTime(state.GetCut()))
		bar := newProgressBar("restore")
		config := f.getImportConfig(destination, current, bar)
		config.Path = url
		summary, err := backup.Restore(ctx, config, state)
		if bar.clear(); err != nil || f.isDryRun {
			return err
		}
		fmt.Fprintf(stdout, "restored %d keys, deleted %d, and left %d unchanged\n", summary.KeyCount-summary.ResumedKeyCount, summary.DeletedKeyCount, summary.ResumedKeyCount)
		if f.prefix != "" {
			fmt.Fprintln(stderr, "keys outside the prefix are unchanged: messages since that point are not delivered again, and the other side of a trade stays as it is")
		}
		return nil
	})
}
