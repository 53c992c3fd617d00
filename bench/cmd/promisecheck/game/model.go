// Package game has the programs of promisecheck's game, and the invariants of their keys. It uses only ringkv's public interfaces.
//
//	player/{NAME}        a Player, and the address of its messages
//	player/{NAME}/boost  the player's entry count, with a TTL. Every commit writes both keys
//	shop/orders          the shop's Orders, a key without an owner
package game

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// PlayerCount players start with InitialGold each.
	PlayerCount = 16
	InitialGold = 1000
	// PlayerPrefix starts the keys of all players.
	PlayerPrefix = "player/"
	// OrdersKey is the shop's key.
	OrdersKey = "shop/orders"
	// LongTTL exceeds the duration of any run.
	LongTTL = 20 * time.Hour

	boostSuffix = "/boost"
	// shortGiftTTL lets a gift expire while its player is between zones, or while its acknowledgement is in transit.
	shortGiftTTL = 30 * time.Millisecond
)

// Transfer is the body of a message, and an entry of a ledger.
type Transfer struct {
	ID   string
	Gold int
	// RefundAddress, in an offer, is the payer's address.
	RefundAddress string `json:",omitempty"`
}

// Player has a ledger of all its transfers. No program reads it to detect a duplicate.
type Player struct {
	Gold int
	// Biography makes each value long enough for a delta.
	Biography       string
	Credits, Debits []Transfer
}

// Orders numbers the shop's gifts from 0. The first SentCount are saved, and none from PlacedCount on has been sent.
type Orders struct{ PlacedCount, SentCount int }

// gift is a function of its order's number, so that a restarted shop repeats it exactly.
type gift struct {
	Transfer
	address string
	ttl     time.Duration
}

func getGift(orderNumber int) gift {
	return gift{
		Transfer: Transfer{ID: "order-" + strconv.Itoa(orderNumber), Gold: 1 + orderNumber%7},
		address:  FormatAddress(orderNumber % PlayerCount), ttl: []time.Duration{0, LongTTL, shortGiftTTL}[orderNumber%3],
	}
}

// FormatAddress returns the first key of the player with index, which is also the prefix of its keys.
func FormatAddress(index int) string { return fmt.Sprintf("%s{%02d}", PlayerPrefix, index) }

// ListPlayerKeys returns the keys of the player at address.
func ListPlayerKeys(address string) []string { return []string{address, address + boostSuffix} }

func isAddress(key string) bool {
	return strings.HasPrefix(key, PlayerPrefix) && !strings.HasSuffix(key, boostSuffix)
}

// NewPlayer returns a player without transfers.
func NewPlayer() *Player {
	return &Player{Gold: InitialGold, Biography: strings.Repeat("a player of the game. ", 30)}
}

// EncodeValues returns the values of ListPlayerKeys.
func (p *Player) EncodeValues() (value, boost []byte) {
	return encodeJSON(p), []byte(strconv.Itoa(len(p.Credits) + len(p.Debits)))
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
