package node

import (
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxConnectedWriters limits the entries of all connections. It is several times the names that the controller can hold open.
	maxConnectedWriters = 1 << 19
	maxRememberedNames  = 1 << 16
)

// connectedWriters tracks the writers that use each open connection, so that the
// command line can avoid fencing a live process.
type connectedWriters struct {
	epochs map[eventloop.Connection]map[string]uint64
	// entryCount is the sum of the lengths in epochs.
	entryCount int
	// highestEpochs tells which connected writers are fenced.
	highestEpochs map[string]uint64
	// lastConnection and lastWriter spare a run of writes the map lookups.
	lastConnection eventloop.Connection
	lastWriter     record.Writer
}

func newConnectedWriters() connectedWriters {
	return connectedWriters{epochs: map[eventloop.Connection]map[string]uint64{}, highestEpochs: map[string]uint64{}}
}

// addWriterRoutes routes the requests of writers. A draining node starts no proposal.
func (n *Node) addWriterRoutes() {
	eventloop.AddRoute(&n.router, func(connection eventloop.Connection, request *wire.Write) {
		if n.isDraining {
			connection.Send(&wire.WriteReply{RequestID: request.RequestID, Status: wire.StatusUnavailable})
			return
		}
		n.writers.add(connection, request.Writer)
		if n.config.OnWrite != nil {
			for written := range request.ListRecords {
				n.config.OnWrite(connection, written.Key, len(written.Key)+len(written.Value))
			}
		}
		n.replica.HandleWrite(connection, request)
	})
	eventloop.AddRoute(&n.router, func(connection eventloop.Connection, request *wire.Prepare) {
		if n.isDraining {
			connection.Send(&wire.PrepareReply{RequestID: request.RequestID, Status: wire.StatusUnavailable})
			return
		}
		n.writers.add(connection, request.Writer)
		n.replica.HandlePrepare(connection, request)
	})
	eventloop.AddRoute(&n.router, func(connection eventloop.Connection, request *wire.ForceAcquire) {
		if n.isDraining {
			connection.Send(&wire.ForceAcquireReply{RequestID: request.RequestID, Status: wire.StatusUnavailable})
			return
		}
		n.replica.HandleForceAcquire(connection, request)
	})
	eventloop.AddRoute(&n.router, func(connection eventloop.Connection, request *wire.Fence) {
		n.writers.add(connection, request.Writer)
		for _, next := range request.Following {
			n.writers.add(connection, next)
		}
		n.replica.HandleFence(connection, request)
	})
	eventloop.AddRoute(&n.router, func(connection eventloop.Connection, request *wire.WindowRequest) {
		n.replica.HandleWindowRequest(connection, request)
	})
	eventloop.AddRoute(&n.router, n.writers.handleCloseWriter)
	eventloop.AddRoute(&n.router, func(connection eventloop.Connection, request *wire.InspectWriters) {
		connection.Send(&wire.InspectWritersReply{Names: n.writers.listNames(request.Name)})
	})
}

func (w *connectedWriters) handleCloseWriter(connection eventloop.Connection, request *wire.CloseWriter) {
	if epoch, isListed := w.epochs[connection][request.Writer.Name]; isListed && epoch == request.Writer.Epoch {
		w.entryCount--
		delete(w.epochs[connection], request.Writer.Name)
	}
	w.lastConnection = nil
}

func (w *connectedWriters) add(connection eventloop.Connection, writer record.Writer) {
	if connection == w.lastConnection && writer == w.lastWriter || writer == record.NamelessWriter {
		return
	}
	w.lastConnection, w.lastWriter = connection, writer
	w.recordEpoch(writer)
	epochs := w.epochs[connection]
	if epochs == nil {
		epochs = map[string]uint64{}
		w.epochs[connection] = epochs
	}
	if epoch, isListed := epochs[writer.Name]; epoch < writer.Epoch && (isListed || w.entryCount < maxConnectedWriters) {
		if epochs[writer.Name] = writer.Epoch; !isListed {
			w.entryCount++
		}
	}
}

// recordEpoch makes the lower epochs of the name of writer count as fenced.
func (w *connectedWriters) recordEpoch(writer record.Writer) {
	if writer.Epoch > w.highestEpochs[writer.Name] {
		if len(w.highestEpochs) >= maxRememberedNames {
			clear(w.highestEpochs)
		}
		w.highestEpochs[writer.Name] = writer.Epoch
	}
}

func (w *connectedWriters) removeConnection(connection eventloop.Connection) {
	w.entryCount -= len(w.epochs[connection])
	delete(w.epochs, connection)
	w.lastConnection = nil
}

// listNames returns the sorted names of the connected writers that are not fenced: all of them if onlyName is empty.
func (w *connectedWriters) listNames(onlyName string) []string {
	names := map[string]bool{}
	for _, epochs := range w.epochs {
		for name, epoch := range epochs {
			if (onlyName == "" || name == onlyName) && epoch >= w.highestEpochs[name] && len(names) < wire.MaxListLength {
				names[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// ListWriterNames returns up to maxCount of the names that connection uses, except fenced ones.
func (n *Node) ListWriterNames(connection eventloop.Connection, maxCount int) (names []string) {
	w := &n.writers
	for name, epoch := range w.epochs[connection] {
		if epoch >= w.highestEpochs[name] && len(names) < maxCount {
			names = append(names, name)
		}
	}
	return names
}
