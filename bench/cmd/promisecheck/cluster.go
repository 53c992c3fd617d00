package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"

	"github.com/helmsgate/ringkv"
)

const (
	tmpfsSize           = "4g"
	credentialsVariable = "RINGKV_CREDENTIALS"
)

// process is a child process that can be started repeatedly. A fault holds mutex while it acts on it.
type process struct {
	mutex              sync.Mutex
	address, directory string
	logPath            string
	// location and flags are those of a node.
	location localcluster.Node
	flags    []string
	running  atomic.Pointer[localcluster.Process]
	proxy    *proxy
	// isExitExpected belongs to the current run. It is set by stop.
	isExitExpected *atomic.Bool
	isDeparted     atomic.Bool
	// isPersistent exempts a node from every fault that ends its process.
	isPersistent bool
	// hasJoined is set once the cluster is known to have listed the node.
	hasJoined bool
}

// cluster is a set of node processes on loopback.
type cluster struct {
	options
	history   *history
	directory string
	mutex     sync.Mutex
	nodes     []*process
	addresses []string // of the initial nodes
	// runningCount counts node processes, paused ones included.
	runningCount atomic.Int32
	partition    atomic.Pointer[partition]
}

func (c *cluster) allocateAddress() string {
	addresses, err := localcluster.AllocateAddresses(1)
	requireNoError(err)
	return addresses[0]
}

// removeData deletes the data directories of the stopped nodes.
func (c *cluster) removeData() {
	for _, node := range c.nodes {
		if c.hasFullDisks {
			requireNoError(syscall.Unmount(filepath.Dir(node.directory), 0))
		}
	}
	for index := 0; c.hasSlowDisks && index < volumeCount; index++ {
		requireNoError(syscall.Unmount(c.getVolumeDirectory(index), 0))
	}
	requireNoError(os.RemoveAll(filepath.Join(c.directory, "data")))
}

// generateCredentials secures every later node, command and client of this program and its child processes.
func (c *cluster) generateCredentials() {
	directory := filepath.Join(c.directory, "credentials")
	requireNoError(exec.Command(c.binary, "credentials", "generate", directory).Run())
	requireNoError(os.Setenv(credentialsVariable, filepath.Join(directory, "node.pem")))
}

func getClientConfig(addresses []string) ringkv.Config {
	return ringkv.Config{Addresses: addresses, LocalAddress: clientAddress, Timeout: 3 * time.Second, CredentialsFile: os.Getenv(credentialsVariable)}
}

// startNodes starts the initial nodes and forms the cluster.
func (c *cluster) startNodes() {
	requireNoError(os.MkdirAll(c.directory, 0o700))
	if c.hasSlowDisks {
		c.mountVolumes()
	}
	for range c.nodeCount {
		c.addresses = append(c.addresses, c.allocateAddress())
	}
	for _, address := range c.addresses {
		c.addNode(address, "").hasJoined = true
	}
	requireNoError(c.runCommand(context.Background(), "init", "--timeout", "60s"))
	c.addresses = nil
}

// addNode starts a node. Unless movedDirectory is empty, the node takes over that data directory.
func (c *cluster) addNode(address, movedDirectory string) *process {
	name := fmt.Sprintf("node-%d", len(c.nodes)+1)
	node := &process{address: address, directory: filepath.Join(c.directory, "data", name), logPath: filepath.Join(c.directory, name+".log")}
	if c.hasFullDisks {
		requireNoError(os.MkdirAll(node.directory, 0o700))
		requireNoError(syscall.Mount("tmpfs", node.directory, "tmpfs", 0, "size="+tmpfsSize))
		node.directory = filepath.Join(node.directory, name)
	} else if c.hasSlowDisks {
		node.directory = filepath.Join(c.getVolumeDirectory(len(c.nodes)), name)
	}
	if movedDirectory != "" {
		runProgram("mv", movedDirectory, node.directory)
	}
	node.isPersistent = c.isSoak && len(c.nodes) < 2
	node.location = localcluster.Node{DataDirectory: node.directory, Address: address}
	if c.hasNetworkFaults || c.hasSlowLinks {
		node.location.Address = c.allocateAddress()
		node.proxy = c.startProxy(node, node.location.Address)
	}
	node.flags = []string{"--advertise", address, "--replace-after", c.replaceAfter.String()}
	node.flags = append(node.flags, "--log-retention-bytes", c.logRetentionBytes, "--cache-bytes", "4MiB")
	if c.hasOverload {
		node.flags = append(node.flags, "--memory-bytes", "256MiB")
	}
	if node.isPersistent {
		node.location.HTTPAddress = c.allocateAddress()
	}
	c.startNode(node, append(c.getAddresses(), c.addresses...))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	return node
}

