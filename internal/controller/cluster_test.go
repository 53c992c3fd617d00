package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

const (
	testClusterID    = 7
	testReplaceAfter = time.Minute
	testCopyTime     = 20 * time.Millisecond
)

// testDisk is the contents of a data directory.
type testDisk struct {
	id       uint64
	ring     *ring.Ring
	metadata map[string][]byte
	// logEnds maps each log epoch to its last entry.
	logEnds  map[uint64]uint64
	position record.Position
}

func (d testDisk) clone() testDisk {
	d.metadata, d.logEnds = maps.Clone(d.metadata), maps.Clone(d.logEnds)
	return d
}

// testNode implements Store, Host and eventloop.Handler. Its data path is a timer:
// it catches up in each range epoch after testCopyTime.
type testNode struct {
	// rangeBytes is the reported size of each range, unless indexLimitBytes is set.
	rangeBytes int64
	cluster    *testCluster
	address    string
	// advertisedAddress is empty if it is address.
	advertisedAddress string
	joinAddresses     []string
	expectedClusterID uint64
	rack              string
	// indexLimitBytes and diskBytes are not reported if zero. Each slot takes one byte of both.
	indexLimitBytes, diskBytes int64
	// isAccepting makes it report that it reaches the other voters of its ranges.
	isAccepting     bool
	silentNeighbors []ring.NodeID
	// lag is the reported lag of each of its ranges.
	lag          time.Duration
	isOverloaded bool

	// stalledSyncs has the callbacks of the syncs that wait while isDiskStalled.
	stalledSyncs  []func()
	isDiskStalled bool

	process    *simnet.Process
	controller *Controller
	router     eventloop.Router

	disk, durableDisk testDisk
	unsynced          []func(*testDisk)
	syncedCount       int
	epochSeenAt       map[uint64]time.Duration
	isConfirmed       bool
	// skipsDiskVerification is set by TrustDisk. startsTrusted gives the controller of each start the same statement of the operator.
	skipsDiskVerification, startsTrusted bool
	isDiskFull                           bool
	isIndexFull                          bool
	isCopyStalled                        bool
	invalidationCount                    int
	failure                              error
}

func (n *testNode) mutateDisk(mutation func(*testDisk)) {
	mutation(&n.disk)
	if n.unsynced = append(n.unsynced, mutation); len(n.unsynced) == 1 {
		n.process.After(10*time.Millisecond, func() { n.Sync(func() {}) })
	}
}

func (n *testNode) flushMutations(count int) {
	for ; count > 0; count-- {
		n.unsynced[0](&n.durableDisk)
		n.unsynced, n.syncedCount = n.unsynced[1:], n.syncedCount+1
	}
}

func (n *testNode) PutMetadata(name string, value []byte) {
	n.mutateDisk(func(disk *testDisk) { disk.metadata[name] = value })
}

func (n *testNode) DeleteMetadata(name string) {
	n.mutateDisk(func(disk *testDisk) { delete(disk.metadata, name) })
}

func (n *testNode) GetMetadata(name string) []byte { return n.disk.metadata[name] }

func (n *testNode) ScanMetadata(prefix string, visit func(string, []byte) bool) {
	for _, name := range slices.Sorted(maps.Keys(n.disk.metadata)) {
		if strings.HasPrefix(name, prefix) && !visit(name, n.disk.metadata[name]) {
			return
		}
	}
}

func (n *testNode) Sync(done func()) {
	if n.isDiskStalled {
		n.stalledSyncs = append(n.stalledSyncs, done)
		return
	}
	if n.hasReplica() {
		n.cluster.exclusionDiskIDs[n.getProbe().Header.Exclusion.Exclusion] = n.disk.id
	}
	mutationCount := n.syncedCount + len(n.unsynced)
	n.process.RunBlocking(func() { n.flushMutations(mutationCount - n.syncedCount) }, done)
}

func (n *testNode) CheckPosition(position record.Position) error {
	if end, exists := n.disk.logEnds[position.LogEpoch]; !exists || position.Entry > end {
		return record.ErrUnknownPosition
	}
	return nil
}

// appendEntries makes entries of the data path durable.
func (n *testNode) appendEntries(logEpoch, count uint64) {
	n.mutateDisk(func(disk *testDisk) {
		disk.position = record.Position{LogEpoch: logEpoch, Entry: disk.position.Entry + count}
		disk.logEnds[logEpoch] = disk.position.Entry
	})
	n.flushMutations(len(n.unsynced))
}

