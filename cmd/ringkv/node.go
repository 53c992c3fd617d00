package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// clusterIDVariable lets a unit or a manifest gain the ID after init, with no change of its arguments.
const clusterIDVariable = "RINGKV_CLUSTER_ID"

func newNodeCommand() *cobra.Command {
	var config server.Config
	var logging logFlags
	var credentialsPath string
	command := &cobra.Command{
		Use:   "node --data-dir DIR --listen HOST:PORT --join HOST:PORT,...",
		Short: "Run a storage node",
		Long: `Run a storage node. A new node joins the cluster of the --join addresses, or
waits for "ringkv init" if they have not formed one. SIGTERM and SIGINT drain the
node and stop it.`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.JoinAddresses = splitList(config.JoinAddresses...)
			trimPadding(&config.ListenAddress, &config.AdvertiseAddress, &config.FormerAddress, &config.HTTPAddress, &config.Rack)
			if config.ReplaceAfter == 0 {
				return errors.New("--replace-after is 0, expected a positive duration")
			}
			if config.Logger, err = logging.newLogger(); err != nil {
				return err
			}
			if config.Credentials, err = security.Load(credentialsPath, config.Logger); err != nil {
				return err
			}
			if value := os.Getenv(clusterIDVariable); value != "" && !command.Flags().Changed("cluster-id") {
				if err := command.Flags().Set("cluster-id", strings.TrimFunc(value, isPadding)); err != nil {
					return fmt.Errorf("$%s: %w", clusterIDVariable, err)
				}
			}
			if err := trackVolume(&config, getStateHome()); err != nil {
				return err
			}
			return runNode(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for the node's data; created if absent")
	flags.StringVar(&config.ListenAddress, "listen", defaultClusterAddress, "`HOST:PORT` for clients and other nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`HOST:PORT` that identifies this node and that others connect to (default --listen)")
	flags.StringArrayVar(&config.JoinAddresses, "join", nil, "`HOST:PORT,...` of nodes of the cluster")
	flags.Uint64Var(&config.ClusterID, "cluster-id", 0, "`ID` of the existing cluster, or $"+clusterIDVariable+"; the node joins no other, and init refuses it even if --data-dir is empty")
	flags.StringVar(&config.Rack, "rack", "", "`NAME` of the failure domain; a range's replicas go to different racks")
	flags.StringVar(&config.HTTPAddress, "http", "", "`HOST:PORT` for the status page, /metrics, /health, /ready and /debug/pprof/")
	flags.DurationVar(&config.ReplaceAfter, "replace-after", 5*time.Minute, "time after which the neighbors of an unreachable node take over its arc")
	flags.DurationVar(&config.TombstoneRetention, "tombstone-retention", record.MinTombstoneRetention,
		"time for which a deleted key refuses its former owners; the default is the minimum")
	flags.Var(newByteCountValue(&config.LogRetentionBytes), "log-retention-bytes", "size of the log from which a lagging replica can catch up (default 256MiB)")
	flags.Var(newByteCountValue(&config.CacheBytes), "cache-bytes", "size of the value cache (default 128MiB)")
	flags.Var(newByteCountValue(&config.MemoryBytes), "memory-bytes", "memory limit of the node, at least 256MiB (default: its cgroup's limit, or the machine's memory)")
	// A node that is upgraded with its flags of 0.4 must still start.
	flags.Duration("batch-interval", 0, "")
	_ = flags.MarkDeprecated("batch-interval", "it has no effect, since a node batches only as much as its load requires") // fails only for an unknown flag
	flags.StringVar(&config.FormerAddress, "moved-from", "",
		"former `HOST:PORT` of a node that has moved together with others, or \"any\"; confirms that no other copy of --data-dir ever starts")
	addCredentialsFlag(flags, &credentialsPath)
	addInsecureFlag(flags, &config.IsInsecure)
	logging.register(flags)
	markRequired(command, "data-dir")
	return command
}

func runNode(ctx context.Context, config server.Config) error {
	raiseProcessorCount()
	if config.MemoryBytes == 0 {
		config.MemoryBytes = findAvailableMemory(config.Logger)
	}
	adviseHugePages(config.MemoryBytes)
	limitHeap(config.MemoryBytes)
	restoreGCPercent := collectEagerly()
	running, err := server.Start(ctx, config)
	restoreGCPercent()
	if errors.Is(err, context.Canceled) {
		config.Logger.Info("stopped before the node had started")
		return nil
	} else if err != nil {
		return err
	}
	go limitHeapGrowth(ctx)
	go config.Credentials.WatchExpiry(ctx)
	config.Logger.Info("node started", "listen", config.ListenAddress, "data_dir", config.DataDirectory,
		"memory_bytes", config.MemoryBytes, "version", formatVersion())
	select {
	case <-ctx.Done():
		config.Logger.Info("draining")
		running.Drain()
	case err = <-running.Failures():
		if errors.Is(err, env.ErrRemoved) {
			config.Logger.Info("the node has left the cluster; its data directory can be deleted")
			err = nil
		}
	}
	return errors.Join(err, running.Close())
}
