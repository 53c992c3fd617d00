package node

import (
	"errors"
	"iter"
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// unresponsiveReaderRetention is how long a reader stays listed after its connection has timed out, or its relay has failed.
// Its process may be paused or cut off, or its machine gone.
const unresponsiveReaderRetention = 5 * time.Minute

// Reader is the last lag report of one client.
type Reader struct {
	wire.LagReport
	// ReportTime is the loop time of its arrival.
	ReportTime time.Duration
	// Connection may have been closed since. Address is its Node.DescribeClientAddress.
	Connection eventloop.Connection
	Address    string
}

// Readers yields each client that reports its lag to this node, by ID.
func (n *Node) Readers() iter.Seq2[uint64, Reader] { return maps.All(n.readers) }

func (n *Node) handleLagReport(connection eventloop.Connection, report *wire.LagReport) {
	if id := n.GetClientID(connection); id == 0 || len(report.Receivers) == 0 {
		delete(n.readers, id)
	} else {
		address, _ := n.DescribeClientAddress(connection)
		n.readers[id] = Reader{*report, n.config.Loop.Now(), connection, address}
	}
}

// removeReader forgets the report that came on connection: at once if the client ended it, and otherwise later.
func (n *Node) removeReader(connection eventloop.Connection, cause error) {
	id := n.GetClientID(connection)
	remove := func() {
		if n.readers[id].Connection == connection {
			delete(n.readers, id)
		}
	}
	isRelayFailure := channel.IsChannel(connection) && !errors.Is(cause, channel.ErrClosed)
	if n.readers[id].Connection == connection && (isRelayFailure || eventloop.IsTimeout(cause)) {
		n.config.Loop.After(unresponsiveReaderRetention, remove)
	} else {
		remove()
	}
}
