package ringkv_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestFormerOwnerCannotCancelAnOrderThatItHasLost(t *testing.T) {
	config, ctx := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}, t.Context()
	client, formerOwner := startWriter(t, config, "seller")
	_, nextOwner := startWriter(t, config, "buyer")
	requirePut(t, formerOwner, "{a}order", "sword")
	_, err := nextOwner.Acquire(ctx, "{a}order", ringkv.Force())
	require.NoError(t, err)

	var plain, conditional ringkv.Batch
	plain.Put("{a}refund", nil)
	plain.Delete("{a}order")
	err = formerOwner.Commit(ctx, &plain)
	refusal, _ := errors.AsType[*ringkv.NotOwnerError](err)
	require.Equal(t, &ringkv.NotOwnerError{Key: "{a}order", Owner: "buyer", Found: true}, refusal)
	require.ErrorContains(t, err, `commit "{a}order"`)

	_, err = nextOwner.Delete(ctx, "{a}order", ringkv.IfExists())
	require.NoError(t, err)
	_, formerOwner = startWriter(t, config, "seller")
	require.ErrorIs(t, formerOwner.Commit(ctx, &plain), ringkv.ErrNotOwner)
	conditional.Put("{a}refund", nil)
	conditional.Put("{a}order", nil, ringkv.IfExists())
	conditional.Delete("{a}order")
	err = formerOwner.Commit(ctx, &conditional)
	require.ErrorIs(t, err, ringkv.ErrNotFound)
	require.ErrorContains(t, err, `commit "{a}order"`)
	refund, err := client.Get(ctx, "{a}refund")
	require.NoError(t, err)
	require.False(t, refund.Found)

	_, err = formerOwner.Put(ctx, "{a}order", nil, ringkv.IfAbsent())
	require.NoError(t, err)
	_, err = nextOwner.Put(ctx, "{a}order", nil, ringkv.IfAbsent())
	require.ErrorIs(t, err, ringkv.ErrExists)
	require.NoError(t, formerOwner.Commit(ctx, &conditional))
}

func TestAcquiredAbsentKeyRefusesOtherNamesUntilItIsReleased(t *testing.T) {
	config, ctx := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}, t.Context()
	_, owner := startWriter(t, config, "owner")
	_, other := startWriter(t, config, "other")
	item, err := owner.Acquire(ctx, "key")
	require.NoError(t, err)
	require.False(t, item.Found)

	_, err = other.Put(ctx, "key", nil)
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	_, err = other.Put(ctx, "key", nil, ringkv.IfAbsent())
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	_, err = other.Acquire(ctx, "key")
	require.ErrorIs(t, err, ringkv.ErrNotOwner)

	_, err = owner.Release(ctx, "key", nil)
	require.NoError(t, err)
	requirePut(t, other, "key", "value")
}

func TestContradictoryOptionsAreInvalid(t *testing.T) {
	_, writer := startWriter(t, ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}, "zone")
	_, err := writer.Put(t.Context(), "key", nil, ringkv.IfExists(), ringkv.IfAbsent())
	require.ErrorIs(t, err, ringkv.ErrInvalid)
	_, err = writer.Delete(t.Context(), "key", ringkv.TTL(1))
	require.ErrorIs(t, err, ringkv.ErrInvalid)
}
