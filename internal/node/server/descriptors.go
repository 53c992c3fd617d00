package server

const (
	// maxAcceptedConnections is the limit of a process that has descriptors to spare.
	maxAcceptedConnections = 16384
	// maxOtherDescriptors is enough for HTTP, and for a controller's leader that dials each of 1,000 nodes twice.
	maxOtherDescriptors = 2560
	// maxReservedConnections is enough for two connections from each of those nodes.
	maxReservedConnections = 2048
)

// descriptorBudget divides RLIMIT_NOFILE, so that no use of descriptors can starve another.
// What it leaves is for HTTP, and for the connections that the node dials.
type descriptorBudget struct {
	// segmentFileCount limits the idle files of the store.
	segmentFileCount int
	// acceptedCount limits the connections to the cluster port. Clients may have
	// clientCount of them, so that neighbors and operators can still connect.
	acceptedCount, clientCount int
}

func computeDescriptorBudget(total int) descriptorBudget {
	acceptedCount := min(total-total/4-min(total/4, maxOtherDescriptors), maxAcceptedConnections)
	return descriptorBudget{
		segmentFileCount: total / 4, acceptedCount: acceptedCount, clientCount: acceptedCount - min(acceptedCount/4, maxReservedConnections),
	}
}
