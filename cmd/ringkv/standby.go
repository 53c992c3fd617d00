package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/archive/standby"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// runWithStandby completes config with the connection to the cluster, and calls run. If waits, it outlasts an outage of the cluster and --timeout.
func runWithStandby(ctx context.Context, cluster *clusterFlags, config *standby.Config, waits bool, run func() error) (err error) {
	if config.Addresses, err = cluster.getAddresses(); err != nil {
		return err
	}
	if config.Credentials, err = security.Load(cluster.credentialsPath, config.Logger); err != nil {
		return err
	}
	return cluster.runAdmin(ctx, func(requestContext context.Context, client *admin.Client) (err error) {
		var current *ring.Ring
		if waits {
			current, err = client.WaitForRing(ctx, func(cause error) { config.Logger.Warn("waiting for the standby", "error", cause) })
		} else {
			current, err = client.GetRing(requestContext)
		}
		if err != nil {
			return err
		}
		config.Admin, config.ClusterID = client, current.ClusterID
		return run()
	})
}

func followArchive(ctx context.Context, cluster *clusterFlags, config standby.Config) error {
	err := runWithStandby(ctx, cluster, &config, true, func() error {
		go config.Credentials.WatchExpiry(ctx)
		return standby.Follow(ctx, config)
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func newPromoteCommand() *cobra.Command {
	config := standby.PromotionConfig{Config: standby.Config{Logger: newWarningLogger()}}
	command := &cobra.Command{
		Use:   "promote [URL]",
		Short: "Turn a standby into an ordinary cluster",
		Long: `Apply the rest of the archive to a standby, end its followers, and admit writers. URL is by default the URL
of the last follower. It is refused while the archive advances, and does not stop the primary. The same
command continues an interrupted promotion.`,
		Args: requireArguments(0, 1),
	}
	cluster, flags := newClusterFlags(command, noTimeout, "the command"), command.Flags()
	flags.BoolVar(&config.IsForced, "force", false, "promote although the archive advances; the primary's later writes are not in this cluster")
	flags.BoolVar(&config.SkipsArchive, "skip-archive", false, "promote at the last cut that a follower has applied, for an archive that is unreachable or damaged")
	acceptsUnfinished := flags.Bool("accept-unfinished", false, "promote although the last cut is within an unfinished restore, import or delete of a prefix")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*acceptsUnfinished {
			config.CheckKeys = cluster.requireNoMarker
		}
		if len(arguments) > 0 {
			if trimPadding(&arguments[0]); config.SkipsArchive {
				return errors.New("--skip-archive takes no URL")
			}
			config.URL = arguments[0]
		}
		ctx, cancel := cluster.withTimeout(command.Context())
		defer cancel()
		return runWithStandby(ctx, cluster, &config.Config, false, func() error {
			sequence, err := standby.Promote(ctx, config)
			if err == nil {
				_, err = fmt.Fprintf(stdout, "cluster %d is promoted at cut %d, and accepts writes\n", config.ClusterID, sequence)
			}
			return err
		})
	}
	return command
}

// formatStandby returns the line of status for a standby.
func formatStandby(status *wire.StandbyStatus) string {
	switch url := printable.Quote(status.ArchiveURL); {
	case status.ArchiveURL == "":
		return "standby: refuses writes until ringkv promote"
	case status.AppliedCut == 0:
		return fmt.Sprintf("standby of %s: the first copy is incomplete", url)
	case status.Lag == 0:
		return fmt.Sprintf("standby of %s: at cut %d, lag unknown", url, status.AppliedCut)
	default:
		return fmt.Sprintf("standby of %s: at cut %d, lag %v", url, status.AppliedCut, status.Lag.Round(time.Millisecond))
	}
}
