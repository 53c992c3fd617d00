package order

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const simulatedKeyCount = 6

// simulatedWrite is one command. Its times are steps of the simulation, and zero until the event.
type simulatedWrite struct {
	source              *simulatedConnection
	targets, reads      []Target
	sentAt, submittedAt time.Duration
	started             *Write
}

func (w *simulatedWrite) String() string {
	return fmt.Sprintf("the write of connection %d (sent %v, submitted %v, closed %v, noticed %v)", w.source.id, w.sentAt, w.submittedAt, w.source.closedAt, w.source.noticedAt)
}

type simulatedConnection struct {
	id                    int64
	connectedAt, closedAt time.Duration
	// noticedAt is when the kernel got the close.
	noticedAt time.Duration
	input     []*simulatedWrite
	// state is nil in the backlog. isWaiting is set from a wait until its wake.
	state                 *Connection
	isWaiting, isIsolated bool
	wasClosedInBacklog    bool
}

// simulation has clients that time out and reconnect, a kernel, an agent that runs connections in any order, and writers that retry independently.
type simulation struct {
	t               *testing.T
	random          *rand.Rand
	table           *Table
	hasSharedWriter bool
	now             time.Duration
	lastID          int64
	connections     []*simulatedConnection
	events          []int64
	incomplete      []*simulatedWrite
	applied         map[Target][]*simulatedWrite
	trace           []string
	refusedCount    int
}

func pick[T any](random *rand.Rand, elements []T, isEligible func(T) bool) (picked T, isFound bool) {
	eligible := slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !isEligible(element) })
	if len(eligible) == 0 {
		return picked, false
	}
	return eligible[random.IntN(len(eligible))], true
}

func (s *simulation) pickTargets(maxCount int) (targets []Target) {
	for range s.random.IntN(maxCount + 1) {
		targets = append(targets, Target(s.random.IntN(simulatedKeyCount)))
	}
	return targets
}

func (s *simulation) runClient() {
	c, isFound := pick(s.random, s.connections, func(c *simulatedConnection) bool { return c.closedAt == 0 })
	switch choice := s.random.IntN(8); {
	case !isFound || choice == 0 && len(s.connections) < 8:
		s.lastID, s.events = s.lastID+1, append(s.events, BacklogID)
		s.connections = append(s.connections, &simulatedConnection{id: s.lastID, connectedAt: s.now})
	case choice == 1:
		if c.closedAt = s.now; !s.table.config.HasDelayedCloses {
			s.deliverClose(c)
		}
	default:
		write := &simulatedWrite{source: c, sentAt: s.now, targets: append(s.pickTargets(1), Target(s.random.IntN(simulatedKeyCount)))}
		if s.hasSharedWriter && choice == 2 {
			write.reads = s.pickTargets(2)
		}
		c.input = append(c.input, write)
	}
}

func (s *simulation) deliverClose(c *simulatedConnection) {
	if c.noticedAt == 0 {
		if c.noticedAt = s.now; c.state != nil {
			s.events = append(s.events, c.id)
		}
	}
}

// takeEvents is epoll_wait, which reports in the order of readiness, and repeats the listener while it has a backlog.
func (s *simulation) takeEvents() (ids []int64) {
	ids, s.events = s.events, nil
	if slices.ContainsFunc(s.connections, func(c *simulatedConnection) bool { return c.state == nil }) {
		return append(ids, BacklogID)
	}
	return slices.DeleteFunc(ids, func(id int64) bool { return id == BacklogID })
}

func (s *simulation) acceptConnection() bool {
	index := slices.IndexFunc(s.connections, func(c *simulatedConnection) bool { return c.state == nil })
	if index < 0 {
		return false
	}
	c := s.connections[index]
	if c.state, c.wasClosedInBacklog = (&Connection{}), c.noticedAt != 0; c.wasClosedInBacklog {
		s.events = append(s.events, c.id)
	}
	c.state = s.table.AddConnection(c.id, c.connectedAt, s.takeEvents(), func() { c.isWaiting = false }, func() bool { return len(c.input) == 0 })
	return true
}

func (s *simulation) getWriter(c *simulatedConnection) any {
	if s.hasSharedWriter {
		return s
	}
	return c
}

// runConnection takes one step of a command, as the agent's writeGate does.
func (s *simulation) runConnection() bool {
	c, isFound := pick(s.random, s.connections, func(c *simulatedConnection) bool {
		return c.state != nil && !c.isWaiting && (len(c.input) > 0 || c.closedAt != 0)
	})
	if !isFound {
		return false
	}
	if len(c.input) == 0 {
		s.deliverClose(c)
		c.state.Remove()
		s.connections = slices.DeleteFunc(s.connections, func(other *simulatedConnection) bool { return other == c })
		return true
	}
	write := c.input[0]
	if len(write.reads) > 0 && !c.isIsolated {
		if !c.state.HasQueuedLock() {
			c.state.Lock(write.targets, write.reads)
		}
		c.isIsolated = c.state.HoldsLock()
		c.isWaiting = !c.isIsolated
		return true
	}
	s.table.HandleHangups(s.takeEvents()...)
	started, err := s.startWrite(c, write)
	if s.trace = append(s.trace, fmt.Sprintf("%v: connection %d writes %v: %v", s.now, c.id, write.targets, err)); errors.Is(err, ErrBlocked) {
		if c.isWaiting = c.state.HasQueuedLock(); !c.isWaiting {
			c.state.Lock(write.targets, nil)
		}
		return true
	}
	if err == nil {
		write.started, write.submittedAt, s.incomplete = started, s.now, append(s.incomplete, write)
	} else {
		require.NotZero(s.t, c.closedAt, "a write of an open connection is refused: %v", err)
		s.refusedCount++
	}
	c.state.Unlock()
	c.input, c.isIsolated = c.input[1:], false
	return true
}

