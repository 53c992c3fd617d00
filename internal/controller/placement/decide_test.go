package placement

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const (
	sampleCount      = 16
	testBytesPerSlot = 1000
	testCopyLimit    = 2
)

// modelNode is a storage node that holds, for each sampled slot, a set of write numbers.
type modelNode struct {
	Observation
	writes         [sampleCount]big.Int
	caughtUpEpochs map[uint64]bool
}

const testIndexBytesPerSlot = testBytesPerSlot / 100

// placementModel applies Decide to model nodes, and checks every step.
type placementModel struct {
	t          *testing.T
	random     *rand.Rand
	current    *Placement
	addresses  []string
	nodes      map[string]*modelNode
	saved      [sampleCount]big.Int
	writeCount int
	// isStalled keeps nodes from catching up.
	isStalled     bool
	StalledEpochs map[uint64]bool
	capacities    map[ring.NodeID]Capacity
	lag           LagFindings
}

func getSampleSlot(sample int) ring.Slot { return ring.Slot(sample*ring.SlotCount/sampleCount + 77) }

func newPlacementModel(t *testing.T, seed uint64, nodeCount, rackCount int) *placementModel {
	m := &placementModel{t: t, random: rand.New(rand.NewPCG(seed, 1)), nodes: map[string]*modelNode{}}
	var nodes []ring.Node
	for index := range nodeCount {
		rack := ""
		if rackCount > 0 {
			rack = fmt.Sprint("rack", index%rackCount)
		}
		node := m.addNode(rack)
		nodes = append(nodes, ring.Node{Address: m.addresses[index], Rack: rack, DiskID: node.Report.DiskID})
	}
	m.current = NewInitial(1, nodes)
	m.settle()
	return m
}

func (m *placementModel) addNode(rack string) *modelNode {
	node := &modelNode{Observation: Observation{IsReporting: true, Rack: rack}}
	m.wipeNode(node)
	address := fmt.Sprintf("node%d", len(m.addresses))
	node.Address = address
	m.addresses, m.nodes[address] = append(m.addresses, address), node
	return node
}

func (m *placementModel) wipeNode(node *modelNode) {
	node.Report, node.writes, node.caughtUpEpochs = wire.NodeReport{DiskID: m.random.Uint64()}, [sampleCount]big.Int{}, map[uint64]bool{}
}

func (m *placementModel) getNode(id ring.NodeID) *modelNode {
	return m.nodes[m.current.Ring.FindNode(id).Address]
}

func (m *placementModel) stopNode(id ring.NodeID, IsExpired bool) {
	node := m.getNode(id)
	node.IsReporting, node.IsSilent, node.IsExpired = false, true, IsExpired
}

func (node *modelNode) start() {
	node.IsReporting, node.IsSteady, node.IsSilent, node.IsExpired = true, true, false, false
}

func (m *placementModel) isIntact(id ring.NodeID) bool {
	return m.getNode(id).Report.DiskID == m.current.Ring.FindNode(id).DiskID
}

func (m *placementModel) listRunning(ids []ring.NodeID) []ring.NodeID {
	running := FilterIDs(ids, func(id ring.NodeID) bool { return m.isIntact(id) && m.getNode(id).IsReporting })
	m.random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	return running
}

// listVoting returns the voters of current, without an incoming one that has not fully pulled.
func (m *placementModel) listVoting(current *ring.Range) []ring.NodeID {
	if incoming, _ := current.FindSwap(); incoming != 0 && !m.getNode(incoming).caughtUpEpochs[current.Epoch] {
		return removeID(current.Voters, incoming)
	}
	return current.Voters
}

// saveWrites saves one write in each sampled slot, on just two of its voters.
func (m *placementModel) saveWrites() {
	m.writeCount++
	for sample := range sampleCount {
		if voters := m.listRunning(m.listVoting(m.current.Ring.FindRange(getSampleSlot(sample)))); len(voters) >= ring.QuorumSize {
			for _, writes := range []*big.Int{&m.saved[sample], &m.getNode(voters[0]).writes[sample], &m.getNode(voters[1]).writes[sample]} {
				writes.SetBit(writes, m.writeCount, 1)
			}
		}
	}
}

