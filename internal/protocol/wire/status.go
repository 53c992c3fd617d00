package wire

// Status is the result of one request to one node. For a Write, every status
// except StatusOK and StatusUnknown means that this attempt was not appended.
type Status uint8

const (
	// StatusOK means success.
	StatusOK Status = iota
	// StatusUnknown means that the write was appended and is not known to be saved.
	StatusUnknown
	// StatusWrongNode means that the node does not serve the slot now.
	StatusWrongNode
	// StatusUnavailable means that the node reaches no second voter.
	StatusUnavailable
	// StatusOverloaded means that the node has too many open requests.
	StatusOverloaded
	// StatusPreempted means that a later generation was promised.
	StatusPreempted
	// StatusNotOwner means that the writer may not acquire the key.
	StatusNotOwner
	// StatusFenced means that a later process opened the writer name.
	StatusFenced
	// StatusInvalid means a request that no retry can fix, such as a wrong checksum.
	StatusInvalid
	// StatusDenied means that the credential does not allow the request.
	StatusDenied
	// StatusNoSpace means that the node's disk or index is full. It may still take other changes.
	StatusNoSpace
	// StatusAnchorMissing means that the node lacks the anchor that a Write omits. It needs format version 5.
	StatusAnchorMissing
	// StatusStandby refuses an OpenWriter in a standby. It needs format version 5.
	StatusStandby
	// StatusNoGeneration refuses a Prepare or a Write with a ring.IsReservedGeneration. A client of release 0.5 repeats the request until its timeout.
	StatusNoGeneration
)
