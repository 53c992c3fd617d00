package admin

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const maxConcurrentRangeVisits = 64

// RunBarriers returns once every voter of the slots of span has completed a barrier that began after the call. Each has then
// settled its pending records, and has the fences that a quorum had. It waits until a silent voter is removed, and so must drop its own.
func (c *Client) RunBarriers(ctx context.Context, span ring.Span) error {
	return c.visitVoters(ctx, span, func(current *ring.Ring, target *ring.Range, address string) error {
		reply, err := callWithTimeout[*wire.ReadReply](ctx, c, address, &wire.Read{Incarnation: current.Incarnation, Span: target.Span, Barrier: wire.BarrierRequired})
		if err != nil {
			return err
		}
		return checkStatus(address, reply.Status)
	})
}

// visitVoters repeats visit until, for each slot of span, it has succeeded for all voters of one epoch of its range.
func (c *Client) visitVoters(ctx context.Context, span ring.Span, visit func(current *ring.Ring, target *ring.Range, address string) error) error {
	isVisited := make([]bool, ring.SlotCount)
	return retryUntilDone(ctx, func() error {
		current, err := c.GetRing(ctx)
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(maxConcurrentRangeVisits)
		for index := range current.Ranges {
			target := &current.Ranges[index]
			slots := isVisited[target.First : int(target.Last)+1]
			if !target.Overlaps(span) || !slices.Contains(slots, false) {
				continue
			}
			group.Go(func() error {
				if len(target.Previous) > 0 {
					return fmt.Errorf("slots %d-%d are changing their voters", target.First, target.Last)
				}
				_, err := callEach(ctx, getAddresses(current, target.Voters), func(_ context.Context, address string) (struct{}, error) {
					return struct{}{}, visit(current, target, address)
				})
				for index := 0; err == nil && index < len(slots); index++ {
					slots[index] = true
				}
				return err
			})
		}
		return group.Wait()
	})
}
