package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// commandHedgeDelay is the wait for a node before a command goes to the next one too.
	commandHedgeDelay      = 700 * time.Millisecond
	maxDiscoveredAddresses = 8
)

// ProgressFunc receives what an unfinished command waits for. remainingSlots is zero if unknown.
type ProgressFunc func(remainingSlots int, message string)

// RunCommand repeats command until the controller reports that it is done, and
// returns the last reply. onProgress may be nil. A recovery needs [Client.Recover] instead.
func (c *Client) RunCommand(ctx context.Context, command wire.Command, onProgress ProgressFunc) (*wire.CommandReply, error) {
	var reply *wire.CommandReply
	err := retryUntilDone(ctx, func() (err error) {
		remainingSlots := 0
		reply, err = c.sendCommand(ctx, command)
		for err == nil && reply.Token != (wire.CommandToken{}) {
			command.Token = reply.Token
			reply, err = c.sendCommand(ctx, command)
		}
		if err == nil && !reply.IsDone {
			remainingSlots, err = reply.RemainingSlots, errors.New(reply.Message)
		}
		if err != nil && onProgress != nil && !isPermanent(err) {
			onProgress(remainingSlots, err.Error())
		}
		return err
	})
	return reply, err
}

// sendCommand returns the first successful or final reply. It starts at the node
// that answered last, and tries each other node once if that one fails or is slow.
func (c *Client) sendCommand(ctx context.Context, command wire.Command) (*wire.CommandReply, error) {
	if command.Action == wire.ActionInit {
		// The receiver dials every node and needs them all, so another could do no better. The first address forms the cluster.
		return c.sendCommandTo(ctx, slices.Min(c.addresses), command)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		index int
		reply *wire.CommandReply
		err   error
	}
	attempts := make(chan attempt, len(c.addresses))
	firstIndex := int(c.preferredIndex.Load())
	var errs []error
	for startedCount := 0; len(errs) < len(c.addresses); {
		var hedge <-chan time.Time
		if startedCount < len(c.addresses) {
			index := (firstIndex + startedCount) % len(c.addresses)
			go func() {
				reply, err := c.sendCommandTo(ctx, c.addresses[index], command)
				attempts <- attempt{index, reply, err}
			}()
			startedCount++
			hedge = time.After(commandHedgeDelay)
		}
		select {
		case <-hedge:
		case finished := <-attempts:
			if finished.err == nil || errors.Is(finished.err, ErrRefused) {
				c.preferredIndex.Store(int64(finished.index))
				return finished.reply, finished.err
			}
			errs = append(errs, finished.err)
		}
	}
	return nil, errors.Join(errs...)
}

func (c *Client) sendCommandTo(ctx context.Context, address string, command wire.Command) (*wire.CommandReply, error) {
	reply, err := callWithTimeout[*wire.CommandReply](ctx, c, address, &command)
	if err == nil {
		err = checkCommandReply(address, string(command.Action), reply)
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// checkCommandReply returns the failure in the reply of the node at address to commandName, or nil.
func checkCommandReply(address, commandName string, reply *wire.CommandReply) error {
	switch {
	case reply.Status == wire.StatusOK:
		return nil
	case reply.Status == wire.StatusInvalid:
		return fmt.Errorf("%s %w: %s", commandName, ErrRefused, reply.Message)
	case reply.Message != "":
		return fmt.Errorf("node %s: %s", address, reply.Message)
	default:
		return checkStatus(address, reply.Status)
	}
}

// InitCluster forms a cluster from the client's addresses, and waits for them to
// listen. It fails with ErrRefused after PinCluster, if one of them is in a cluster already, or if a cluster looks for
// one during the first minUptime of its process. onProgress may be nil.
func (c *Client) InitCluster(ctx context.Context, minUptime time.Duration, onProgress ProgressFunc) error {
	return c.initCluster(ctx, wire.Command{MinUptime: minUptime}, onProgress)
}

// InitStandby is InitCluster for a standby.
func (c *Client) InitStandby(ctx context.Context, minUptime time.Duration, onProgress ProgressFunc) error {
	return c.initCluster(ctx, wire.Command{MinUptime: minUptime, IsStandby: true}, onProgress)
}

func (c *Client) initCluster(ctx context.Context, command wire.Command, onProgress ProgressFunc) error {
	if c.pinnedClusterID != 0 {
		return c.waitForPinnedCluster(ctx, onProgress)
	}
	command.Action, command.Addresses, command.ClusterID = wire.ActionInit, c.addresses, rand.Uint64()|1
	_, err := c.RunCommand(ctx, command, onProgress)
	return err
}

// waitForPinnedCluster returns ErrRefused once IsFormed holds. A new cluster would have another ID, and one with this ID would lack its data.
func (c *Client) waitForPinnedCluster(ctx context.Context, onProgress ProgressFunc) error {
	return retryUntilDone(ctx, func() error {
		if c.IsFormed(ctx) {
			return fmt.Errorf("init %w: cluster %d is already formed", ErrRefused, c.pinnedClusterID)
		}
		err := fmt.Errorf("not every node runs as a member of cluster %d, and init forms no cluster with --cluster-id: check that their volumes are mounted", c.pinnedClusterID)
		if onProgress != nil {
			onProgress(0, err.Error())
		}
		return err
	})
}

// IsFormed reports whether all of the client's addresses belong to members of one cluster.
func (c *Client) IsFormed(ctx context.Context) bool {
	_, status, _ := c.findNewestStatus(ctx, c.addresses)
	return status != nil && !slices.ContainsFunc(c.addresses, func(address string) bool {
		return !slices.ContainsFunc(status.Nodes, func(member wire.NodeStatus) bool { return ring.IsSameAddress(member.Address, address) })
	})
}

// GetStatus returns the state of the cluster. It works without a controller leader.
func (c *Client) GetStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	reply, err := c.sendCommand(ctx, wire.Command{Action: wire.ActionStatus})
	if err != nil {
		return nil, err
	}
	if reply.Cluster == nil {
		return nil, fmt.Errorf("the reply has no status: %s", reply.Message)
	}
	c.completeStatus(ctx, reply.Cluster)
	reply.Cluster.Warnings = c.listWarnings(reply.Cluster)
	return reply.Cluster, nil
}

// GetHealthyStatus waits for a healthy status. When ctx ends, its error lists the problems and warnings.
func (c *Client) GetHealthyStatus(ctx context.Context) (status *wire.ClusterStatus, err error) {
	err = retryUntilDone(ctx, func() (err error) {
		if status, err = c.GetStatus(ctx); err == nil && !status.IsHealthy {
			return fmt.Errorf("the cluster is not healthy: %s", strings.Join(slices.Concat(status.Problems, status.Warnings), "; "))
		}
		return err
	})
	return status, err
}

// DiscoverNodes adds the nodes that are up to the client's addresses. No other
// call may be under way.
func (c *Client) DiscoverNodes(ctx context.Context) error {
	currentRing, err := c.GetRing(ctx)
	if err != nil {
		return err
	}
	for _, member := range currentRing.Nodes {
		if member.State == ring.NodeUp && len(c.addresses) < maxDiscoveredAddresses && !slices.Contains(c.addresses, member.Address) {
			c.addresses = append(slices.Clip(c.addresses), member.Address)
		}
	}
	return nil
}
