package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

const testNodeCount = 4

var testWriter = record.Writer{Name: "zone", Epoch: 1}

// testCluster runs replicas of one range, and lets the test act as controller and client.
type testCluster struct {
	t      *testing.T
	world  *simnet.World
	config Config
	// trustsDisks makes each start call Replica.TrustDisk.
	trustsDisks bool
	ring        *ring.Ring
	nodes       [testNodeCount + 1]*testNode
	client      *simnet.Process
	replies     map[uint64]wire.Message
	lastID      uint64
	// peerBytes counts the encoded bytes sent between nodes.
	peerBytes int
	// memoryBytes and cacheBytes limit the stores that start from now on, unless they are zero.
	memoryBytes, cacheBytes int64
}

type testNode struct {
	id          ring.NodeID
	disk        *vfs.Memory
	process     *simnet.Process
	store       *storage.Store
	replica     *Replica
	router      eventloop.Router
	suspects    []ring.NodeID
	invalidated error
	// bulkConnection is the last accepted one that carries transfers alone.
	bulkConnection eventloop.Connection
}

func (n *testNode) AdoptRing(next *ring.Ring) {
	if current := n.replica.GetRing(); current == nil || next.Version > current.Version {
		n.replica.SetRing(next, n.id, getDiskID(n.id))
	}
}

func (n *testNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if hello, isHello := message.(*wire.BulkHello); isHello && n.replica.node.Peers.Find(hello.From).Link.Connection != connection {
		n.bulkConnection = connection
	}
	n.router.Dispatch(connection, message)
}

func (n *testNode) HandleClose(connection eventloop.Connection, _ error) {
	n.replica.HandleClose(connection)
}

func (n *testNode) isCaughtUp() bool { return n.replica.GetRangeStatuses()[0].IsCaughtUp }

func (*testNode) IsFullyFenced(_ record.Writer, isFenced bool) bool { return isFenced }

func (n *testNode) InvalidateDisk(cause error)                    { n.invalidated = cause }
func (n *testNode) HandleTransactionalSaved(ring.Slot, string)    {}
func (n *testNode) HandleSaved(ring.Slot, string, storage.Handle) {}
func (n *testNode) HandleSuspicion(suspect ring.NodeID)           { n.suspects = append(n.suspects, suspect) }
func (n *testNode) ResolveAddress(id ring.NodeID) string {
	return n.replica.GetRing().FindNode(id).Address
}
func (n *testNode) HandleProgress()                            {}
func (c *testCluster) HandleClose(eventloop.Connection, error) {}

func (c *testCluster) HandleMessage(connection eventloop.Connection, message wire.Message) {
	switch m := message.(type) {
	case *wire.WriteReply:
		c.replies[m.RequestID] = m
	case *wire.PrepareReply:
		c.replies[m.RequestID] = m
	}
	connection.Close()
}

func getAddress(id ring.NodeID) string { return fmt.Sprintf("node%d:1", id) }

// getDiskID returns an odd ID, as a real disk has.
func getDiskID(id ring.NodeID) uint64 { return 2*uint64(id) + 1 }

func startCluster(t *testing.T, config Config) *testCluster {
	c := &testCluster{t: t, world: simnet.NewWorld(simnet.Config{Seed: 1}), config: config, replies: map[uint64]wire.Message{}}
	var codec wire.Codec
	c.world.OnSend = func(from, to string, message wire.Message) {
		if from != "client" && to != "client" {
			c.peerBytes += len(codec.Encode(nil, message))
		}
	}
	c.client = c.world.StartProcess("client")
	c.ring = &ring.Ring{ClusterID: 1, Version: 1, Ranges: []ring.Range{{Span: allSlots, Epoch: 1, Voters: []ring.NodeID{1, 2, 3}}}}
	for id := ring.NodeID(1); id <= testNodeCount; id++ {
		c.ring.Nodes = append(c.ring.Nodes, ring.Node{ID: id, Address: getAddress(id), State: ring.NodeUp, DiskID: getDiskID(id)})
	}
	for id := ring.NodeID(1); id <= testNodeCount; id++ {
		c.startNode(id, vfs.NewMemory())
	}
	c.waitUntilCaughtUp(1, 2, 3)
	return c
}

func (c *testCluster) startNode(id ring.NodeID, disk *vfs.Memory) {
	c.startNodeAt(id, getAddress(id), disk)
}

func (c *testCluster) startNodeAt(id ring.NodeID, address string, disk *vfs.Memory) {
	n := &testNode{id: id, disk: disk, process: c.world.StartProcess(address)}
	logger := slog.New(slog.DiscardHandler)
	var err error
	n.store, err = storage.Open(storage.Config{
		Loop: n.process, FS: disk, Directory: "data", Logger: logger, SegmentBytes: 64 << 10, LogRetentionBytes: 256 << 10, MemoryBytes: c.memoryBytes,
		CacheBytes:     c.cacheBytes,
		OnFailure:      func(err error) { require.NoError(c.t, err) },
		OnCorruptValue: func(key string) { n.replica.HandleCorruptValue(key) },
	})
	require.NoError(c.t, err)
	config := c.config
	config.Loop, config.Network, config.Store, config.Host, config.Logger = n.process, n.process, n.store, n, logger
	n.replica = New(config)
	n.replica.AddRoutes(&n.router)
	eventloop.AddRoute(&n.router, n.replica.HandleWrite)
	eventloop.AddRoute(&n.router, n.replica.HandlePrepare)
	eventloop.AddRoute(&n.router, n.replica.HandleFence)
	n.process.Listen(n)
	if n.AdoptRing(c.ring); c.trustsDisks {
		n.replica.TrustDisk()
	}
	c.nodes[id] = n
}

