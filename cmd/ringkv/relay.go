package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	relayserver "github.com/helmsgate/ringkv/internal/relay/server"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

func newRelayCommand() *cobra.Command {
	var config relayserver.Config
	var logging logFlags
	command := &cobra.Command{
		Use:   "relay --listen HOST:PORT",
		Short: "Serve clients on behalf of the nodes",
		Long: `Serve the clients that have Config.Relays or "ringkv agent --relays". A relay fetches each watched
record once for all its clients, and forwards their writes and plain reads. It stores nothing.
SIGTERM and SIGINT send its clients to another relay, and stop it.`,
		Args: requireArguments(0, 0),
	}
	cluster, flags := newConnectionFlags(command), command.Flags()
	cluster.addRackFlag(command)
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:7100", "`HOST:PORT` for clients")
	flags.StringVar(&config.HTTPAddress, "http", "", "`HOST:PORT` for /metrics, /health, /ready and /debug/pprof/")
	flags.StringVar(&config.LocalAddress, "local-address", "", "source `IP` address of the connections to nodes (default: chosen by the system)")
	flags.Var(newByteCountValue(&config.MemoryBytes), "memory-bytes", "memory limit of the relay, at least 256MiB (default: its cgroup's limit, or the machine's memory)")
	addInsecureFlag(flags, &config.IsInsecure)
	logging.register(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		trimPadding(&config.ListenAddress, &config.HTTPAddress, &config.LocalAddress)
		if config.Addresses, err = cluster.getAddresses(); err != nil {
			return err
		}
		if config.Logger, err = logging.newLogger(); err != nil {
			return err
		}
		if config.Credentials, err = security.Load(cluster.credentialsPath, config.Logger); err != nil {
			return err
		}
		config.ClusterID, config.Rack = cluster.clusterID, cluster.getRack()
		return runRelay(command.Context(), config)
	}
	return command
}

func runRelay(ctx context.Context, config relayserver.Config) error {
	if config.MemoryBytes == 0 {
		config.MemoryBytes = findAvailableMemory(config.Logger)
	}
	limitHeap(config.MemoryBytes)
	running, err := relayserver.Start(config)
	if err != nil {
		return err
	}
	go config.Credentials.WatchExpiry(ctx)
	config.Logger.Info("relay started", "listen", config.ListenAddress, "memory_bytes", config.MemoryBytes, "version", formatVersion())
	<-ctx.Done()
	config.Logger.Info("draining")
	running.Drain()
	return running.Close()
}

// showRelays is "ringkv status --relays".
func showRelays(ctx context.Context, cluster *clusterFlags, waitsUntilHealthy, isJSON bool) error {
	addresses, err := cluster.getAddresses()
	if err != nil {
		return err
	}
	credentials, err := security.Load(cluster.credentialsPath, nil)
	if err != nil {
		return err
	}
	ctx, cancel := cluster.withTimeout(ctx)
	defer cancel()
	reports, err := admin.GetRelayReports(ctx, addresses, cluster.clusterID, credentials, waitsUntilHealthy)
	if err != nil {
		return err
	}
	if isJSON {
		hasProblem := slices.ContainsFunc(reports, func(report admin.RelayReport) bool { return report.Problem != "" })
		return printJSON(map[string]any{"healthy": !hasProblem, "relays": reports})
	}
	rows := []string{"RELAY\tRACK\tCLIENTS\tLAG\tUSED\tLIMIT\tSTATE"}
	for _, report := range reports {
		figures := "-\t-\t-\t-\t-"
		if report.HasAnswered {
			figures = fmt.Sprintf("%s\t%d\t%v\t%s\t%s", printable.Quote(cmp.Or(report.Rack, "-")), report.ClientCount, report.Lag.Round(time.Millisecond), formatBytes(report.UsedBytes), formatBytes(report.MaxBytes))
		}
		rows = append(rows, printable.Quote(report.Address)+"\t"+figures+"\t"+printable.Quote(cmp.Or(report.Problem, "healthy")))
	}
	return printTable(rows)
}
