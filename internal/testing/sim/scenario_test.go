package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// scenario is a directed test on one key, whose voters are a, b and c at the start.
type scenario struct {
	*cluster
	t       *testing.T
	key     string
	a, b, c *machine
}

// The writers that a scenario drives by hand, message by message.
var (
	firstWriter  = record.Writer{Name: "first", Epoch: 1}
	secondWriter = record.Writer{Name: "second", Epoch: 1}
)

// runDirected runs steps under several seeds. It then heals the network, restarts the
// stopped nodes and makes all the checks of a random run.
func runDirected(t *testing.T, nodeCount int, steps func(s *scenario)) {
	t.Helper()
	runDirectedSeeds(t, unstagedSeedCount, nodeCount, func(*settings) {}, steps)
}

// runDirectedWithStaging adds seeds in which every value is staged. It suits no
// scenario in which an origin appends a value that no other voter has received.
func runDirectedWithStaging(t *testing.T, nodeCount int, steps func(s *scenario)) {
	t.Helper()
	runDirectedSeeds(t, unstagedSeedCount+3, nodeCount, func(*settings) {}, steps)
}

// runAdjusted is runDirected on three nodes, with settings that adjust has changed.
func runAdjusted(t *testing.T, adjust func(*settings), steps func(s *scenario)) {
	t.Helper()
	runDirectedSeeds(t, unstagedSeedCount, ring.ReplicaCount, adjust, steps)
}

// unstagedSeedCount is the last seed of a directed test that stages no value.
const unstagedSeedCount = 6

func runDirectedSeeds(t *testing.T, seedCount uint64, nodeCount int, adjust func(*settings), steps func(s *scenario)) {
	t.Helper()
	t.Parallel()
	for seed := uint64(1); seed <= testutil.GetSeedCount(seedCount); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			drawn := drawDirectedSettings(seed, nodeCount)
			if adjust(&drawn); seed > unstagedSeedCount {
				drawn.node.Replica.StageBytes = 1
			}
			result := runScenario(drawn, Options{}, func(c *cluster) {
				s := &scenario{cluster: c, t: t, key: c.settings.keys[0]}
				voters := c.listVoters(s.key)
				s.a, s.b, s.c = voters[seed%3], voters[(seed+1)%3], voters[(seed+2)%3]
				s.sampleContinuously()
				steps(s)
				c.Heal()
				for _, m := range c.machines {
					c.startNode(m)
				}
				c.checkConvergence(func() bool { return true })
			})
			require.NoError(t, result.Err)
		})
	}
}

// drawDirectedSettings leaves time for several steps before any timeout ends.
func drawDirectedSettings(seed uint64, nodeCount int) settings {
	drawn := drawSettings(seed)
	drawn.nodeCount, drawn.rackCount, drawn.maxPaddingBytes = nodeCount, 0, 200
	drawn.keys = []string{fmt.Sprintf("p/{%d}0", seed), fmt.Sprintf("p/{%d}1", seed), fmt.Sprintf("p/{%d}2", seed)}
	drawn.world = simnet.Config{Seed: seed}
	drawn.node.Replica.RequestTimeout, drawn.node.Replica.RecoveryDelay = 500*millisecond, 100*millisecond
	drawn.node.Replica.CreditBytes, drawn.node.Replica.StageBytes = 1<<20, wire.BulkValueBytes
	drawn.node.Controller.DemoteAfter, drawn.node.Controller.ReplaceAfter = 900*millisecond, 5*time.Second
	drawn.node.Feed.CreditBytes, drawn.node.Feed.MaxChangedKeys = 256, 64
	return drawn
}

func (s *scenario) sampleContinuously() {
	if len(s.history.FinalCopies) > 0 {
		return
	}
	for _, key := range s.settings.keys {
		s.sampleReplicas(key)
		for _, cl := range s.listClients() {
			cl.sampleViews(key)
		}
	}
	s.After(5*millisecond, s.sampleContinuously)
}

func (s *scenario) requireThat(description string, isDone func() bool) {
	s.t.Helper()
	s.waitUntil(description, isDone)
	require.NoError(s.t, s.err)
}

// startPrepare sends phase 1 to origin. The reply's RequestID is non-zero once it has arrived.
func (s *scenario) startPrepare(origin *machine, identity record.Writer) *wire.PrepareReply {
	// The history learns of a takeover here, although it takes effect only in phase 2.
	s.recordWrite("operator", identity, history.Force, s.key)
	reply := &wire.PrepareReply{}
	request := &wire.Prepare{RequestID: 1, Incarnation: s.ring.Incarnation, Key: s.key, Writer: identity, Mode: record.AcquireForce}
	s.operator.sendRequest(origin.address, request, func(message wire.Message) {
		*reply = wire.PrepareReply{RequestID: 1, Status: wire.StatusUnavailable}
		if received, isReply := message.(*wire.PrepareReply); isReply {
			*reply = *received
		}
	})
	return reply
}