func (n *testNode) GetRing() *ring.Ring { return n.disk.ring }

func (n *testNode) AdoptRing(next *ring.Ring) {
	if n.disk.ring != nil && next.Version <= n.disk.ring.Version || !n.controller.CheckRing(next) {
		return
	}
	n.cluster.observeRing(next)
	n.mutateDisk(func(disk *testDisk) { disk.ring = next })
	n.controller.HandleRing(next)
	n.process.After(testCopyTime+time.Millisecond, n.controller.ReportNow)
}

func (n *testNode) GetReport() wire.NodeReport {
	report := wire.NodeReport{DiskID: n.disk.id, Position: n.durableDisk.position, IsDiskFull: n.isDiskFull, IsIndexFull: n.isIndexFull, FreeBytes: n.diskBytes}
	if n.disk.ring == nil || !n.isConfirmed {
		return report
	}
	report.Usage = wire.NodeUsage{IndexLimitBytes: n.indexLimitBytes, RangeIndexBytes: map[uint64]int64{}}
	report.IsOverloaded = n.isOverloaded
	self := n.disk.ring.FindNodeByDisk(n.disk.id)
	for _, current := range n.disk.ring.Ranges {
		if self != nil && (current.HasVoter(self.ID) || slices.Contains(current.Learners, self.ID)) {
			if n.epochSeenAt[current.Epoch] == 0 {
				n.epochSeenAt[current.Epoch] = n.process.Now()
			}
			isCaughtUp := !n.isCopyStalled && n.process.Now()-n.epochSeenAt[current.Epoch] >= testCopyTime
			report.Ranges = append(report.Ranges, wire.RangeReport{Epoch: current.Epoch, IsCaughtUp: isCaughtUp, Lag: n.lag, StoredBytes: n.rangeBytes})
			if n.isAccepting && current.HasVoter(self.ID) {
				others := slices.DeleteFunc(slices.Clone(current.Voters), func(id ring.NodeID) bool { return id == self.ID })
				report.Accepting = append(report.Accepting, wire.AcceptingRange{Span: current.Span, ReachedVoters: others})
			}
			if n.indexLimitBytes > 0 {
				byteCount := int64(current.CountSlots())
				report.Ranges[len(report.Ranges)-1].StoredBytes, report.Usage.RangeIndexBytes[current.Epoch] = byteCount, byteCount
				report.StoredBytes += byteCount
			}
		}
	}
	report.FreeBytes, report.Usage.IndexBytes = n.diskBytes-report.StoredBytes, report.StoredBytes
	return report
}

func (n *testNode) GetDiskStallTime() time.Duration {
	if n.isDiskStalled {
		return time.Minute
	}
	return 0
}

func (n *testNode) ListNeighbors(time.Duration) (answering, silent []ring.NodeID) {
	return nil, n.silentNeighbors
}

func (*testNode) HandleOpenFences(eventloop.Connection, *wire.OpenFences) {}

func (*testNode) FenceWriters([]record.Writer) {}

func (*testNode) ForgetWriters(uint64, func(record.Writer) bool, func(_, _ uint64) []record.Writer) bool {
	return false
}

func (n *testNode) GetWriterFence(string) (uint64, time.Duration) { return 0, n.process.Now() }

func (*testNode) HasForgottenWriters() bool { return false }

func (*testNode) FindAdoptedRecords(_ record.Adoptions, done func(record.Adoptions)) { done(nil) }

func (n *testNode) ConfirmDisk() {
	require.NotNil(n.cluster.t, n.disk.ring.FindNodeByDisk(n.disk.id))
	n.isConfirmed = true
	n.process.After(testCopyTime+time.Millisecond, n.controller.ReportNow)
}

func (n *testNode) InvalidateDisk(error) {
	n.invalidationCount++
	n.isConfirmed, n.epochSeenAt = false, map[uint64]time.Duration{}
	id := n.process.Random().Uint64()
	n.mutateDisk(func(disk *testDisk) { disk.id = id })
	n.flushMutations(len(n.unsynced))
	n.controller.ReportNow()
}

func (n *testNode) TrustDisk() { n.skipsDiskVerification = true }

func (*testNode) HandleStop() {}

func (n *testNode) Fail(cause error) {
	n.failure = cause
	n.cluster.world.After(0, n.process.Kill)
}

func (n *testNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	require.True(n.cluster.t, n.router.Dispatch(connection, message))
}

func (n *testNode) HandleClose(connection eventloop.Connection, _ error) {
	n.controller.HandleClose(connection)
}

