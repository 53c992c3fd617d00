// Command zones shows ringkv's main job. It starts a cluster of its own, and three
// zone servers that own players and read shared state from memory on a 20 Hz tick.
// A player changes zone, a storage node stops, a fourth zone crashes and is adopted,
// and the program ends by itself.
//
//	go run ./examples/zones
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

const (
	nodeCount      = 6
	zoneCount      = 3
	tickInterval   = 50 * time.Millisecond
	priceCount     = 50
	guildKey       = "guild/iron-wolves"
	pricePrefix    = "market/price/"
	presencePrefix = "presence/"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	var err error
	if addresses := os.Getenv(childVariable); addresses != "" {
		err = runChildZone(ctx, addresses)
	} else {
		err = runDemonstration(ctx, os.Stdout, time.Second)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "zones:", err)
		os.Exit(1)
	}
}

// runDemonstration runs each phase for phaseDuration, and reports on it to output.
func runDemonstration(ctx context.Context, output io.Writer, phaseDuration time.Duration) (err error) {
	cluster, err := ringkvtest.NewCluster(ctx, ringkvtest.Config{NodeCount: nodeCount})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	config := ringkv.Config{Addresses: cluster.GetAddresses()}
	fmt.Fprintf(output, "started %d storage nodes\n", nodeCount)

	world, err := ringkv.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, world.Close()) }()
	worldWriter, err := world.OpenWriter(ctx, "world")
	if err != nil {
		return err
	}

	zones := make([]*zone, zoneCount)
	for index := range zones {
		if zones[index], err = startZone(ctx, config, fmt.Sprintf("zone-%d", index+1), zoneLease); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, zones[index].client.Close()) }()
	}

	var child *childZone
	defer func() { child.kill() }()
	for _, phase := range []struct {
		title string
		start func() error
	}{
		{"every zone ticks at 20 Hz", func() error { return nil }},
		{"a player moves from zone-1 to zone-2", func() error { return movePlayer(ctx, output, zones[0], zones[1]) }},
		{"a storage node stops", func() error { return cluster.StopNode(0) }},
		{"the storage node returns", func() error { return cluster.StartNode(0) }},
		{"zone-4 starts in a process of its own", func() (err error) { child, err = startChildZone(ctx, config); return err }},
		{"zone-4 is killed, and the others race to adopt it", func() error { child.kill(); return raceToAdopt(ctx, output, zones) }},
	} {
		fmt.Fprintf(output, "\n%s\n", phase.title)
		if err := phase.start(); err != nil {
			return err
		}
		if err := runPhase(ctx, worldWriter, zones, phaseDuration); err != nil {
			return err
		}
		for _, reporting := range zones {
			fmt.Fprintln(output, " ", reporting.takeReport())
		}
	}
	fmt.Fprintln(output, "\nevery write was saved")
	return nil
}

// runPhase runs the world process and the zones concurrently.
func runPhase(ctx context.Context, world *ringkv.Writer, zones []*zone, duration time.Duration) error {
	var group errgroup.Group
	group.Go(func() error { return runTicks(ctx, world, duration, func() error { updateWorld(world); return nil }) })
	for _, running := range zones {
		group.Go(func() error { return runTicks(ctx, running.writer, duration, running.runTick) })
	}
	return group.Wait()
}

// runTicks calls tick at 20 Hz for duration, and then waits until its writes are saved.
func runTicks(ctx context.Context, writer *ringkv.Writer, duration time.Duration, tick func() error) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for range duration / tickInterval {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			if err := tick(); err != nil {
				return err
			}
		}
	}
	return writer.Flush(ctx)
}

// updateWorld changes every price and the guild's treasury.
func updateWorld(writer *ringkv.Writer) {
	for index := range priceCount {
		writer.PutAsync(pricePrefix+strconv.Itoa(index), strconv.AppendInt(nil, 90+rand.Int64N(20), 10))
	}
	writer.PutAsync(guildKey, strconv.AppendInt(nil, 5000+rand.Int64N(100), 10))
}

// movePlayer hands a player over. Its keys have one owner at any time, and the new
// owner loads exactly what the old one released.
func movePlayer(ctx context.Context, output io.Writer, from, to *zone) error {
	name := getPlayerName(from.writer.Name(), 0)
	released, err := from.releasePlayer(ctx, name)
	if err != nil {
		return err
	}
	if err := to.acquirePlayer(ctx, name); err != nil {
		return err
	}
	fmt.Fprintf(output, "  %s: released at step %d, acquired at step %d\n", name, released.stepCount, to.players[name].stepCount)
	_, err = from.writer.Put(ctx, released.getStepsKey(), nil)
	if !errors.Is(err, ringkv.ErrNotOwner) {
		return errors.Join(fmt.Errorf("a write of %s by its previous owner did not fail with ErrNotOwner", name), err)
	}
	fmt.Fprintf(output, "  a late write by %s fails: %v\n", from.writer.Name(), ringkv.ErrNotOwner)
	return nil
}
