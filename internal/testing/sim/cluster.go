package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// ErrLiveness reports a cluster that stops making progress without a fault.
var ErrLiveness = errors.New("no progress without faults")

// cluster is the simulated nodes, clients and operator, with their history.
type cluster struct {
	expiries expiryRecord

	*simnet.World
	settings settings
	random   *rand.Rand
	options  Options
	machines []*machine
	clients  []*client
	relays   []*relayMachine
	operator *operator
	history  history.History
	counts   Counts
	// ring is the newest ring that any node has adopted.
	ring *ring.Ring
	// err is the first failure, which ends the run.
	err error
	// isFaultFree is set in a random run until its first fault.
	isFaultFree bool
	// recoveredSpans has the ranges that the operator has given a source, and lostDiskIDs the disks that it has declared lost.
	recoveredSpans []ring.Span
	lostDiskIDs    []uint64
	// ignoredMachine, unless nil, is one whose rings and replies the checks do not follow.
	ignoredMachine *machine

	// valueWrites holds the write of each value ID, and valuesByChecksum its value.
	valueWrites      []*history.Write
	valuesByChecksum map[uint32]string
	// bodies holds what the next value of each key edits.
	bodies map[string][]byte
	// openWrites holds the Write messages that nodes have received and not answered.
	openWrites map[requestKey]*wire.Write
	// generationWrites holds every delivered Write, by its key and the generation of its version.
	generationWrites map[keyVersion][]*wire.Write

	// openedWriters holds every epoch that a client has opened.
	openedWriters []record.Writer
	opens         []*writerOpen
	// staleLookups holds the names that lead a process to another machine than their advertiser.
	staleLookups map[lookup]*machine

	exclusions exclusionRecord

	// These let faults follow protocol events.
	onRingChange func(previous, current *ring.Ring)
	// archive is nil in a run without one.
	archive *archive
	// ledger is nil in a run without commits.
	ledger                *ledger
	onMessage, onDelivery func(from, to string, message wire.Message)
}

// machine is one host and disk. Its process and node are nil while it is stopped.
type machine struct {
	// address names the machine in the simulated network, and is also its first advertisedAddress.
	address, advertisedAddress, rack string
	// movedID is the node ID of a machine whose advertisedAddress has changed, or zero.
	movedID ring.NodeID
	disk    *disk
	process *simnet.Process
	node    *node.Node
	// isRetired marks a machine that is dead for good or has left.
	isRetired bool
	// hasLostData is set from a disk loss until the next start.
	hasLostData bool
	startedAt   time.Duration
	// lastStore is the store of the last process, as that left it in memory.
	lastStore *storage.Store
}

func newCluster(drawn settings, options Options) *cluster {
	c := &cluster{
		World: simnet.NewWorld(drawn.world), settings: drawn, options: options,
		random:           rand.New(rand.NewPCG(drawn.world.Seed, 2)),
		valuesByChecksum: map[uint32]string{}, bodies: map[string][]byte{}, generationWrites: map[keyVersion][]*wire.Write{},
		openWrites: map[requestKey]*wire.Write{}, staleLookups: map[lookup]*machine{},
	}
	c.OnSend, c.OnDeliver, c.ResolveAddress = c.observeSend, c.observeDelivery, c.resolveAddress
	c.operator = newOperator(c)
	for range drawn.nodeCount {
		c.addMachine()
	}
	return c
}

// form starts the nodes, runs init and waits for a healthy cluster.
func (c *cluster) form() {
	for _, added := range c.machines {
		c.startNode(added)
	}
	isFormed := false
	c.operator.runCommand(wire.Command{Action: wire.ActionInit, Addresses: c.listAddresses(), ClusterID: 1, IsStandby: c.settings.isStandby}, func(*wire.CommandReply) {
		isFormed = true
	})
	c.waitUntil("init", func() bool { return isFormed })
	c.waitUntilHealthy()
}

func (c *cluster) waitUntilHealthy() {
	isHealthy := false
	c.operator.awaitHealth(func() { isHealthy = true })
	c.waitUntil("a healthy status", func() bool { return isHealthy })
}

// waitUntil fails the run unless isDone returns true within the limit of P6.
func (c *cluster) waitUntil(description string, isDone func() bool) {
	if !c.RunUntil(history.MaxConvergenceTime, func() bool { return c.err != nil || isDone() }) {
		c.fail(fmt.Errorf("%w: waited %v for %s; last status: %s", ErrLiveness, history.MaxConvergenceTime, description, c.operator.lastProblem))
	}
}

func (c *cluster) advanceTime(duration time.Duration) {
	c.RunUntil(duration, func() bool { return c.err != nil })
}

func (c *cluster) fail(err error) {
	if c.err == nil {
		c.err = fmt.Errorf("at %v: %w", c.Now(), err)
	}
}

