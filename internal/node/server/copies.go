package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/monitor"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A data directory that has moved cannot be told from a snapshot whose original starts later. Only one process can listen
// at an address, so a node that runs where the ring records it is unique. A node at any other address starts only
// beside a majority of such nodes, which then admit either it or its original. journal/bugs/operations/snapshots-form-second-cluster.md has the reasons.

// AnyFormerAddress is the Config.FormerAddress that confirms every move.
const AnyFormerAddress = "any"

const (
	// originalStartTimeout is how much later than its copy an original may start to listen, and still take precedence.
	originalStartTimeout  = 2 * time.Second
	originalProbeInterval = 100 * time.Millisecond
)

// checkMove returns once the node may state its ID at its advertised address: without a leader, nodes follow any process that does.
// storedRing is nil if the node has not joined a cluster.
func (s *Server) checkMove(ctx context.Context, storedRing *ring.Ring, diskID uint64) error {
	if storedRing == nil {
		return nil
	}
	self := storedRing.FindNodeByDisk(diskID)
	if self == nil || ring.IsSameAddress(self.Address, s.config.AdvertiseAddress) {
		return nil
	}
	client := admin.NewClient([]string{self.Address}, s.config.Credentials)
	defer client.Close()
	if !ring.IsSameAddress(s.config.FormerAddress, self.Address) && s.config.FormerAddress != AnyFormerAddress {
		newest, err := s.waitForUnmovedMajority(ctx, client, storedRing, self)
		if err != nil {
			return err
		}
		if recorded := newest.FindNodeByDisk(diskID); recorded != nil {
			self = recorded
		}
	}
	return checkFormerAddress(ctx, client, self)
}

// waitForUnmovedMajority returns the newest ring that it has seen, once listAwaitedAddresses is empty for that. self is in storedRing.
func (s *Server) waitForUnmovedMajority(ctx context.Context, client *admin.Client, storedRing *ring.Ring, self *ring.Node) (*ring.Ring, error) {
	newest := storedRing
	handler := &waitHandler{purpose: admin.MoveWaitPurpose}
	if s.config.HTTPAddress != "" {
		probeServer, err := s.startProbeServer(handler)
		if err != nil {
			return nil, err
		}
		defer func() { _ = probeServer.Close() }() // If the port stays open, startHTTP fails.
	}
	err := s.waitBeforeStart(ctx, handler, "waiting to start on a new address", func() error {
		var replies map[string]*wire.InspectReply
		for surveyed := (*ring.Ring)(nil); surveyed != newest; newest = findNewestRing(surveyed, replies) {
			surveyed = newest
			addresses := slices.Clone(s.config.JoinAddresses)
			for _, id := range slices.Concat(listQuorumGroups(surveyed, self.ID)...) {
				addresses = append(addresses, surveyed.FindNode(id).Address)
			}
			replies = client.InspectNodes(ctx, addresses, surveyed.Version)
		}
		awaited := listAwaitedAddresses(newest, self.ID, s.config.AdvertiseAddress, replies)
		if len(awaited) == 0 {
			return nil
		}
		return fmt.Errorf("its data directory belongs to %[1]s, and too few nodes answer at their recorded addresses (missing: %[2]s). Start them. "+
			"If they have moved too or are lost, and no other copy of this directory will ever start, restart this node with --moved-from %[1]s",
			self.Address, strings.Join(awaited, ", "))
	})
	return newest, err
}

// startProbeServer serves the HTTP port during the wait of handler: /health succeeds, and /ready and /metrics fail with its refusal.
func (s *Server) startProbeServer(handler *waitHandler) (*monitor.Server, error) {
	handler.setCause(errAskingNodes)
	server, err := monitor.Start(monitor.Config{
		Address: s.config.HTTPAddress, Credentials: s.config.Credentials, IsInsecure: s.config.IsInsecure,
		Logger:      s.config.Logger,
		CheckHealth: func(context.Context) error { return nil },
		CheckReady:  func(context.Context) error { return handler.refusal.Load().ToError() },
	})
	if err != nil {
		return nil, err
	}
	// A scrape that succeeded without the node's metrics would fire no alert.
	description := prometheus.NewDesc("ringkv_ready", "Whether /ready succeeds.", nil, nil)
	server.Registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		metrics <- prometheus.NewInvalidMetric(description, handler.refusal.Load().ToError())
	}))
	return server, nil
}

// findNewestRing returns the ring with the highest version among current and the rings of the same cluster in replies.
func findNewestRing(current *ring.Ring, replies map[string]*wire.InspectReply) *ring.Ring {
	for _, reply := range replies {
		if next := reply.Ring; next != nil && next.ClusterID == current.ClusterID && next.Version > current.Version && next.Validate() == nil {
			current = next
		}
	}
	return current
}

// listQuorumGroups returns the controller replicas, and the voters of each range in which self votes with another node.
func listQuorumGroups(current *ring.Ring, self ring.NodeID) [][]ring.NodeID {
	groups := [][]ring.NodeID{current.Controllers}
	for _, descriptor := range current.Ranges {
		if descriptor.HasVoter(self) && len(descriptor.Voters) >= ring.QuorumSize {
			groups = append(groups, descriptor.Voters)
		}
	}
	return groups
}

// listAwaitedAddresses returns, for node self at address, the absent members of each quorum group in which no majority answers
// at the addresses and with the disks that current records. In a group of two with self, the other member suffices. replies is keyed by address.
func listAwaitedAddresses(current *ring.Ring, self ring.NodeID, address string, replies map[string]*wire.InspectReply) (awaited []string) {
	if recorded := current.FindNode(self); recorded != nil && recorded.Address == address {
		return nil
	}
	for _, group := range listQuorumGroups(current, self) {
		var absent []string
		unmovedCount := 0
		for _, id := range group {
			member := current.FindNode(id)
			if reply := replies[member.Address]; reply != nil && reply.Address == member.Address && reply.DiskID == member.DiskID {
				unmovedCount++
			} else if id != self || len(group) == 1 {
				absent = append(absent, member.Address)
			}
		}
		if 2*unmovedCount <= len(group) {
			awaited = append(awaited, absent...)
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// checkFormerAddress returns an error if a process answers at the address of stored with its disk ID. It must follow the wait for a majority:
// of the copies and originals that start together, only the copies of the last originals then pass both checks.
func checkFormerAddress(ctx context.Context, client *admin.Client, stored *ring.Node) error {
	probeContext, cancel := context.WithTimeout(ctx, originalStartTimeout)
	defer cancel()
	for probeContext.Err() == nil {
		// A node reports disk ID zero until its ID is durable.
		switch diskID, err := client.GetDiskID(probeContext, stored.Address); {
		case err != nil || diskID == 0:
			time.Sleep(originalProbeInterval)
		case diskID == stored.DiskID:
			return fmt.Errorf("it is a copy of the data directory of node %d, which is running at %s; stop that node to move it, or use an empty directory to add one",
				stored.ID, stored.Address)
		default:
			return nil
		}
	}
	return ctx.Err()
}