func (c *testCluster) cutPower(id ring.NodeID) *vfs.Memory {
	c.nodes[id].process.Kill()
	c.nodes[id].disk.Crash(0)
	return c.nodes[id].disk
}

// restartBesideDeadVoter cuts the power of all voters, and restarts 2 and 3. They must wait for node 1, and then get the override.
func (c *testCluster) restartBesideDeadVoter() {
	c.cutPower(1)
	for _, skipsDiskVerification := range []bool{false, true} {
		c.trustsDisks = skipsDiskVerification
		for _, id := range []ring.NodeID{2, 3} {
			c.startNode(id, c.cutPower(id))
			c.nodes[id].replica.ConfirmDisk()
		}
		if !skipsDiskVerification {
			c.world.RunFor(10 * time.Second)
			for _, id := range []ring.NodeID{2, 3} {
				require.False(c.t, c.runBarrier(id))
				require.Equal(c.t, []wire.DiskWait{{Epoch: 1, AbsentNodes: []ring.NodeID{1}}}, c.nodes[id].replica.ListDiskWaits())
			}
		}
	}
}

// changeRange gives the running nodes a ring with descriptor as its only range.
func (c *testCluster) changeRange(descriptor ring.Range) {
	next := *c.ring
	descriptor.Span = allSlots
	next.Version, next.Ranges = next.Version+1, []ring.Range{descriptor}
	c.ring = &next
	for _, n := range c.nodes[1:] {
		if !n.process.IsCrashed() {
			n.AdoptRing(c.ring)
		}
	}
}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	require.True(c.t, c.world.RunUntil(30*time.Second, isDone), "timeout: %s", description)
}

func (c *testCluster) waitUntilCaughtUp(ids ...ring.NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("nodes %v catch up", ids), func() bool {
		return !slices.ContainsFunc(ids, func(id ring.NodeID) bool { return !c.nodes[id].isCaughtUp() })
	})
}

// demoteThirdVoter leaves voters 1 and 2, in epoch 2.
func (c *testCluster) demoteThirdVoter() {
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Previous: []ring.NodeID{1, 2, 3}})
	c.waitUntilCaughtUp(1, 2)
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3, 4}})
}

// promote makes a learner the third voter, after demoteThirdVoter.
func (c *testCluster) promote(id ring.NodeID) {
	c.nodes[id].replica.ConfirmDisk()
	c.waitUntilCaughtUp(id)
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{id}, Joining: id})
	c.waitUntilCaughtUp(id)
	c.changeRange(ring.Range{Epoch: 4, Voters: []ring.NodeID{1, 2, id}})
	c.waitUntilCaughtUp(1, 2, id)
}

func (c *testCluster) call(origin ring.NodeID, request wire.Message) wire.Message {
	c.t.Helper()
	id := c.lastID
	c.client.Dial(getAddress(origin), c).Send(request)
	c.waitUntil("reply", func() bool { return c.replies[id] != nil })
	return c.replies[id]
}

func (c *testCluster) prepare(origin ring.NodeID, key string, writer record.Writer, mode record.AcquireMode) *wire.PrepareReply {
	c.lastID++
	return c.call(origin, &wire.Prepare{RequestID: c.lastID, Key: key, Writer: writer, Mode: mode, NeedsValue: true}).(*wire.PrepareReply)
}

// buildWrite returns a write of value by testWriter, or a delete if value is nil.
func (c *testCluster) buildWrite(key string, generation, counter uint64, value []byte) *wire.Write {
	header := record.Header{
		Version: record.Version{Generation: generation, Counter: counter}, Deleted: value == nil,
		ValueLength: uint32(len(value)), Checksum: record.ComputeChecksum(value),
	}
	if value != nil {
		header.Owner = testWriter
	}
	c.lastID++
	return &wire.Write{RequestID: c.lastID, Writer: testWriter, Record: record.Record{Key: key, Header: header, Value: value}}
}

func (c *testCluster) write(origin ring.NodeID, key string, generation, counter uint64, value []byte) wire.Status {
	return c.call(origin, c.buildWrite(key, generation, counter, value)).(*wire.WriteReply).Status
}

// put acquires key and saves value through origin, and returns the generation.
func (c *testCluster) put(origin ring.NodeID, key string, value []byte) uint64 {
	c.t.Helper()
	reply := c.prepare(origin, key, testWriter, record.AcquireImplicit)
	require.Equal(c.t, wire.StatusOK, reply.Status)
	require.Equal(c.t, wire.StatusOK, c.write(origin, key, reply.Generation, 1, value))
	return reply.Generation
}

func (c *testCluster) getSaved(id ring.NodeID, key string) record.Header {
	held, _ := c.nodes[id].store.Get(key)
	return held.Saved
}

func (c *testCluster) runBarrier(id ring.NodeID) bool {
	isDone, result := false, false
	c.nodes[id].replica.RunBarrier(0, func(ok bool) { isDone, result = true, ok })
	c.waitUntil("barrier", func() bool { return isDone })
	return result
}

func (c *testCluster) listSaved(id ring.NodeID) map[string]record.Header {
	saved := map[string]record.Header{}
	c.nodes[id].store.ScanKeys("", func(key string, _ ring.Slot, held record.State) bool {
		if held.Saved.IsLive() {
			saved[key] = held.Saved
		}
		return true
	})
	return saved
}
