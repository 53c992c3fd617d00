package server

import (
	"math"
	"syscall"
)

// The limits of a process that has descriptors to spare.
const (
	maxAcceptedConnections = 16384
	maxHTTPConnections     = 256
)

// descriptorBudget divides RLIMIT_NOFILE, so that no use of descriptors can starve another.
// What it leaves is for the connections that the node dials.
type descriptorBudget struct {
	// segmentFileCount limits the idle files of the store.
	segmentFileCount int
	// acceptedCount limits the connections to the cluster port. Clients may have
	// clientCount of them, so that neighbors and operators can still connect.
	acceptedCount, clientCount int
	httpCount                  int
}

func getDescriptorBudget() descriptorBudget {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an invalid argument
	total := int(min(limit.Cur, math.MaxInt32))
	acceptedCount := min(total/2, maxAcceptedConnections)
	return descriptorBudget{
		segmentFileCount: total / 4, acceptedCount: acceptedCount, clientCount: acceptedCount * 3 / 4,
		httpCount: min(total/16, maxHTTPConnections),
	}
}
