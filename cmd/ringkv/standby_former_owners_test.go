package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

func TestFormerOwnerRevivesNoKeyAfterAPromotion(t *testing.T) {
	primary, secondary, url := startCluster(t, 3, ""), startStandby(t, 3, ""), t.TempDir()
	seller, buyer, ctx := primary.openWriter("seller"), primary.openWriter("buyer"), t.Context()
	requireSuccess := func(_ any, err error) {
		t.Helper()
		require.NoError(t, err)
	}
	sellKey := func(key string, isDeleted bool) {
		requireSuccess(seller.Put(ctx, key, []byte("1")))
		requireSuccess(buyer.Acquire(ctx, key, ringkv.Force()))
		if isDeleted {
			requireSuccess(buyer.Delete(ctx, key))
		}
	}
	sellKey("deleted before the first cut", true)
	sellKey("sold before the first cut", false)
	expected, worker := primary.readAll(), primary.startWorker(url)
	follower := secondary.startFollower(url)
	secondary.waitForContents(expected)
	sellKey("deleted", true)
	requireSuccess(seller.Release(ctx, "released", []byte("1")))
	expected["released"] = [2]string{"", "1"}
	secondary.waitForContents(expected)
	primary.killAll(worker.process)
	secondary.run("promote").requireSuccess()
	follower.requireSuccess()

	seller, buyer = secondary.openWriter("seller"), secondary.openWriter("buyer")
	for _, key := range []string{"sold before the first cut", "released"} {
		requireSuccess(buyer.Acquire(ctx, key))
		requireSuccess(buyer.Delete(ctx, key))
	}
	for _, key := range []string{"sold before the first cut", "released", "deleted", "deleted before the first cut"} {
		_, err := seller.Put(ctx, key, []byte("revived"))
		require.ErrorIs(t, err, ringkv.ErrNotOwner, key)
		requireSuccess(buyer.Put(ctx, key, []byte("new")))
	}
}
