package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/bench/internal/coordinator"
	"github.com/helmsgate/ringkv/bench/internal/runner"
	"github.com/helmsgate/ringkv/bench/internal/target/ringkv"
)

// loadProcess holds the flags of the load command.
type loadProcess struct {
	tickInterval time.Duration
	benchmark
	share            runner.Share
	clusterAddresses []string
	startUnixSeconds int64
	outputPath       string
	profilePath      string
}

func newLoadCommand() *cobra.Command {
	p := &loadProcess{benchmark: benchmark{skipsFaults: true}}
	command := &cobra.Command{
		Use:   "load --workload FILE --cluster HOST:PORT,... --coordinator HOST:PORT --process I --processes N --output FILE",
		Short: "Run a share of the application nodes against a running ringkv cluster",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return p.runShare(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&p.workloadPath, "workload", "", "workload `FILE`; its faults are skipped")
	flags.StringSliceVar(&p.clusterAddresses, "cluster", nil, "`HOST:PORT,...` of some nodes of a cluster that holds none of the workload's keys")
	flags.StringVar(&p.share.CoordinatorAddress, "coordinator", "", "`HOST:PORT` at which process 0 serves the common clock and the barriers")
	flags.IntVar(&p.share.ProcessIndex, "process", 0, "`INDEX` of this process, from 0")
	flags.IntVar(&p.share.ProcessCount, "processes", 1, "`COUNT` of load processes")
	flags.Int64Var(&p.startUnixSeconds, "start", 0, "Unix `TIME` of the start, on the clock of process 0 (default: when all processes are ready)")
	flags.StringVar(&p.outputPath, "output", "", "result `FILE`, for the merge command")
	flags.StringVar(&p.Target.Binary, "binary", "ringkv", "the ringkv command `FILE`, run on this machine for status and verify")
	flags.Float64Var(&p.LoadFactor, "load-factor", 1, "multiplier of every write rate")
	flags.IntVar(&p.storageNodeCount, "storage-nodes", 0, "scale the workload to `N` storage nodes")
	flags.Float64Var(&p.dataShare, "data-share", 1, "scale the inactive keys by this `SHARE` in (0, 1]")
	flags.Float64Var(&p.durationSeconds, "duration", 0, "scale the workload to `SECONDS`")
	flags.DurationVar(&p.tickInterval, "tick", 0, "ask for deliveries once in this `INTERVAL`, aligned with the first tick")
	flags.StringVar(&p.profilePath, "profile", "", "write this process's CPU profile to `FILE`")
	return command
}

func (p *loadProcess) runShare(ctx context.Context) (err error) {
	if len(p.clusterAddresses) == 0 || p.share.CoordinatorAddress == "" || p.outputPath == "" {
		return errors.New("--cluster, --coordinator and --output are required")
	}
	if err := p.loadWorkload(); err != nil {
		return err
	}
	if p.startUnixSeconds != 0 {
		p.share.StartTime = time.Unix(p.startUnixSeconds, 0)
	}
	if p.share.ProcessIndex == 0 {
		server, err := coordinator.Listen(p.share.CoordinatorAddress, p.share.ProcessCount)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	if p.profilePath != "" {
		file, err := os.Create(p.profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if p.share.Cluster, err = ringkv.Attach(ctx, p.Target.Binary, p.clusterAddresses, p.tickInterval); err != nil {
		return err
	}
	p.Logger = log.New(os.Stderr, "", 0)
	result, err := runner.RunShare(ctx, p.Config, p.share)
	if err != nil {
		return err
	}
	return result.Save(p.outputPath)
}

func newMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "merge FILE...", Short: "Combine and check the results of all load processes of one run", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) (err error) {
			shares := make([]*runner.ShareResult, len(paths))
			for index, path := range paths {
				if shares[index], err = runner.LoadShareResult(path); err != nil {
					return err
				}
			}
			result, err := runner.MergeShares(shares, log.New(os.Stderr, "", 0))
			if err != nil {
				return err
			}
			if err := json.NewEncoder(os.Stdout).Encode(result); err != nil || result.Violations == 0 {
				return err
			}
			return exitCode(exitViolation)
		},
	}
}
