package ringkv_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func requireSubscription(t *testing.T, writer *ringkv.Writer, address string) {
	_, err := writer.Acquire(t.Context(), address, ringkv.Force())
	require.NoError(t, err)
	require.NoError(t, writer.Subscribe(t.Context(), address))
}

func receiveMessage(t *testing.T, writer *ringkv.Writer) ringkv.Message {
	messages, err := writer.Receive(newSetupContext(t))
	require.NoError(t, err)
	require.Len(t, messages, 1)
	return messages[0]
}

func newAck(message ringkv.Message, reply string) *ringkv.Batch {
	var batch ringkv.Batch
	batch.Put(message.Address, message.Body)
	batch.Ack(message, []byte(reply))
	return &batch
}

func TestInbox(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses(), Timeout: time.Minute}
	for name, run := range map[string]func(*testing.T, ringkv.Config){
		"gift": testGiftFollowsItsAddress, "call": testCallReturnsTheReply, "failed commit": testFailedAckBlocksItsKeys,
		"transfer": testTransferLeavesNoKey, "limits": testMessageLimits, "expiry": testExpiredMessage, "receipt": testAckOutlastsItsReceipt, "stock": testCallsSellAStockOnce,
	} {
		t.Run(name, func(t *testing.T) { run(t, config) })
	}
}

func testGiftFollowsItsAddress(t *testing.T, config ringkv.Config) {
	const address, id = "player/{bob}", "order/100%"
	shop, ctx := connectClient(t, config), t.Context()
	_, first := startWriter(t, config, "first")
	_, second := startWriter(t, config, "second")
	require.NoError(t, shop.Send(ctx, address, id, []byte("sword")))
	require.NoError(t, shop.Send(ctx, address, id, []byte("duplicate")))
	require.NoError(t, shop.Send(ctx, address+"/pet", id, []byte("another address")))
	require.ErrorIs(t, first.Subscribe(ctx, address), ringkv.ErrNotOwner)

	requireSubscription(t, first, address)
	message := receiveMessage(t, first)
	require.Equal(t, []string{address, id, "sword"}, []string{message.Address, message.ID, string(message.Body)})
	require.Empty(t, first.TakeMessages())
	_, isPending := first.FindMessage(address, id)
	require.True(t, isPending)
	require.NoError(t, first.Subscribe(ctx, address))
	release := first.ReleaseAsync(address, nil)
	require.Empty(t, first.TakeMessages())
	_, err := release.Wait(ctx)
	require.NoError(t, err)
	_, isPending = first.FindMessage(address, id)
	require.False(t, isPending, "a release ends the subscription")

	requireSubscription(t, second, address)
	require.NoError(t, second.Commit(ctx, newAck(receiveMessage(t, second), "")))
	require.NoError(t, shop.Send(ctx, address, id, []byte("duplicate")))
	requireSubscription(t, first, address)
	require.Empty(t, first.TakeMessages())
	require.ErrorIs(t, first.Commit(ctx, newAck(message, "")), ringkv.ErrNotFound, "a second acknowledgement")
}

