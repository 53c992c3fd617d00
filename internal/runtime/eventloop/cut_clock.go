package eventloop

import (
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// sharedMarkers maps a cluster ID to the *atomic.Pointer[wire.Marker] of the shared clocks of this process.
var sharedMarkers sync.Map

// CutClock holds the highest cut number that a [Network] has seen. The network sends it before the next message
// of each connection, and raises it before it delivers the next one. So if a client reads a value from a node that has
// number 7, the node that gets the client's next write has 7 before it handles that write. Its methods run on the loop.
type CutClock struct {
	// clusterID is zero until SetCluster.
	clusterID uint64
	marker    *atomic.Pointer[wire.Marker]
	isShared  bool
	onRaise   func(*wire.Marker)
}

// NewCutClock returns a clock with no number. All clocks of a process and a cluster for which isShared have
// one number, so an application may read through one client and write through another.
func NewCutClock(isShared bool) *CutClock {
	return &CutClock{marker: new(atomic.Pointer[wire.Marker]), isShared: isShared}
}

// SetOnRaise makes the clock call onRaise after each increase, and share no number. It must precede SetCluster.
func (c *CutClock) SetOnRaise(onRaise func(*wire.Marker)) { c.onRaise, c.isShared = onRaise, false }

// SetCluster makes the clock ignore the markers of other clusters than clusterID. Until then it follows the last marker's.
func (c *CutClock) SetCluster(clusterID uint64) {
	if c.clusterID == clusterID {
		return
	}
	earlier := c.GetMarker()
	c.clusterID, c.marker = clusterID, new(atomic.Pointer[wire.Marker])
	if c.isShared {
		shared, _ := sharedMarkers.LoadOrStore(clusterID, c.marker)
		c.marker = shared.(*atomic.Pointer[wire.Marker])
	}
	if earlier != nil {
		c.storeMarker(earlier)
	}
}

// GetMarker returns the immutable marker of the highest number, or nil. The pointer changes only with the number.
func (c *CutClock) GetMarker() *wire.Marker { return c.marker.Load() }

// GetNumber returns the highest number, or zero.
func (c *CutClock) GetNumber() wire.CutNumber {
	if current := c.GetMarker(); current != nil {
		return current.Number
	}
	return wire.CutNumber{}
}

// Raise adopts marker, which must stay unchanged, if its number is higher.
func (c *CutClock) Raise(marker *wire.Marker) {
	if c.storeMarker(marker) && c.onRaise != nil {
		c.onRaise(marker)
	}
}

func (c *CutClock) storeMarker(marker *wire.Marker) (isStored bool) {
	for c.clusterID == 0 || c.clusterID == marker.ClusterID {
		current := c.marker.Load()
		if current != nil && current.ClusterID == marker.ClusterID && current.Number.Compare(marker.Number) >= 0 {
			break
		}
		if c.marker.CompareAndSwap(current, marker) {
			return true
		}
	}
	return false
}

// MarkerCursor is what one connection has sent of a [CutClock].
type MarkerCursor struct{ sent *wire.Marker }

// TakeMarker returns the marker that must precede the next message of a connection with formatVersion, or nil.
func (m *MarkerCursor) TakeMarker(clock *CutClock, formatVersion uint8) *wire.Marker {
	current := clock.GetMarker()
	if current == m.sent || formatVersion < wire.FormatVersion5 {
		return nil
	}
	m.sent = current
	return current
}
