package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/archive/worker"
	"github.com/helmsgate/ringkv/internal/operations/monitor"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

func newArchiveRunCommand() *cobra.Command {
	var config worker.Config
	var monitoring monitor.Config
	var logging logFlags
	command := &cobra.Command{
		Use:   "run URL",
		Short: "Write every change of the cluster to an archive, until stopped",
		Long: `Write the difference between two consistent cuts of the cluster to URL, which is s3://BUCKET/PREFIX or a
directory, and compact, thin and expire what it has. A worker keeps no state. Start several with the same
flags: they divide the work, and any one of them can do all of it. No write ever waits for a worker.`,
		Args: requireArguments(1, 1),
	}
	cluster, flags := newConnectionFlags(command), command.Flags()
	flags.DurationVar(&config.Interval, "interval", 500*time.Millisecond, "time between two cuts")
	flags.DurationVar(&config.Retention, "retention", 30*24*time.Hour, "age past which restore points are deleted")
	flags.DurationVar(&config.ThinAfter, "thin-after", 24*time.Hour, "age past which only every 4,096th cut stays a restore point")
	flags.StringVar(&monitoring.Address, "http", "", "`HOST:PORT` for /metrics, /health, /ready and /debug/pprof/")
	addInsecureFlag(flags, &monitoring.IsInsecure)
	logging.register(flags)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		trimPadding(&arguments[0], &monitoring.Address)
		config.URL, cluster.timeout = arguments[0], defaultRequestTimeout
		if config.Client, err = cluster.getClientConfig(); err != nil {
			return err
		}
		if config.Logger, err = logging.newLogger(); err != nil {
			return err
		}
		if config.Credentials, err = security.Load(cluster.credentialsPath, config.Logger); err != nil {
			return err
		}
		monitoring.Credentials, monitoring.Logger = config.Credentials, config.Logger
		return runArchiveWorker(command.Context(), config, monitoring)
	}
	return command
}

func runArchiveWorker(ctx context.Context, config worker.Config, monitoring monitor.Config) (err error) {
	opened, err := worker.Open(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	if monitoring.Address != "" {
		monitoring.CheckHealth, monitoring.CheckReady = opened.CheckHealth, opened.CheckReady
		var server *monitor.Server
		if server, err = monitor.Start(monitoring); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, server.Close()) }()
		server.Registry.MustRegister(opened.NewCollector())
	}
	go config.Credentials.WatchExpiry(ctx)
	config.Logger.Info("worker started", "interval", config.Interval, "retention", config.Retention, "thin_after", config.ThinAfter, "version", formatVersion())
	return opened.Run(ctx)
}
