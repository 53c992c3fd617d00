package feedtest

import "github.com/helmsgate/ringkv/internal/ring"

// IsSlotConsistent implements feed.Replica. The cluster has no commits.
func (*Node) IsSlotConsistent(ring.Slot) bool { return true }
