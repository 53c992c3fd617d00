package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
	harness "github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/internal/localcluster"
)

const (
	volumeBytes         = 4 << 30
	credentialsVariable = "RINGKV_CREDENTIALS"
	rackVariable        = "RINGKV_RACK"
)

// process is a node, a relay or the agent. A fault holds mutex while it acts on it.
type process struct {
	*harness.Process
	mutex   sync.Mutex
	address string
	// isStopped is true from stopNode until startNode.
	isStopped, isDeparted atomic.Bool
	// isPersistent exempts a node from every fault that ends its process.
	isPersistent bool
	// hasJoined is set once the cluster is known to have listed the node.
	hasJoined bool
	// formerAddress is that from which the data directory was last moved in an exchange, or empty.
	formerAddress string
}

// cluster is a set of node processes on loopback.
type cluster struct {
	options
	history   *history
	directory string
	group     *harness.Group
	// firewall is nil outside a private namespace.
	firewall *harness.Firewall
	mutex    sync.Mutex
	nodes    []*process
	relays   []*process
	// runningCount counts node processes, paused ones included.
	runningCount atomic.Int32
}

// close kills the processes, reports those that had ended by themselves, and deletes their data.
func (c *cluster) close() {
	requireNoError(c.group.Close())
	for _, p := range c.group.GetProcesses() {
		for _, crash := range p.GetCrashes() {
			if !c.isGame || !isConnectTimeout(crash) {
				c.history.addViolation("process-exit", "", "%s: %v", p.Addresses[0], crash)
			}
		}
	}
}

// generateCredentials secures every later node, command and client of this program and its child processes.
func (c *cluster) generateCredentials() {
	directory := filepath.Join(c.directory, "credentials")
	_, err := localcluster.RunCommand(context.Background(), c.binary, "credentials", "generate", directory)
	requireNoError(err)
	requireNoError(os.Setenv(credentialsVariable, filepath.Join(directory, "node.pem")))
}

func formatRack(index int) string { return fmt.Sprint("rack-", index) }

func getClientConfig(addresses []string) ringkv.Config {
	return ringkv.Config{Addresses: addresses, LocalAddress: clientAddress, Timeout: 3 * time.Second, CredentialsFile: os.Getenv(credentialsVariable)}
}

// startNodes starts the initial nodes and forms the cluster.
func (c *cluster) startNodes(initFlags ...string) {
	c.group = harness.NewGroup(harness.GroupConfig{
		Directory: c.directory, Environment: []string{"GOMAXPROCS=2"}, IsIdentified: c.firewall != nil,
		HasVolumes: c.hasSlowDisks || c.hasFullDisks, VolumeBytes: volumeBytes,
	})
	for range c.nodeCount {
		node := c.createNode()
		node.hasJoined, c.nodes = true, append(c.nodes, node)
	}
	for _, node := range c.nodes {
		c.startNode(node)
	}
	requireNoError(c.runCommand(context.Background(), append([]string{"init", "--timeout", "60s"}, initFlags...)...))
}

func (c *cluster) createNode() *process {
	created, err := c.group.AddNode(2)
	requireNoError(err)
	return &process{Process: created, address: created.Addresses[0], isPersistent: c.isSoak && created.Index < 2}
}

// addNode starts a node. Unless source is nil, the node takes over its data directory.
func (c *cluster) addNode(source *process) *process {
	node := c.createNode()
	if source != nil {
		moveDirectory(source.DataDirectory, node.DataDirectory)
	}
	c.startNode(node)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	return node
}

// moveDirectory also works between volumes.
func moveDirectory(source, destination string) {
	_, err := localcluster.RunCommand(context.Background(), "mv", source, destination)
	requireNoError(err)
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

func (c *cluster) startNode(node *process, extraFlags ...string) {
	if c.runningCount.Add(1) == 2 {
		c.history.update(func() {
			if count := len(c.history.outages); count > 0 {
				c.history.outages[count-1].End = c.history.getTime()
			}
		})
	}
	location := localcluster.Node{DataDirectory: node.DataDirectory, Address: node.address}
	if node.isPersistent {
		location.HTTPAddress = node.Addresses[1]
	}
	flags := []string{"--replace-after", c.replaceAfter.String(), "--log-retention-bytes", c.logRetentionBytes, "--cache-bytes", "4MiB"}
	if c.rackCount > 0 {
		flags = append(flags, "--rack", formatRack(node.Index%c.rackCount))
	}
	if c.hasOverload {
		flags = append(flags, "--memory-bytes", "256MiB")
	}
	// The move of a single node must work with no flag.
	if node.formerAddress != "" {
		flags = append(flags, "--moved-from", node.formerAddress)
	}
	node.Command = slices.Concat([]string{c.binary}, location.ListArguments(c.getAddresses(), flags...), extraFlags)
	node.isStopped.Store(false)
	requireNoError(node.Start())
}

func (c *cluster) stopNode(node *process, signal syscall.Signal) {
	if node.isStopped.Swap(true) {
		return
	}
	harness.StopAll([]*harness.Process{node.Process}, signal)
	if c.runningCount.Add(-1) == 1 {
		c.history.update(func() { c.history.outages = append(c.history.outages, interval{Start: c.history.getTime()}) })
	}
}

// getListedAddresses returns the nodes that status lists, and marks them as joined.
func (c *cluster) getListedAddresses() ([]string, error) {
	output, err := localcluster.RunCommand(context.Background(), c.binary, "status", "--json", "--cluster", strings.Join(c.getAddresses(), ","))
	if err != nil {
		return nil, err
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
	_, err := localcluster.RunCommand(ctx, c.binary, append(arguments, "--cluster", strings.Join(c.getAddresses(), ","))...)
	return err
}
