// Command ringkv-bench runs a workload against ringkv or a comparable store on
// one Linux machine, applies its faults, and checks every answer.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/bench/internal/catchup"
	"github.com/helmsgate/ringkv/bench/internal/reconnect"
	"github.com/helmsgate/ringkv/bench/internal/runner"
	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/steady"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/target/etcd"
	"github.com/helmsgate/ringkv/bench/internal/target/nats"
	"github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/target/valkey"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

const (
	exitViolation   = 1
	exitError       = 2
	exitUnsupported = 3

	// defaultGCPercent makes collections rare. All application nodes share this
	// process's heap, so each collection would delay all of them at once.
	defaultGCPercent = 400
)

var targets = map[string]target.StartFunc{"ringkv": ringkv.Start, "valkey": valkey.Start, "nats": nats.Start, "etcd": etcd.Start}

// exitCode is the error of a command that has already reported its outcome.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

// benchmark holds the flags of one command.
type benchmark struct {
	runner.Config
	workloadPath     string
	isJSON           bool
	isQuiet          bool
	skipsFaults      bool
	findsCapacity    bool
	storageNodeCount int
	rackCount        int
	dataShare        float64
	durationSeconds  float64
	warmupSeconds    float64
	seed             int64
	serverFlags      string
}

func main() {
	root := &cobra.Command{Use: "ringkv-bench", Short: "Benchmark and check ringkv and comparable stores", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(
		newCommand("run", "Start a cluster, run a workload with its faults, and check every answer", &benchmark{}),
		newCommand("capacity", "Find the highest load factor with no failed write and visible and save p99 under 50 ms", &benchmark{findsCapacity: true}),
		newLoadCommand(), newEchoCommand(), newMergeCommand(), newTickCommand(),
	)
	for _, command := range root.Commands() {
		command.PreRun = func(*cobra.Command, []string) {
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(defaultGCPercent)
			}
		}
	}
	// Their one load needs no larger heap, so they keep the default of Go.
	newExitError := func(code int) error { return exitCode(code) }
	root.AddCommand(catchup.NewCommand(), steady.NewCommand(newExitError), reconnect.NewCommand(newExitError))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	var code exitCode
	if err != nil && !errors.As(err, &code) {
		fmt.Fprintln(os.Stderr, "ringkv-bench:", err)
		code = exitError
	}
	os.Exit(int(code))
}

