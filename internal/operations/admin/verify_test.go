package admin

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// mockVoter holds one key, in slot 0 of a ring with one range.
type mockVoter struct {
	ring *ring.Ring
	// getCounter returns the key's version counter at each request, or 0 if it is absent.
	getCounter  func() uint64
	status      wire.Status
	corruptKeys []string
	// damagedFileCount is reported by a scrub.
	damagedFileCount int
	// changeCount requests for digests find that the range has entered its next epoch.
	changeCount int
	repairCount atomic.Int64
}

func (v *mockVoter) HandleClose(eventloop.Connection, error) {}

func (v *mockVoter) HandleMessage(connection eventloop.Connection, message wire.Message) {
	switch message.(type) {
	case *wire.Hello:
		connection.Send(&wire.RingUpdate{Ring: v.ring})
	case *wire.InspectDigests:
		if v.changeCount > 0 {
			v.changeCount--
			v.ring.Version++
			v.ring.Ranges[0].Epoch++
			connection.Send(&wire.InspectDigestsReply{Status: wire.StatusWrongNode})
			return
		}
		digests := make([]uint64, ring.SlotCount)
		digests[0] = v.getCounter()
		connection.Send(&wire.InspectDigestsReply{Status: v.status, Digests: digests})
	case *wire.InspectRecords:
		reply := &wire.InspectRecordsReply{Next: wire.ScanPosition{Slot: 1}}
		if counter := v.getCounter(); counter != 0 {
			reply.Records = []record.Record{{Key: "key", Header: record.Header{Version: record.Version{Generation: 1, Counter: counter}}}}
		}
		connection.Send(reply)
	case *wire.Scrub:
		connection.Send(&wire.ScrubReply{CorruptCount: len(v.corruptKeys) + v.damagedFileCount, CorruptKeys: v.corruptKeys})
	case *wire.StartRepair:
		v.repairCount.Add(1)
		connection.Send(&wire.StartRepairReply{})
	}
}

func newFixedVoter(counter uint64) *mockVoter {
	return &mockVoter{getCounter: func() uint64 { return counter }}
}

func verifyVoters(t *testing.T, options VerifyOptions, voters ...*mockVoter) RangeVerification {
	t.Helper()
	loop := transport.NewLoop()
	defer loop.Close()
	network := transport.NewNetwork(loop, transport.Config{})
	placement := &ring.Ring{Ranges: []ring.Range{{Span: ring.Span{Last: ring.SlotCount - 1}}}}
	for index, voter := range voters {
		listener, err := network.Listen("127.0.0.1:0", voter)
		require.NoError(t, err)
		loop.Call(func() {
			voter.ring = placement
			placement.Nodes = append(placement.Nodes, ring.Node{ID: ring.NodeID(index + 1), Address: listener.GetAddress()})
			placement.Ranges[0].Voters = append(placement.Ranges[0].Voters, ring.NodeID(index+1))
		})
	}
	client := NewClient([]string{placement.Nodes[0].Address}, nil)
	defer client.Close()
	result, err := client.Verify(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, result.IsIdentical, result.Ranges[0].IsIdentical)
	return result.Ranges[0]
}

func TestVerifyAcceptsEqualVoters(t *testing.T) {
	require.True(t, verifyVoters(t, VerifyOptions{}, newFixedVoter(5), newFixedVoter(5), newFixedVoter(5)).IsIdentical)
}

func TestVerifyAcceptsKeyThatChangesBetweenAllRequests(t *testing.T) {
	var counter atomic.Uint64
	newChangingVoter := func() *mockVoter { return &mockVoter{getCounter: func() uint64 { return counter.Add(1) }} }
	require.True(t, verifyVoters(t, VerifyOptions{}, newChangingVoter(), newChangingVoter(), newChangingVoter()).IsIdentical)
}

func TestVerifyStartsRepairOfOlderOrMissingRecord(t *testing.T) {
	for _, counter := range []uint64{4, 0} {
		diverged := newFixedVoter(counter)
		result := verifyVoters(t, VerifyOptions{IsQuick: true}, diverged, newFixedVoter(5), newFixedVoter(5))
		require.False(t, result.IsIdentical)
		require.Equal(t, []string{"key"}, result.DifferingKeys)
		require.True(t, result.IsRepairStarted)
		require.EqualValues(t, 1, diverged.repairCount.Load())
	}
}

func TestVerifyFindsCorruptValueUnlessQuick(t *testing.T) {
	corrupt := newFixedVoter(5)
	corrupt.corruptKeys = []string{"key"}
	result := verifyVoters(t, VerifyOptions{}, newFixedVoter(5), corrupt, newFixedVoter(5))
	require.False(t, result.IsIdentical)
	require.Equal(t, []string{"key"}, result.CorruptKeys)
	require.True(t, verifyVoters(t, VerifyOptions{IsQuick: true}, newFixedVoter(5), corrupt, newFixedVoter(5)).IsIdentical)
}

func TestVerifyRequiresThreeServingVoters(t *testing.T) {
	require.False(t, verifyVoters(t, VerifyOptions{}, newFixedVoter(5), newFixedVoter(5)).IsIdentical)
	isolated := newFixedVoter(5)
	isolated.status = wire.StatusUnavailable
	require.False(t, verifyVoters(t, VerifyOptions{}, newFixedVoter(5), newFixedVoter(5), isolated).IsIdentical)
}

func TestVerifyReportsDamagedFile(t *testing.T) {
	damaged := newFixedVoter(5)
	damaged.damagedFileCount = 1
	result := verifyVoters(t, VerifyOptions{}, newFixedVoter(5), damaged, newFixedVoter(5))
	require.False(t, result.IsIdentical)
	require.Contains(t, result.Problems[0], "1 damaged files")
}

func TestVerifyRepeatsARangeUntilItStopsChanging(t *testing.T) {
	changing := newFixedVoter(5)
	changing.changeCount = 6
	require.True(t, verifyVoters(t, VerifyOptions{}, newFixedVoter(5), changing, newFixedVoter(5)).IsIdentical)
}
