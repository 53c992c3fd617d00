package writer_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// register is the state of one key in a scriptedCluster.
type register struct {
	promise uint64
	floor   uint64
	newest  record.Record
}

// scriptedCluster is three nodes that share one register for each key, so that a test
// can put a key into any state between two messages.
type scriptedCluster struct {
	t         *testing.T
	world     *simnet.World
	ring      *ring.Ring
	nodes     []*scriptedNode
	registers map[string]*register
	epochs    map[string]uint64
	lastEpoch uint64
	// issuedEpochs has the controller's epoch of each name, where epochs has the fences.
	issuedEpochs map[string]uint64
	// window is what the nodes grant in each WriteReply.
	window int
	// writes holds every Write that a node has received.
	writes []receivedWrite
	// intercept, if it returns true, handles a message in place of the node.
	intercept func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool

	client     *simnet.Process
	session    *session.Session
	router     *router.Router
	dispatcher *writer.Dispatcher
	control    *control.Client
}

type receivedWrite struct {
	node ring.NodeID
	record.Record
}

type scriptedNode struct {
	*simnet.Process
	cluster *scriptedCluster
	id      ring.NodeID
	clients []eventloop.Connection
	// replyDelay stands for the fsync.
	replyDelay time.Duration
	isFenced   bool
}

func newScriptedCluster(t *testing.T, config writer.Config) *scriptedCluster {
	t.Helper()
	voters := []ring.NodeID{1, 2, 3}
	c := &scriptedCluster{
		t:            t,
		world:        simnet.NewWorld(simnet.Config{Seed: 1}),
		registers:    map[string]*register{},
		epochs:       map[string]uint64{},
		issuedEpochs: map[string]uint64{},
		ring: &ring.Ring{ClusterID: 7, Version: 1, Incarnation: 1, FormatVersion: wire.FormatVersion, Controllers: voters, Ranges: []ring.Range{
			{Span: ring.Span{Last: ring.SlotCount - 1}, Epoch: 1, Voters: voters, Target: voters},
		}},
	}
	for _, id := range voters {
		address := fmt.Sprintf("node%d:7000", id)
		node := &scriptedNode{Process: c.world.StartProcess(address), cluster: c, id: id, replyDelay: 500 * time.Microsecond}
		node.Listen(node)
		c.nodes = append(c.nodes, node)
		c.ring.Nodes = append(c.ring.Nodes, ring.Node{ID: id, Address: address, State: ring.NodeUp, DiskID: uint64(id)})
	}
	c.startClient("client", config)
	return c
}

// startClient starts a new process, whose session and dispatcher replace the present ones.
func (c *scriptedCluster) startClient(address string, config writer.Config) {
	client := c.world.StartProcess(address)
	c.client = client
	c.session = session.New(session.Config{Loop: client, Network: client, Addresses: []string{"node1:7000"}})
	c.router = router.New(client, c.session, router.Config{})
	config.Loop, config.Session, config.Router = client, c.session, c.router
	c.control = control.NewClient(client, c.session)
	config.Control = c.control
	c.dispatcher = writer.NewDispatcher(config)
	c.session.AddListener(c.control)
	c.runUntil(func() bool { return c.session.GetRing() != nil })
}

func (c *scriptedCluster) runUntil(isDone func() bool) {
	c.t.Helper()
	require.True(c.t, c.world.RunUntil(time.Minute, isDone), "condition not met within a simulated minute")
}

func (c *scriptedCluster) getRegister(key string) *register {
	if c.registers[key] == nil {
		c.registers[key] = &register{}
	}
	return c.registers[key]
}

// publishRing sends every client a new version of the ring, as changed by change.
func (c *scriptedCluster) publishRing(change func(*ring.Ring)) {
	c.ring.Version++
	change(c.ring)
	for _, node := range c.nodes {
		for _, client := range node.clients {
			client.Send(&wire.RingUpdate{Version: c.ring.Version})
		}
	}
	c.runUntil(func() bool { return c.session.GetRing().Version == c.ring.Version })
}