// catchUp copies the least that the protocol guarantees before a node reports an epoch.
func (m *placementModel) catchUp(id ring.NodeID, current *ring.Range) {
	sources, sourceCount := m.listRunning(removeID(m.listVoting(current), id)), 1
	if incoming, _ := current.FindSwap(); id == incoming {
		sources, sourceCount = m.listRunning(current.Previous), ring.QuorumSize
	} else if current.HasVoter(id) {
		sources = removeID(sources, incoming)
	}
	isLearner := !current.HasVoter(id)
	if isLearner && (len(current.Voters) == ring.ReplicaCount || len(current.Previous) > 0) {
		sourceCount = ring.QuorumSize
	}
	node := m.getNode(id)
	sources = FilterIDs(sources, func(source ring.NodeID) bool { return !slices.Contains(node.Report.UnreachableNodes, source) })
	if len(sources) < sourceCount || node.caughtUpEpochs[current.Epoch] {
		return
	}
	node.caughtUpEpochs[current.Epoch] = true
	for sample := range sampleCount {
		if writes := &node.writes[sample]; current.Contains(getSampleSlot(sample)) {
			if isLearner {
				writes.SetInt64(0)
			}
			for _, source := range sources[:sourceCount] {
				writes.Or(writes, &m.getNode(source).writes[sample])
			}
		}
	}
}

// runStep lets each node make progress with the given probability, and applies one decision.
func (m *placementModel) runStep(progressProbability float64, commands ...wire.Command) (bool, []wire.CommandReply) {
	for index := range commands {
		commands[index].Token.RingVersion = m.current.Ring.Version
	}
	for _, node := range m.nodes {
		node.Report.Ranges, node.Report.Usage.IndexBytes, node.Report.Usage.RangeIndexBytes = nil, 0, map[uint64]int64{}
	}
	for index := range m.current.Ring.Ranges {
		current := &m.current.Ring.Ranges[index]
		for _, id := range m.listRunning(slices.Concat(current.Voters, current.Learners)) {
			if !m.isStalled && m.random.Float64() < progressProbability {
				m.catchUp(id, current)
			}
			node := m.getNode(id)
			node.Report.Ranges = append(node.Report.Ranges, wire.RangeReport{
				Epoch: current.Epoch, IsCaughtUp: node.caughtUpEpochs[current.Epoch], StoredBytes: int64(current.CountSlots()) * testBytesPerSlot,
			})
			node.Report.Usage.RangeIndexBytes[current.Epoch] = int64(current.CountSlots()) * testIndexBytesPerSlot
			node.Report.Usage.IndexBytes += node.Report.Usage.RangeIndexBytes[current.Epoch]
		}
	}
	m.saveWrites()
	inputs := &Inputs{Nodes: map[ring.NodeID]Observation{}, Commands: commands, MaxCopiesPerNode: testCopyLimit, StalledEpochs: m.StalledEpochs, Capacities: m.capacities, Lag: m.lag}
	for address, node := range m.nodes {
		if member := m.current.Ring.FindNodeByAddress(address); member != nil {
			inputs.Nodes[member.ID] = node.Observation
		} else if node.IsReporting && !slices.Contains(m.current.RemovedAddresses, address) {
			inputs.Joining = append(inputs.Joining, node.Observation)
		}
	}
	before := encodeJSON(m.current)
	change, replies, _ := Decide(m.current, inputs)
	if change != nil {
		next, err := m.current.ApplyChange(change)
		require.NoError(m.t, err)
		require.Equal(m.t, before, encodeJSON(m.current), "a decision must not modify its input")
		require.NoError(m.t, CheckTransition(m.current.Ring, next.Ring))
		for _, old := range m.current.Ring.Ranges {
			if old.Joining != 0 && next.Ring.FindRange(old.First).HasVoter(old.Joining) {
				require.True(m.t, m.getNode(old.Joining).caughtUpEpochs[old.Epoch], "promotion before the full pull of range %+v", old)
			}
		}
		m.current = next
	}
	m.requireSavedWrites()
	return change != nil, replies
}

