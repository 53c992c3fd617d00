//go:build linux

// Command ringkv-catchup times how fast a node catches up, on a cluster of processes on this machine.
// docs/performance-paths.md describes its steps.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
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

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "ringkv", "the ringkv command")
	flag.StringVar(&o.directory, "dir", os.TempDir(), "parent of the data directories")
	flag.StringVar(&o.sourceDirectory, "source-dir", "", "parent of the data directories of all nodes but the receiver, such as /dev/shm (default -dir)")
	flag.StringVar(&o.profileDirectory, "profile-dir", "", "write a CPU profile of the first 3 s of each node in the last timed step there")
	flag.IntVar(&o.keyCount, "keys", 1_000_000, "number of keys")
	flag.IntVar(&o.valueBytes, "value-bytes", 300, "size of each key's incompressible value")
	flag.IntVar(&o.writeRate, "write-rate", 7500, "writes/s during the steps loaded and handoff")
	flag.IntVar(&o.writeBytes, "write-bytes", 3000, "size of those writes")
	flag.BoolVar(&o.printsTimeline, "timeline", false, "print the latency and the receiver's progress each second of a load")
	stepList := flag.String("steps", "disk,missed,empty,loaded,verify", "steps to run, in order; also purged, and handoff and expiry, which must be the last")
	flag.Parse()
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runSteps(ctx, o, strings.Split(*stepList, ","))
	if cancel(); err != nil {
		fmt.Fprintln(os.Stderr, "ringkv-catchup:", err)
		os.Exit(1)
	}
}

func runSteps(ctx context.Context, o options, names []string) (err error) {
	for _, name := range names {
		if steps[name] == nil {
			return fmt.Errorf("-steps has the unknown step %q", name)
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