func testCallReturnsTheReply(t *testing.T, config ringkv.Config) {
	client, ctx := connectClient(t, config), t.Context()
	_, market := startWriter(t, config, "market")
	shortContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := client.Call(shortContext, "{stock}", "1", nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	var group errgroup.Group
	replies := make([][]byte, 3)
	for index := range replies {
		group.Go(func() (err error) {
			replies[index], err = client.Call(ctx, "{stock}", "1", nil)
			return err
		})
	}
	requireSubscription(t, market, "{stock}")
	require.NoError(t, market.Commit(ctx, newAck(receiveMessage(t, market), "sold")))
	require.NoError(t, group.Wait())
	reply, err := client.Call(ctx, "{stock}", "1", nil)
	require.NoError(t, err)
	for _, reply := range append(replies, reply) {
		require.Equal(t, "sold", string(reply))
	}
	require.NoError(t, market.Close())
	_, err = market.Receive(ctx)
	require.ErrorIs(t, err, ringkv.ErrClosed)
}

func testFailedAckBlocksItsKeys(t *testing.T, config ringkv.Config) {
	const address = "player/{carol}"
	client, zone := startWriter(t, config, "zone")
	ctx := t.Context()
	require.NoError(t, client.Send(ctx, address, "gift", []byte("gold")))
	for name, invalidateBatch := range map[string]func(*ringkv.Batch){
		"refused by phase 1": func(batch *ringkv.Batch) { batch.Delete("{carol}/absent", ringkv.IfExists()) },
		"refused at once":    func(batch *ringkv.Batch) { batch.Put("{other}", nil) },
		"address not written": func(batch *ringkv.Batch) {
			message, _ := zone.FindMessage(address, "gift")
			batch.Reset()
			batch.Put("{carol}/gold", nil)
			batch.Ack(message, nil)
		},
	} {
		requireSubscription(t, zone, address)
		earlier := zone.PutAsync(address, []byte("before"))
		batch := newAck(receiveMessage(t, zone), "")
		invalidateBatch(batch)
		failed, queued := zone.CommitAsync(batch), zone.PutAsync(address, []byte("gold"))
		_, err := earlier.Wait(ctx)
		require.NoError(t, err, name)
		_, err = failed.Wait(ctx)
		require.Error(t, err, name)
		_, err = queued.Wait(ctx)
		require.ErrorIs(t, err, ringkv.ErrNotOwner, name)
		_, err = zone.Release(ctx, address, []byte("gold"))
		require.ErrorIs(t, err, ringkv.ErrNotOwner, name)
		require.ErrorIs(t, zone.Subscribe(ctx, address), ringkv.ErrNotOwner, name)
		item, err := zone.Acquire(ctx, address)
		require.NoError(t, err)
		require.Equal(t, "before", string(item.Value), name)
	}
	require.NoError(t, zone.Subscribe(ctx, address))
	require.NoError(t, zone.Commit(ctx, newAck(receiveMessage(t, zone), "")))
}

func testTransferLeavesNoKey(t *testing.T, config ringkv.Config) {
	client, payer := startWriter(t, config, "payer")
	_, payee := startWriter(t, config, "payee")
	ctx := t.Context()
	requireSubscription(t, payee, "{payee}")
	var batch ringkv.Batch
	batch.Put("{payer}", nil)
	batch.Send("{payee}", []byte("30"))
	require.Equal(t, 2, batch.Len())
	for range 2 {
		require.NoError(t, payer.Commit(ctx, &batch))
		require.NoError(t, payee.Commit(ctx, newAck(receiveMessage(t, payee), "")))
	}
	require.Eventually(t, func() bool {
		keyCount := client.Stats().OutboxEntries
		for _, prefix := range []string{"outbox/", "inbox/{payee}"} {
			for range client.Scan(ctx, prefix) { //nolint:errcheck // An error counts as a key.
				keyCount++
			}
		}
		return keyCount == 0 && client.Stats().PendingBytes == 0
	}, time.Minute, 10*time.Millisecond)
}

func testMessageLimits(t *testing.T, config ringkv.Config) {
	client, zone := startWriter(t, config, "limits")
	ctx, large := t.Context(), make([]byte, ringkv.MaxMessageBytes+1)
	require.ErrorIs(t, client.Send(ctx, "no tag", "1", nil), ringkv.ErrInvalid)
	require.ErrorIs(t, client.Send(ctx, "{full}", "", nil), ringkv.ErrInvalid)
	require.ErrorIs(t, client.Send(ctx, "{full}", "1", nil, ringkv.DeduplicateFor(0)), ringkv.ErrInvalid)
	require.ErrorIs(t, client.Send(ctx, "{full}", "1", large), ringkv.ErrTooLarge)
	require.ErrorIs(t, client.Send(ctx, "{full}", string(large[:ringkv.MaxMessageIDBytes+1]), nil), ringkv.ErrTooLarge)
	for _, id := range []string{"1", "2", "2", "1"} {
		require.NoError(t, client.Send(ctx, "{full}", id, large[1:], ringkv.MaxInboxKeys(2)))
	}
	require.ErrorIs(t, client.Send(ctx, "{full}", "3", nil, ringkv.MaxInboxKeys(2)), ringkv.ErrInboxFull)

	requireSubscription(t, zone, "{full}")
	message, _ := zone.FindMessage("{full}", "1")
	for name, fill := range map[string]func(*ringkv.Batch){
		"no address":   func(batch *ringkv.Batch) { batch.Put("{full}/other", nil); batch.Ack(message, nil) },
		"two acks":     func(batch *ringkv.Batch) { *batch = *newAck(message, ""); batch.Ack(message, nil) },
		"not received": func(batch *ringkv.Batch) { *batch = *newAck(ringkv.Message{Address: "{full}", ID: "1"}, "") },
		"only a send":  func(batch *ringkv.Batch) { batch.Send("{full}", nil) },
	} {
		var batch ringkv.Batch
		fill(&batch)
		require.ErrorIs(t, zone.Commit(ctx, &batch), ringkv.ErrInvalid, name)
	}
	var untagged ringkv.Batch
	untagged.Put("untagged", nil)
	untagged.Send("{full}", nil)
	err := zone.Commit(ctx, &untagged)
	require.ErrorIs(t, err, ringkv.ErrInvalid)
	require.ErrorContains(t, err, `"untagged" has no {tag}`)
}

func testExpiredMessage(t *testing.T, config ringkv.Config) {
	client, zone := startWriter(t, config, "expiry")
	requireSubscription(t, zone, "{late}")
	var group errgroup.Group
	group.Go(func() error {
		_, err := client.Call(t.Context(), "{late}", "1", nil, ringkv.TTL(2*time.Second))
		return err
	})
	message := receiveMessage(t, zone)
	require.ErrorContains(t, group.Wait(), "has expired")
	require.ErrorIs(t, zone.Commit(t.Context(), newAck(message, "")), ringkv.ErrNotFound)

	require.NoError(t, client.Send(t.Context(), "{late}", "1", []byte("new")))
	requireSubscription(t, zone, "{late}")
	require.ErrorIs(t, zone.Commit(t.Context(), newAck(message, "")), ringkv.ErrNotFound, "a new message has its ID")
	requireSubscription(t, zone, "{late}")
	message = receiveMessage(t, zone)
	require.Equal(t, "new", string(message.Body))
	require.NoError(t, zone.Commit(t.Context(), newAck(message, "")))
}

func testAckOutlastsItsReceipt(t *testing.T, config ringkv.Config) {
	client, zone := startWriter(t, config, "receipts")
	for id, ttl := range map[string][]ringkv.SendOption{"lasting": nil, "timed": {ringkv.TTL(time.Hour)}} {
		requireSubscription(t, zone, "{twice}")
		options := append(ttl, ringkv.DeduplicateFor(time.Millisecond))
		require.NoError(t, client.Send(t.Context(), "{twice}", id, nil, options...))
		first := receiveMessage(t, zone)
		require.NoError(t, zone.Commit(t.Context(), newAck(first, "")))
		require.Eventually(t, func() bool {
			item, err := client.Get(t.Context(), "inbox/{twice}/"+id)
			return err == nil && !item.Found
		}, time.Minute, 10*time.Millisecond)
		require.ErrorIs(t, zone.Commit(t.Context(), newAck(first, "")), ringkv.ErrNotFound, id)

		require.NoError(t, client.Send(t.Context(), "{twice}", id, nil, options...))
		requireSubscription(t, zone, "{twice}")
		require.ErrorIs(t, zone.Commit(t.Context(), newAck(first, "")), ringkv.ErrNotFound, id)
		requireSubscription(t, zone, "{twice}")
		require.NoError(t, zone.Commit(t.Context(), newAck(receiveMessage(t, zone), "")))
	}
}

func TestAdoptionDoesNotLetAFormerOwnerSaveItsStaleMemory(t *testing.T) {
	config, ctx := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}, t.Context()
	_, first := startWriter(t, config, "first")
	_, second := startWriter(t, config, "second")
	// Adopt acquires a window of keys ahead of those that it yields.
	for index := range 5000 {
		second.PutAsync(fmt.Sprint("a", index), nil)
	}
	requirePut(t, first, "player", "stale")
	_, err := second.Acquire(ctx, "player", ringkv.Force())
	require.NoError(t, err)
	requirePut(t, second, "player", "gift")
	require.NoError(t, second.Flush(ctx))
	for _, err := range first.Adopt(ctx, "second", second.Epoch()) {
		require.NoError(t, err)
		break
	}
	_, err = first.Put(ctx, "player", []byte("stale"))
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	item, err := first.Acquire(ctx, "player")
	require.NoError(t, err)
	require.Equal(t, "gift", string(item.Value))
}

func testCallsSellAStockOnce(t *testing.T, config ringkv.Config) {
	const address, stock, buyerCount = "stock/{sword}", 100, 155
	_, market := startWriter(t, config, "stock")
	requireSubscription(t, market, address)
	var buyers errgroup.Group
	var soldCount atomic.Int64
	clients := []*ringkv.Client{connectClient(t, config), connectClient(t, config)}
	for index := range buyerCount {
		buyers.Go(func() error {
			reply, err := clients[index%2].Call(t.Context(), address, fmt.Sprint(index), nil)
			soldCount.Add(int64(len(reply)))
			return err
		})
	}
	for answeredCount := 0; answeredCount < buyerCount; {
		messages, err := market.Receive(newSetupContext(t))
		require.NoError(t, err)
		var batch ringkv.Batch
		for _, message := range messages {
			if answeredCount++; answeredCount <= stock {
				batch.Ack(message, []byte{1})
			} else {
				batch.Ack(message, nil)
			}
		}
		batch.Put(address, fmt.Append(nil, max(stock-answeredCount, 0)))
		require.NoError(t, market.Commit(t.Context(), &batch))
	}
	require.NoError(t, buyers.Wait())
	require.EqualValues(t, stock, soldCount.Load())
}
