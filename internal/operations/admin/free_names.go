package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// inspectWritersTimeout is short because the answer is advisory, and a writer uses many nodes.
	inspectWritersTimeout    = time.Second
	reconnectionPollInterval = 250 * time.Millisecond
	// reconnectionTimeout bounds the wait for a running writer that no node lists yet. It counts from the start of each check.
	reconnectionTimeout = 3 * time.Second
	// MaxConcurrentNameChecks bounds the checks of single writer names, each of which connects to every node.
	MaxConcurrentNameChecks = 16
)

// ErrNameHeld is the failure of OpenFreeName for a name whose writer runs, as writerCheck defines that.
var ErrNameHeld = errors.New("a live process holds the writer name")

// WriterOption is assignable to ringkv.WriterOption.
type WriterOption = func(*client.WriterOptions)

// IfCheckedEpoch makes an open fail, with an error for which IsPreempted holds, unless the name is at epoch.
func IfCheckedEpoch(epoch uint64) WriterOption {
	return func(options *client.WriterOptions) { options.CheckedEpoch = &epoch }
}

// IsPreempted reports whether an open has failed because of IfCheckedEpoch.
func IsPreempted(err error) bool { return errors.As(err, &writer.PreemptedError{}) }

// OpenFreeName calls open unless a live process holds name, and starts again if the name was opened during that check.
// open must pass guard to OpenWriter. deadline, unless zero, applies to both, and is extended by each wait for a running writer.
func (c *Client) OpenFreeName(ctx context.Context, name string, deadline time.Time, open func(ctx context.Context, guard WriterOption) error) error {
	var waitDuration time.Duration
	runWithDeadline := func(run func(context.Context) error) error {
		if deadline.IsZero() {
			return run(ctx)
		}
		ctx, cancel := context.WithDeadline(ctx, deadline.Add(waitDuration))
		defer cancel()
		return run(ctx)
	}
	for preemption, isPreempted := (writer.PreemptedError{}), false; ; {
		var epoch uint64
		check := &writerCheck{onlyName: name}
		if err := runWithDeadline(func(ctx context.Context) (err error) { epoch, err = c.checkName(ctx, check); return err }); err != nil {
			return fmt.Errorf("check whether a process holds the writer name %q: %w", name, err)
		}
		if check.leasedNames[name] {
			return fmt.Errorf("%w %q, or its lease has yet to lapse", ErrNameHeld, name)
		} else if check.connected[name] {
			return fmt.Errorf("%w %q", ErrNameHeld, name)
		}
		// Both epochs precede the check. After a preemption, the controller compares preemption.Epoch.
		if isPreempted {
			epoch = preemption.Epoch
		}
		waitDuration += check.waitDuration
		err := runWithDeadline(func(ctx context.Context) error { return open(ctx, IfCheckedEpoch(epoch)) })
		if preemption, isPreempted = errors.AsType[writer.PreemptedError](err); !isPreempted {
			return err
		}
	}
}

// FilterConnectedWriters returns the subset of names whose writers run, sorted.
func (c *Client) FilterConnectedWriters(ctx context.Context, names map[string]bool) ([]string, error) {
	currentRing, err := c.GetRing(ctx)
	if err != nil {
		return nil, err
	}
	// A list of names shows leases only from format version 6 on.
	if len(names) == 1 || currentRing.FormatVersion < wire.FormatVersion6 {
		return c.FilterConnectedWritersByName(ctx, names, 0)
	}
	statuses, err := c.ListWriterNames(ctx)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(statuses, func(name string, _ wire.WriterStatus) bool { return !names[name] })
	check := newTableCheck(statuses)
	err = c.findConnectedWriters(ctx, check)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(name string) bool { return !check.connected[name] }), err
}

// FilterConnectedWritersByName is FilterConnectedWriters for a credential that may not list names: it gets each epoch from the controller.
// The names' waits overlap. timeout, unless zero, applies to each name. The connected names are sorted, and valid beside an error.
func (c *Client) FilterConnectedWritersByName(ctx context.Context, names map[string]bool, timeout time.Duration) (connectedNames []string, err error) {
	var checks []*writerCheck
	for _, name := range slices.Sorted(maps.Keys(names)) {
		checks = append(checks, &writerCheck{onlyName: name})
	}
	err = visitChecks(ctx, checks, timeout, func(ctx context.Context, check *writerCheck) error {
		if _, err := c.readEpoch(ctx, check); err != nil {
			return err
		}
		return c.startCheck(ctx, check)
	})
	if err == nil {
		err = visitChecks(ctx, checks, timeout, c.finishCheck)
	}
	for _, check := range checks {
		if check.connected[check.onlyName] {
			connectedNames = append(connectedNames, check.onlyName)
		}
	}
	return connectedNames, err
}

