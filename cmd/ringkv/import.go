package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// redisPasswordVariable is the one that redis-cli and valkey-cli read.
const redisPasswordVariable = "REDISCLI_AUTH"

type importFlags struct {
	cluster                               *clusterFlags
	maxResumeAge                          *time.Duration
	isForced, isReleased, skipsOtherTypes bool
	takesIdleKeys, deletesWithheldKeys    bool
	forgetsOwners, acceptsUnfinished      bool
	isExact, isMerge, isDryRun            bool
	releasingName                         string
	sourceClusterID                       uint64
	prefix, sourceURL, writerName         string
}

func newImportCommand() *cobra.Command {
	var options importFlags
	command := &cobra.Command{
		Use:   "import FILE | s3://BUCKET/KEY | --from redis://HOST:PORT --writer NAME|--released",
		Short: "Write the keys of a backup, or of Redis or Valkey, to a cluster of any size",
		Long: `Check the whole source against the cluster, then write its keys under their owners' names.
Existing keys that the source has are overwritten. --exact deletes the others, and --merge
keeps them. The same command resumes an interrupted import of a file. To restore everything,
stop all programs and use --exact. To restore one player while the zones run, use
--released --prefix PREFIX --exact.`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("from") {
				return requireArguments(0, 0)(command, arguments)
			}
			if command.Flags().Changed("writer") || options.skipsOtherTypes {
				return errors.New("--writer and --skip-other-types require --from")
			}
			if command.Flags().Changed("prefix") && options.prefix == "" && options.isExact {
				return errors.New("--prefix is empty: omit it to replace all keys")
			}
			return requireBackupFile(false)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return options.importRedis(command.Context())
			}
			return options.importFile(command.Context(), arguments[0])
		},
	}
	options.cluster, options.maxResumeAge = newClusterFlags(command, defaultPageTimeout, "writing one page of keys"), addResumeFlag(command)
	flags := command.Flags()
	flags.BoolVar(&options.isForced, "force", false,
		"fence live processes that hold an owner's name, take keys from other owners, and restore a retired owner's keys as released")
	flags.BoolVar(&options.isReleased, "released", false,
		"write the keys with no owner; unless --exact replaces all keys, nobody is then fenced, and --force only takes the keys that a live writer owns")
	flags.StringVar(&options.prefix, "prefix", "", "import only the keys that start with `PREFIX`")
	flags.BoolVar(&options.isExact, "exact", false, "delete the keys, under any --prefix, that the backup lacks, instead of refusing the import")
	flags.BoolVar(&options.isMerge, "merge", false, "keep the keys, under any --prefix, that the backup lacks, instead of refusing the import")
	flags.Uint64Var(&options.sourceClusterID, "from-cluster", 0, "with --exact, accept the backup of the other cluster with this `ID`, although it replaces all keys")
	flags.BoolVar(&options.acceptsUnfinished, "accept-unfinished", false, "accept a backup that was taken within an unfinished restore or import")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check the import, list the keys that it would create, update or delete, and change nothing")
	flags.StringVar(&options.sourceURL, "from", "",
		"copy the string keys of the Redis or Valkey server or cluster at `URL`, redis[s]://[USER@]HOST:PORT[/DB] or valkey[s]://..., with the password in $"+redisPasswordVariable)
	flags.StringVar(&options.writerName, "writer", "", "`NAME` of the writer that gets the keys of --from")
	flags.BoolVar(&options.skipsOtherTypes, "skip-other-types", false, "omit the keys of --from that are not strings, instead of refusing the import")
	command.MarkFlagsMutuallyExclusive("exact", "merge", "from")
	command.MarkFlagsMutuallyExclusive("dry-run", "from")
	return command
}

