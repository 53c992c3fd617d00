// Package reconnect times many clients that connect at once: at their own start, and after an outage of every node.
package reconnect

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	store "github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// outageDuration exceeds currentLag, so that no view is current when the nodes start again.
const outageDuration = 2 * currentLag

type options struct {
	target.Config
	directory                                   string
	storageNodeCount, clientCount, processCount int
	keys                                        keySet
	megabitsPerSecond                           float64
	timeout                                     time.Duration
}

// result is the report of one run. The benchmark's README defines every field.
type result struct {
	Start  phaseResult `json:"start"`
	Outage phaseResult `json:"outage"`
	// TransferSeconds is the least time that the limited links need for the values of all clients.
	TransferSeconds float64 `json:"transfer_s,omitempty"`
}

type phaseResult struct {
	Seconds            float64 `json:"seconds"`
	DialsPerConnection float64 `json:"dials_per_connection"`
	// RefusedDialsPerConnection counts those to a node that does not listen yet, which DialsPerConnection omits.
	RefusedDialsPerConnection float64 `json:"refused_dials_per_connection"`
	outcome
}

// NewCommand returns the reconnect command. Its error is the result of newExitError if it ran in a child process.
func NewCommand(newExitError func(code int) error) *cobra.Command {
	var o options
	command := &cobra.Command{Use: "reconnect", Short: "Time many clients that start at once, and that return after an outage (needs root)", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&o.Binary, "binary", "", "the ringkv command (default: build it)")
	flags.StringVar(&o.directory, "data-dir", os.TempDir(), "parent of the data directories")
	flags.IntVar(&o.storageNodeCount, "storage-nodes", 6, "number of nodes")
	flags.IntVar(&o.clientCount, "clients", 1000, "number of clients, each with a writer and a view")
	flags.IntVar(&o.processCount, "client-processes", 8, "number of processes that the clients share")
	flags.IntVar(&o.keys.Count, "keys", 100, "number of keys that each client watches")
	flags.IntVar(&o.keys.ValueBytes, "value-bytes", 300, "size of each incompressible value")
	flags.BoolVar(&o.keys.IsShared, "shared-prefix", false, "make all clients watch one prefix, instead of keys of their own")
	flags.Float64Var(&o.megabitsPerSecond, "mbit-per-s", 0, "limit what each node sends and receives, once the keys are saved")
	flags.DurationVar(&o.timeout, "timeout", 2*time.Minute, "limit on each phase")
	flags.StringToStringVar((*map[string]string)(&o.Options), "option", nil, "setting `NAME=VALUE` of the store, such as tls=true")
	command.AddCommand(newClientsCommand())
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		switch {
		case o.storageNodeCount < 3 || o.processCount < 1 || o.clientCount < o.processCount:
			return errors.New("--storage-nodes must be at least 3, and --client-processes from 1 to --clients")
		case o.keys.Count < 1 || o.keys.ValueBytes < 1 || o.megabitsPerSecond < 0:
			return errors.New("--keys and --value-bytes must be positive, and --mbit-per-s not negative")
		case server.IsInNamespace():
			return runBenchmark(command.Context(), &o)
		}
		// The kernel counts the dials of a network namespace.
		code, err := server.RunInNamespace()
		if err != nil {
			return err
		}
		return newExitError(code)
	}
	return command
}

func runBenchmark(ctx context.Context, o *options) (err error) {
	firewall, err := server.NewFirewall()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(o.directory, "ringkv-reconnect-")
	if err != nil {
		return err
	}
	o.Servers, o.Workload = server.NewGroup(server.GroupConfig{Directory: directory, IsIdentified: true}), &workload.Workload{StorageNodeCount: o.storageNodeCount}
	defer func() {
		err = errors.Join(err, o.Servers.JoinCrashes(), o.Servers.Close(), os.RemoveAll(directory))
	}()
	if o.Binary == "" {
		o.Binary, err = store.BuildBinary(ctx, directory, false)
	} else if strings.Contains(o.Binary, "/") {
		o.Binary, err = filepath.Abs(o.Binary)
	}
	if err != nil {
		return err
	}
	setupContext, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	cluster, err := store.StartCluster(setupContext, o.Config)
	if err != nil {
		return err
	}
	if err := o.keys.saveKeys(setupContext, cluster.GetClientConfig(), o.clientCount); err != nil {
		return fmt.Errorf("save the keys: %w", err)
	}
	var report result
	nodes := o.Servers.GetNodes()
	if bitsPerSecond := o.megabitsPerSecond * 1e6; bitsPerSecond != 0 {
		report.TransferSeconds = 8 * float64(o.clientCount) * float64(o.keys.Count) * float64(o.keys.ValueBytes) / (bitsPerSecond * float64(len(nodes)))
		if _, err := firewall.SlowLinks("limited", nodes, int64(bitsPerSecond)); err != nil {
			return err
		}
	}
	clients, err := startClientProcesses(ctx, o, cluster.GetClientConfig())
	defer clients.close()
	if err != nil {
		return err
	}
	if report.Start, err = measurePhase(clients, nil); err != nil {
		return err
	}
	server.KillAll(nodes)
	time.Sleep(outageDuration)
	if report.Outage, err = measurePhase(clients, nodes); err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		return err
	}
	if wrongCount := report.Start.WrongValueCount + report.Outage.WrongValueCount; wrongCount > 0 {
		return fmt.Errorf("the views had %d wrong or missing values", wrongCount)
	}
	return nil
}

// measurePhase starts stoppedNodes, and waits until every client is current or has timed out.
func measurePhase(clients clientProcesses, stoppedNodes []*server.Process) (phase phaseResult, err error) {
	earlierDialCount, earlierRefusedCount, err := countDials()
	if err != nil {
		return phase, err
	}
	start := time.Now()
	for _, node := range stoppedNodes {
		if err := node.Start(); err != nil {
			return phase, err
		}
	}
	if phase.outcome, err = clients.runPhase(); err != nil {
		return phase, err
	}
	dialCount, refusedCount, err := countDials()
	phase.Seconds = float64(phase.EndedAt.Sub(start).Milliseconds()) / 1000
	divideByConnections := func(count float64) float64 {
		return math.Round(1000*count/float64(max(phase.ConnectionCount, 1))) / 1000
	}
	phase.DialsPerConnection, phase.RefusedDialsPerConnection = divideByConnections(dialCount-earlierDialCount), divideByConnections(refusedCount-earlierRefusedCount)
	return phase, err
}

// countDials returns the TCP connections that all processes of the network namespace have begun, without and with a failure to establish them.
func countDials() (dialCount, refusedCount float64, _ error) {
	process, err := procfs.Self()
	if err != nil {
		return 0, 0, err
	}
	counters, err := process.Snmp()
	if err != nil {
		return 0, 0, err
	}
	return *counters.ActiveOpens - *counters.AttemptFails, *counters.AttemptFails, nil
}
