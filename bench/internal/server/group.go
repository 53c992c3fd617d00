// Package server runs the processes of a store on one Linux machine, measures
// them, and applies faults to them.
package server

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/helmsgate/ringkv/internal/localcluster"
)

// GroupConfig describes how processes are started.
type GroupConfig struct {
	// Directory receives one subdirectory and one log for each process.
	Directory string
	// Environment is added to the environment of every process.
	Environment []string
	// CPUList confines all processes to the CPUs in a list such as "0-5", unless it is empty.
	CPUList string
	// CPUsPerNode, unless zero, gives each storage node that many CPUs of CPUList, which no other node has.
	CPUsPerNode int
	// IsIdentified runs each process under its own group ID, which a Firewall matches.
	IsIdentified bool
	// HasVolumes gives each storage node its own file system, which PowerOff, FreezeDisk and FillDisk need.
	HasVolumes bool
	// HasSlowVolumes does so too, on disks that SetFlushTime can delay.
	HasSlowVolumes bool
	// HasDirectVolumes makes the volumes of HasVolumes bypass the machine's page cache, so that every read reaches the disk. Their images are not sparse.
	HasDirectVolumes bool
	// VolumeBytes is the size of each sparse volume, or zero for 64 GiB.
	VolumeBytes int64
}

// Group owns the processes of one cluster.
type Group struct {
	config GroupConfig

	mutex     sync.Mutex
	nodes     []*Process
	relays    []*Process
	auxiliary []*Process
}

// NewGroup returns an empty group.
func NewGroup(config GroupConfig) *Group {
	return &Group{config: config}
}

// NewRemoteGroup describes storage nodes on other machines, each by its addresses. They count as running, and cannot be controlled.
func NewRemoteGroup(nodeAddresses [][]string) *Group {
	group := &Group{}
	for index, addresses := range nodeAddresses {
		group.nodes = append(group.nodes, &Process{Index: index, Addresses: addresses, isRemote: true})
	}
	return group
}

// GetDirectory returns the directory for the files of the run.
func (g *Group) GetDirectory() string { return g.config.Directory }

// AddNode creates a storage node with addressCount free addresses. The caller
// sets its Command and starts it.
func (g *Group) AddNode(addressCount int) (*Process, error) {
	return g.addProcess(&g.nodes, "node", addressCount, g.config.HasVolumes || g.config.HasSlowVolumes)
}

// AddRelay creates a process with two addresses, which stores no data.
func (g *Group) AddRelay() (*Process, error) { return g.addProcess(&g.relays, "relay", 2, false) }

// GetRelays returns the relays by index.
func (g *Group) GetRelays() []*Process {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.relays)
}

// AddAuxiliary creates a process that stores no data and is not a fault target.
func (g *Group) AddAuxiliary(name string) (*Process, error) {
	return g.addProcess(&g.auxiliary, name, 1, false)
}

// AddUnconfined is AddAuxiliary for a process that runs on the CPUs of the clients.
func (g *Group) AddUnconfined(name string) (*Process, error) {
	process, err := g.AddAuxiliary(name)
	if err == nil {
		process.cpuList = ""
	}
	return process, err
}

func (g *Group) addProcess(list *[]*Process, name string, addressCount int, hasVolume bool) (*Process, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	process := &Process{Index: len(*list), environment: g.config.Environment, cpuList: g.config.CPUList}
	process.Directory = filepath.Join(g.config.Directory, name+strconv.Itoa(process.Index))
	process.DataDirectory = filepath.Join(process.Directory, "data")
	if g.config.IsIdentified {
		process.groupID = firstGroupID + uint32(len(g.nodes)+len(g.relays)+len(g.auxiliary))
	}
	var err error
	if list == &g.nodes {
		if process.cpuList, err = g.config.getNodeCPUList(process.Index); err != nil {
			return nil, err
		}
	}
	if process.Addresses, err = localcluster.AllocateAddresses(addressCount); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(process.Directory, 0o750); err != nil {
		return nil, err
	}
	if err := process.ShiftClock(0); err != nil {
		return nil, err
	}
	if hasVolume {
		if process.volume, err = createVolume(process.Directory, &g.config); err != nil {
			return nil, err
		}
	}
	*list = append(*list, process)
	return process, nil
}

// GetNodes returns the storage nodes by index.
func (g *Group) GetNodes() []*Process {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.nodes)
}

// GetProcesses returns the storage nodes, the relays and the auxiliary processes.
func (g *Group) GetProcesses() []*Process {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Concat(g.nodes, g.relays, g.auxiliary)
}

// JoinCrashes returns the errors of Process.GetCrashes for all processes as one, or nil.
func (g *Group) JoinCrashes() error {
	var crashes []error
	for _, process := range g.GetProcesses() {
		crashes = append(crashes, process.GetCrashes()...)
	}
	return errors.Join(crashes...)
}

// FindNodeIndex returns the index of the storage node that listens on address, or -1.
func (g *Group) FindNodeIndex(address string) int {
	return slices.IndexFunc(g.GetNodes(), func(node *Process) bool { return slices.Contains(node.Addresses, address) })
}

// Close kills every process and deletes its data. The logs remain.
func (g *Group) Close() error {
	processes := g.GetProcesses()
	KillAll(processes)
	var err error
	for _, process := range processes {
		if process.volume != nil {
			err = errors.Join(err, process.volume.destroy())
		}
		err = errors.Join(err, os.RemoveAll(process.Directory), os.RemoveAll(process.getSnapshotDirectory()))
	}
	return err
}
