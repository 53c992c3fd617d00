package activity

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxRelaySilence is the time without a heartbeat after which a relay is paused, cut off or gone.
const maxRelaySilence = 3 * wire.RelayHeartbeatInterval

// Relay is one relay, as one node or the whole cluster sees it.
type Relay struct {
	// Address is its wire.Hello.RelayAddress, and Silence the time since its last heartbeat.
	Address string
	Silence time.Duration
}

// IsSilent reports whether the heartbeat of r is overdue.
func (r Relay) IsSilent() bool { return r.Silence > maxRelaySilence }

// mergeRelays returns each relay with the shortest silence at any node: first the silent ones, and otherwise by address.
func mergeRelays(reports []*Report) []Relay {
	var relays []Relay
	for _, report := range reports {
		relays = append(relays, report.Relays...)
	}
	slices.SortFunc(relays, func(a, b Relay) int {
		return cmp.Or(cmp.Compare(a.Address, b.Address), cmp.Compare(a.Silence, b.Silence))
	})
	relays = slices.CompactFunc(relays, func(a, b Relay) bool { return a.Address == b.Address })
	silent := slices.DeleteFunc(slices.Clone(relays), func(relay Relay) bool { return !relay.IsSilent() })
	return append(silent, slices.DeleteFunc(relays, Relay.IsSilent)...)
}