// runImport calls run with the cluster as a destination.
func (f *importFlags) runImport(ctx context.Context, run func(backup.Destination, *ring.Ring) error) error {
	credentials, err := security.Load(f.cluster.credentialsPath, nil)
	if err != nil {
		return err
	}
	return f.cluster.runWithRing(ctx, func(timeoutContext context.Context, adminClient *admin.Client, current *ring.Ring) error {
		if current.Standby.IsFollowing && !f.isDryRun {
			return ringkv.ErrStandby
		}
		if !f.isDryRun && !f.deletesWithheldKeys {
			if err := checkWithheldKeys(timeoutContext, adminClient, current); err != nil {
				return err
			}
		}
		return f.cluster.runClient(ctx, func(client *ringkv.Client) error {
			return run(backup.NewClusterDestination(backup.DestinationConfig{
				Client: client, Admin: adminClient, Identity: credentials.GetIdentity(), IsForced: f.isForced, TakesIdleKeys: f.isReleased || f.isExact || f.takesIdleKeys,
				ForgetsOwners: f.forgetsOwners, Prefix: f.prefix, ReplacesAllKeys: f.isExact && f.prefix == "", ReleasingName: f.releasingName, IsDryRun: f.isDryRun, Timeout: f.cluster.timeout,
			}), current)
		})
	})
}

// getSurplusPolicy refuses by default to roll back some keys and keep later ones, which could keep an item and refund its price.
func (f *importFlags) getSurplusPolicy() backup.SurplusPolicy {
	switch {
	case f.isExact:
		return backup.DeleteSurplus
	case f.isMerge:
		return backup.KeepSurplus
	case f.isReleased && f.prefix != "":
		return backup.RefuseSurplus
	default:
		return backup.RefuseSurplusOfRollback
	}
}

func (f *importFlags) getImportConfig(destination backup.Destination, current *ring.Ring, bar progressBar) backup.ImportConfig {
	config := backup.ImportConfig{
		Cluster: getBackupHeader(current), Destination: destination, Prefix: f.prefix, IsReleased: f.isReleased, AcceptedClusterID: f.sourceClusterID,
		AcceptsUnfinished: f.acceptsUnfinished, PageTimeout: f.cluster.timeout, Logger: newWarningLogger(), OnProgress: bar.update,
	}
	if f.isDryRun {
		config.OnProgress = func(int64, int64) {}
		config.OnChange = func(change backup.Change) { fmt.Fprintln(stdout, change.Kind, printable.Quote(change.Key)) }
	}
	return config
}

func (f *importFlags) importFile(ctx context.Context, path string) error {
	return f.runImport(ctx, func(destination backup.Destination, current *ring.Ring) error {
		bar := newProgressBar("import")
		config := f.getImportConfig(destination, current, bar)
		config.Path, config.Surplus, config.MaxResumeAge = path, f.getSurplusPolicy(), *f.maxResumeAge
		summary, err := backup.Import(ctx, config)
		bar.clear()
		if err == nil && !f.isDryRun {
			printSummary("imported", path, summary)
		}
		return err
	})
}

func (f *importFlags) importRedis(ctx context.Context) error {
	if (f.writerName == "") != f.isReleased {
		return errors.New("--from requires either --writer NAME or --released")
	}
	if len(f.writerName) > ringkv.MaxWriterNameBytes || !utf8.ValidString(f.writerName) {
		return fmt.Errorf("--writer must be 1 to %d bytes of UTF-8", ringkv.MaxWriterNameBytes)
	}
	trimPadding(&f.sourceURL)
	if suffix, isValkey := strings.CutPrefix(f.sourceURL, "valkey"); isValkey && strings.HasPrefix(strings.TrimPrefix(suffix, "s"), "://") {
		f.sourceURL = "redis" + suffix
	}
	source, err := redis.ParseURL(f.sourceURL)
	if _, isSyntaxError := errors.AsType[*url.Error](err); isSyntaxError {
		return errors.New("--from is no URL, expected redis://HOST:PORT") // err would repeat a password.
	} else if err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	source.Password = cmp.Or(source.Password, os.Getenv(redisPasswordVariable))
	logging.Disable()
	return f.runImport(ctx, func(destination backup.Destination, _ *ring.Ring) error {
		summary, err := backup.ImportRedis(ctx, backup.RedisConfig{
			Source: source, Owner: f.writerName, Prefix: f.prefix, SkipsOtherTypes: f.skipsOtherTypes, Destination: destination, PageTimeout: f.cluster.timeout,
			Logger: newWarningLogger(),
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(stdout, "imported %d keys from %s\n", summary.KeyCount, source.Addr)
		for _, keyType := range slices.Sorted(maps.Keys(summary.SkippedCounts)) {
			fmt.Fprintf(stdout, "skipped %d keys of type %s\n", summary.SkippedCounts[keyType], keyType)
		}
		return nil
	})
}
