package game

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Record is a key's value, owner and remaining TTL.
type Record struct {
	Value []byte
	Owner string
	TTL   time.Duration
}

// Violation is a broken invariant.
type Violation struct{ Check, Detail string }

// State is the game at one consistent cut.
type State struct {
	Players map[string]*Player
	Orders  Orders
	// Pending has the transfers of the players' inboxes and of the outboxes, by key.
	Pending map[string]Transfer
}

// Imbalance is what restores of single players have changed, by transfer ID: the credits that they added, and the debits that they removed, count as positive.
type Imbalance map[string]int

// ParseState also checks each player alone.
func ParseState(records map[string]Record) (state *State, violations []Violation) {
	state = &State{Players: map[string]*Player{}, Pending: map[string]Transfer{}}
	report := func(check, format string, arguments ...any) {
		violations = append(violations, Violation{check, fmt.Sprintf(format, arguments...)})
	}
	decode := func(key string, value []byte, destination any) {
		if err := json.Unmarshal(value, destination); err != nil {
			report("lost-value", "key %s has the value %.80q: %v", key, value, err)
		}
	}
	decode(OrdersKey, records[OrdersKey].Value, &state.Orders)
	for index := range PlayerCount {
		address, player := FormatAddress(index), &Player{}
		record, boost := records[address], records[address+boostSuffix]
		decode(address, record.Value, player)
		state.Players[address] = player
		if _, expected := player.EncodeValues(); !bytes.Equal(boost.Value, expected) {
			report("partial-commit", "%s has %s entries, but its boost has the value %q", address, expected, boost.Value)
		}
		if record.TTL != 0 || boost.TTL == 0 {
			report("ttl", "%s has the TTL %v and its boost %v, expected one only for the boost", address, record.TTL, boost.TTL)
		}
	}
	for key, record := range records {
		// The body ends the value of a message or an outbox entry. A receipt has none.
		offset := bytes.Index(record.Value, []byte(`{"ID":`))
		if offset >= 0 && (strings.HasPrefix(key, "inbox/"+PlayerPrefix) || strings.HasPrefix(key, "outbox/")) {
			var transfer Transfer
			decode(key, record.Value[offset:], &transfer)
			state.Pending[key] = transfer
		}
	}
	return state, violations
}

// transferCounts says where one transfer is.
type transferCounts struct {
	gold                                            int
	debitCount, creditCount, inboxCount, entryCount int
	// isOptional marks a gift that may have expired, or may not have been sent yet.
	isOptional bool
}

func (s *State) countTransfers() map[string]*transferCounts {
	counts := map[string]*transferCounts{}
	getCounts := func(transfer Transfer) *transferCounts {
		if counts[transfer.ID] == nil {
			counts[transfer.ID] = &transferCounts{gold: transfer.Gold}
		}
		return counts[transfer.ID]
	}
	for number := range s.Orders.PlacedCount {
		gift := getGift(number)
		c := getCounts(gift.Transfer)
		c.debitCount, c.isOptional = 1, gift.ttl == shortGiftTTL || number >= s.Orders.SentCount
	}
	for _, player := range s.Players {
		for _, transfer := range player.Debits {
			getCounts(transfer).debitCount++
		}
		for _, transfer := range player.Credits {
			getCounts(transfer).creditCount++
		}
	}
	for key, transfer := range s.Pending {
		if strings.HasPrefix(key, "inbox/") {
			getCounts(transfer).inboxCount++
		} else {
			getCounts(transfer).entryCount++
		}
	}
	return counts
}

// CheckTransfers checks that each transfer is credited once or is pending, and that the gold is conserved, both apart from exactly imbalance.
// imbalanceGold is the gold that the restores of imbalance have added.
func (s *State) CheckTransfers(imbalance Imbalance, imbalanceGold int) (violations []Violation) {
	gold, expectedGold := 0, PlayerCount*InitialGold+imbalanceGold
	for _, player := range s.Players {
		gold += player.Gold
	}
	for id, c := range s.countTransfers() {
		// An outbox entry outlasts its delivery, so it only proves that a transfer is not lost.
		missingCount := c.debitCount + imbalance[id] - c.creditCount - c.inboxCount
		detail := fmt.Sprintf("transfer %s has %+v and an imbalance of %d", id, *c, imbalance[id])
		switch {
		case missingCount < 0:
			violations = append(violations, Violation{"duplicate-message", detail})
		case missingCount > 1 || missingCount == 1 && !c.isOptional && c.entryCount == 0:
			violations = append(violations, Violation{"lost-message", detail})
		}
		gold += c.gold * c.inboxCount
		if missingCount == 1 && (c.isOptional || c.entryCount > 0) {
			gold += c.gold
		}
	}
	for number := range s.Orders.PlacedCount {
		expectedGold += getGift(number).Gold
	}
	if gold != expectedGold {
		violations = append(violations, Violation{"gold", fmt.Sprintf("players, messages and expired gifts have %d gold, expected %d", gold, expectedGold)})
	}
	return violations
}

// CheckSuccessor checks that later has every ledger entry and order of s.
func (s *State) CheckSuccessor(later *State) (violations []Violation) {
	hasPrefix := func(entries, prefix []Transfer) bool {
		return len(entries) >= len(prefix) && slices.Equal(entries[:len(prefix)], prefix)
	}
	for address, player := range s.Players {
		if next := later.Players[address]; !hasPrefix(next.Credits, player.Credits) || !hasPrefix(next.Debits, player.Debits) {
			violations = append(violations, Violation{"lost-value", fmt.Sprintf("the ledger of %s, with %d credits and %d debits, does not extend an earlier one with %d and %d",
				address, len(next.Credits), len(next.Debits), len(player.Credits), len(player.Debits))})
		}
	}
	if later.Orders.PlacedCount < s.Orders.PlacedCount || later.Orders.SentCount < s.Orders.SentCount {
		violations = append(violations, Violation{"lost-value", fmt.Sprintf("the orders are %+v after %+v", later.Orders, s.Orders)})
	}
	return violations
}

// HasEntry reports whether the ledger of p has the transfer with id.
func (p *Player) HasEntry(id string) bool {
	hasID := func(transfer Transfer) bool { return transfer.ID == id }
	return slices.ContainsFunc(p.Credits, hasID) || slices.ContainsFunc(p.Debits, hasID)
}

// AddRestore returns the imbalance after restored has replaced previous: later gifts are lost, and a payer is refunded while the payee keeps the gold.
func (i Imbalance) AddRestore(previous, restored *Player) Imbalance {
	sum := Imbalance{}
	maps.Copy(sum, i)
	for player, sign := range map[*Player]int{previous: -1, restored: 1} {
		for _, transfer := range player.Credits {
			sum[transfer.ID] += sign
		}
		for _, transfer := range player.Debits {
			sum[transfer.ID] -= sign
		}
	}
	maps.DeleteFunc(sum, func(_ string, count int) bool { return count == 0 })
	return sum
}
