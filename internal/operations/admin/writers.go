package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const maxConcurrentCloses = 64

// WriterState is one row of the list of writers.
type WriterState struct {
	wire.WriterStatus
	// IsConnected means that a process uses the name on an open connection, or has a live lease of it. It is advisory.
	IsConnected bool `json:"connected"`
}

// ListWriterNames returns the controller's writer table, by name.
func (c *Client) ListWriterNames(ctx context.Context) (map[string]wire.WriterStatus, error) {
	names := map[string]wire.WriterStatus{}
	for command := (wire.Command{Action: wire.ActionListWriters, IsPaged: true}); ; {
		reply, err := c.RunCommand(ctx, command, nil)
		if err != nil {
			return nil, err
		}
		for _, status := range reply.Writers {
			names[status.Name] = status
		}
		if command.Cursor = reply.Cursor; reply.Cursor == (wire.WriterCursor{}) {
			return names, nil
		}
	}
}

// ListWriters returns the writer names that the controller holds and, with an epoch of zero, the other connected ones.
func (c *Client) ListWriters(ctx context.Context) ([]WriterState, error) {
	names, err := c.ListWriterNames(ctx)
	if err != nil {
		return nil, err
	}
	check := newTableCheck(names)
	if err := c.findConnectedWriters(ctx, check); err != nil {
		return nil, err
	}
	ctx, cancel := ExtendDeadline(ctx, check.waitDuration)
	defer cancel()
	connected := check.connected
	states := []WriterState{}
	for _, status := range names {
		states = append(states, WriterState{WriterStatus: status, IsConnected: connected[status.Name] && !status.IsRetired})
		delete(connected, status.Name)
	}
	// Only connected names take their row from the second read: CloseWriters needs an epoch from before the check.
	if len(connected) > 0 {
		if names, err = c.ListWriterNames(ctx); err != nil {
			return nil, err
		}
		for _, status := range names {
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

// minToolLease and maxToolLease bound the timeout of WithToolLease.
const minToolLease, maxToolLease = 10 * time.Second, 10 * time.Minute

// WithToolLease is an option beside MarkAsTool that ends the epoch of a tool that has died, so that its name returns to its earlier state.
// The lease is 4/3 of the tool's timeout, of which zero is none: a pause can start a quarter of the lease after the last renewal.
// Unless takesEphemeralKeys, the writer refuses those keys as one without a lease does.
func WithToolLease(timeout time.Duration, takesEphemeralKeys bool) WriterOption {
	return func(options *client.WriterOptions) {
		options.Lease, options.RefusesEphemeralKeys = min(max(cmp.Or(timeout, maxToolLease), minToolLease), maxToolLease)*4/3, !takesEphemeralKeys
	}
}

// ForceOnlyFrom is ringkv.Force for a record whose owner and version canDisplace accepts. Otherwise the owner keeps its key, and the result is ringkv.ErrNotOwner.
func ForceOnlyFrom(canDisplace func(owner record.Writer, version record.Version) bool) func(*client.AcquireOptions) {
	return func(options *client.AcquireOptions) {
		options.Mode, options.CanDisplace = record.AcquireForce, canDisplace
	}
}

// MarkAsTool is a ringkv.WriterOption for a tool that opens an application's name. Its epoch is no successor, so the
// name's stopped owner can still open it with IfEpoch, and a name whose lease had lapsed is reported so again afterwards.
func MarkAsTool(options *client.WriterOptions) { options.IsTool = true }