func (s *simulation) startWrite(c *simulatedConnection, write *simulatedWrite) (*Write, error) {
	started, err := c.state.StartWrite(s.getWriter(c), write.targets, s.now)
	if !errors.Is(err, ErrUnverified) {
		return started, err
	}
	if c.closedAt == 0 {
		c.state.RecordVerification(s.now)
	} else {
		s.deliverClose(c)
		s.table.HandleHangups(s.takeEvents()...)
		c.state.RecordDelayedClose()
	}
	return c.state.StartWrite(s.getWriter(c), write.targets, s.now)
}

func hasOverlap(a, b []Target) bool {
	return slices.ContainsFunc(a, func(target Target) bool { return slices.Contains(b, target) })
}

// completeWrite ends a write that follows no incomplete write of its writer and keys.
func (s *simulation) completeWrite() bool {
	write, isFound := pick(s.random, s.incomplete, func(write *simulatedWrite) bool {
		return !slices.ContainsFunc(s.incomplete, func(other *simulatedWrite) bool {
			return other.submittedAt < write.submittedAt && s.getWriter(other.source) == s.getWriter(write.source) && hasOverlap(other.targets, write.targets)
		})
	})
	if !isFound {
		return false
	}
	s.incomplete = slices.DeleteFunc(s.incomplete, func(other *simulatedWrite) bool { return other == write })
	isApplied := s.random.IntN(5) > 0
	for _, target := range write.targets {
		if write.started.Complete(target, isApplied); isApplied {
			s.checkOrder(write, target)
			s.applied[target] = append(s.applied[target], write)
		}
	}
	return true
}

// checkOrder requires that write overwrites none that was sent after its connection had closed.
func (s *simulation) checkOrder(write *simulatedWrite, target Target) {
	closed := write.source
	for _, other := range s.applied[target] {
		// The kernel does not tell the order of two closes in the backlog, so the order of the connects counts.
		isLater := closed.closedAt != 0 && closed.closedAt < other.sentAt && (!closed.wasClosedInBacklog || !other.source.wasClosedInBacklog || closed.id < other.source.id)
		if s.table.config.HasDelayedCloses && (closed.noticedAt == 0 || closed.noticedAt > other.submittedAt) {
			// A late close cannot withdraw a submitted write. Nor can it be ordered before a close that has arrived.
			isLater = isLater && write.submittedAt > other.submittedAt && (other.source.noticedAt == 0 || other.source.noticedAt > closed.noticedAt)
		} else if s.table.config.HasDelayedCloses {
			isLater = isLater && (other.source.noticedAt == 0 || other.source.noticedAt > closed.noticedAt)
		}
		require.False(s.t, isLater, "%v overwrites key %d of %v", write, target, other)
	}
}

// checkIsolation requires that no key of a transaction is written or locked exclusively by another one between its reads and its commit.
func (s *simulation) checkIsolation() {
	for _, c := range s.connections {
		if !c.isIsolated {
			continue
		}
		for _, write := range s.incomplete {
			require.False(s.t, hasOverlap(write.targets, c.input[0].reads), "connection %d reads a key with an incomplete write", c.id)
		}
		for _, other := range s.connections {
			isConflict := other != c && other.isIsolated && hasOverlap(other.input[0].targets, slices.Concat(c.input[0].reads, c.input[0].targets))
			require.False(s.t, isConflict, "connections %d and %d hold conflicting locks", c.id, other.id)
		}
	}
}

func runSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), hasSharedWriter: seed&1 == 0, applied: map[Target][]*simulatedWrite{}}
	config := Config{HasDelayedCloses: seed&2 == 0}
	if seed&4 == 0 {
		config.MaxSupersededTargets, config.MaxGenerationTargets = 4, 4
	}
	s.table = New(config)
	defer func() {
		if t.Failed() {
			t.Logf("seed %d:\n%s", seed, strings.Join(s.trace[max(len(s.trace)-30, 0):], "\n"))
		}
	}()
	for range 400 {
		switch s.now += MinClientTimeout; s.random.IntN(10) {
		case 0, 1, 2:
			s.runClient()
		case 3:
			s.acceptConnection()
		case 4:
			if c, isFound := pick(s.random, s.connections, func(c *simulatedConnection) bool { return c.closedAt != 0 }); isFound {
				s.deliverClose(c)
			}
		case 5, 6:
			s.completeWrite()
		default:
			s.runConnection()
		}
		s.checkIsolation()
	}
	for _, c := range s.connections {
		if s.now += MinClientTimeout; c.closedAt == 0 {
			c.closedAt = s.now
		}
		s.deliverClose(c)
	}
	for s.now += MinClientTimeout; s.acceptConnection() || s.runConnection() || s.completeWrite(); s.now += MinClientTimeout {
		s.checkIsolation()
	}
	require.Empty(t, s.connections, "a connection waits for a wake that never comes")
	require.Empty(t, s.table.targets)
	require.Empty(t, s.table.closed)
	require.Empty(t, s.table.superseded.ranks)
	return s
}

func TestSimulatedWritesKeepTheirOrder(t *testing.T) {
	refusedCount := 0
	for seed := range testutil.GetSeedCount(4000) {
		refusedCount += runSimulation(t, seed).refusedCount
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.Positive(t, refusedCount)
	require.Equal(t, runSimulation(t, 0).trace, runSimulation(t, 0).trace)
}