func (c *cluster) getMembers() []*process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var members []*process
	for _, node := range c.nodes {
		if !node.isDeparted.Load() {
			members = append(members, node)
		}
	}
	return members
}

func (c *cluster) getAddresses() []string {
	var addresses []string
	for _, node := range c.getMembers() {
		addresses = append(addresses, node.address)
	}
	return addresses
}

func (c *cluster) startNode(node *process, joinAddresses []string, extraFlags ...string) {
	if c.runningCount.Add(1) == 2 {
		c.history.update(func() {
			if count := len(c.history.outages); count > 0 {
				c.history.outages[count-1].End = c.history.getTime()
			}
		})
	}
	c.startProcess(node, node.location.ListArguments(joinAddresses, slices.Concat(node.flags, extraFlags)...)...)
}

func (c *cluster) stopNode(node *process, signal syscall.Signal) {
	if node.stop(signal) && c.runningCount.Add(-1) == 1 {
		c.history.update(func() { c.history.outages = append(c.history.outages, interval{Start: c.history.getTime()}) })
	}
}

func (c *cluster) startProcess(p *process, arguments ...string) {
	command := exec.Command(c.binary, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	running, err := localcluster.StartWithLog(command, p.logPath)
	requireNoError(err)
	isExitExpected := new(atomic.Bool)
	p.isExitExpected = isExitExpected
	p.running.Store(running)
	go func() {
		if state := running.WaitForExit(); !isExitExpected.Load() && (!p.isDeparted.Load() || !state.Success()) {
			c.history.addViolation("process-exit", "", "%s exited at %v with %v; see %s", p.address, c.history.getTime(), state, p.logPath)
		}
	}()
}

// stop ends the process and waits for it. It returns false if it was already stopped.
func (p *process) stop(signal syscall.Signal) bool {
	if p.isExitExpected.Swap(true) {
		return false
	}
	localcluster.Stop(signal, p.running.Load())
	return true
}

// sendSignal ignores a process that has exited, which startProcess reports.
func (p *process) sendSignal(signal syscall.Signal) { p.running.Load().SendSignal(signal) }

// getListedAddresses returns the nodes that status lists, and marks them as joined.
func (c *cluster) getListedAddresses() ([]string, error) {
	output, err := exec.Command(c.binary, "status", "--json", "--cluster", strings.Join(c.getAddresses(), ",")).Output()
	if err != nil {
		return nil, fmt.Errorf("ringkv status: %w", err)
	}
	var status struct{ Nodes []struct{ Address string } }
	requireNoError(json.Unmarshal(output, &status))
	var addresses []string
	for _, node := range status.Nodes {
		addresses = append(addresses, node.Address)
	}
	for _, node := range c.getMembers() {
		node.hasJoined = node.hasJoined || slices.Contains(addresses, node.address)
	}
	return addresses, nil
}

// runCommand runs an operator command against the current members.
func (c *cluster) runCommand(ctx context.Context, arguments ...string) error {
	arguments = append(arguments, "--cluster", strings.Join(c.getAddresses(), ","))
	output, err := exec.CommandContext(ctx, c.binary, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("ringkv %s: %w: %s", arguments[0], err, output)
	}
	return nil
}
