package server

import "github.com/helmsgate/ringkv/internal/runtime/connlimit"

// maxAcceptedConnections is the limit of a process that has descriptors to spare.
const maxAcceptedConnections = 16384

// descriptorBudget divides RLIMIT_NOFILE, so that no use of descriptors can starve another.
// What it leaves is for HTTP, and for the connections that the node dials.
type descriptorBudget struct {
	// segmentFileCount limits the idle files of the store.
	segmentFileCount int
	// acceptedCount limits the connections to the cluster port. Clients may have
	// clientCount of them, so that neighbors and operators can still connect.
	acceptedCount, clientCount int
}

func getDescriptorBudget() descriptorBudget {
	total := connlimit.GetDescriptorLimit()
	acceptedCount := min(total/2, maxAcceptedConnections)
	return descriptorBudget{
		segmentFileCount: total / 4, acceptedCount: acceptedCount, clientCount: acceptedCount * 3 / 4,
	}
}
