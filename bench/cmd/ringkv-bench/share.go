package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/bench/internal/coordinator"
	"github.com/helmsgate/ringkv/bench/internal/runner"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/target/valkey"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

var attachableTargets = map[string]target.AttachFunc{"ringkv": ringkv.Attach, "valkey": valkey.Attach}

// loadProcess holds the flags of the load command.
type loadProcess struct {
	benchmark
	tickInterval     time.Duration
	share            runner.Share
	clusterAddresses []string
	startUnixSeconds int64
	outputPath       string
	profilePath      string
	onlyFills        bool
}

func newLoadCommand() *cobra.Command {
	p := &loadProcess{}
	command := &cobra.Command{
		Use:   "load --workload FILE --cluster HOST:PORT,... --coordinator HOST:PORT --process I --processes N --output FILE",
		Short: "Run a share of the application nodes against a running cluster",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return p.runShare(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&p.workloadPath, "workload", "", "workload `FILE`; its faults are skipped, except overloads")
	flags.StringSliceVar(&p.clusterAddresses, "cluster", nil, "`HOST:PORT,...` of some nodes of ringkv, or all of Valkey; they must hold none of the workload's keys")
	flags.StringVar(&p.TargetName, "target", "ringkv", "`STORE`: ringkv or valkey")
	flags.StringToStringVar((*map[string]string)(&p.Target.Options), "option", target.Options{}, "setting `NAME=VALUE` of the store, such as credentials=DIR; repeatable")
	flags.Int64Var(&p.seed, "seed", 0, "replace the workload's seed by `N`")
	flags.Float64Var(&p.warmupSeconds, "warmup", 0, "run the load for `SECONDS` more before the measurement")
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
	flags.StringSliceVar(&p.share.EchoAddresses, "echo", nil, "`HOST:PORT,...` of echo commands, to which the round trip is measured (default: to process 0)")
	flags.DurationVar(&p.share.RestartTime, "restart-clients", 0, "restart all clients at this `TIME` of the timeline")
	flags.BoolVar(&p.onlyFills, "fill", false, "only save the keys of the classes without writes")
	flags.BoolVar(&p.share.IsFilled, "filled", false, "--fill has saved those keys")
	return command
}

func (p *loadProcess) runShare(ctx context.Context) (err error) {
	if len(p.clusterAddresses) == 0 || !p.onlyFills && (p.share.CoordinatorAddress == "" || p.outputPath == "") {
		return errors.New("--cluster is required, and without --fill so are --coordinator and --output")
	}
	attach := attachableTargets[p.TargetName]
	if attach == nil {
		return fmt.Errorf("--target is %q, expected ringkv or valkey", p.TargetName)
	}
	if err := p.loadWorkload(); err != nil {
		return err
	}
	p.Workload.Faults = slices.DeleteFunc(p.Workload.Faults, func(fault workload.Fault) bool { return fault.Action != workload.ActionOverload })
	if p.share.RestartTime < 0 || p.share.RestartTime >= p.Workload.GetDuration() {
		return fmt.Errorf("--restart-clients is %v, expected a time within the run of %v", p.share.RestartTime, p.Workload.GetDuration())
	}
	if p.tickInterval != 0 {
		p.Target.Options["tick"] = p.tickInterval.String()
	}
	if p.startUnixSeconds != 0 {
		p.share.StartTime = time.Unix(p.startUnixSeconds, 0)
	}
	if p.share.ProcessIndex == 0 && !p.onlyFills {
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
	p.Target.Workload = p.Workload
	if p.share.Cluster, err = attach(ctx, p.Target, p.clusterAddresses); err != nil {
		return err
	}
	p.Logger = log.New(os.Stderr, "", 0)
	if p.onlyFills {
		return runner.Fill(ctx, p.Config, p.share)
	}
	result, err := runner.RunShare(ctx, p.Config, p.share)
	if err != nil {
		return err
	}
	return result.Save(p.outputPath)
}

func newEchoCommand() *cobra.Command {
	return &cobra.Command{
		Use: "echo HOST:PORT", Short: "Answer the requests with which load processes measure the round trip to this machine", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, addresses []string) error {
			server, err := coordinator.Listen(addresses[0], 1)
			if err == nil {
				<-command.Context().Done()
				server.Close()
			}
			return err
		},
	}
}

func newMergeCommand() *cobra.Command {
	var faultTexts, periodTexts []string
	command := &cobra.Command{
		Use: "merge FILE...", Short: "Combine and check the results of all load processes of one run", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error { return mergeFiles(paths, faultTexts, periodTexts) },
	}
	command.Flags().StringArrayVar(&faultTexts, "fault", nil, "`NODE:START-END`: the index of a storage node that had a fault, and its seconds of the timeline; repeatable")
	command.Flags().StringArrayVar(&periodTexts, "period", nil, "`START-END`: seconds of the timeline to report by themselves; repeatable")
	return command
}

func mergeFiles(paths, faultTexts, periodTexts []string) (err error) {
	faults := make([]runner.ExternalFault, len(faultTexts))
	for index, text := range faultTexts {
		if faults[index], err = runner.ParseExternalFault(text); err != nil {
			return err
		}
	}
	periods := make([]runner.Period, len(periodTexts))
	for index, text := range periodTexts {
		if periods[index], err = runner.ParsePeriod(text); err != nil {
			return err
		}
	}
	var merger runner.Merger
	for _, path := range paths {
		share, err := runner.LoadShareResult(path)
		if err != nil {
			return err
		}
		if err := merger.AddShare(share); err != nil {
			return err
		}
	}
	result, err := merger.Finish(faults, periods, log.New(os.Stderr, "", 0))
	if err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil || result.Violations == 0 {
		return err
	}
	return exitCode(exitViolation)
}