// overwrite saves a record under a new generation, as owner would. Without an owner, otherWriter acquires and releases the key.
func (c *scriptedCluster) overwrite(key, value string, owner record.Writer) {
	state := c.getRegister(key)
	state.promise++
	lineage := record.Lineage{FormerOwners: state.newest.GetNextFormerOwners(cmp.Or(owner.Name, otherWriter.Name))}
	if owner.Name == "" {
		lineage.Author = record.HashName(otherWriter.Name)
	}
	state.newest = record.Record{Key: key, Value: []byte(value), Header: record.Header{
		Version: record.Version{Generation: state.promise, Counter: 1}, Owner: owner, Lineage: lineage,
		ValueLength: uint32(len(value)), Checksum: record.ComputeChecksum([]byte(value)),
	}}
}

// recoverRecord rewrites the newest record of key under a new generation.
func (c *scriptedCluster) recoverRecord(key string) {
	state := c.getRegister(key)
	state.promise++
	state.newest.Version = state.newest.GetRecoveredVersion(state.promise)
}

// takeAndDelete has otherWriter acquire key and delete it. The tombstone stays if it has a former owner.
func (c *scriptedCluster) takeAndDelete(key string) {
	c.overwrite(key, "", record.Writer{})
	tombstone := &c.getRegister(key).newest
	if tombstone.Deleted, tombstone.Lineage.Author = true, 0; !tombstone.IsRetained() {
		c.purgeKey(key)
	}
}

// purgeKey removes the record of key, as its expiry or the end of its retention does. Other purges have raised the slot's floor further.
func (c *scriptedCluster) purgeKey(key string) {
	floor := c.getRegister(key).promise + 20_000
	*c.getRegister(key) = register{promise: floor, floor: floor}
}

// refusePrepares answers every Prepare with StatusUnavailable, for duration.
func (c *scriptedCluster) refusePrepares(duration time.Duration) {
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		prepare, isPrepare := message.(*wire.Prepare)
		if isPrepare {
			connection.Send(&wire.PrepareReply{RequestID: prepare.RequestID, Status: wire.StatusUnavailable})
		}
		return isPrepare
	}
	c.nodes[0].After(duration, func() { c.intercept = nil })
}

// loseNextReply answers the next Write with StatusUnknown, after applying it if
// isApplied, and then runs meanwhile.
func (c *scriptedCluster) loseNextReply(isApplied bool, meanwhile func()) {
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if !isWrite {
			return false
		}
		c.intercept = nil
		if isApplied {
			require.Equal(c.t, wire.StatusOK, node.applyWrite(write))
		}
		meanwhile()
		connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: wire.StatusUnknown})
		return true
	}
}

// refuseWrites answers every Write with status.
func (c *scriptedCluster) refuseWrites(status wire.Status) {
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if isWrite {
			connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: status})
		}
		return isWrite
	}
}

func (*scriptedNode) HandleClose(eventloop.Connection, error) {}

func (n *scriptedNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	c := n.cluster
	message = wire.Retain(message)
	if write, isWrite := message.(*wire.Write); isWrite {
		c.writes = append(c.writes, receivedWrite{n.id, write.Record})
	}
	if c.intercept != nil && c.intercept(n, connection, message) {
		return
	}
	var reply wire.Message
	switch message := message.(type) {
	case *wire.Hello:
		if !slices.Contains(n.clients, connection) {
			n.clients = append(n.clients, connection)
		}
		connection.Send(&wire.RingUpdate{Version: c.ring.Version, Ring: c.ring})
		return
	case *wire.OpenWriter:
		if current := c.issuedEpochs[message.Name]; message.Guard.SeenEpoch != current {
			reply = &wire.OpenWriterReply{RequestID: message.RequestID, Status: wire.StatusPreempted, Epoch: current}
			break
		}
		c.lastEpoch++
		c.issuedEpochs[message.Name] = c.lastEpoch
		reply = &wire.OpenWriterReply{RequestID: message.RequestID, Epoch: c.lastEpoch}
	case *wire.Command:
		if message.Action != wire.ActionCloseWriter {
			return
		}
		reply = &wire.CommandReply{RequestID: message.RequestID, IsDone: true}
	case *wire.Fence:
		n.isFenced, c.epochs[message.Writer.Name] = true, max(c.epochs[message.Writer.Name], message.Writer.Epoch)
		reply = &wire.FenceReply{RequestID: message.RequestID}
	case *wire.Prepare:
		reply = n.applyPrepare(message)
	case *wire.Write:
		reply = &wire.WriteReply{RequestID: message.RequestID, Status: n.applyWrite(message), Window: c.window}
	default:
		return
	}
	n.After(n.replyDelay, func() { connection.Send(reply) })
}

