package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

var (
	errLateOpen   = errors.New("an open that had failed fenced a later one")
	errEarlyDeath = errors.New("a writer is reported dead, and a range can save its writes")
)

// writerOpen is one call of OpenWriter.
type writerOpen struct {
	client *client
	name   string
	// end is history.Never until the call has returned or its process has stopped.
	start, end time.Duration
	// epoch is zero unless the call succeeded.
	epoch  uint64
	isTool bool
}

func closeWriter(cl *client, _ string) {
	if closed := cl.writer; closed != nil {
		cl.cluster.logf("%s closes %v", cl.address, closed.GetIdentity())
		cl.writer = nil
		closed.Close()
	}
}

// watchWriters checks every event that cl receives, until its process stops.
func (cl *client) watchWriters() {
	if cl.session.GetRing() == nil {
		cl.process.After(cl.cluster.settings.faultDuration/4, cl.watchWriters)
		return
	}
	watch := cl.control.NewWriterWatch("")
	var handleEvents func([]wire.WriterEvent, error)
	handleEvents = func(events []wire.WriterEvent, _ error) {
		for _, event := range events {
			if err := cl.cluster.checkWriterEvent(event); err != nil {
				cl.cluster.fail(err)
			}
		}
		watch.Poll(handleEvents)
	}
	watch.Poll(handleEvents)
}

func (c *cluster) checkWriterEvent(event wire.WriterEvent) error {
	identity := record.Writer{Name: event.Name, Epoch: event.Epoch}
	if accepting := c.findAcceptingRange(identity); accepting != nil && !event.IsAlive {
		return fmt.Errorf("%w: %v in slots %d-%d", errEarlyDeath, identity, accepting.First, accepting.Last)
	}
	var predecessor *writerOpen
	for _, call := range c.opens {
		if call.name == event.Name && call.epoch != 0 && call.epoch < event.Epoch && (predecessor == nil || call.epoch > predecessor.epoch) {
			predecessor = call
		}
	}
	if predecessor == nil {
		return nil
	}
	for _, call := range c.opens {
		if call.name == event.Name && (call.epoch == 0 || call.epoch >= event.Epoch) && call.end >= predecessor.start {
			return nil
		}
	}
	return fmt.Errorf("%w: %v follows epoch %d, and no other call was open after %v", errLateOpen, identity, predecessor.epoch, predecessor.start)
}

// findAcceptingRange returns a range with a quorum of serving voters that have not fenced identity, or nil.
func (c *cluster) findAcceptingRange(identity record.Writer) *ring.Range {
	for index := range c.ring.Ranges {
		current, acceptingCount := &c.ring.Ranges[index], 0
		for _, id := range current.Voters {
			m := c.findMachineByID(id)
			if m == nil || !m.isRunning() || m.node.GetID() != id {
				continue
			}
			fence, _ := m.node.GetReplica().GetWriterFence(identity.Name)
			fence = max(fence, m.node.GetRing().Recovery.FirstWriterEpoch)
			if _, isServing := m.node.GetReplica().GetBarrierStart(current.First); isServing && fence <= identity.Epoch {
				acceptingCount++
			}
		}
		if acceptingCount >= ring.QuorumSize && !slices.ContainsFunc(c.recoveredSpans, current.Overlaps) {
			return current
		}
	}
	return nil
}