func newCommand(name, description string, b *benchmark) *cobra.Command {
	command := &cobra.Command{
		Use: name + " --workload FILE", Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return b.execute(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&b.workloadPath, "workload", "", "workload `FILE`")
	flags.StringVar(&b.TargetName, "target", "ringkv", "`STORE`: ringkv, valkey, nats or etcd")
	flags.BoolVar(&b.isJSON, "json", false, "print the result as one line of JSON, not indented")
	flags.BoolVar(&b.isQuiet, "quiet", false, "print only the summary")
	flags.Float64Var(&b.LoadFactor, "load-factor", 1, "multiplier of every write rate; for capacity, the first one tried")
	flags.BoolVar(&b.skipsFaults, "no-faults", false, "skip the workload's faults")
	flags.IntVar(&b.storageNodeCount, "storage-nodes", 0, "scale the workload to `N` storage nodes")
	flags.IntVar(&b.rackCount, "racks", 0, "replace the workload's rack_count by `N`")
	flags.IntVar(&b.RelayCount, "relays", 0, "connect the clients through `N` relays")
	flags.Float64Var(&b.dataShare, "data-share", 1, "scale the inactive keys by this `SHARE` in (0, 1]")
	flags.Float64Var(&b.durationSeconds, "duration", 0, "scale the workload to `SECONDS`")
	flags.Float64Var(&b.warmupSeconds, "warmup", 0, "run the load for `SECONDS` more before the measurement")
	flags.Int64Var(&b.seed, "seed", 0, "replace the workload's seed by `N`")
	flags.DurationVar(&b.FsyncTime, "fsync", 0, "make each flush of every node's disk take this long")
	flags.DurationVar(&b.RoundTrip, "round-trip", 0, "add this to the round trip of every connection")
	flags.StringVar(&b.Target.Binary, "binary", "", "server executable `FILE` (default: build ringkv, or search PATH for another store)")
	flags.StringVar(&b.serverFlags, "node-flags", "", "extra `FLAGS` of every storage process, separated by spaces")
	flags.StringArrayVar(&b.ServerEnvironment, "node-env", nil, "extra environment variable `NAME=VALUE` of every server process; repeatable")
	flags.StringVar(&b.ServerCPUList, "server-cpus", "", "confine all servers to the CPUs in `LIST`, such as 0-5")
	flags.IntVar(&b.CPUsPerNode, "cpus-per-node", 0, "give each storage node `N` CPUs of its own, from --server-cpus")
	flags.StringToStringVar((*map[string]string)(&b.Target.Options), "option", nil, "setting `NAME=VALUE` of the store, such as compression=false or tls=true; repeatable")
	flags.StringVar(&b.Directory, "data-dir", os.TempDir(), "`DIR` on the disk under test")
	flags.StringVar(&b.ProfileDirectory, "profile-dir", "", "write CPU profiles of the clients and of ringkv's nodes to `DIR`")
	flags.IntVar(&b.TopFunctionCount, "top", 0, "list the `N` functions of the clients and of ringkv's nodes with the most CPU time")
	flags.DurationVar(&b.IdleDuration, "idle", 0, "measure the servers' idle CPU for this long after the run")
	return command
}

func (b *benchmark) loadWorkload() (err error) {
	if b.workloadPath == "" {
		return errors.New("--workload is required")
	}
	w, err := workload.Load(b.workloadPath)
	if err != nil {
		return err
	}
	if b.skipsFaults || b.findsCapacity {
		w.Faults = nil
	}
	w.Seed, w.RackCount = cmp.Or(b.seed, w.Seed), cmp.Or(b.rackCount, w.RackCount)
	if b.Workload, err = w.Scale(cmp.Or(b.storageNodeCount, w.StorageNodeCount), b.dataShare, cmp.Or(b.durationSeconds, w.DurationSeconds)); err != nil {
		return err
	}
	return b.Workload.AddWarmup(b.warmupSeconds)
}

func (b *benchmark) execute(ctx context.Context) (err error) {
	if b.Start = targets[b.TargetName]; b.Start == nil {
		return fmt.Errorf("--target is %q, expected ringkv, valkey, nats or etcd", b.TargetName)
	}
	if err := b.loadWorkload(); err != nil {
		return err
	}
	b.Logger, b.Target.ServerFlags = log.New(os.Stderr, "", 0), strings.Fields(b.serverFlags)
	if b.isQuiet {
		b.Logger.SetOutput(io.Discard)
	}
	if b.Directory, err = filepath.Abs(b.Directory); err != nil {
		return err
	}
	if b.Target.Binary == "" && b.TargetName == "ringkv" {
		directory, err := os.MkdirTemp("", "ringkv-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if b.Target.Binary, err = ringkv.BuildBinary(ctx, directory, b.Workload.HasAction(workload.ActionClockJump)); err != nil {
			return err
		}
	}
	if strings.Contains(b.Target.Binary, "/") {
		if b.Target.Binary, err = filepath.Abs(b.Target.Binary); err != nil {
			return err
		}
	}
	if b.NeedsNamespace() && !server.IsInNamespace() {
		code, err := server.RunInNamespace("--binary", b.Target.Binary)
		if err != nil {
			return b.printOutcome(nil, fmt.Errorf("%w: %w", runner.ErrUnsupported, err))
		}
		return exitCode(code)
	}
	if b.findsCapacity {
		return b.printOutcome(runner.FindCapacity(b.LoadFactor, func(loadFactor float64) (*runner.Result, error) {
			b.LoadFactor = loadFactor
			result, err := runner.Run(ctx, b.Config)
			if err == nil {
				b.Logger.Printf("load factor %g: %s", loadFactor, result.FormatSummary())
			}
			return result, err
		}))
	}
	return b.printOutcome(runner.Run(ctx, b.Config))
}

// printOutcome writes the result to standard output, and then its summary to standard error.
func (b *benchmark) printOutcome(result *runner.Result, err error) error {
	if errors.Is(err, runner.ErrUnsupported) {
		return cmp.Or(b.printJSON(map[string]string{"workload": b.Workload.Name, "target": b.TargetName, "unsupported": err.Error()}), error(exitCode(exitUnsupported)))
	}
	if err == nil && !b.isQuiet {
		err = b.printJSON(result)
	}
	if err != nil {
		return err
	}
	if result.Violations > 0 {
		fmt.Fprintf(os.Stderr, "%v, first: %s\n%s\n", result.ViolationCounts, result.ViolationExamples[0], result.FormatSummary())
		return exitCode(exitViolation)
	}
	fmt.Fprintln(os.Stderr, result.FormatSummary())
	return nil
}

func (b *benchmark) printJSON(report any) error {
	encoder := json.NewEncoder(os.Stdout)
	if !b.isJSON {
		encoder.SetIndent("", "  ")
	}
	return encoder.Encode(report)
}
