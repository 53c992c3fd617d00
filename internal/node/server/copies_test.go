package server

import (
	"context"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/localcluster"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

func TestMovedNodeAwaitsAMajorityOfEachQuorumGroup(t *testing.T) {
	type ids = []ring.NodeID
	for name, test := range map[string]struct {
		controllers, voters, answering ids
		address                        string
		changeReply                    func(*wire.InspectReply)
		expected                       []string
	}{
		"both others of 3":      {controllers: ids{1, 2, 3}, voters: ids{1, 2, 3}, answering: ids{2, 3}},
		"one other of 3":        {controllers: ids{1, 2, 3}, answering: ids{2}, expected: []string{"3"}},
		"half of 4":             {controllers: ids{1, 2, 3, 4}, answering: ids{2, 3}, expected: []string{"4"}},
		"3 of 5":                {controllers: ids{1, 2, 3, 4, 5}, voters: ids{1, 2, 3}, answering: ids{2, 3, 4}},
		"absent voter":          {controllers: ids{1, 2, 3, 4, 5}, voters: ids{1, 2, 5}, answering: ids{2, 3, 4}, expected: []string{"5"}},
		"range of other nodes":  {controllers: ids{2, 3, 4}, voters: ids{3, 4, 5}, answering: ids{2, 3}},
		"two voters":            {controllers: ids{2, 3, 4}, voters: ids{1, 2}, answering: ids{2, 3}},
		"sole voter":            {controllers: ids{2, 3, 4}, voters: ids{1}, answering: ids{2, 3}},
		"sole controller":       {controllers: ids{1}, answering: ids{2, 3}, expected: []string{"1"}},
		"move already recorded": {controllers: ids{1, 2, 3}, address: "1"},
		"other disks": {
			controllers: ids{1, 2, 3}, answering: ids{2, 3}, expected: []string{"2", "3"},
			changeReply: func(reply *wire.InspectReply) { reply.DiskID++ },
		},
		"moved nodes behind the recorded names": {
			controllers: ids{1, 2, 3}, answering: ids{2, 3}, expected: []string{"2", "3"},
			changeReply: func(reply *wire.InspectReply) { reply.Address += "0" },
		},
	} {
		current := &ring.Ring{Controllers: test.controllers, Ranges: []ring.Range{{Voters: test.voters}}}
		for id := 1; id <= 5; id++ {
			current.Nodes = append(current.Nodes, ring.Node{ID: ring.NodeID(id), Address: strconv.Itoa(id), DiskID: uint64(id)})
		}
		replies := map[string]*wire.InspectReply{}
		for _, id := range test.answering {
			member := current.FindNode(id)
			replies[member.Address] = &wire.InspectReply{Address: member.Address, DiskID: member.DiskID}
			if test.changeReply != nil {
				test.changeReply(replies[member.Address])
			}
		}
		require.Equal(t, test.expected, listAwaitedAddresses(current, 1, test.address, replies), name)
	}
}

// All nodes have moved, one at a time, since the stored ring.
func TestMoveIsCheckedAgainstTheRingAtTheJoinAddress(t *testing.T) {
	addresses, err := localcluster.AllocateAddresses(7)
	require.NoError(t, err)
	createRing := func(version uint64, addresses []string) *ring.Ring {
		var nodes []ring.Node
		for index, address := range addresses {
			nodes = append(nodes, ring.Node{Address: address, DiskID: uint64(11 + index)})
		}
		created := placement.NewInitial(1, nodes).Ring
		created.Version += version
		return created
	}
	stored, current := createRing(0, addresses[:3]), createRing(1, addresses[3:6])
	foreign, invalid := createRing(2, addresses[:3]), createRing(2, addresses[:3])
	foreign.ClusterID, invalid.Nodes = 2, nil
	require.Same(t, current, findNewestRing(current, map[string]*wire.InspectReply{"a": {Ring: foreign}, "b": {Ring: invalid}, "c": {Ring: stored}, "d": {}}))

	loop := transport.NewLoop()
	defer loop.Close()
	startMember := func(member ring.Node) {
		handler := &inspectionHandler{reply: wire.InspectReply{Address: member.Address, DiskID: member.DiskID, Ring: current}}
		_, err := transport.NewNetwork(loop, transport.Config{}).Listen(member.Address, handler)
		require.NoError(t, err)
	}
	startMember(current.Nodes[1])
	startMember(current.Nodes[2])
	moved := &Server{config: Config{
		ListenAddress: addresses[6], AdvertiseAddress: addresses[6], JoinAddresses: addresses[4:5], Logger: slog.New(slog.DiscardHandler),
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, moved.checkMove(ctx, stored, 11))
	startMember(current.Nodes[0])
	require.ErrorContains(t, moved.checkMove(ctx, stored, 11), "which is running at "+addresses[3])
}

// inspectionHandler answers each wire.Inspect with reply.
type inspectionHandler struct{ reply wire.InspectReply }

func (h *inspectionHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if _, isInspection := message.(*wire.Inspect); isInspection {
		connection.Send(&h.reply)
	}
}

func (*inspectionHandler) HandleClose(eventloop.Connection, error) {}
