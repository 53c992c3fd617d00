package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// unreadableKeyTimeout is how long a copy gets to reach its next unreadable value.
	unreadableKeyTimeout  = 5 * time.Second
	unreadableKeyInterval = 100 * time.Millisecond
)

// DeleteUnreadableKeys deletes the keys whose only replica cannot read them, and passes each to onKey. Copies come
// upon such keys one after another, so it goes on until no range has a sole voter or a merge, or none turns up for a while.
// It first passes them to saveCopies, with that replica's address. Without saveCopies it is a dry run, which only lists those known now.
func (c *Client) DeleteUnreadableKeys(ctx context.Context, saveCopies func(address string, keys []string) error, onKey func(key string)) error {
	isDryRun, maxVoterCount := saveCopies == nil, 1
	if isDryRun {
		// One of two voters lists the keys that it would delete once the recovery has abandoned the other.
		maxVoterCount = ring.QuorumSize
	}
	for deadline := time.Now().Add(unreadableKeyTimeout); time.Now().Before(deadline); {
		addresses := c.listVoters(ctx, maxVoterCount)
		// A node that does not answer has deleted nothing, and ringkv status reports it.
		listings, _ := callEach(ctx, addresses, func(ctx context.Context, address string) (*wire.UnreadableKeysReply, error) {
			return callWithTimeout[*wire.UnreadableKeysReply](ctx, c, address, &wire.UnreadableKeys{})
		})
		for index, reply := range listings {
			if reply == nil || len(reply.Keys) == 0 {
				continue
			}
			if !isDryRun {
				err := saveCopies(addresses[index], reply.Keys)
				if err != nil {
					return fmt.Errorf("save other nodes' copies of the unreadable keys: %w", err)
				}
				if reply, err = callWithTimeout[*wire.UnreadableKeysReply](ctx, c, addresses[index], &wire.UnreadableKeys{KeysToDelete: reply.Keys}); err != nil {
					return fmt.Errorf("delete the unreadable keys: %w; the outcome is unknown, and the node logs each key that it deletes", err)
				}
				if len(reply.Keys) > 0 {
					deadline = time.Now().Add(unreadableKeyTimeout)
				}
			}
			for _, key := range reply.Keys {
				onKey(key)
			}
		}
		if isDryRun || len(addresses) == 0 || clock.Sleep(ctx, unreadableKeyInterval) != nil {
			break
		}
	}
	return nil //nolint:nilerr // The end of ctx only ends the wait for further keys.
}

// listVoters returns the addresses of the running voters of the ranges that have at most maxVoterCount voters, or merge two copies.
func (c *Client) listVoters(ctx context.Context, maxVoterCount int) (addresses []string) {
	current, _ := c.GetRing(ctx)
	if current == nil {
		return nil
	}
	for _, listed := range current.Ranges {
		if len(listed.Voters) > maxVoterCount && len(listed.Previous) != ring.QuorumSize {
			continue
		}
		for _, id := range listed.Voters {
			if voter := current.FindNode(id); voter.State.IsRunning() && !slices.Contains(addresses, voter.Address) {
				addresses = append(addresses, voter.Address)
			}
		}
	}
	return addresses
}