func (c *cluster) logf(format string, arguments ...any) {
	if c.options.Log != nil {
		_, _ = fmt.Fprintf(c.options.Log, "%11.6f %s\n", c.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// nodeLog prefixes each line of a node's log with the virtual time and its address.
type nodeLog struct {
	cluster *cluster
	address string
}

func (l nodeLog) Write(line []byte) (int, error) {
	l.cluster.logf("%s %s", l.address, line[:len(line)-1])
	return len(line), nil
}

func (c *cluster) newLogger(address string) *slog.Logger {
	if c.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	level := slog.LevelInfo
	if c.options.LogsMessages {
		level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(nodeLog{c, address}, &slog.HandlerOptions{
		Level: level,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

func (c *cluster) addMachine() *machine {
	added := &machine{
		address: fmt.Sprintf("n%d:1", len(c.machines)+1),
		disk:    &disk{Memory: vfs.NewMemory(), durableValues: map[int]bool{}},
	}
	added.advertisedAddress = added.address
	if c.settings.rackCount > 0 {
		added.rack = fmt.Sprint("rack-", len(c.machines)%c.settings.rackCount)
	}
	c.machines = append(c.machines, added)
	return added
}

func (c *cluster) listMachines(isIncluded func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.isRetired || !isIncluded(m) })
}

func (c *cluster) listAddresses() []string {
	var addresses []string
	for _, m := range c.machines {
		if !m.isRetired {
			addresses = append(addresses, m.address)
		}
	}
	return addresses
}

// findMachine returns the machine at address, or nil for a client's address.
func (c *cluster) findMachine(address string) *machine {
	for _, m := range c.machines {
		if m.address == address {
			return m
		}
	}
	return nil
}

func (c *cluster) findMachineByID(id ring.NodeID) *machine {
	for _, m := range c.machines {
		if m.movedID == id {
			return m
		}
	}
	return c.findAdvertiser(c.ring.FindNode(id).Address)
}

func (m *machine) isRunning() bool { return m.node != nil }

// startNode does nothing if m is running or retired.
func (c *cluster) startNode(m *machine) {
	if m.isRunning() || m.isRetired {
		return
	}
	c.logf("start %s", m.address)
	if m.hasLostData {
		m.hasLostData = false
		c.history.DiskLosses = append(c.history.DiskLosses, history.DiskLoss{Observer: m.address, Time: c.Now(), ReadCount: len(c.history.Reads)})
	}
	process := c.StartProcess(m.address)
	config := c.settings.node
	config.Loop, config.Network, config.FS, config.Logger = process, process, m.disk, c.newLogger(m.address)
	config.Directory, config.Address, config.Rack, config.JoinAddresses = dataDirectory, m.advertisedAddress, m.rack, c.listAdvertisedAddresses()
	config.OnFailure = func(err error) { c.handleNodeFailure(m, err) }
	config.OnSaved = func(slot ring.Slot) { c.archive.observeSaved(m, slot) }
	m.process, m.disk.process, m.startedAt = process, process, c.Now()
	started, err := node.New(config)
	if err != nil {
		c.handleNodeFailure(m, err)
		return
	}
	m.node = started
	process.Listen(started)
}

// handleNodeFailure ends the process, as the server does, and restarts it as a supervisor would.
func (c *cluster) handleNodeFailure(m *machine, err error) {
	c.logf("%s failed: %v", m.address, err)
	process := m.process
	process.Kill()
	c.After(0, func() {
		if m.process == process {
			c.stopNode(m, killProcess)
		}
	})
	switch {
	case errors.Is(err, env.ErrRemoved):
		m.isRetired = true
	case !m.isRunning() && m.disk.hasExhaustedReserve(err, c.settings.node.Storage.SegmentBytes):
		// A start needs one commit, so the node waits for space.
		c.counts[DelayedStarts]++
		fallthrough
	case errors.Is(err, syscall.EIO):
		c.After(c.settings.faultDuration/2, func() { c.startNode(m) })
	default:
		c.fail(fmt.Errorf("node %s stopped: %w", m.address, err))
	}
}

// stopMode says what a stop does to connections and unsynced data.
type stopMode string

const (
	closeNode   stopMode = "clean shutdown"
	killProcess stopMode = "kill"
	losePower   stopMode = "power loss"
)

func failSyncs(operation vfs.Operation, _ string) error {
	if operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory {
		return syscall.EIO
	}
	return nil
}

// stopNode interrupts the node's outstanding I/O before its sync. It does nothing if m is stopped.
func (c *cluster) stopNode(m *machine, mode stopMode) {
	if m.process == nil {
		return
	}
	c.logf("stop %s: %s", m.address, mode)
	if m.isRunning() {
		c.counts.addNode(m.node)
	}
	if mode == closeNode && m.isRunning() && !m.process.IsCrashed() {
		// A disk that is full or failing may make this fail, which then counts as a kill.
		c.logf("closed %s: %v", m.address, m.node.Close())
	} else if c.random.IntN(2) == 0 {
		m.disk.SetFault(failSyncs)
		m.process.RunOutstandingWork()
	}
	if mode != losePower {
		m.process.Kill()
		m.disk.KillProcess()
	} else {
		m.process.PowerOff()
		m.disk.Crash(c.random.Uint64() * c.random.Uint64N(3))
		m.disk.markDurable()
	}
	if m.node != nil {
		m.lastStore = m.node.GetStore()
	}
	m.process, m.node = nil, nil
}

// replaceDisk stops m, and gives it contents in place of its data.
func (c *cluster) replaceDisk(m *machine, contents *vfs.Memory) {
	c.stopNode(m, pickElement(c.random, killProcess, losePower))
	m.disk.Memory, m.hasLostData = contents, true
}
