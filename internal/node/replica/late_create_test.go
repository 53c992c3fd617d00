package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestCreateIsDiscardedOnlyIfTwoVotersLackedItAfterTheFence(t *testing.T) {
	for name, test := range map[string]struct{ isFenced, isAcceptedTwice, isDiscarded bool }{
		"late": {true, false, true}, "not fenced": {false, false, false}, "accepted twice": {true, true, false},
	} {
		for _, canOriginRecover := range []bool{false, true} {
			c := startCluster(t, Config{})
			write := c.buildWrite("k", c.prepare(1, "k", testWriter, record.AcquireImplicit).Generation, 1, testValue)
			c.world.Block(getAddress(1), getAddress(2))
			c.world.Block(getAddress(1), getAddress(3))
			// A voter starts no recovery of a record that bypasses its write path.
			if canOriginRecover {
				c.client.Dial(getAddress(1), c).Send(write)
			} else {
				c.nodes[1].store.AppendPending(write.Record)
			}
			c.waitUntil("a pending record", func() bool {
				held, _ := c.nodes[1].store.Get("k")
				return len(held.Pending) > 0
			})
			for _, n := range c.nodes[2:4] {
				if test.isFenced {
					n.replica.voter.FenceWriters([]record.Writer{{Name: testWriter.Name, Epoch: testWriter.Epoch + 1}})
				}
			}
			if c.world.RunFor(time.Second); test.isAcceptedTwice {
				c.nodes[3].store.AppendPending(write.Record)
			}
			c.world.Heal()
			for _, n := range c.nodes[1:4] {
				c.waitUntil("a saved record", func() bool { return !c.getSaved(n.id, "k").Version.IsZero() })
				require.Equal(t, test.isDiscarded, c.getSaved(n.id, "k").Deleted, "%s, canOriginRecover %v", name, canOriginRecover)
			}
		}
	}
}

func TestRecoveryAwaitsNoDiscardWhileTheThirdVoterIsDown(t *testing.T) {
	c := startCluster(t, Config{})
	write := c.buildWrite("k", c.prepare(1, "k", testWriter, record.AcquireImplicit).Generation, 1, testValue)
	c.nodes[2].replica.voter.FenceWriters([]record.Writer{{Name: testWriter.Name, Epoch: testWriter.Epoch + 1}})
	c.cutPower(3)
	c.world.RunFor(time.Second)
	c.nodes[1].store.AppendPending(write.Record)
	c.world.RunFor(time.Second)
	require.True(t, c.getSaved(2, "k").IsLive())
}

func TestVotersGrantASuccessorsPhase1ForALateCreate(t *testing.T) {
	c, successor := startCluster(t, Config{}), record.Writer{Name: testWriter.Name, Epoch: testWriter.Epoch + 1}
	write := c.buildWrite("k", c.prepare(1, "k", testWriter, record.AcquireImplicit).Generation, 1, testValue)
	for _, n := range c.nodes[1:4] {
		n.replica.voter.FenceWriters([]record.Writer{successor})
	}
	c.nodes[1].store.AppendPending(write.Record)
	for _, n := range c.nodes[2:4] {
		n.replica.voter.HandlePulledPending("k", write.Record.Header)
	}
	require.Equal(t, testValue, c.prepare(1, "k", successor, record.AcquireImplicit).Value)
}

// Node 1 holds the create, and reaches node 2 but not node 3. Node 3 can help to discard it unless it has accepted it.
func TestLateCreateIsSettledWhileALinkOfItsHolderIsDown(t *testing.T) {
	for _, isAcceptedTwice := range []bool{false, true} {
		for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 10 * time.Millisecond {
			c := startCluster(t, Config{})
			write := c.buildWrite("k", c.prepare(1, "k", testWriter, record.AcquireImplicit).Generation, 1, testValue)
			c.world.Block(getAddress(1), getAddress(2))
			c.world.Block(getAddress(1), getAddress(3))
			c.client.Dial(getAddress(1), c).Send(write)
			c.world.RunFor(time.Second + offset)
			for _, n := range c.nodes[2:4] {
				n.replica.voter.FenceWriters([]record.Writer{{Name: testWriter.Name, Epoch: testWriter.Epoch + 1}})
			}
			c.world.Heal()
			c.world.Block(getAddress(1), getAddress(3))
			c.waitUntil("a record at node 2", func() bool {
				held, _ := c.nodes[2].store.Get("k")
				return !held.GetNewest().Version.IsZero()
			})
			if isAcceptedTwice {
				c.nodes[3].store.AppendPending(write.Record)
			}
			isSettled := c.world.RunUntil(700*time.Millisecond, func() bool { return !c.getSaved(2, "k").Version.IsZero() })
			require.True(t, isSettled, "isAcceptedTwice %v, offset %v", isAcceptedTwice, offset)
			require.Equal(t, isAcceptedTwice, c.getSaved(2, "k").IsLive(), "offset %v", offset)
		}
	}
}
