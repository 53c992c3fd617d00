package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
)

const (
	// childVariable holds the cluster's addresses in the process that runs zone-4.
	childVariable = "ZONES_CHILD_CLUSTER"
	childName     = "zone-4"
	// childLease is short, so that the demonstration need not wait long for it.
	childLease = 2 * time.Second
)

// childZone is a zone in a process of its own, which can be killed.
type childZone struct{ command *exec.Cmd }

// startChildZone runs this program again, and returns once that zone has saved a tick.
func startChildZone(ctx context.Context, config ringkv.Config) (*childZone, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable)
	command.Env, command.Stderr = append(os.Environ(), childVariable+"="+strings.Join(config.Addresses, ",")), os.Stderr
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	_, err = bufio.NewReader(output).ReadString('\n')
	return &childZone{command}, err
}

// kill does nothing for a child that has not started or has ended.
func (c *childZone) kill() {
	if c != nil && c.command.Process.Kill() == nil {
		_ = c.command.Wait() // It reports the signal.
	}
}

// runChildZone ticks until it is killed. If its parent dies first, so does the cluster, and a flush fails.
func runChildZone(ctx context.Context, addresses string) error {
	child, err := startZone(ctx, ringkv.Config{Addresses: strings.Split(addresses, ",")}, childName, childLease)
	if err == nil {
		err = runTicks(ctx, child.writer, tickInterval, child.runTick)
	}
	if err == nil {
		fmt.Println("ready")
	}
	for err == nil {
		err = runTicks(ctx, child.writer, time.Second, child.runTick)
	}
	return err
}

// raceToAdopt has every zone try to take the players of the first zone that dies.
func raceToAdopt(ctx context.Context, output io.Writer, zones []*zone) error {
	var group errgroup.Group
	outcomes := make([]string, len(zones))
	for index, rescuer := range zones {
		group.Go(func() (err error) {
			outcomes[index], err = rescuer.adoptDeadZone(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, rescuer := range zones {
		fmt.Fprintf(output, "  %s %s\n", rescuer.writer.Name(), outcomes[index])
	}
	return nil
}

// adoptDeadZone waits until a zone has lost its lease. Exactly one caller gets all of its players.
func (z *zone) adoptDeadZone(ctx context.Context) (outcome string, err error) {
	for event, err := range z.client.WatchWriters(ctx, "zone-") {
		if err != nil {
			return "", err
		}
		if event.State != ringkv.WriterLeaseLapsed {
			continue
		}
		initialCount := len(z.players)
		// After ErrOutcomeUnknown the players may be this zone's, and no other zone would adopt them.
		for err = z.adoptPlayers(ctx, event); err != nil; err = z.adoptPlayers(ctx, event) {
			if errors.Is(err, ringkv.ErrFenced) {
				return "lost the race", nil
			}
			if ctx.Err() != nil || !errors.Is(err, ringkv.ErrOutcomeUnknown) && !errors.Is(err, ringkv.ErrUnavailable) {
				return "", err
			}
		}
		return fmt.Sprintf("adopted %d players of %s", len(z.players)-initialCount, event.Name), nil
	}
	return "", ctx.Err()
}

// adoptPlayers loads the players of the writer of event that no earlier call has loaded.
func (z *zone) adoptPlayers(ctx context.Context, event ringkv.WriterEvent) error {
	for item, err := range z.writer.Adopt(ctx, event.Name, event.Epoch) {
		if err != nil {
			return err
		}
		name := parsePlayerName(item.Key)
		if z.players[name] == nil {
			z.players[name] = newPlayer(name)
		}
		if err := z.players[name].applyItem(item); err != nil {
			return err
		}
	}
	return nil
}
