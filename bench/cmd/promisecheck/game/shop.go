package game

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"

	"github.com/helmsgate/ringkv"
)

// shop sends gifts. Its only state is OrdersKey, which it changes by conditional writes.
type shop struct {
	client *ringkv.Client
	random *rand.Rand
}

var errUnchanged = errors.New("the orders need no change")

// updateOrders returns the orders after change.
func (s *shop) updateOrders(ctx context.Context, change func(*Orders)) (orders Orders, err error) {
	_, err = s.client.Update(ctx, OrdersKey, func(item ringkv.Item) ([]byte, error) {
		if err := json.Unmarshal(item.Value, &orders); err != nil {
			return nil, err
		}
		previous := orders
		if change(&orders); orders == previous {
			return nil, errUnchanged
		}
		return encodeJSON(orders), nil
	})
	if errors.Is(err, errUnchanged) {
		return orders, nil
	}
	return orders, err
}

// sendOrders places up to newCount orders, and sends all that are not known to be saved.
func (s *shop) sendOrders(newCount int) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	orders, err := s.updateOrders(ctx, func(o *Orders) { o.PlacedCount = max(o.PlacedCount, o.SentCount+newCount) })
	if err != nil {
		return err
	}
	for number := orders.SentCount; number < orders.PlacedCount; number++ {
		gift := getGift(number)
		var options []ringkv.SendOption
		if gift.ttl != 0 {
			options = append(options, ringkv.TTL(gift.ttl))
		}
		// Half of the gifts are sent twice, as after a lost reply.
		for range 1 + s.random.IntN(2) {
			if err := s.client.Send(ctx, gift.address, gift.ID, encodeJSON(gift.Transfer), options...); err != nil {
				return err
			}
		}
	}
	_, err = s.updateOrders(ctx, func(o *Orders) { o.SentCount = max(o.SentCount, orders.PlacedCount) })
	return err
}

func (s *shop) followInstructions(Instructions) bool {
	return !isFailure("send the placed orders", s.sendOrders(0))
}

func (s *shop) runTick(instructions Instructions) {
	if !instructions.IsDraining && s.random.IntN(3) == 0 {
		isFailure("send new orders", s.sendOrders(2))
	}
}

func (s *shop) close() { isFailure("close", s.client.Close()) }
