package sim

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// observeForceAcquire marks the open forced acquisitions that message, if it is a wire.ForceAcquire, may stand for.
func (c *cluster) observeForceAcquire(message wire.Message) {
	if reply, isReply := message.(*wire.ForceAcquireReply); isReply && reply.Status == wire.StatusOK {
		c.counts[AcquisitionsAtOrigin]++
	}
	request, isRequest := message.(*wire.ForceAcquire)
	if !isRequest {
		return
	}
	for _, write := range c.history.Writes {
		if write.Kind == history.Force && write.Writer == request.Writer && write.End == history.Never &&
			slices.ContainsFunc(request.Members, func(member wire.KeyGeneration) bool { return member.Key == write.Key }) {
			write.MayApplyLate = true
		}
	}
}
