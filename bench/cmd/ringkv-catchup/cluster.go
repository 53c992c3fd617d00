//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/ring"
)

const (
	sourceCount  = 2
	pollInterval = 20 * time.Millisecond
)

// cluster is three nodes, of which the third catches up, and one more after a handoff.
type cluster struct {
	options
	// expiryTime, unless it is zero, is the deadline of the keys that writeKeys writes.
	expiryTime time.Time

	group *server.Group
	admin *admin.Client
	// ring is the newest one seen. A node that has just resumed answers with an old one.
	ring *ring.Ring
	// directories are removed at the end.
	directories []string
	// passCount is the number of times that every key was written.
	passCount int
	// The loads have deleted deletedCount of those keys, and created others if hasHotKeys.
	deletedCount int
	hasHotKeys   bool
	// writeLimit and readLimit are the disk's bytes a second, or zero.
	writeLimit, readLimit float64
}

func (c *cluster) makeDirectory(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "ringkv-catchup-")
	if err == nil {
		c.directories = append(c.directories, directory)
	}
	return directory, err
}

func (c *cluster) start(ctx context.Context) error {
	directory, err := c.makeDirectory(c.directory)
	if err != nil {
		return err
	}
	c.group = server.NewGroup(server.GroupConfig{Directory: directory})
	for index := range ring.ReplicaCount {
		node, err := c.group.AddNode(2)
		if err == nil && (index < sourceCount || c.addsReceiver) && c.sourceDirectory != "" {
			node.DataDirectory, err = c.makeDirectory(c.sourceDirectory)
		}
		if err != nil {
			return err
		}
	}
	for _, node := range c.group.GetNodes() {
		if err := c.startNode(node); err != nil {
			return err
		}
	}
	c.admin = admin.NewClient(c.listAddresses(), nil)
	return errors.Join(c.runCommand(ctx, "init"), c.runCommand(ctx, "status", "--wait"))
}

func (c *cluster) close() (err error) {
	if c.admin != nil {
		c.admin.Close()
	}
	if c.group != nil {
		for _, node := range c.group.GetNodes() {
			err = errors.Join(err, errors.Join(node.GetCrashes()...))
		}
		err = errors.Join(err, c.group.Close())
	}
	for _, directory := range c.directories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}

func (c *cluster) listAddresses() (addresses []string) {
	for _, node := range c.group.GetNodes()[:ring.ReplicaCount] {
		addresses = append(addresses, node.Addresses[0])
	}
	return addresses
}

func (c *cluster) startNode(node *server.Process) error {
	node.Command = []string{
		c.binary, "node", "--data-dir", node.DataDirectory, "--listen", node.Addresses[0], "--http", node.Addresses[1],
		"--join", strings.Join(c.listAddresses(), ","), "--replace-after", "1h",
	}
	return node.Start()
}

func (c *cluster) runCommand(ctx context.Context, arguments ...string) error {
	arguments = append(arguments, "--cluster", strings.Join(c.listAddresses(), ","), "--timeout", "20m")
	if output, err := exec.CommandContext(ctx, c.binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("ringkv %s: %w: %s", arguments[0], err, output)
	}
	return nil
}

// countVotingSlots returns the number of slots in which node votes, in the newest ring.
func (c *cluster) countVotingSlots(ctx context.Context, node *server.Process) (slotCount int, err error) {
	current, err := c.admin.GetRing(ctx)
	if err != nil {
		return 0, err
	}
	if c.ring == nil || current.Version > c.ring.Version {
		c.ring = current
	}
	member := c.ring.FindNodeByAddress(node.Addresses[0])
	for _, placed := range c.ring.Ranges {
		if member != nil && slices.Contains(placed.Voters, member.ID) {
			slotCount += placed.CountSlots()
		}
	}
	return slotCount, nil
}

// waitForSlots returns once node votes in expectedCount slots. It calls onPoll, if set, until then.
func (c *cluster) waitForSlots(ctx context.Context, node *server.Process, expectedCount int, onPoll func()) error {
	for ; ; time.Sleep(pollInterval) {
		if slotCount, err := c.countVotingSlots(ctx, node); err != nil || slotCount == expectedCount {
			return err
		}
		if onPoll != nil {
			onPoll()
		}
	}
}

func (c *cluster) waitForMember(ctx context.Context, node *server.Process) error {
	for ; ; time.Sleep(pollInterval) {
		if current, err := c.admin.GetRing(ctx); err != nil || current.FindNodeByAddress(node.Addresses[0]) != nil {
			return err
		}
	}
}

// fetchPath returns a page of the node's HTTP server, or nil if it does not answer.
func fetchPath(node *server.Process, path string) []byte {
	response, err := http.Get("http://" + node.Addresses[1] + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	return page
}

// getCounter returns the value of a metric without labels, or zero if node does not answer.
func getCounter(node *server.Process, name string) (value float64) {
	_, rest, _ := strings.Cut(string(fetchPath(node, "/metrics")), "\n"+name+" ")
	_, _ = fmt.Sscan(rest, &value)
	return value
}

func getReadBytes(node *server.Process) float64 {
	return getCounter(node, "ringkv_disk_read_bytes_total")
}

// startProfiles does nothing without a profileDirectory.
func (c *cluster) startProfiles() {
	for _, node := range c.group.GetNodes() {
		time.AfterFunc(time.Second/2, func() {
			if c.profileDirectory != "" {
				path := filepath.Join(c.profileDirectory, fmt.Sprintf("node%d.pprof", node.Index))
				if err := os.WriteFile(path, fetchPath(node, "/debug/pprof/profile?seconds=3"), 0o600); err != nil {
					fmt.Fprintln(os.Stderr, err)
				}
			}
		})
	}
}
