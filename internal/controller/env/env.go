// Package env holds what a node gives to every module of its controller: the loop, the network, the store, the host and the settings.
package env

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// The causes that [Host.Fail] receives, wrapped.
var (
	// ErrRemoved means that the node has left the cluster.
	ErrRemoved = errors.New("node was removed from the cluster")
	// ErrRefused means that the cluster does not accept the node, for example
	// because its data directory belongs to another cluster.
	ErrRefused = errors.New("cluster refused the node")
)

// Store is the part of the node's storage that the controller uses. Its metadata
// names start with "controller/". A crash keeps a prefix of the mutations.
type Store interface {
	PutMetadata(name string, value []byte)
	DeleteMetadata(name string)
	GetMetadata(name string) []byte
	ScanMetadata(prefix string, visit func(name string, value []byte) bool)
	Sync(done func())
	CheckPosition(position record.Position) error
}

// Host is the node that a Controller runs in. New calls none of its methods.
type Host interface {
	writers.Host
	// GetRing returns the newest adopted ring, or nil before the node has joined.
	GetRing() *ring.Ring
	// AdoptRing persists a ring and passes it on. It ignores old versions, and what Controller.CheckRing refuses.
	AdoptRing(next *ring.Ring)
	// GetReport returns the current report.
	GetReport() wire.NodeReport
	// GetDiskStallTime returns for how long the oldest unfinished sync has waited.
	GetDiskStallTime() time.Duration
	// ListNeighbors returns the neighbors that were heard within maxSilence, and the others that the node depends on.
	ListNeighbors(maxSilence time.Duration) (answering, silent []ring.NodeID)
	// FindAdoptedRecords fences adoptions, and calls done with those that cover a record of this node. A later call ends an earlier one.
	FindAdoptedRecords(adoptions record.Adoptions, done func(held record.Adoptions))
	// HandleOpenFences answers request on connection.
	HandleOpenFences(connection eventloop.Connection, request *wire.OpenFences)
	// ConfirmDisk says that the leader's ring has the current disk ID, and that
	// the leader knows no position that the disk lacks. It follows AdoptRing of
	// that ring, once for each process and disk ID.
	ConfirmDisk()
	// InvalidateDisk reports evidence of a rollback. The node durably takes a new
	// disk ID, and then calls Controller.ReportNow.
	InvalidateDisk(cause error)
	// TrustDisk ends the waits of this process for absent holders of its writes, and for space to fetch them.
	TrustDisk()
	// HandleStop follows the start of a stop, which Controller.DescribeStop reports until the adoption of a later incarnation's ring.
	HandleStop()
	// Fail stops the process. The controller has closed itself.
	Fail(cause error)
}

// Config holds the dependencies and settings of a Controller.
type Config struct {
	Loop    eventloop.Loop
	Network eventloop.Network
	Store   Store
	Host    Host
	Logger  *slog.Logger
	// Address is the advertised address. It may differ from the address of the last start.
	Address string
	// Rack is the failure domain. A node without one is a domain of its own.
	Rack          string
	JoinAddresses []string
	// ClusterID, unless zero, is the existing cluster that the node must be in. It then takes part in no init.
	ClusterID uint64

	// DemoteAfter is how long a voter may be silent. The heartbeat interval and
	// the election timeout are a third of it. The default is 3 s.
	DemoteAfter time.Duration
	// ReplaceAfter is how long a silent node keeps its arc. The leader's value
	// applies. The default is 5 min.
	ReplaceAfter time.Duration
	// MaxCopiesPerNode limits the ranges that a node starts to receive at once.
	// The default is 3.
	MaxCopiesPerNode int
	// SnapshotEntryCount is the number of Raft entries between compactions. The
	// default is 256.
	SnapshotEntryCount int
}

// SetDefaults replaces the zero settings.
func (c *Config) SetDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.DemoteAfter = cmp.Or(c.DemoteAfter, 3*time.Second)
	c.ReplaceAfter = cmp.Or(c.ReplaceAfter, 5*time.Minute)
	c.MaxCopiesPerNode = cmp.Or(c.MaxCopiesPerNode, 3)
	c.SnapshotEntryCount = cmp.Or(c.SnapshotEntryCount, 256)
}

// GetHeartbeatInterval returns the time between two heartbeats of a node, which is also the election timeout.
func (c *Config) GetHeartbeatInterval() time.Duration { return c.DemoteAfter / 3 }

// GetRingVersion returns the version of the host's ring, or zero before the node has joined.
func (c *Config) GetRingVersion() uint64 {
	if current := c.Host.GetRing(); current != nil {
		return current.Version
	}
	return 0
}

// ListOtherJoinAddresses returns JoinAddresses without Address.
func (c *Config) ListOtherJoinAddresses() []string {
	return slices.DeleteFunc(slices.Clone(c.JoinAddresses), func(address string) bool { return address == c.Address })
}
