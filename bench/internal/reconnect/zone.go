package reconnect

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	// currentLag is the lag below which a view is current.
	currentLag = time.Second
	// retryDelay is the pause of a client after a failed call.
	retryDelay      = 200 * time.Millisecond
	lagPollInterval = 20 * time.Millisecond
)

// runZones checks the values only once all zones have ended their waits, so that the check delays none.
func runZones(ctx context.Context, assigned *assignment, zones []zone) (total outcome) {
	// The context has no deadline, so that each call has the client's default timeout, as an application's would.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(assigned.Timeout, cancel).Stop()
	var group sync.WaitGroup
	outcomes := make([]outcome, len(zones))
	for index := range zones {
		group.Go(func() { outcomes[index] = zones[index].waitUntilCurrent(ctx, assigned, assigned.ClientIndexes[index]) })
	}
	group.Wait()
	for index, partial := range outcomes {
		current := &zones[index]
		if current.client != nil {
			stats := current.client.Stats()
			partial.ConnectionCount, partial.ReceivedBytes = stats.ConnectedNodes, stats.ReceivedBytes-current.lastStats.ReceivedBytes
			partial.SourceChangeCount, current.lastStats = stats.SourceChanges-current.lastStats.SourceChanges, stats
		}
		if current.isLoaded {
			partial.WrongValueCount = assigned.Keys.countWrongValues(current.view, assigned.ClientIndexes[index])
		}
		total.add(partial)
	}
	return total
}

// zone is one client, with a writer and a view.
type zone struct {
	client   *ringkv.Client
	writer   *ringkv.Writer
	view     *ringkv.View
	isLoaded bool
	// lastStats is the client's at the end of the last phase.
	lastStats ringkv.Stats
}

// waitUntilCurrent starts z if necessary, and returns once its view is current and its writer has saved a write, or ctx has ended.
func (z *zone) waitUntilCurrent(ctx context.Context, assigned *assignment, clientIndex int) (result outcome) {
	for ctx.Err() == nil {
		err := z.runCalls(ctx, assigned, clientIndex)
		if err == nil || ctx.Err() != nil {
			break
		}
		result.add(outcome{FailedCallCount: 1, FirstError: err.Error()})
		time.Sleep(retryDelay)
	}
	for ctx.Err() == nil && z.view.Lag() >= currentLag {
		time.Sleep(lagPollInterval)
	}
	if result.EndedAt = time.Now(); ctx.Err() == nil {
		result.CurrentClientCount = 1
	}
	return result
}

// runCalls makes the calls that have not succeeded yet, and then saves a write.
func (z *zone) runCalls(ctx context.Context, assigned *assignment, clientIndex int) (err error) {
	name := fmt.Sprint("zone-", clientIndex)
	if z.client == nil {
		if z.client, err = ringkv.Connect(ctx, ringkv.Config{Addresses: assigned.Addresses, CredentialsFile: assigned.CredentialsFile}); err != nil {
			return err
		}
	}
	if z.view == nil {
		if z.view, err = z.client.NewView(ringkv.ViewConfig{}); err != nil {
			return err
		}
	}
	if z.writer == nil {
		if z.writer, err = z.client.OpenWriter(ctx, name); err != nil {
			return err
		}
	}
	if !z.isLoaded {
		if err := assigned.Keys.watchKeys(ctx, z.view, clientIndex); err != nil {
			return err
		}
		z.isLoaded = true
	}
	_, err = z.writer.Put(ctx, "presence/"+name, nil)
	return err
}
