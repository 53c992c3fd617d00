// Package steady overwrites a cluster's values at a fixed rate, on volumes of a limited size, until
// cleaning is in a steady state, and then restarts and replaces a node. docs/performance-paths.md describes its output.
package steady

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	store "github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/workload"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// The terms of the sizing rule in docs/operations.md.
	ruleKeyBytes, ruleNameFactor, ruleFixedBytes = 160, 4, 256 << 20
	// ext4 keeps about 1/fileSystemDivisor of a small volume for its journal and tables.
	fileSystemDivisor = 24
	// operationTimeout bounds the cluster's start, and each request.
	operationTimeout = 2 * time.Minute
)

type options struct {
	binary, directory, nodeFlags           string
	keyCount, minValueBytes, maxValueBytes int
	writeRate                              int
	retentionBytes                         int64
	overloadFactor                         float64
	duration, interval                     time.Duration
	skipsFaults                            bool
}

// computeVolumeBytes applies the sizing rule to the share of the keys that the node is planned for.
func (o *options) computeVolumeBytes() int64 {
	keyBytes := o.minValueBytes + o.maxValueBytes + ruleKeyBytes + ruleNameFactor*len(formatKey(0)+formatWriterName(0))
	ruleBytes := int64(float64(o.keyCount)/o.overloadFactor)*int64(keyBytes) + o.retentionBytes + ruleFixedBytes
	return ruleBytes + ruleBytes/fileSystemDivisor
}

// NewCommand returns the steady command. Its error is the result of newExitError if it ran in a child process.
func NewCommand(newExitError func(code int) error) *cobra.Command {
	var o options
	command := &cobra.Command{Use: "steady", Short: "Overwrite the values of three nodes whose volumes follow the sizing rule (needs root)", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&o.binary, "binary", "ringkv", "the ringkv command")
	flags.StringVar(&o.directory, "dir", os.TempDir(), "parent of the volumes' images")
	flags.StringVar(&o.nodeFlags, "server-flags", "--memory-bytes 288MiB", "extra flags of each node")
	flags.IntVar(&o.keyCount, "keys", 400_000, "number of keys")
	flags.IntVar(&o.minValueBytes, "min-value-bytes", 5000, "size of the smallest incompressible value")
	flags.IntVar(&o.maxValueBytes, "max-value-bytes", 10_000, "size of the largest one")
	flags.IntVar(&o.writeRate, "write-rate", 7500, "overwrites/s, of uniformly random keys")
	flags.Int64Var(&o.retentionBytes, "log-retention-bytes", 32<<20, "that flag of each node")
	flags.Float64Var(&o.overloadFactor, "overload-factor", 4.0/3, "ratio of the keys to those for which the volumes are sized")
	flags.DurationVar(&o.duration, "duration", 2*time.Minute, "length of the overwrites on full nodes, of which the first half is a warm-up")
	flags.DurationVar(&o.interval, "interval", 10*time.Second, "time between lines of output")
	flags.BoolVar(&o.skipsFaults, "no-faults", false, "omit the restart and the replacement of a node")
	command.RunE = func(command *cobra.Command, _ []string) error {
		switch {
		case o.keyCount < writerCount || o.writeRate < 1 || o.overloadFactor <= 0 || o.interval <= 0:
			return fmt.Errorf("--keys must be at least %d, and --write-rate, --overload-factor and --interval positive", writerCount)
		case o.minValueBytes < 1 || o.maxValueBytes < o.minValueBytes:
			return fmt.Errorf("--min-value-bytes is %d, expected 1 to --max-value-bytes (%d)", o.minValueBytes, o.maxValueBytes)
		case server.IsInNamespace():
			return runBenchmark(command.Context(), &o)
		}
		code, err := server.RunInNamespace()
		if err != nil {
			return err
		}
		return newExitError(code)
	}
	return command
}

func runBenchmark(ctx context.Context, o *options) (err error) {
	if err := server.EnableLoopback(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(o.directory, "ringkv-steady-")
	if err != nil {
		return err
	}
	group := server.NewGroup(server.GroupConfig{Directory: directory, HasVolumes: true, HasDirectVolumes: true, VolumeBytes: o.computeVolumeBytes()})
	defer func() {
		err = errors.Join(err, group.JoinCrashes(), group.Close(), os.RemoveAll(directory))
	}()
	startContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	cluster, err := store.StartCluster(startContext, target.Config{
		Workload: &workload.Workload{StorageNodeCount: ring.ReplicaCount, ReplaceAfterSeconds: time.Hour.Seconds()}, Servers: group, Binary: o.binary,
		ServerFlags: append(strings.Fields(o.nodeFlags), "--log-retention-bytes", fmt.Sprint(o.retentionBytes)),
	})
	if err != nil {
		return err
	}
	l, err := openLoad(ctx, o, group.GetNodes()[0].Addresses[0])
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.client.Close()) }()
	nodes := group.GetNodes()
	if err := (&reporter{load: l, cluster: cluster}).runPhases(ctx, nodes[len(nodes)-1]); err != nil {
		return err
	}
	for _, node := range nodes {
		fmt.Printf("node=%d peak_MB=%d\n", node.Index, node.GetUsage().MaxResidentBytes/1e6)
	}
	return errors.Join(l.checkValues(ctx), cluster.CheckConvergence(ctx))
}
