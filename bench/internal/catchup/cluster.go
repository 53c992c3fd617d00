package catchup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	store "github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/workload"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	sourceCount  = 2
	pollInterval = 20 * time.Millisecond
	// operationTimeout bounds a start, a leave, and a wait for a healthy cluster.
	operationTimeout = 20 * time.Minute
)

// cluster is three nodes, of which the third catches up, and one more after a handoff.
type cluster struct {
	options
	// expiryTime, unless it is zero, is the deadline of the keys that writeKeys writes.
	expiryTime time.Time

	group *server.Group
	store *store.Cluster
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
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	c.admin = admin.NewClient(c.listAddresses(), nil)
	c.store, err = store.StartCluster(ctx, target.Config{
		Workload: &workload.Workload{StorageNodeCount: ring.ReplicaCount, ReplaceAfterSeconds: time.Hour.Seconds()}, Servers: c.group, Binary: c.binary,
	})
	return err
}

func (c *cluster) close() (err error) {
	if c.admin != nil {
		c.admin.Close()
	}
	if c.group != nil {
		err = errors.Join(err, c.group.JoinCrashes(), c.group.Close())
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

func (c *cluster) waitUntilHealthy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return c.store.WaitUntilHealthy(ctx)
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

// getCounters returns nil if node does not answer.
func (c *cluster) getCounters(ctx context.Context, node *server.Process) map[string]float64 {
	counters, _ := c.store.GetCounters(ctx, node.Index)
	return counters
}

// startProfiles does nothing without a profileDirectory.
func (c *cluster) startProfiles(ctx context.Context) {
	if c.profileDirectory == "" {
		return
	}
	for _, node := range c.group.GetNodes() {
		time.AfterFunc(time.Second/2, func() {
			profile, err := c.store.FetchProfile(ctx, node.Index, 3)
			if err == nil {
				err = os.WriteFile(filepath.Join(c.profileDirectory, fmt.Sprintf("node%d.pprof", node.Index)), profile, 0o600)
			}
			if err != nil {
				fmt.Fprintln(os.Stderr, err)
			}
		})
	}
}
