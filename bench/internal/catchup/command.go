// Package catchup times how fast a node catches up, on a cluster of processes on this machine.
// docs/performance-paths.md describes its steps.
package catchup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
)

type options struct {
	binary, directory, sourceDirectory, profileDirectory string
	keyCount, valueBytes                                 int
	printsTimeline, addsReceiver                         bool
	writeRate, writeBytes                                int
}

// steps maps the name of each step to its function. The first step that needs the keys writes them.
var steps = map[string]func(*cluster, context.Context) error{
	"disk":    (*cluster).measureDisk,
	"missed":  (*cluster).measureMissedWrites,
	"purged":  (*cluster).measurePurgedKeys,
	"empty":   (*cluster).measureEmptyNode,
	"loaded":  (*cluster).measureEmptyNodeUnderWrites,
	"handoff": (*cluster).measureHandoff,
	"expiry":  (*cluster).measureExpiry,
	"verify":  (*cluster).measureVerify,
}

// NewCommand returns the catchup command.
func NewCommand() *cobra.Command {
	var o options
	command := &cobra.Command{Use: "catchup", Short: "Time a node's catch-up, a handoff, an expiry or a verification on this machine", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&o.binary, "binary", "ringkv", "the ringkv command")
	flags.StringVar(&o.directory, "dir", os.TempDir(), "parent of the data directories")
	flags.StringVar(&o.sourceDirectory, "source-dir", "", "parent of the data directories of all nodes but the receiver, such as /dev/shm (default --dir)")
	flags.StringVar(&o.profileDirectory, "profile-dir", "", "write a CPU profile of the first 3 s of each node in the last timed step there")
	flags.IntVar(&o.keyCount, "keys", 1_000_000, "number of keys")
	flags.IntVar(&o.valueBytes, "value-bytes", 300, "size of each key's incompressible value")
	flags.IntVar(&o.writeRate, "write-rate", 7500, "writes/s during the steps loaded and handoff")
	flags.IntVar(&o.writeBytes, "write-bytes", 3000, "size of those writes")
	flags.BoolVar(&o.printsTimeline, "timeline", false, "print the latency and the receiver's progress each second of a load")
	stepNames := flags.StringSlice("steps", []string{"disk", "missed", "empty", "loaded", "verify"}, "steps to run, in order; also purged, and handoff and expiry, which must be the last")
	command.RunE = func(command *cobra.Command, _ []string) error { return runSteps(command.Context(), o, *stepNames) }
	return command
}

func runSteps(ctx context.Context, o options, names []string) (err error) {
	for _, name := range names {
		if steps[name] == nil {
			return fmt.Errorf("--steps has the unknown step %q", name)
		}
	}
	o.addsReceiver = slices.Contains(names, "handoff")
	c := &cluster{options: o}
	defer func() { err = errors.Join(err, c.close()) }()
	if err := c.start(ctx); err != nil {
		return err
	}
	for _, name := range names {
		if err := steps[name](c, ctx); err != nil {
			return fmt.Errorf("step %s: %w", name, err)
		}
	}
	return nil
}
