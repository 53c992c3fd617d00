package ringkv_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// requireValue keeps the examples short. An application handles err.
func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// connectToNewCluster returns a client of a temporary cluster, and a function that stops both.
func connectToNewCluster(ctx context.Context) (client *ringkv.Client, stop func()) {
	cluster := requireValue(ringkvtest.NewCluster(ctx, ringkvtest.Config{}))
	client = requireValue(ringkv.Connect(ctx, ringkv.Config{Addresses: cluster.GetAddresses()}))
	return client, func() {
		requireSuccess(client.Close())
		requireSuccess(cluster.Close())
	}
}

func ExampleView() {
	ctx := context.Background()
	client, stop := connectToNewCluster(ctx)
	defer stop()
	market := requireValue(client.OpenWriter(ctx, "market"))
	requireValue(market.Put(ctx, "price/iron", []byte("12")))

	view := requireValue(client.NewView(ringkv.ViewConfig{}))
	requireSuccess(view.WatchPrefix(ctx, "price/"))
	for _, key := range []string{"price/iron", "price/gold", "guild/1"} {
		item, ok := view.Get(key)
		fmt.Printf("%s: watched %t, found %t, value %q\n", key, ok, item.Found, item.Value)
	}
	// Output:
	// price/iron: watched true, found true, value "12"
	// price/gold: watched true, found false, value ""
	// guild/1: watched false, found false, value ""
}

func ExampleView_Changes() {
	ctx := context.Background()
	client, stop := connectToNewCluster(ctx)
	defer stop()
	market := requireValue(client.OpenWriter(ctx, "market"))
	view := requireValue(client.NewView(ringkv.ViewConfig{}))
	requireSuccess(view.WatchPrefix(ctx, "order/"))
	runTick := func() {
		for item := range view.Changes() {
			fmt.Printf("%s: found %t, value %q\n", item.Key, item.Found, item.Value)
		}
	}

	requireValue(market.Put(ctx, "order/1", []byte("buy 5")))
	requireValue(market.Put(ctx, "order/1", []byte("buy 3")))
	runTick()
	requireValue(market.Delete(ctx, "order/1"))
	runTick()
	runTick()
	// Output:
	// order/1: found true, value "buy 3"
	// order/1: found false, value ""
}

func ExampleClient_Scan() {
	ctx := context.Background()
	client, stop := connectToNewCluster(ctx)
	defer stop()
	guilds := requireValue(client.OpenWriter(ctx, "guilds"))
	for _, key := range []string{"guild/wolves", "guild/bears", "world/weather"} {
		guilds.PutAsync(key, []byte("{}"))
	}
	requireSuccess(guilds.Flush(ctx))

	for item, err := range client.Scan(ctx, "guild/") {
		requireSuccess(err)
		fmt.Println(item.Key, "is owned by", item.Owner)
	}
	// Output:
	// guild/bears is owned by guilds
	// guild/wolves is owned by guilds
}

// A restarted zone server fences its predecessor and loads the players that it owned.
func Example_zoneRestart() {
	ctx := context.Background()
	client, stop := connectToNewCluster(ctx)
	defer stop()
	predecessor := requireValue(client.OpenWriter(ctx, "zone-17"))
	requireValue(predecessor.Put(ctx, "player/alice", []byte("level 3")))

	zone := requireValue(client.OpenWriter(ctx, "zone-17"))
	for item, err := range zone.Scan(ctx, "player/") {
		requireSuccess(err)
		fmt.Printf("%s: %s\n", item.Key, item.Value)
	}
	_, err := predecessor.Put(ctx, "player/alice", []byte("level 4"))
	fmt.Println("predecessor is fenced:", errors.Is(err, ringkv.ErrFenced))
	// Output:
	// player/alice: level 3
	// predecessor is fenced: true
}

// Of any number of calls for one name, in any processes, exactly one succeeds.
func ExampleClient_Create() {
	ctx := context.Background()
	client, stop := connectToNewCluster(ctx)
	defer stop()
	for _, player := range []string{"alice", "bob"} {
		_, err := client.Create(ctx, "name/Dragonslayer", []byte(player))
		if exists, isTaken := errors.AsType[*ringkv.ExistsError](err); isTaken {
			fmt.Printf("%s is refused: the name is %s's\n", player, exists.Item.Value)
		} else {
			requireSuccess(err)
		}
	}
	// Output:
	// bob is refused: the name is alice's
}

type player struct {
	Gold  int
	Items []string
}

// trade is an offer if it has a Buyer, and otherwise a gift.
type trade struct {
	Buyer, Item string
	Gold        int
}

// Alice, in zone 1, buys a sword from Bob, in zone 2. Each commit pays and sends, or receives and answers, atomically.
func Example_trade() {
	const aliceKey, bobKey = "player/{alice}", "player/{bob}"
	ctx := context.Background()
	client, stop := connectToNewCluster(ctx)
	defer stop()
	players := map[string]*player{aliceKey: {Gold: 100}, bobKey: {Items: []string{"sword"}}}
	logIn := func(zoneName, key string) *ringkv.Writer {
		zone := requireValue(client.OpenWriter(ctx, zoneName))
		requireValue(zone.Acquire(ctx, key))
		requireSuccess(zone.Subscribe(ctx, key))
		return zone
	}
	aliceZone, bobZone := logIn("zone-1", aliceKey), logIn("zone-2", bobKey)
	applyMessages := func(zone *ringkv.Writer) {
		for _, message := range requireValue(zone.Receive(ctx)) {
			var received trade
			var batch ringkv.Batch
			requireSuccess(json.Unmarshal(message.Body, &received))
			switch owner := players[message.Address]; {
			case received.Buyer == "":
				if owner.Gold += received.Gold; received.Item != "" {
					owner.Items = append(owner.Items, received.Item)
				}
			case slices.Contains(owner.Items, received.Item):
				index := slices.Index(owner.Items, received.Item)
				owner.Gold, owner.Items = owner.Gold+received.Gold, slices.Delete(owner.Items, index, index+1)
				batch.Send(received.Buyer, requireValue(json.Marshal(trade{Item: received.Item})))
			default:
				batch.Send(received.Buyer, requireValue(json.Marshal(trade{Gold: received.Gold})))
			}
			batch.Put(message.Address, requireValue(json.Marshal(players[message.Address])))
			batch.Ack(message, nil)
			requireSuccess(zone.Commit(ctx, &batch))
		}
	}

	// Bob has one sword, so the second offer is refunded.
	for range 2 {
		var batch ringkv.Batch
		players[aliceKey].Gold -= 30
		batch.Put(aliceKey, requireValue(json.Marshal(players[aliceKey])))
		batch.Send(bobKey, requireValue(json.Marshal(trade{Buyer: aliceKey, Item: "sword", Gold: 30})))
		requireSuccess(aliceZone.Commit(ctx, &batch))
		applyMessages(bobZone)
		applyMessages(aliceZone)
		fmt.Println(*players[aliceKey], *players[bobKey])
	}
	// Output:
	// {70 [sword]} {30 []}
	// {70 [sword]} {30 []}
}
