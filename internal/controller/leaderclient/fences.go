package leaderclient

import (
	"cmp"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxQueriedWriters keeps a wire.ActionCheckFences far under the size of a message.
const maxQueriedWriters = 1 << 14

// maxFencedNames limits FenceQueries.fencedEpochs.
const maxFencedNames = 16 * maxQueriedWriters

// FenceQueries asks the leader about the owners of this node's ephemeral keys.
type FenceQueries struct {
	config *Config
	client *Client
	// fencedEpochs has the highest epoch of each name that is known to be fully fenced. It is a cache.
	fencedEpochs map[string]uint64
	queued       map[record.Writer]struct{}
	// isRunning is set from the scheduling of a query until the next may start.
	isRunning bool
}

// NewFenceQueries returns FenceQueries that ask the leader of client.
func NewFenceQueries(client *Client) *FenceQueries {
	return &FenceQueries{config: client.config, client: client, fencedEpochs: map[string]uint64{}, queued: map[record.Writer]struct{}{}}
}

// IsFullyFenced reports whether the node has learned that no range can save a write of owner. If it has not, and
// owner isFenced at this node, it asks the leader for a later call.
func (q *FenceQueries) IsFullyFenced(owner record.Writer, isFenced bool) bool {
	if current := q.config.Host.GetRing(); current != nil && owner.Epoch < current.Recovery.FirstWriterEpoch {
		return true
	}
	if !isFenced {
		return false
	}
	if owner.Epoch <= q.fencedEpochs[owner.Name] {
		return true
	}
	if len(q.queued) < maxQueriedWriters {
		q.queued[owner] = struct{}{}
	}
	if !q.isRunning {
		q.isRunning = true
		q.config.Loop.Defer(q.queryFences)
	}
	return false
}

func (q *FenceQueries) queryFences() {
	maps.DeleteFunc(q.queued, func(owner record.Writer, _ struct{}) bool { return owner.Epoch <= q.fencedEpochs[owner.Name] })
	if q.isRunning = len(q.queued) > 0 && !q.config.Caller.IsClosed(); !q.isRunning {
		return
	}
	owners := slices.SortedFunc(maps.Keys(q.queued), func(a, b record.Writer) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Name, b.Name))
	})
	clear(q.queued)
	q.client.ForwardCommand(wire.Command{Action: wire.ActionCheckFences, Writers: owners}, func(reply wire.CommandReply) {
		if len(q.fencedEpochs) >= maxFencedNames {
			clear(q.fencedEpochs)
		}
		for _, owner := range reply.FencedWriters {
			q.fencedEpochs[owner.Name] = max(q.fencedEpochs[owner.Name], owner.Epoch)
		}
		if len(reply.FencedWriters) == len(owners) {
			q.config.Loop.Defer(q.queryFences)
		} else {
			q.config.Loop.After(q.config.GetHeartbeatInterval()/4, q.queryFences)
		}
	})
}