func (n *scriptedNode) applyPrepare(prepare *wire.Prepare) *wire.PrepareReply {
	state := n.cluster.getRegister(prepare.Key)
	reply := &wire.PrepareReply{RequestID: prepare.RequestID, Floor: state.floor, Newest: state.newest.Header}
	switch {
	case prepare.Writer.Epoch < n.cluster.epochs[prepare.Writer.Name]:
		reply.Status = wire.StatusFenced
	case !prepare.Writer.CanAcquire(state.newest.Header, prepare.Mode):
		reply.Status = wire.StatusNotOwner
	default:
		state.promise++
		reply.Generation = state.promise
		if prepare.NeedsValue {
			reply.Value = state.newest.Value
		}
	}
	return reply
}

func (n *scriptedNode) applyWrite(write *wire.Write) wire.Status {
	state := n.cluster.getRegister(write.Record.Key)
	switch {
	case write.Incarnation != n.cluster.ring.Incarnation:
		return wire.StatusWrongNode
	case write.Writer.Epoch < n.cluster.epochs[write.Writer.Name]:
		return wire.StatusFenced
	case write.Record.Version.Generation < state.promise ||
		slices.ContainsFunc(write.Members, func(member record.Record) bool {
			return member.Version.Generation < n.cluster.getRegister(member.Key).promise
		}):
		return wire.StatusPreempted
	case write.Record.Version.Compare(state.newest.Version) > 0:
		for written := range write.ListRecords {
			n.cluster.getRegister(written.Key).newest = *written
		}
	}
	return wire.StatusOK
}

func (c *scriptedCluster) openWriter(name string, options writer.Options) *writer.Writer {
	c.t.Helper()
	var opened *writer.Writer
	c.dispatcher.OpenWriter(name, options, func(result *writer.Writer, err error) {
		require.NoError(c.t, err)
		opened = result
	})
	c.runUntil(func() bool { return opened != nil })
	return opened
}

// call is a submitted operation and its outcome.
type call struct {
	operation writer.Operation
	writer.Result
	isDone  bool
	latency time.Duration
}

// submit starts an asynchronous operation, written as "kind key [value]". The kinds update, create and remove have a condition.
func (c *scriptedCluster) submit(target *writer.Writer, text string) *call {
	kinds := map[string]writer.Kind{"put": writer.KindPut, "delete": writer.KindDelete, "release": writer.KindRelease, "acquire": writer.KindAcquire, "resume": writer.KindResume, "disown": writer.KindReleaseKeepingValue}
	kinds["remove"] = writer.KindDelete
	conditions := map[string]writer.Condition{"update": writer.IfExists, "create": writer.IfAbsent, "remove": writer.IfExists}
	words, startTime := strings.Fields(text), c.world.Now()
	started := &call{operation: writer.Operation{Kind: kinds[words[0]], Key: words[1], Condition: conditions[words[0]], IsAsync: true}}
	if len(words) > 2 {
		started.operation.Value = []byte(words[2])
	}
	started.operation.Handler = writer.HandlerFunc(func(result writer.Result) {
		require.False(c.t, started.isDone, "%s completed twice", text)
		started.Result, started.isDone, started.latency = result, true, c.world.Now()-startTime
	})
	require.NoError(c.t, target.Reserve(&started.operation))
	target.Submit(&started.operation)
	return started
}

func (c *scriptedCluster) waitFor(calls ...*call) {
	c.t.Helper()
	for _, started := range calls {
		c.runUntil(func() bool { return started.isDone })
	}
}

func (c *scriptedCluster) run(target *writer.Writer, text string) writer.Result {
	c.t.Helper()
	started := c.submit(target, text)
	c.waitFor(started)
	return started.Result
}

func (c *scriptedCluster) getValue(key string) string { return string(c.getRegister(key).newest.Value) }

func (c *scriptedCluster) listWrittenValues() []string {
	var values []string
	for _, write := range c.writes {
		values = append(values, string(write.Value))
	}
	return values
}

// requireOnly checks that err matches expected and none of the other write errors.
func requireOnly(t *testing.T, err, expected error) {
	t.Helper()
	require.ErrorIs(t, err, expected)
	for _, other := range []error{writer.ErrNotOwner, writer.ErrFenced, writer.ErrOutcomeUnknown, writer.ErrNotFound, writer.ErrExists, session.ErrUnavailable} {
		if other.Error() != expected.Error() {
			require.NotErrorIs(t, err, other)
		}
	}
}
