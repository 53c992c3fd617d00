package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	tickInterval = 20 * time.Millisecond
	// The keys under rankPrefix sort by gold, and those under listingPrefix by price.
	playerPrefix  = "player/"
	rankPrefix    = "rank/"
	auctionKey    = "auction/{house}"
	listingPrefix = "listing/{house}/"
	// Zones start trades only while openKey exists.
	openKey    = "world/open"
	tradePrice = 30
)

// account is the value of a player.
type account struct{ Gold, Swords int }

// parcel is the body of every message. Its gold and swords have left their sender.
type parcel struct {
	account
	// Sender is set in a request, and gets the answer. A parcel without one is a gift.
	Sender string
	// Price asks the auction house to list a sword. Listing asks it for the sword of that key.
	Price   int
	Listing string
}

// zone owns some players, or the auction house.
type zone struct {
	writer *ringkv.Writer
	view   *ringkv.View
	// listings holds, in the auction house, the seller and the price of each listing.
	listings map[string]parcel
	players  map[string]*account
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // These types always encode.
	return encoded
}

// runZone serves addresses until a commit fails. Its memory is then ahead of the cluster, so it exits, and its restart loads them again.
func runZone(ctx context.Context, client *ringkv.Client, name string, addresses []string) (err error) {
	z := &zone{listings: map[string]parcel{}, players: map[string]*account{}}
	if z.writer, err = client.OpenWriter(ctx, name); err != nil {
		return err
	}
	if z.view, err = client.NewView(ringkv.ViewConfig{}); err != nil {
		return err
	}
	if err := z.loadState(ctx, addresses); err != nil {
		return err
	}
	for range time.Tick(tickInterval) {
		if err := z.runTick(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (z *zone) loadState(ctx context.Context, addresses []string) error {
	for item, err := range z.writer.Scan(ctx, listingPrefix) {
		var listing parcel
		if err == nil {
			err = json.Unmarshal(item.Value, &listing)
		}
		if err != nil {
			return err
		}
		z.listings[item.Key] = listing
	}
	for _, address := range addresses {
		item, err := z.writer.Acquire(ctx, address)
		if err == nil && address != auctionKey {
			if z.players[address] = (&account{Swords: initialSwords}); item.Found {
				err = json.Unmarshal(item.Value, z.players[address])
			}
		}
		if err == nil {
			err = z.writer.Subscribe(ctx, address)
		}
		if err != nil {
			return err
		}
	}
	if err := z.view.Watch(ctx, openKey); err != nil {
		return err
	}
	return z.view.WatchPrefix(ctx, listingPrefix, ringkv.Ordered())
}

func (z *zone) runTick(ctx context.Context) error {
	for _, message := range z.writer.TakeMessages() {
		var received parcel
		if err := json.Unmarshal(message.Body, &received); err != nil {
			return err
		}
		z.changeState(message.Address, func(batch *ringkv.Batch) {
			if batch.Ack(message, nil); message.Address == auctionKey {
				z.serveAuction(batch, received)
			} else {
				receiveParcel(batch, z.players[message.Address], received)
			}
		})
	}
	if open, _ := z.view.Get(openKey); open.Found {
		for address, player := range z.players {
			z.changeState(address, func(batch *ringkv.Batch) { z.startTrade(batch, address, player) })
		}
	}
	return z.writer.Flush(ctx)
}

// changeState commits what change does to address: its new value and rank, its acknowledgement and its messages, or none of them.
func (z *zone) changeState(address string, change func(batch *ringkv.Batch)) {
	var batch ringkv.Batch
	if player := z.players[address]; player == nil {
		change(&batch)
		batch.Put(address, nil)
	} else {
		batch.Delete(formatRankKey(address, player))
		change(&batch)
		batch.Put(address, encodeJSON(player))
		batch.Put(formatRankKey(address, player), nil)
	}
	z.writer.CommitAsync(&batch)
}

func formatRankKey(address string, player *account) string {
	return fmt.Sprintf("%s%010d/%s", rankPrefix, player.Gold, strings.TrimPrefix(address, playerPrefix))
}

// startTrade sometimes makes an offer to another player, lists a sword, or bids for the cheapest listing.
func (z *zone) startTrade(batch *ringkv.Batch, address string, player *account) {
	request := parcel{Sender: address}
	send := func(recipient string) {
		if request.Gold <= player.Gold && request.Swords <= player.Swords {
			player.Gold, player.Swords = player.Gold-request.Gold, player.Swords-request.Swords
			batch.Send(recipient, encodeJSON(request))
		}
	}
	switch mathrand.IntN(8) {
	case 0:
		request.Gold = tradePrice
		send(formatPlayerKey(mathrand.IntN(playerCount)))
	case 1:
		request.Swords, request.Price = 1, 10+mathrand.IntN(40)
		send(auctionKey)
	case 2:
		for cheapest := range z.view.Scan(listingPrefix, ringkv.Limit(1)) {
			var listing parcel
			if json.Unmarshal(cheapest.Value, &listing) == nil {
				request.Gold, request.Listing = listing.Price, cheapest.Key
				send(auctionKey)
			}
		}
	}
}

// receiveParcel takes a gift, or answers an offer with a sword or a refund.
func receiveParcel(batch *ringkv.Batch, player *account, received parcel) {
	switch {
	case received.Sender == "":
		player.Gold, player.Swords = player.Gold+received.Gold, player.Swords+received.Swords
	case player.Swords > 0:
		player.Gold, player.Swords = player.Gold+received.Gold, player.Swords-1
		batch.Send(received.Sender, encodeJSON(account{Swords: 1}))
	default:
		batch.Send(received.Sender, encodeJSON(received.account))
	}
}

// serveAuction lists a sword, sells it to the first bid, or refunds a later one.
func (z *zone) serveAuction(batch *ringkv.Batch, received parcel) {
	switch listing, isListed := z.listings[received.Listing]; {
	case received.Listing == "":
		key := fmt.Sprintf("%s%06d/%s", listingPrefix, received.Price, rand.Text())
		z.listings[key] = received
		batch.Put(key, encodeJSON(received))
	case isListed:
		delete(z.listings, received.Listing)
		batch.Delete(received.Listing)
		batch.Send(listing.Sender, encodeJSON(received.account))
		batch.Send(received.Sender, encodeJSON(listing.account))
	default:
		batch.Send(received.Sender, encodeJSON(received.account))
	}
}
