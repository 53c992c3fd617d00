package writer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestClaimsDoNotGrowWithOwnedKeys(t *testing.T) {
	countClaims := func(keyCount int) int {
		e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
		for index := range keyCount {
			require.NoError(t, e.run(e.writer, fmt.Sprintf("put %d a", index)).Err)
		}
		e.writer.Close()
		return len(e.snapshot.Owned)
	}
	initialCount, doubledCount := countClaims(2000), countClaims(4000)
	knownissue.Expect(t, "claims of a writer that caches one key", func(t require.TestingT) {
		require.Less(t, doubledCount, initialCount*3/2, "claims of a writer that caches one key")
	})
}

func TestCloseCopiesItsClaimsOverSeveralTurnsOfTheLoop(t *testing.T) {
	const keyCount = 20_000
	e := openEvictingWriter(newScriptedCluster(t, writer.Config{}))
	for index := range keyCount {
		e.putExpiring(fmt.Sprint(index), time.Hour)
	}
	e.writer.Close()
	isCopiedAtOnce := e.snapshot != nil && len(e.snapshot.Owned) == keyCount
	require.False(t, isCopiedAtOnce, "Close copied every claim before the loop could renew a lease")
	e.runUntil(func() bool { return e.snapshot != nil })
	require.Len(t, e.snapshot.Owned, keyCount)
}

func TestManyClaimsOutlastTheirCopyOutsideTheLoop(t *testing.T) {
	for _, steps := range []string{"close open", "open", "open close", "close open cancel open", "open cancel open", "open cancel close open", "open put", "open close displace"} {
		t.Run(steps, func(t *testing.T) {
			c, predecessor := startWriter(t)
			for index := range 5000 {
				require.NoError(t, c.run(predecessor, fmt.Sprintf("put %d a", index)).Err)
			}
			c.deleteAndPurge("0")
			c.refuseWrites(wire.StatusUnknown)
			incomplete := c.submit(predecessor, "put 1 b")
			c.world.Config.BlockingDelay = simnet.Delay{Minimum: time.Second, Maximum: time.Second}
			var successor *writer.Writer
			var cancel func(error)
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "close":
					predecessor.Close()
				case "cancel":
					cancel(session.ErrUnavailable)
				case "displace":
					inherited := &writer.ClaimSnapshot{}
					for hash := range uint64(174_000) {
						inherited.Owned = append(inherited.Owned, writer.StoredClaim{KeyHash: hash, Generation: 1})
					}
					c.openWriter("other", writer.Options{InheritedClaims: inherited}).Close()
				case "put":
					requireOnly(t, c.run(predecessor, "put 0 b").Err, writer.ErrFenced)
				default:
					cancel = c.dispatcher.OpenWriter("zone", writer.Options{}, func(opened *writer.Writer, _ error) { successor = opened })
					c.world.RunFor(500 * time.Millisecond)
					require.Nil(t, successor, "the loop has copied the claims")
				}
			}
			c.runUntil(func() bool { return successor != nil && incomplete.isDone })
			c.intercept = nil
			requireOnly(t, c.run(successor, "put 0 b").Err, writer.ErrNotOwner)
		})
	}
}
