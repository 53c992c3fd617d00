package wire

import (
	"cmp"
	"fmt"
)

// CutNumber names one consistent cut of the archive. The zero CutNumber precedes all others.
type CutNumber struct {
	Counter uint64
	// Nonce is random, so that a number is new even if two coordinators choose one Counter.
	Nonce uint64
}

// Compare returns -1, 0 or 1 as n precedes, equals or follows other.
func (n CutNumber) Compare(other CutNumber) int {
	return cmp.Or(cmp.Compare(n.Counter, other.Counter), cmp.Compare(n.Nonce, other.Nonce))
}

// String returns the counter and the nonce.
func (n CutNumber) String() string { return fmt.Sprintf("%d.%016x", n.Counter, n.Nonce) }

func (n *CutNumber) transcode(c *Codec) {
	Integer(c, &n.Counter)
	Integer(c, &n.Nonce)
}

// Marker says that every later message of its connection was sent after the sender learned of Number.
// The transport sends and consumes it, so no handler gets one. It is of format version 5.
type Marker struct {
	ClusterID uint64
	Number    CutNumber
}

// Transcode implements Message.
func (m *Marker) Transcode(c *Codec) {
	Integer(c, &m.ClusterID)
	m.Number.transcode(c)
}
