package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/operations/monitor"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/ringkvmetrics"
)

func newAgentCommand() *cobra.Command {
	config := agent.Config{MaxBytes: agent.DefaultMaxBytes}
	var logging logFlags
	command := &cobra.Command{
		Use:   "agent --listen HOST:PORT|unix:PATH",
		Short: "Serve a view and writers to local processes over the Redis protocol",
		Args:  requireArguments(0, 0),
	}
	cluster, flags := newClusterFlags(command, defaultRequestTimeout, "waiting for an unavailable cluster, at the start and in reads"), command.Flags()
	cluster.addRelaysFlag(command)
	cluster.addRackFlag(command)
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:6379", "`HOST:PORT` or unix:PATH for Redis clients")
	flags.StringVar(&config.WriterName, "writer", "", "writer `NAME` of every connection")
	flags.StringArrayVar(&config.UnownedPrefixes, "unowned-prefix", nil, "`PREFIX` of keys that have no owner, which any agent updates atomically (repeatable)")
	flags.StringVar(&config.StateDirectory, "state-dir", getDefaultStateDirectory(), "`DIRECTORY` that keeps the epoch of --writer across restarts")
	flags.DurationVar(&config.Lease, "lease", 0, "lease of --writer, after which a dead agent is fenced and reported (default: none)")
	flags.BoolVar(&config.ShouldTakeOver, "take-over", false, "take --writer from a live process, or back from one that opened it after this agent")
	flags.DurationVar(&config.WriteTimeout, "write-timeout", agent.DefaultWriteTimeout, "time after which a write fails")
	flags.Var(newByteCountValue(&config.MaxBytes), "max-bytes", "memory limit for watched keys and values, and the buffers of clients and writers")
	flags.IntVar(&config.MaxConnections, "max-connections", agent.DefaultMaxConnections, "limit on client connections")
	flags.StringVar(&config.PasswordFile, "password-file", "", "`FILE` with the password that clients must send with AUTH")
	httpAddress := flags.String("http", "", "`HOST:PORT` for /metrics, /health, /ready and /debug/pprof/")
	addInsecureFlag(flags, &config.IsInsecure)
	logging.register(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Logger, err = logging.newLogger(); err != nil {
			return err
		}
		if config.Client, err = cluster.getClientConfig(); err != nil {
			return err
		}
		if (config.ShouldTakeOver || config.Lease != 0) && config.WriterName == "" {
			return errors.New("--take-over and --lease need --writer")
		}
		trimPadding(&config.ListenAddress, httpAddress)
		setAgentProcessorCount()
		go limitAgentHeap(command.Context(), cmp.Or(config.MaxBytes, agent.DefaultMaxBytes))
		if *httpAddress == "" {
			return agent.Run(command.Context(), config)
		}
		return runMonitoredAgent(command.Context(), config, *httpAddress)
	}
	return command
}

// getStateHome follows the XDG Base Directory Specification. Without a home directory, as in the container image, it returns systemStateHome.
func getStateHome() string {
	base := os.Getenv("XDG_STATE_HOME")
	if runtime.GOOS == "windows" {
		base = os.Getenv("LOCALAPPDATA")
	}
	if base != "" {
		return base
	}
	if home := os.Getenv("HOME"); home != "" && home != "/" {
		return filepath.Join(home, ".local", "state")
	}
	return systemStateHome
}

const systemStateHome = "/var/lib"

// getDefaultStateDirectory returns the agent's directory under getStateHome.
func getDefaultStateDirectory() string {
	base := getStateHome()
	if base == systemStateHome && os.Getenv("XDG_STATE_HOME") == "" {
		return "/var/lib/ringkv"
	}
	// The last release used the name of the binary. Its directory may be a mounted volume, so it stays in use.
	directory, releasedDirectory := filepath.Join(base, "ringkv-agent"), filepath.Join(base, "ringkv")
	if !isDirectory(directory) && isDirectory(releasedDirectory) {
		return releasedDirectory
	}
	return directory
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func runMonitoredAgent(ctx context.Context, config agent.Config, httpAddress string) error {
	credentials, err := security.Load(config.Client.CredentialsFile, config.Logger)
	if err != nil {
		return err
	}
	var checkReady atomic.Pointer[func() error]
	running, err := monitor.Start(monitor.Config{
		Address:     httpAddress,
		Credentials: credentials,
		IsInsecure:  config.IsInsecure,
		Logger:      config.Logger,
		CheckHealth: func(context.Context) error { return nil },
		CheckReady: func(context.Context) error {
			check := checkReady.Load()
			if check == nil || ctx.Err() != nil {
				return errors.New("the agent is starting or stopping")
			}
			return (*check)()
		},
	})
	if err != nil {
		return err
	}
	config.OnConnect = func(client *ringkv.Client, view *ringkv.View) {
		running.Registry.MustRegister(ringkvmetrics.NewCollector(client, view))
	}
	config.OnReady = func(_ string, check func() error) { checkReady.Store(&check) }
	err = agent.Run(ctx, config)
	return errors.Join(err, running.Close())
}
