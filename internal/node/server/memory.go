package server

import (
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/replica/admission"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// MinMemoryBytes is the least memory in which a node can take a burst of the largest values.
	MinMemoryBytes = 256 << 20
	// fixedBytes covers the program, stacks, pooled buffers and the neighbors' credit.
	fixedBytes = 64 << 20
	// historyDivisor gives the keys of the feed's recent changes a part of fixedBytes in the smallest node.
	historyDivisor = 32
	// openCostFactor is the ratio of the highest limit of open requests to admission.Limits.MinOpenCost.
	openCostFactor = 128
)

// memoryBudget divides Config.MemoryBytes. It leaves a fifth to the garbage collector and to
// the kernel's socket buffers. journal/decisions/memory-limit.md has the measurements.
type memoryBudget struct {
	storageBytes int64
	// connectionBytes limits the send queues and partly received messages of all connections.
	connectionBytes int
	admission       admission.Limits
	feed            feed.Limits
}

// getMemoryBudget returns the defaults of every part if totalBytes is zero.
func getMemoryBudget(totalBytes int64) memoryBudget {
	if totalBytes == 0 {
		return memoryBudget{}
	}
	// Traffic takes a quarter of a small node. A large one needs little more, so its share falls.
	trafficBytes, subscriptionBytes := min(totalBytes/4, 192<<20+totalBytes/16), totalBytes/16
	eighth := int(min(trafficBytes/8, 256<<20))
	return memoryBudget{
		storageBytes:    totalBytes/5*4 - trafficBytes - subscriptionBytes - fixedBytes,
		connectionBytes: 3 * eighth,
		// Small and large requests each have a limit of open ones.
		admission: admission.Limits{MinOpenCost: min(eighth/openCostFactor, 256<<10), MaxQueuedCost: min(eighth, 64<<20)},
		feed: feed.Limits{
			MaxOpenReadBytes: eighth, MaxPinnedBytes: eighth / 2, MaxUnsentChanges: eighth / wire.WatchBytes,
			MaxSubscriptions: int(min(subscriptionBytes/wire.WatchBytes, 1<<24)), MaxHistoryKeyBytes: int(totalBytes / historyDivisor),
		},
	}
}