// visitChecks calls visit, concurrently, with each of checks, until one fails. timeout, unless zero, applies to each call.
func visitChecks(ctx context.Context, checks []*writerCheck, timeout time.Duration, visit func(context.Context, *writerCheck) error) error {
	var (
		group     errgroup.Group
		hasFailed atomic.Bool
	)
	group.SetLimit(MaxConcurrentNameChecks)
	for _, check := range checks {
		if hasFailed.Load() {
			break
		}
		group.Go(func() error {
			ctx := ctx
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			err := visit(ctx, check)
			if err != nil {
				hasFailed.Store(true)
			}
			return err
		})
	}
	return group.Wait()
}

// writerCheck is the state of one search for running writers. A writer runs if it has a live lease, or if a node lists it.
// An open epoch without a lease also runs until no node has listed it for reconnectionTimeout, since all of
// its connections can end together, for example with its relay. A tool's lease does not count: an interrupted command may be repeated at once.
type writerCheck struct {
	// onlyName, unless empty, is the one name that the nodes are asked about.
	onlyName string
	// openEpochs has the checked names that were open before the first request to a node. It may be nil.
	openEpochs map[string]uint64
	// leasedNames has those of openEpochs with an application's lease. It may be nil.
	leasedNames map[string]bool
	// connected has the names whose writers are known to run.
	connected map[string]bool
	// addresses, startTime and needsReconnectionWait are set by the first poll.
	addresses             []string
	startTime             time.Time
	needsReconnectionWait bool
	// waitDuration is the time from the start of the first poll to the start of the last.
	waitDuration time.Duration
	// timeoutCount counts the polls that no node has answered in time.
	timeoutCount int
}

// newTableCheck returns a check of all names, which waits for the open ones of statuses.
func newTableCheck(statuses map[string]wire.WriterStatus) *writerCheck {
	check := &writerCheck{openEpochs: map[string]uint64{}, leasedNames: map[string]bool{}}
	for name, status := range statuses {
		if !status.IsClosed && !status.IsRetired {
			check.openEpochs[name] = status.Epoch
		}
		if status.IsLeased {
			check.leasedNames[name] = true
		}
	}
	return check
}

// listUnannouncedWriters returns the open epochs of check that are known neither to run nor to have stopped.
func (c *Client) listUnannouncedWriters(check *writerCheck) (unannounced []record.Writer) {
	for name, epoch := range check.openEpochs {
		open := record.Writer{Name: name, Epoch: epoch}
		if check.connected[name] {
			c.stoppedWriters.Delete(open)
		} else if _, hasStopped := c.stoppedWriters.Load(open); !hasStopped {
			unannounced = append(unannounced, open)
		}
	}
	return unannounced
}

// checkName returns the controller's epoch of check.onlyName, or zero, from before it runs findConnectedWriters.
func (c *Client) checkName(ctx context.Context, check *writerCheck) (epoch uint64, err error) {
	if epoch, err = c.readEpoch(ctx, check); err != nil {
		return 0, err
	}
	return epoch, c.findConnectedWriters(ctx, check)
}

// readEpoch returns the controller's epoch of check.onlyName, or zero, and sets check.openEpochs and check.leasedNames.
func (c *Client) readEpoch(ctx context.Context, check *writerCheck) (epoch uint64, err error) {
	reply, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionWatchWriters, Name: check.onlyName, NeedsAdoptions: true}, nil)
	if err != nil {
		return 0, fmt.Errorf("get its epoch from the controller: %w", err)
	}
	for _, event := range reply.Events {
		if event.Name != check.onlyName {
			continue
		}
		if epoch = event.Epoch; event.IsAlive && event.State == wire.WriterAlive {
			check.openEpochs, check.leasedNames = map[string]uint64{event.Name: epoch}, map[string]bool{event.Name: reply.IsLeased}
		}
	}
	return epoch, nil
}

// findConnectedWriters asks every node that is not known to be down. While a running writer may be missing from
// their lists, it asks again for up to reconnectionTimeout, which does not count against the deadline of ctx.
func (c *Client) findConnectedWriters(ctx context.Context, check *writerCheck) error {
	if err := c.startCheck(ctx, check); err != nil {
		return err
	}
	return c.finishCheck(ctx, check)
}

// startCheck makes the first poll of check.
func (c *Client) startCheck(ctx context.Context, check *writerCheck) error {
	currentRing, err := c.GetRing(ctx)
	if err != nil {
		return err
	}
	if currentRing.FormatVersion < wire.FormatVersion6 && check.openEpochs[check.onlyName] != 0 {
		// A node of release 0.5 neither sets nor forwards IsLeased. An open epoch then counts as leased, also a tool's,
		// unless NeedsClose proves the opposite. Only an operator may read that, and through no relay.
		var status wire.WriterStatus
		if (c.credentials == nil || c.credentials.GetIdentity().CanOperate()) && c.relays == nil {
			if status, err = c.getWriterStatus(ctx, check.onlyName); err != nil {
				return err
			}
		}
		check.leasedNames[check.onlyName] = !status.NeedsClose
	}
	check.addresses, check.connected, check.startTime = listRunningAddresses(currentRing), map[string]bool{}, time.Now()
	maps.Copy(check.connected, check.leasedNames)
	check.needsReconnectionWait, err = c.pollNodes(ctx, check)
	return err
}

