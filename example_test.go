package ringkv_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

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

type account struct {
	Gold int
	// Intent is the account's last payment. It is open until the payee has applied it.
	Intent payment
	// Applied holds each payer's last applied payment.
	Applied map[string]payment
}

type payment struct {
	// Number orders the payments of one payer. A restore can make it go back, so only the random ID identifies a payment.
	Number, Gold int
	ID, Payee    string
}

// Two owners move gold with no transaction. Each step is one write to one key, and
// may be repeated after a crash.
func Example_trade() {
	ctx := context.Background()
	client, stop := connectToNewCluster(ctx)
	defer stop()
	payerZone, payeeZone := requireValue(client.OpenWriter(ctx, "zone-1")), requireValue(client.OpenWriter(ctx, "zone-2"))
	saveAccount := func(owner *ringkv.Writer, key string, state account) {
		requireValue(owner.Put(ctx, key, requireValue(json.Marshal(state))))
	}
	view := requireValue(client.NewView(ringkv.ViewConfig{}))
	requireSuccess(view.Watch(ctx, "player/alice", "player/bob"))
	readAccount := func(key string) (state account) {
		if item, _ := view.Get(key); item.Found {
			requireSuccess(json.Unmarshal(item.Value, &state))
		}
		return state
	}
	alice, bob := account{Gold: 100}, account{Applied: map[string]payment{}}

	payBob := func(gold int) {
		// 1. The payer's owner takes the gold and records the intent, in one write.
		alice.Gold, alice.Intent = alice.Gold-gold, payment{Number: alice.Intent.Number + 1, ID: rand.Text(), Gold: gold, Payee: "player/bob"}
		saveAccount(payerZone, "player/alice", alice)
		for {
			// 2. On each tick, the payee's owner applies an intent whose number is above the last applied one.
			if intent := readAccount("player/alice").Intent; intent.Payee == "player/bob" && intent.Number > bob.Applied["player/alice"].Number {
				bob.Gold, bob.Applied["player/alice"] = bob.Gold+intent.Gold, intent
				saveAccount(payeeZone, "player/bob", bob)
			}
			// 3. On each tick, the payer's owner looks for its ID. It renumbers the intent if another payment has used the number.
			if applied := readAccount("player/bob").Applied["player/alice"]; applied.ID == alice.Intent.ID {
				break
			} else if applied.Number >= alice.Intent.Number {
				alice.Intent.Number = applied.Number + 1
				saveAccount(payerZone, "player/alice", alice)
			}
		}
		fmt.Println(readAccount("player/alice").Gold, readAccount("player/bob").Gold)
	}
	backup := alice
	payBob(30)
	// A restore of Alice refunds that payment, which Bob keeps. Her next payment still reaches him.
	alice = backup
	payBob(50)
	// Output:
	// 70 30
	// 50 80
}