// requireSavedWrites checks that each set of nodes that the protocol would trust holds every saved write.
func (m *placementModel) requireSavedWrites() {
	for sample := range sampleCount {
		current := m.current.Ring.FindRange(getSampleSlot(sample))
		members, needsPair := current.Voters, len(current.Voters) == ring.ReplicaCount
		if current.IsSwapping() {
			members = m.listVoting(current)
		} else if len(current.Previous) > 0 {
			members, needsPair = current.Previous, true
		}
		members = FilterIDs(members, m.isIntact)
		for _, first := range members {
			for _, second := range members {
				var missing big.Int
				missing.AndNot(&m.saved[sample], &m.getNode(first).writes[sample]).AndNot(&missing, &m.getNode(second).writes[sample])
				if missing.Sign() != 0 && (first != second || !needsPair) {
					m.t.Fatalf("nodes %d and %d lack saved write %d of range %+v", first, second, missing.BitLen()-1, *current)
				}
			}
		}
	}
}

func encodeJSON(value any) string {
	data, _ := json.Marshal(value)
	return string(data)
}

func (m *placementModel) settle() {
	for range 500 {
		if hasChanged, _ := m.runStep(1); !hasChanged {
			return
		}
	}
	m.t.Fatalf("placement does not settle: %s", encodeJSON(m.current))
}

func (m *placementModel) runCommand(action wire.Action, id ring.NodeID) wire.CommandReply {
	_, replies := m.runStep(1, wire.Command{Action: action, Address: m.current.Ring.FindNode(id).Address})
	return replies[0]
}

func (m *placementModel) requireHealthy() {
	m.t.Helper()
	ranges := m.current.Ring.Ranges
	for index := range ranges {
		require.True(m.t, IsSettled(&ranges[index]), "range %+v", ranges[index])
		require.Len(m.t, m.listRunning(ranges[index].Voters), ring.ReplicaCount)
		require.False(m.t, index > 0 && CanMerge(&ranges[index-1], &ranges[index]))
	}
	require.Len(m.t, m.current.Ring.GetTargetArcs(), m.current.CountPlannedNodes())
}

func (m *placementModel) injectFault() {
	member := m.current.Ring.Nodes[m.random.IntN(len(m.current.Ring.Nodes))]
	node := m.nodes[member.Address]
	switch m.random.IntN(14) {
	case 0, 1:
		m.stopNode(member.ID, m.random.IntN(2) == 0)
	case 2:
		node.IsReporting = false
	case 3:
		m.wipeNode(node)
	case 4:
		node.Report.IsDiskFull = m.random.IntN(2) == 0
	case 5:
		m.addNode(node.Rack)
	case 6:
		m.runCommand([]wire.Action{wire.ActionLeave, wire.ActionStartMaintenance, wire.ActionStopMaintenance}[m.random.IntN(3)], member.ID)
	case 7:
		m.StalledEpochs = map[uint64]bool{m.current.LastRangeEpoch: true}
	default:
		node.start()
	}
}

func TestPlacementKeepsSavedWritesAndConverges(t *testing.T) {
	recoveryCount := 0
	for seed := range testutil.GetSeedCount(250) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newPlacementModel(t, seed, 3+int(seed%9), int(seed%5))
			for range 80 {
				if m.random.IntN(3) == 0 {
					m.injectFault()
				}
				m.runStep(0.6)
			}
			for _, node := range m.nodes {
				node.start()
				node.Report.IsDiskFull = false
			}
			for _, node := range m.current.Ring.Nodes {
				if m.current.Ring.FindNode(node.ID) != nil {
					m.runCommand(wire.ActionStopMaintenance, node.ID)
				}
			}
			m.settle()
			if request := m.planRecovery(true); len(request.Lost) > 0 {
				m.startIncarnation(request)
				recoveryCount += min(1, len(request.Sources))
			}
			m.settle()
			m.requireHealthy()
			for id, flags := range m.current.Members {
				flags.MinTokenVersion = 0
				require.Zero(t, flags, "node %d", id)
			}
		})
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	t.Logf("%d seeds lost two disks of one range and needed a recovery", recoveryCount)
	require.Positive(t, recoveryCount)
}

func TestSecondLossDuringHandoffNeedsNoOperator(t *testing.T) {
	for stepCount := 2; stepCount < 10; stepCount++ {
		for _, isWiped := range []bool{false, true} {
			m := newPlacementModel(t, 1, 8, 0)
			m.stopNode(3, true)
			for range stepCount {
				m.runStep(1)
			}
			if isWiped {
				m.wipeNode(m.getNode(4))
			} else {
				m.stopNode(4, true)
			}
			m.settle()
			m.requireHealthy()
		}
	}
}