func (n *testNode) isRunning() bool { return n.process != nil && !n.process.IsCrashed() }

func (n *testNode) start() {
	n.process = n.cluster.world.StartProcess(n.address)
	n.process.Hardware = n.cluster.hardware
	n.isDiskStalled, n.stalledSyncs = false, nil
	n.disk, n.unsynced, n.isConfirmed, n.failure = n.durableDisk.clone(), nil, false, nil
	n.epochSeenAt, n.skipsDiskVerification = map[uint64]time.Duration{}, false
	n.appendEntries(n.process.Random().Uint64(), 0)
	config := env.Config{
		Loop: n.process, Network: n.process, Store: n, Host: n, Address: cmp.Or(n.advertisedAddress, n.address),
		JoinAddresses: n.joinAddresses, ReplaceAfter: testReplaceAfter, SnapshotEntryCount: 8,
		ClusterID: n.expectedClusterID, Rack: n.rack,
	}
	if os.Getenv("RINGKV_TEST_LOG") != "" {
		config.Logger = slog.New(slog.NewTextHandler(n, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	n.controller = New(config)
	if n.startsTrusted {
		n.controller.identity.SkipDiskVerification()
	}
	n.router = eventloop.Router{}
	n.controller.AddRoutes(&n.router)
	n.process.Listen(n)
}

// Write logs a line with the virtual time.
func (n *testNode) Write(line []byte) (int, error) {
	n.cluster.t.Logf("%v %s %s", n.cluster.world.Now(), n.address, line[strings.Index(string(line), "msg="):len(line)-1])
	return len(line), nil
}

// crash ends the process, and keeps a random prefix of the unsynced mutations.
func (n *testNode) crash() {
	random := n.cluster.world.Random()
	if random.IntN(2) == 0 {
		n.process.Kill()
	} else {
		n.process.PowerOff()
	}
	n.flushMutations(random.IntN(len(n.unsynced) + 1))
}

func (n *testNode) wipeDisk() {
	n.durableDisk = testDisk{id: n.cluster.world.Random().Uint64(), metadata: map[string][]byte{}, logEnds: map[uint64]uint64{}}
}

// testCluster runs controllers on a simulated network.
type testCluster struct {
	t        *testing.T
	world    *simnet.World
	operator *simnet.Process
	nodes    []*testNode
	// hardware applies to the nodes that start from now on.
	hardware simnet.Hardware
	// rings holds every version that a node adopted.
	rings  map[uint64]*ring.Ring
	newest *ring.Ring
	// exclusionDiskIDs maps every exclusion that a replica stored to the ID of its disk.
	exclusionDiskIDs map[wire.Exclusion]uint64
}

func newTestCluster(t *testing.T, seed uint64, nodeCount int) *testCluster {
	c := &testCluster{t: t, world: simnet.NewWorld(simnet.Config{Seed: seed}), rings: map[uint64]*ring.Ring{}, exclusionDiskIDs: map[wire.Exclusion]uint64{}}
	c.operator = c.world.StartProcess("operator")
	for range nodeCount {
		c.addNode().start()
	}
	return c
}

func startHealthyCluster(t *testing.T, seed uint64, nodeCount int) *testCluster {
	t.Helper()
	c := newTestCluster(t, seed, nodeCount)
	c.repeatUntilDone(c.newInitCommand())
	c.waitUntilHealthy(time.Second)
	return c
}

func formatAddress(index int) string { return fmt.Sprintf("node%04d:1", index) }

// addNode returns a node that joins through the first one, which lists only itself.
func (c *testCluster) addNode() *testNode {
	node := &testNode{cluster: c, address: formatAddress(len(c.nodes)), joinAddresses: []string{formatAddress(0)}}
	node.wipeDisk()
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) newInitCommand() wire.Command {
	return wire.Command{Action: wire.ActionInit, ClusterID: testClusterID, Addresses: listAddresses(c.nodes)}
}

func listAddresses(nodes []*testNode) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.address)
	}
	return addresses
}

// observeRing checks that each version has one content, and follows legally from the one before.
func (c *testCluster) observeRing(adopted *ring.Ring) {
	if adopted.ClusterID != testClusterID {
		return
	}
	if known := c.rings[adopted.Version]; known != nil {
		delta := ring.ComputeDelta(known, adopted)
		require.Zero(c.t, len(delta.Nodes)+len(delta.RemovedNodes)+len(delta.Ranges), "two rings have version %d", adopted.Version)
		return
	}
	c.rings[adopted.Version] = adopted
	if before := c.rings[adopted.Version-1]; before != nil && before.Incarnation == adopted.Incarnation {
		require.NoError(c.t, placement.CheckTransition(before, adopted))
	}
	if c.newest == nil || adopted.Version > c.newest.Version {
		c.newest = adopted
	}
}

