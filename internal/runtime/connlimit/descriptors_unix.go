//go:build unix

package connlimit

import (
	"math"
	"syscall"
)

// GetDescriptorLimit returns RLIMIT_NOFILE, which sockets and files share.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an invalid argument
	return int(min(limit.Cur, math.MaxInt32))
}
