package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// inspectWritersTimeout is short because the answer is advisory, and a writer uses many nodes.
	inspectWritersTimeout    = time.Second
	reconnectionPollInterval = 250 * time.Millisecond
	maxConcurrentCloses      = 64
	// reconnectionTimeout counts from the start of each check. At a common deadline, concurrent checks would all find a name free.
	reconnectionTimeout = 3 * time.Second
)

// WriterState is one row of the list of writers.
type WriterState struct {
	wire.WriterStatus
	// IsConnected means that a process uses the name on an open connection. It is advisory.
	IsConnected bool `json:"connected"`
}

// ListWriters returns the writer names that the controller holds and, with an epoch of zero, the other connected ones.
func (c *Client) ListWriters(ctx context.Context) ([]WriterState, error) {
	reply, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionListWriters}, nil)
	if err != nil {
		return nil, err
	}
	connected, err := c.findConnectedWriters(ctx, "")
	if err != nil {
		return nil, err
	}
	states := []WriterState{}
	for _, status := range reply.Writers {
		states = append(states, WriterState{WriterStatus: status, IsConnected: connected[status.Name] && !status.IsRetired})
		delete(connected, status.Name)
	}
	// Only connected names take their row from the second read: CloseWriters needs an epoch from before the check.
	if len(connected) > 0 {
		if reply, err = c.RunCommand(ctx, wire.Command{Action: wire.ActionListWriters}, nil); err != nil {
			return nil, err
		}
		for _, status := range reply.Writers {
			if connected[status.Name] {
				states = append(states, WriterState{WriterStatus: status, IsConnected: !status.IsRetired})
				delete(connected, status.Name)
			}
		}
	}
	// A recovery may have lost the entry of a running writer.
	for name := range connected {
		states = append(states, WriterState{WriterStatus: wire.WriterStatus{Name: name}, IsConnected: true})
	}
	slices.SortFunc(states, func(a, b WriterState) int { return strings.Compare(a.Name, b.Name) })
	return states, nil
}

// CloseWriters ends the epochs of writers, as their own processes would have. It skips a name that was opened since.
func (c *Client) CloseWriters(ctx context.Context, writers []WriterState) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCloses)
	for _, listed := range writers {
		group.Go(func() error {
			_, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: listed.Name, Epoch: listed.Epoch}}, nil)
			if err != nil {
				return fmt.Errorf("close writer %q: %w", listed.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// FilterConnectedWriters returns those of names that a process uses on an open connection, sorted.
func (c *Client) FilterConnectedWriters(ctx context.Context, names map[string]bool) ([]string, error) {
	sorted := slices.Sorted(maps.Keys(names))
	// A writer credential may ask only about a single name.
	onlyName := ""
	if len(sorted) == 1 {
		onlyName = sorted[0]
	}
	connected, err := c.findConnectedWriters(ctx, onlyName)
	return slices.DeleteFunc(sorted, func(name string) bool { return !connected[name] }), err
}

// IsWriterConnected is FilterConnectedWriters for one name.
func (c *Client) IsWriterConnected(ctx context.Context, name string) (bool, error) {
	connected, err := c.findConnectedWriters(ctx, name)
	return connected[name], err
}

// findConnectedWriters asks every node that is not known to be down, and again after the time that running writers need to reconnect.
func (c *Client) findConnectedWriters(ctx context.Context, onlyName string) (map[string]bool, error) {
	currentRing, err := c.GetRing(ctx)
	if err != nil {
		return nil, err
	}
	addresses, connected := listRunningAddresses(currentRing), map[string]bool{}
	wait, err := c.collectConnectedWriters(ctx, addresses, onlyName, connected)
	for deadline := time.Now().Add(wait); err == nil && wait > 0 && !connected[onlyName]; {
		if err = sleep(ctx, min(wait, reconnectionPollInterval)); err != nil {
			return connected, fmt.Errorf("wait for running writers to reconnect: %w", err)
		}
		wait = time.Until(deadline)
		_, err = c.collectConnectedWriters(ctx, addresses, onlyName, connected)
	}
	return connected, err
}

// collectConnectedWriters adds the names that the nodes at addresses list to connected. It fails only if none answers.
// An open announces a writer to a quorum of every range, so wait is zero unless most answers have a wire.CommandReply.ReconnectionWait.
func (c *Client) collectConnectedWriters(ctx context.Context, addresses []string, onlyName string, connected map[string]bool) (wait time.Duration, err error) {
	type answer struct {
		names []string
		wait  time.Duration
	}
	ctx, cancel := context.WithTimeout(ctx, inspectWritersTimeout)
	defer cancel()
	replies, err := callEach(ctx, addresses, func(ctx context.Context, address string) (*answer, error) {
		listed, err := callNode[*wire.InspectWritersReply](ctx, c, address, &wire.InspectWriters{Name: onlyName})
		if err != nil {
			return nil, err
		}
		result := &answer{names: listed.Names}
		if version, _ := c.formatVersions.Load(address); version.(uint8) >= wire.FormatVersion4 {
			// The names count even if this call fails.
			if reply, err := callNode[*wire.CommandReply](ctx, c, address, &wire.Command{Action: wire.ActionDescribeDiskWait}); err == nil {
				result.wait = reply.ReconnectionWait
			}
		}
		return result, nil
	})
	answerCount, waitingCount := 0, 0
	for _, reply := range replies {
		if reply != nil {
			err = nil
			if answerCount++; reply.wait > 0 {
				waitingCount++
			}
			for _, name := range reply.names {
				connected[name] = true
			}
		}
	}
	if 2*waitingCount > answerCount {
		wait = reconnectionTimeout
	}
	return wait, err
}

// ToolLease lets a tool take an ephemeral key, which only a writer with a lease may. It is long because
// a controller of format version 2 reports its lapse, on which takeover loops adopt the keys of the name.
const ToolLease = 24 * time.Hour

// MarkAsTool is a ringkv.WriterOption for a tool that opens an application's name. Its epoch is no successor, so the
// name's stopped owner can still open it with IfEpoch, and a name whose lease had lapsed is reported so again afterwards.
func MarkAsTool(options *client.WriterOptions) { options.IsTool = true }
