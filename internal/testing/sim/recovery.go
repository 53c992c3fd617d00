package sim

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// observeRecovery notes the ranges that a reply reports as recovered with data loss.
func (c *cluster) observeRecovery(message wire.Message) {
	reply, isReply := message.(*wire.CommandReply)
	if forwarded, isForwarded := message.(*wire.ForwardedReply); isForwarded {
		reply, isReply = &forwarded.Reply, true
	}
	if !isReply || !reply.IsApplied || len(reply.Recovered) == 0 && reply.RestartAddress == "" {
		return
	}
	c.hasAcceptedLoss = true
	if c.hasRecoveredExclusion && c.counts[AcceptedLosses] == 0 {
		return
	}
	for _, recovered := range reply.Recovered {
		c.recoveredSpans = append(c.recoveredSpans, ring.Span{First: recovered.FirstSlot, Last: recovered.LastSlot})
	}
}

// isRecovered reports whether a recovery has voided the promises for key.
func (c *cluster) isRecovered(key string) bool {
	return slices.ContainsFunc(c.recoveredSpans, func(span ring.Span) bool { return span.Contains(ring.HashKey(key)) })
}

// checkHistory checks the history so far of every key outside the recovered ranges.
func (c *cluster) checkHistory() error {
	if err := c.history.CheckKeys(func(key string) bool { return !c.isRecovered(key) }); err != nil {
		return err
	}
	return c.checkExpiries()
}

// replaceSeparatedDisk does what the error of a node that a recovery has stopped asks of the operator.
func (c *cluster) replaceSeparatedDisk(m *machine) {
	c.After(c.settings.faultDuration/2, func() {
		if !m.isRunning() {
			c.replaceDisk(m, vfs.NewMemory())
			c.startNode(m)
		}
	})
}
