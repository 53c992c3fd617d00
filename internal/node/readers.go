package node

import (
	"errors"
	"iter"
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// unresponsiveReaderRetention is how long a reader stays listed after its connection has timed out.
// Its process may be paused, or its machine gone.
const unresponsiveReaderRetention = 5 * time.Minute

// Reader is the last lag report of one client.
type Reader struct {
	wire.LagReport
	// ReportTime is the loop time of its arrival.
	ReportTime time.Duration
	// Connection may have been closed since.
	Connection eventloop.Connection
}

// Readers yields each client that reports its lag to this node, by ID.
func (n *Node) Readers() iter.Seq2[uint64, Reader] { return maps.All(n.readers) }

func (n *Node) handleLagReport(connection eventloop.Connection, report *wire.LagReport) {
	if id := n.GetClientID(connection); id == 0 || len(report.Receivers) == 0 {
		delete(n.readers, id)
	} else {
		n.readers[id] = Reader{*report, n.config.Loop.Now(), connection}
	}
}

// removeReader forgets the report that came on connection: at once if the client ended it, and later if it timed out.
func (n *Node) removeReader(connection eventloop.Connection, cause error) {
	id := n.GetClientID(connection)
	remove := func() {
		if n.readers[id].Connection == connection {
			delete(n.readers, id)
		}
	}
	var timeout interface{ Timeout() bool }
	if n.readers[id].Connection == connection && errors.As(cause, &timeout) && timeout.Timeout() {
		n.config.Loop.After(unresponsiveReaderRetention, remove)
	} else {
		remove()
	}
}
