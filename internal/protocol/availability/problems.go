package availability

// DescribeLostReplica returns the line of a status for the running node at address, which the ring lists as a controller replica.
func DescribeLostReplica(address string) string {
	return "node " + address + " runs without a voting controller replica, and only a leader can give it one"
}

// RecoveryAdvice ends the description of a wait that only an absent disk, or the operator, can end.
const RecoveryAdvice = "if that is impossible, see ringkv recover"