// repeatPrepare runs phase 1 at origin until it succeeds. Only preemptions may precede that, fewer than maxAttemptCount.
func (s *scenario) repeatPrepare(origin *machine, identity record.Writer, maxAttemptCount int) *wire.PrepareReply {
	s.t.Helper()
	for attemptCount := 1; ; attemptCount++ {
		reply := s.startPrepare(origin, identity)
		s.requireThat("phase 1", func() bool { return reply.RequestID != 0 })
		if reply.Status != wire.StatusPreempted || attemptCount == maxAttemptCount {
			require.Equal(s.t, wire.StatusOK, reply.Status)
			return reply
		}
	}
}

// acquireVersion runs phase 1 at origin, and returns the first version of its generation.
func (s *scenario) acquireVersion(origin *machine, identity record.Writer) record.Version {
	s.t.Helper()
	return record.Version{Generation: s.repeatPrepare(origin, identity, 1).Generation, Counter: 1}
}

// manualWrite is one phase 2 request.
type manualWrite struct {
	*history.Write
	request *wire.Write
}

func (s *scenario) startWrite(origin *machine, identity record.Writer, kind history.Kind, version record.Version) manualWrite {
	write := s.recordWrite("operator", identity, kind, s.key)
	value := []byte(write.Content.Value)
	header := record.Header{Version: version, Deleted: kind == history.Delete, ValueLength: uint32(len(value)), Checksum: record.ComputeChecksum(value)}
	if kind == history.Put {
		header.Owner = identity
	}
	request := &wire.Write{RequestID: 1, Incarnation: s.ring.Incarnation, Writer: identity, Record: record.Record{Key: s.key, Header: header, Value: value}}
	s.operator.sendRequest(origin.address, request, func(message wire.Message) {
		write.End = s.Now()
		if reply, isReply := message.(*wire.WriteReply); isReply && reply.Status == wire.StatusOK {
			write.Outcome, write.Version = history.Saved, version
		}
	})
	return manualWrite{write, request}
}

func (s *scenario) awaitOutcome(write *history.Write) history.Outcome {
	s.t.Helper()
	s.requireThat("the outcome of a write", func() bool { return write.End != history.Never })
	return write.Outcome
}

func (s *scenario) saveWrite(origin *machine, identity record.Writer, kind history.Kind, version record.Version) manualWrite {
	s.t.Helper()
	write := s.startWrite(origin, identity, kind, version)
	require.Equal(s.t, history.Saved, s.awaitOutcome(write.Write))
	return write
}

// createKey has firstWriter save a value on every voter, and returns its next version.
func (s *scenario) createKey() (created manualWrite, next record.Version) {
	s.t.Helper()
	next = s.acquireVersion(s.a, firstWriter)
	created = s.saveWrite(s.a, firstWriter, history.Put, next)
	s.requireThat("three copies", func() bool {
		return !slices.ContainsFunc(s.listVoters(s.key), func(m *machine) bool { return s.getState(m).Saved.Version != next })
	})
	next.Counter++
	return created, next
}

func (s *scenario) saveThroughClient(cl *client, kind history.Kind, key string) *history.Write {
	s.t.Helper()
	write := cl.submitWrite(kind, key, 0)
	require.Equal(s.t, history.Saved, s.awaitOutcome(write))
	return write
}

func (s *scenario) getState(m *machine) record.State {
	state, _ := m.node.GetStore().Get(s.key)
	return state
}

func (s *scenario) getRange() *ring.Range { return s.ring.FindRange(ring.HashKey(s.key)) }

func (s *scenario) getID(m *machine) ring.NodeID { return s.ring.FindNodeByAddress(m.address).ID }

func (s *scenario) awaitPurge(machines ...*machine) {
	s.t.Helper()
	s.requireThat("a purge", func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool { return !s.getState(m).GetNewest().Version.IsZero() })
	})
}

// awaitRemoval waits until the key's range has committed a voter set without m.
func (s *scenario) awaitRemoval(m *machine) {
	s.t.Helper()
	s.requireThat("the removal of "+m.address, func() bool { return !s.getRange().HasVoter(s.getID(m)) && !s.getRange().IsChanging() })
}

func (s *scenario) blockOutput(from *machine, receivers ...*machine) {
	for _, receiver := range receivers {
		s.Block(from.address, receiver.address)
	}
}

func (s *scenario) isolateMachine(m *machine) { s.Partition([]string{m.address}, s.listAddresses()) }

func (s *scenario) destroyMachine(m *machine) {
	s.stopNode(m, losePower)
	m.isRetired = true
}

// holdReplies keeps every answer to a write from cl.
func (s *scenario) holdReplies(cl *client) {
	s.HoldMessages(func(_, to string, message wire.Message) bool {
		_, isWriteReply := message.(*wire.WriteReply)
		return to == cl.address && isWriteReply
	})
}

// loseReplies ends the connections of cl, and with them the replies that were held.
func (s *scenario) loseReplies(cl *client) {
	cl.process.ResetConnections("")
	s.advanceTime(millisecond)
	s.HoldMessages(nil)
}

func (s *scenario) requireFinalContent(expected history.Content) {
	s.t.Helper()
	s.Heal()
	s.waitUntilHealthy()
	s.requireThat("convergence", func() bool { return s.findKeyDivergence(s.key) == "" })
	require.Equal(s.t, expected, s.getContent(s.getState(s.listVoters(s.key)[0]).Saved))
}
