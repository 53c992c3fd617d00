// Command tutorial is the zone server of docs/tutorial.md. It saves its tick count, and prints the tick count of every zone.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/helmsgate/ringkv"
)

func main() {
	address := flag.String("cluster", "127.0.0.1:7000", "address of one node")
	name := flag.String("name", "zone-1", "name of this zone")
	interval := flag.Duration("tick", time.Second, "time between two ticks")
	flag.Parse()
	log.Fatal(runZone(context.Background(), *address, *name, *interval))
}

func runZone(ctx context.Context, address, name string, interval time.Duration) error {
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: []string{address}})
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()

	// Opening a name fences any earlier process of that name, and Acquire returns its last saved write.
	writer, err := client.OpenWriter(ctx, name)
	if err != nil {
		return err
	}
	saved, err := writer.Acquire(ctx, "ticks/"+name)
	if err != nil {
		return err
	}
	tickCount, _ := strconv.Atoi(string(saved.Value))
	fmt.Println(name, "starts after tick", tickCount)

	// The view keeps every key under the prefix in this process.
	view, err := client.NewView(ringkv.ViewConfig{})
	if err != nil {
		return err
	}
	if err := view.WatchPrefix(ctx, "ticks/"); err != nil {
		return err
	}

	// Nothing in this loop waits for the network.
	for ; writer.Err() == nil; time.Sleep(interval) {
		tickCount++
		writer.PutAsync(saved.Key, []byte(strconv.Itoa(tickCount)))
		for item := range view.Scan("ticks/") {
			fmt.Printf("%s = %s, lag %.1f s\n", item.Key, item.Value, item.Lag.Seconds())
		}
	}
	return writer.Err()
}