// finishCheck repeats the poll while a running writer may be missing, until one has started reconnectionTimeout after the first.
func (c *Client) finishCheck(ctx context.Context, check *writerCheck) error {
	ctx, cancel := ExtendDeadline(ctx, reconnectionTimeout+inspectWritersTimeout)
	defer cancel()
	for (len(c.listUnannouncedWriters(check)) > 0 || check.needsReconnectionWait) && check.waitDuration < reconnectionTimeout && !check.connected[check.onlyName] {
		if err := clock.Sleep(ctx, getPollDelay(time.Since(check.startTime))); err != nil {
			return fmt.Errorf("wait for running writers to reconnect: %w", err)
		}
		check.waitDuration = time.Since(check.startTime)
		if _, err := c.pollNodes(ctx, check); err != nil {
			return err
		}
	}
	for _, stopped := range c.listUnannouncedWriters(check) {
		c.stoppedWriters.Store(stopped, true)
	}
	return nil
}

// getPollDelay returns the delay before the next poll of a check that started elapsed ago.
// It skips the polls that a silent node would make overlap the last one, which starts at reconnectionTimeout.
func getPollDelay(elapsed time.Duration) time.Duration {
	if remaining := reconnectionTimeout - elapsed; remaining < reconnectionPollInterval+inspectWritersTimeout {
		return max(remaining, 0)
	}
	return reconnectionPollInterval
}

// ExtendDeadline returns a context whose deadline is extension after the deadline of ctx. It follows a cancellation of ctx only before the earlier deadline.
func ExtendDeadline(ctx context.Context, extension time.Duration) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return context.WithCancel(ctx)
	}
	extended, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(extension))
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.Canceled) {
			cancel()
		}
	})
	return extended, func() { stop(); cancel() }
}

// writerList is one node's answer to a writerCheck.
type writerList struct {
	names            []string
	reconnectionWait time.Duration
}

// pollNodes repeats collectConnectedWriters while no node answers in time, until ctx ends.
// The timeout doubles, since a slow link may need longer for a list of thousands of names.
// The cause may be an outage, in which no writer can reconnect, so the wait of check starts again at the first answer.
func (c *Client) pollNodes(ctx context.Context, check *writerCheck) (needsReconnectionWait bool, err error) {
	for isRepeated := false; ; isRepeated = true {
		needsReconnectionWait, err = c.collectConnectedWriters(ctx, check.addresses, check, inspectWritersTimeout<<check.timeoutCount)
		if isRepeated {
			check.startTime, check.waitDuration = time.Now(), 0
		}
		if !errors.Is(err, context.DeadlineExceeded) || isPermanent(err) || ctx.Err() != nil {
			return needsReconnectionWait, err
		}
		check.timeoutCount++
	}
}

// collectConnectedWriters adds the answers of the nodes at addresses to check. It fails only if none answers.
// needsReconnectionWait means that most nodes have just started or lost a member, so that the wait also covers a name that the controller lacks.
func (c *Client) collectConnectedWriters(ctx context.Context, addresses []string, check *writerCheck, timeout time.Duration) (needsReconnectionWait bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lists, err := callEach(ctx, addresses, func(ctx context.Context, address string) (*writerList, error) {
		return c.listNodeWriters(ctx, address, check.onlyName)
	})
	answerCount, waitingCount := 0, 0
	for _, list := range lists {
		if list != nil {
			err = nil
			if answerCount++; list.reconnectionWait > 0 {
				waitingCount++
			}
			for _, name := range list.names {
				check.connected[name] = true
			}
		}
	}
	return 2*waitingCount > answerCount, err
}

// listNodeWriters asks the node at address.
func (c *Client) listNodeWriters(ctx context.Context, address, onlyName string) (*writerList, error) {
	listed, err := callNode[*wire.InspectWritersReply](ctx, c, address, &wire.InspectWriters{Name: onlyName})
	if err != nil {
		return nil, err
	}
	// The names count even if the second call fails.
	list := &writerList{names: listed.Names}
	if reply, err := callNode[*wire.CommandReply](ctx, c, address, &wire.Command{Action: wire.ActionDescribeDiskWait}); err == nil {
		list.reconnectionWait = reply.ReconnectionWait
	}
	return list, nil
}
