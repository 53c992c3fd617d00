package server

import (
	"math"
	"syscall"
)

// storageDescriptorDivisor is the inverse of the share of RLIMIT_NOFILE that idle segment files may hold.
const storageDescriptorDivisor = 4

// getMaxOpenFiles returns the store's share of the process's descriptors.
func getMaxOpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an invalid argument
	return int(min(limit.Cur, math.MaxInt32) / storageDescriptorDivisor)
}