func TestUnpulledSurvivorWaitsForRecovery(t *testing.T) {
	m := newPlacementModel(t, 1, 3, 0)
	m.isStalled = true
	m.wipeNode(m.getNode(1))
	m.runStep(1)
	m.wipeNode(m.getNode(2))
	m.isStalled = false
	m.settle()
	require.Equal(t, []ring.NodeID{1, 2, 3}, m.current.Ring.Ranges[0].Previous)
	require.False(t, m.isIntact(1) || m.isIntact(2), "the ring must keep the IDs of the old disks")

	_, replies := m.runStep(1, wire.Command{Action: wire.ActionRecover, Recovery: m.planRecovery(false)})
	require.Equal(t, wire.RecoveryNeedsDataLoss, replies[0].RecoveryRefusal)
	m.startIncarnation(m.planRecovery(true))
	m.settle()
	m.requireHealthy()
	require.Greater(t, m.current.Ring.Incarnation, uint64(1))
}

func TestStalledRemovalReturnsToThreeVoters(t *testing.T) {
	m := newPlacementModel(t, 1, 3, 0)
	m.isStalled = true
	m.stopNode(1, false)
	m.runStep(1)
	m.getNode(1).start()
	m.settle()
	require.Len(t, m.current.Ring.Ranges[0].Voters, 2)
	m.StalledEpochs = map[uint64]bool{m.current.Ring.Ranges[0].Epoch: true}
	m.settle()
	m.requireHealthy()
}

func TestNoReplacementWhileMostNodesAreSilent(t *testing.T) {
	m := newPlacementModel(t, 1, 10, 0)
	for _, id := range []ring.NodeID{1, 3, 5, 7, 9} {
		m.stopNode(id, true)
	}
	m.settle()
	require.Equal(t, 10, m.current.CountPlannedNodes())
	m.getNode(9).start()
	m.settle()
	require.Equal(t, 6, m.current.CountPlannedNodes())
}

func TestNoReplacementThatWouldFillDisk(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 0)
	setFreeBytes := func(freeBytes int64) {
		for _, node := range m.nodes {
			node.Report.StoredBytes, node.Report.FreeBytes = ring.SlotCount/2*testBytesPerSlot, freeBytes
		}
		m.settle()
	}
	m.stopNode(1, false)
	m.settle()
	m.stopNode(1, true)
	setFreeBytes(ring.SlotCount / 8 * testBytesPerSlot)
	require.Equal(t, ring.NodeDown, m.current.Ring.FindNode(1).State)
	setFreeBytes(ring.SlotCount * testBytesPerSlot)
	require.Equal(t, ring.NodeReplaced, m.current.Ring.FindNode(1).State)
	m.requireHealthy()
}

func TestFullDiskIsDemotedUntilSpaceReturns(t *testing.T) {
	m := newPlacementModel(t, 1, 3, 0)
	m.getNode(2).Report.IsDiskFull = true
	m.settle()
	require.Equal(t, []ring.NodeID{1, 3}, m.current.Ring.Ranges[0].Voters)
	m.getNode(2).Report.IsDiskFull = false
	m.settle()
	m.requireHealthy()
}

func TestCopiesAreLimitedForEachNode(t *testing.T) {
	m := newPlacementModel(t, 1, 12, 0)
	m.addNode("")
	m.isStalled = true
	m.settle()
	copyCount := 0
	for _, current := range m.current.Ring.Ranges {
		require.Len(t, current.Voters, ring.ReplicaCount, "a planned move copies first")
		if slices.Contains(current.Learners, 13) {
			copyCount++
		}
	}
	require.Equal(t, testCopyLimit, copyCount)
	m.isStalled = false
	m.settle()
	m.requireHealthy()
}

func TestLateNodeTakesBackItsArc(t *testing.T) {
	m := newPlacementModel(t, 1, 12, 4)
	arc := m.current.Ring.GetTargetArcs()[5]
	m.stopNode(5, true)
	m.settle()
	require.Zero(t, CountInvolvedSlots(m.current.Ring, 5))
	m.getNode(5).start()
	m.runStep(1)
	// The node deletes what is outside its target as soon as it is up.
	require.Equal(t, ring.NodeUp, m.current.Ring.FindNode(5).State)
	require.Equal(t, arc, m.current.Ring.GetTargetArcs()[5])
	m.settle()
	m.requireHealthy()
}
