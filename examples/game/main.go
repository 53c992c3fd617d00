// Command game is a small economy on a cluster of its own: unique names, a shop, trades, an auction house and a leaderboard.
// Each zone is a process. The program kills zones and stops storage nodes, and then checks that no gold or sword was lost or duplicated.
//
//	go run ./examples/game
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

const (
	nodeCount, zoneCount, playerCount = 4, 3, 12
	initialSwords, goldPerOrder       = 3, 100
	// zoneVariable makes the program a zone. It holds the cluster's addresses, the zone's name and its keys, separated by spaces.
	zoneVariable = "RINGKV_GAME_ZONE"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	var err error
	if fields := strings.Fields(os.Getenv(zoneVariable)); len(fields) > 0 {
		err = runZoneProcess(ctx, fields)
	} else {
		err = runGame(ctx, os.Stdout, 8)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "game:", err)
		os.Exit(1)
	}
}

func runZoneProcess(ctx context.Context, fields []string) error {
	// Standard input closes when the parent ends.
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: strings.Split(fields[0], ",")})
	if err != nil {
		return err
	}
	return runZone(ctx, client, fields[1], fields[2:])
}

func formatPlayerKey(index int) string { return fmt.Sprintf("%s{%d}", playerPrefix, index) }

// superviseZone runs a zone until ctx ends, and restarts it whenever it exits. It kills it for each element of kills.
func superviseZone(ctx context.Context, fields []string, kills <-chan struct{}) error {
	executable, err := os.Executable()
	for err == nil && ctx.Err() == nil {
		command := exec.CommandContext(ctx, executable)
		command.Env, command.Stderr = append(os.Environ(), zoneVariable+"="+strings.Join(fields, " ")), os.Stderr
		if _, err = command.StdinPipe(); err == nil {
			err = command.Start()
		}
		if err != nil {
			break
		}
		exited := make(chan struct{})
		go func() {
			_ = command.Wait() // The zone has printed its error.
			close(exited)
		}()
		select {
		case <-exited:
		case <-kills:
			_ = command.Process.Kill() // It may have just exited.
			<-exited
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// runGame plays roundCount rounds, each with one order for every player and one fault.
func runGame(ctx context.Context, output io.Writer, roundCount int) (err error) {
	cluster, err := ringkvtest.NewCluster(ctx, ringkvtest.Config{NodeCount: nodeCount})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	if err := claimName(ctx, client, output, "Dragonslayer"); err != nil {
		return err
	}
	_, err = client.Create(ctx, openKey, nil)
	if err != nil {
		return err
	}

	zoneContext, stopZones := context.WithCancel(ctx)
	var zones errgroup.Group
	defer func() { stopZones(); err = errors.Join(err, zones.Wait()) }()
	kills := make(chan struct{}, roundCount)
	for index := range zoneCount + 1 {
		fields := []string{strings.Join(cluster.GetAddresses(), ","), fmt.Sprint("zone-", index)}
		if index == zoneCount {
			fields = append(fields, auctionKey)
		}
		for player := index; index < zoneCount && player < playerCount; player += zoneCount {
			fields = append(fields, formatPlayerKey(player))
		}
		zones.Go(func() error { return superviseZone(zoneContext, fields, kills) })
	}

	for round := range roundCount {
		if err := playRound(ctx, cluster, client, round, kills); err != nil {
			return err
		}
		fmt.Fprintf(output, "round %d: every player has bought %d gold, a zone was killed, and node %d was restarted\n", round+1, goldPerOrder, round%nodeCount)
	}
	if _, err := client.Update(ctx, openKey, func(ringkv.Item) ([]byte, error) { return nil, nil }); err != nil {
		return err
	}
	return reportTotals(ctx, client, output, account{Gold: roundCount * playerCount * goldPerOrder, Swords: playerCount * initialSwords})
}

// claimName lets all players race for name.
func claimName(ctx context.Context, client *ringkv.Client, output io.Writer, name string) error {
	var claims errgroup.Group
	for index := range playerCount {
		claims.Go(func() error {
			_, err := client.Create(ctx, "name/"+name, []byte(formatPlayerKey(index)))
			if err == nil {
				fmt.Fprintf(output, "%s is now called %s\n", formatPlayerKey(index), name)
			} else if !errors.Is(err, ringkv.ErrExists) {
				return err
			}
			return nil
		})
	}
	return claims.Wait()
}

func playRound(ctx context.Context, cluster *ringkvtest.Cluster, shop *ringkv.Client, round int, kills chan<- struct{}) error {
	// The shop sends each order before the faults, and again during them, as a payment service that has lost a reply does.
	sendOrders := func(send func(address, orderID string, gift []byte) error) error {
		var orders errgroup.Group
		for index := range playerCount {
			orders.Go(func() error {
				return send(formatPlayerKey(index), fmt.Sprint("order-", round), encodeJSON(account{Gold: goldPerOrder}))
			})
		}
		return orders.Wait()
	}
	if err := sendOrders(func(address, id string, gift []byte) error { return shop.Send(ctx, address, id, gift) }); err != nil {
		return err
	}
	kills <- struct{}{}
	if err := cluster.StopNode(round % nodeCount); err != nil {
		return err
	}
	if err := sendOrders(func(address, id string, gift []byte) error {
		_, err := shop.Call(ctx, address, id, gift)
		return err
	}); err != nil {
		return err
	}
	if err := cluster.StartNode(round % nodeCount); err != nil {
		return err
	}
	time.Sleep(10 * tickInterval)
	return cluster.WaitUntilHealthy(ctx)
}

// sumAccounts adds up the players and the listings. Gold and swords in a message are in neither.
func sumAccounts(ctx context.Context, client *ringkv.Client) (total account, err error) {
	for _, prefix := range []string{playerPrefix, listingPrefix} {
		for item, err := range client.Scan(ctx, prefix) {
			var held account
			if err == nil {
				err = json.Unmarshal(item.Value, &held)
			}
			if err != nil {
				return total, err
			}
			total.Gold, total.Swords = total.Gold+held.Gold, total.Swords+held.Swords
		}
	}
	return total, nil
}

// reportTotals waits until the totals have stayed at expected for a second, and prints the leaderboard.
func reportTotals(ctx context.Context, client *ringkv.Client, output io.Writer, expected account) error {
	for start, lastDifference := time.Now(), time.Now(); time.Since(lastDifference) < time.Second; time.Sleep(tickInterval) {
		switch total, err := sumAccounts(ctx, client); {
		case err != nil:
			return err
		case total != expected && time.Since(start) > time.Minute:
			return fmt.Errorf("the players and listings have %+v, expected %+v", total, expected)
		case total != expected:
			lastDifference = time.Now()
		}
	}
	fmt.Fprintln(output, "the richest players:")
	for item, err := range client.Scan(ctx, rankPrefix, ringkv.Reverse(), ringkv.Limit(3), ringkv.KeysOnly()) {
		if err != nil {
			return err
		}
		gold, player, _ := strings.Cut(strings.TrimPrefix(item.Key, rankPrefix), "/")
		fmt.Fprintf(output, "  %s%s has %s gold\n", playerPrefix, player, strings.TrimLeft(gold, "0"))
	}
	fmt.Fprintf(output, "all %d gold and %d swords are accounted for\n", expected.Gold, expected.Swords)
	return nil
}