func (c *testCluster) listNodes(shouldKeep func(*testNode) bool) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return !shouldKeep(node) })
}

func (c *testCluster) getLeader() *testNode {
	var leaders []*testNode
	require.True(c.t, c.world.RunUntil(10*time.Second, func() bool {
		leaders = c.listNodes(func(node *testNode) bool { return node.isRunning() && node.controller.getLeader() != nil })
		return len(leaders) == 1
	}), "expected one leader")
	return leaders[0]
}

func (c *testCluster) listFollowers() []*testNode {
	leader := c.getLeader()
	return c.listNodes(func(node *testNode) bool {
		return node != leader && node.isRunning() && node.controller.GetStats().IsReplica
	})
}

func (c *testCluster) getState(node *testNode) ring.NodeState {
	return c.newest.FindNodeByAddress(node.address).State
}

func (c *testCluster) countVotingSlots(node *testNode) (slotCount int) {
	for _, current := range c.newest.Ranges {
		if current.HasVoter(c.newest.FindNodeByAddress(node.address).ID) {
			slotCount += current.CountSlots()
		}
	}
	return slotCount
}

// startCommand sends command to node. done gets StatusUnavailable if the connection fails.
func (c *testCluster) startCommand(node *testNode, command wire.Command, done rpc.ReplyFunc) {
	caller := rpc.NewCaller(&env.Config{Loop: c.operator, Network: c.operator}, nil)
	rpc.Call(caller, node.address, &command, 10*time.Second, func(reply *wire.CommandReply, err error) {
		if err != nil {
			reply = &wire.CommandReply{Status: wire.StatusUnavailable, Message: err.Error()}
		}
		done(*reply)
	})
}

// sendCommand repeats command only to pass a token.
func (c *testCluster) sendCommand(node *testNode, command wire.Command) wire.CommandReply {
	reply := c.sendAttempt(node, command)
	if command.Token = reply.Token; reply.Token != (wire.CommandToken{}) {
		return c.sendCommand(node, command)
	}
	return reply
}

func (c *testCluster) sendAttempt(node *testNode, command wire.Command) wire.CommandReply {
	var result *wire.CommandReply
	c.startCommand(node, command, func(reply wire.CommandReply) { result = &reply })
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return result != nil }))
	return *result
}

func (c *testCluster) chooseRunningNode() *testNode {
	running := c.listNodes(func(node *testNode) bool { return node.isServing() && !node.process.IsPaused() })
	return running[c.world.Random().IntN(len(running))]
}

func (c *testCluster) runCommand(command wire.Command) wire.CommandReply {
	return c.sendCommand(c.chooseRunningNode(), command)
}

func (c *testCluster) repeatCommand(command wire.Command, timeout time.Duration, isDone func(wire.CommandReply) bool) wire.CommandReply {
	c.t.Helper()
	for deadline := c.world.Now() + timeout; ; c.world.RunFor(100 * time.Millisecond) {
		reply := c.runCommand(command)
		if reply.Status == wire.StatusOK && isDone(reply) {
			return reply
		}
		require.NotEqual(c.t, wire.StatusInvalid, reply.Status, reply.Message)
		if c.world.Now() > deadline {
			c.t.Fatalf("%s is not done after %v: %s", command.Action, timeout, env.EncodeJSON(reply))
		}
	}
}

func (c *testCluster) repeatUntilDone(command wire.Command) wire.CommandReply {
	c.t.Helper()
	return c.repeatCommand(command, 30*time.Second, func(reply wire.CommandReply) bool { return reply.IsDone })
}

func (c *testCluster) waitUntilHealthy(timeout time.Duration) *wire.ClusterStatus {
	c.t.Helper()
	return c.repeatCommand(wire.Command{Action: wire.ActionStatus}, timeout, func(reply wire.CommandReply) bool { return reply.Cluster.IsHealthy }).Cluster
}

func (c *testCluster) openWriter(name string) uint64 {
	c.t.Helper()
	return c.repeatUntilDone(wire.Command{Action: wire.ActionOpenWriter, Name: name}).Epoch
}

func (n *testNode) getProbe() raft.Probe { return raft.NewProbe(n.controller.member) }

func (n *testNode) hasReplica() bool { return n.controller.member.HasReplica() }
