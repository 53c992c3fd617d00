package connlimit

// GetDescriptorLimit returns the limit on the handles of a process, which sockets and files share.
func GetDescriptorLimit() int { return 1 << 24 }
