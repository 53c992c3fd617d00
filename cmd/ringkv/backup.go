package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/operations/recovery"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	standardStream      = "-"
	defaultPageTimeout  = time.Minute
	defaultMaxResumeAge = 15 * time.Minute
)

func addResumeFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("resume-within", defaultMaxResumeAge, "continue a run that was interrupted less than this long ago, and otherwise start over")
}

// requireBackupFile accepts one path. Unless acceptsStream, it refuses "-", which by convention names a standard stream.
func requireBackupFile(acceptsStream bool) cobra.PositionalArgs {
	return cobra.MatchAll(requireArguments(1, 1), func(_ *cobra.Command, arguments []string) error {
		if arguments[0] == "" {
			return errors.New("the argument FILE is empty")
		}
		if arguments[0] == standardStream && !acceptsStream {
			return errors.New("FILE must be a regular file, not standard input, since it is checked whole before the first write")
		}
		return nil
	})
}

func newWarningLogger() *slog.Logger { return slog.New(slog.NewTextHandler(stderr, nil)) }

func getBackupHeader(current *ring.Ring) backup.Header {
	return backup.Header{ClusterID: current.ClusterID, Incarnation: current.Incarnation}
}

func describeKeyCount(summary backup.Summary) string {
	if summary.RoundCount > 1 {
		return fmt.Sprintf("%d keys and changes in %d rounds", summary.KeyCount, summary.RoundCount)
	}
	return fmt.Sprintf("%d keys", summary.KeyCount)
}

func printSummary(verb, path string, summary backup.Summary) {
	fmt.Fprintf(stdout, "%s %s (%s, %s)\n", verb, describeKeyCount(summary), path, formatBytes(summary.FileBytes))
	if summary.DeletedKeyCount > 0 {
		fmt.Fprintf(stdout, "deleted %d keys that are not in the backup\n", summary.DeletedKeyCount)
	}
	if summary.ResumedKeyCount > 0 || summary.HasEarlierCut {
		fmt.Fprintf(stdout, "resumed after %d keys of an interrupted run\n", summary.ResumedKeyCount)
	}
	if summary.HasEarlierCut {
		fmt.Fprintln(stdout, "the backup is of the instant at which that run began")
	}
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE | s3://BUCKET/KEY | -",
		Short: "Back up every key, with its owner, while the cluster runs",
		Long: `Back up every key, with its owner, while the cluster runs. The file is the state of
the cluster at one instant during the export. An interrupted export leaves
FILE` + backup.PartialSuffix + `, and the same command resumes it if the nodes know what has changed since.
An existing FILE is replaced only if it is empty or a backup of the same cluster.
An export to a bucket or to standard output ("-") is not resumed.`,
		Args: requireBackupFile(true),
	}
	cluster := newClusterFlags(command, defaultPageTimeout, "taking the cut, and for reading one page of keys")
	maxResumeAge := addResumeFlag(command)
	ignoresAdoptions := command.Flags().Bool("ignore-adoptions", false,
		"export without a controller leader; a key that its adopter has not yet acquired keeps its old owner")
	nodeAddress := command.Flags().String("node", "", "export only the data directory of the node at `ADDRESS`, which needs no quorum and is no consistent cut")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := arguments[0]
		if path == standardStream && isTerminal(os.Stdout) {
			return errors.New("standard output is a terminal: redirect it, or name a file")
		}
		if command.Flags().Changed("node") {
			if path == standardStream || bucket.IsURL(path) {
				return errors.New("with --node, FILE must be a regular file")
			}
			return exportNode(command.Context(), cluster, *nodeAddress, path)
		}
		return cluster.runWithRing(command.Context(), func(_ context.Context, client *admin.Client, current *ring.Ring) error {
			if current.Standby.IsFollowing {
				newWarningLogger().Warn("the export of a standby is no consistent cut, since a follower applies each cut in parts; import --exact needs a --prefix for it")
			}
			bar, source := newProgressBar("export"), client.NewCutReader(current, *maxResumeAge, cluster.timeout)
			source.IgnoresAdoptions = *ignoresAdoptions
			summary, err := exportCluster(command.Context(), backup.ExportConfig{
				Path:         path,
				Header:       getBackupHeader(current),
				IsHeld:       current.Recovery.IsHeld,
				IsStandby:    current.Standby.IsFollowing,
				Source:       backup.MarkerWarningSource{Source: source, Logger: newWarningLogger()},
				MaxResumeAge: *maxResumeAge,
				Logger:       newWarningLogger(),
				OnProgress:   func(slotCount int64) { bar.update(slotCount, ring.SlotCount) },
			})
			bar.clear()
			if err == nil && path == standardStream {
				fmt.Fprintf(stderr, "exported %s (%s)\n", describeKeyCount(summary), formatBytes(summary.FileBytes))
			} else if err == nil {
				printSummary("exported", path, summary)
			}
			return err
		})
	}
	return command
}

func exportCluster(ctx context.Context, config backup.ExportConfig) (backup.Summary, error) {
	switch {
	case config.Path == standardStream:
		// A reader that ends early must cause an error and not a signal, so that the nodes' snapshots are discarded.
		signal.Ignore(syscall.SIGPIPE)
		return backup.ExportToStream(ctx, config, os.Stdout)
	case bucket.IsURL(config.Path):
		return backup.ExportToBucket(ctx, config)
	default:
		return backup.Export(ctx, config)
	}
}

// exportNode writes what the node at address holds to path.
func exportNode(ctx context.Context, cluster *clusterFlags, address, path string) error {
	trimPadding(&address)
	if err := admin.CheckAddresses([]string{address}); err != nil {
		return fmt.Errorf("--node: %w", err)
	}
	return cluster.runAdmin(ctx, func(requestContext context.Context, client *admin.Client) error {
		disk, err := client.InspectDisk(requestContext, address, 0)
		if err != nil {
			return err
		}
		header := backup.Header{ClusterID: disk.ClusterID, Incarnation: disk.Incarnation}
		if err := backup.CheckReplaceableByNode(path, header, disk.Ring != nil && disk.Ring.Recovery.IsHeld); err != nil {
			return err
		}
		omittedCount := 0
		summary, err := recovery.ExportDisk(ctx, disk, path, header, func(key string) {
			omittedCount++
			fmt.Fprintf(stderr, "omitted key %q: the node cannot read its value\n", key)
		})
		if err != nil {
			return err
		}
		if printSummary("exported", path, summary); omittedCount > 0 {
			return errNegativeAnswer
		}
		return nil
	})
}
