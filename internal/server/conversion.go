package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/transport"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	conversionProbeInterval = 250 * time.Millisecond
	conversionLogInterval   = 10 * time.Second
)

// waitForUpgradedCluster returns once the data directory of store may be converted, which the release that wrote it
// cannot undo: most members of its cluster run a compatible release, and none runs an incompatible one. The
// members wait for each other, so it answers their probes meanwhile. journal/format-conversion.md has the reasons.
func (s *Server) waitForUpgradedCluster(ctx context.Context, store *storage.Store) error {
	storedRing, err := node.ReadStoredRing(store)
	if storedRing == nil {
		return err
	}
	// The server's own loop is inside storage.Open.
	loop := transport.NewLoop()
	defer loop.Close()
	handler := &conversionHandler{health: wire.InspectHealthReply{ClusterID: storedRing.ClusterID}}
	if self := storedRing.FindNodeByAddress(s.config.AdvertiseAddress); self != nil {
		handler.health.Node = self.ID
	}
	handler.setCause(errors.New("it is asking the other nodes for their release"))
	network := transport.NewNetwork(loop, transport.Config{ServerTLS: s.config.Credentials.GetServerTLS(), MaxConnections: s.descriptors.acceptedCount})
	if _, err := network.Listen(s.config.ListenAddress, s.config.Credentials.Authorize(handler, s.config.Logger)); err != nil {
		return err
	}
	client := admin.NewClient([]string{s.config.AdvertiseAddress}, s.config.Credentials)
	defer client.Close()
	for logTime := (time.Time{}); ; {
		cause := client.CheckUpgrade(ctx, storedRing, s.config.JoinAddresses, s.config.IsDiskTrusted)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if cause == nil {
			s.config.Logger.Info("converting the data directory to the format of this release", "data_dir", s.config.DataDirectory)
			return nil
		}
		if handler.setCause(cause); time.Since(logTime) >= conversionLogInterval {
			logTime = time.Now()
			s.config.Logger.Warn("waiting to convert the data directory, which the previous release can still open", "cause", cause)
		}
		time.Sleep(conversionProbeInterval)
	}
}

// conversionHandler answers for a node that waits in waitForUpgradedCluster.
type conversionHandler struct {
	health  wire.InspectHealthReply
	refusal atomic.Pointer[wire.Refusal]
}

func (h *conversionHandler) setCause(cause error) {
	// With RefusalWrongNode the receiver tries other nodes, and this one again later.
	h.refusal.Store(&wire.Refusal{Cause: wire.RefusalWrongNode, Reason: fmt.Sprintf("the node waits to convert its data directory: %v", cause)})
}

// HandleMessage implements eventloop.Handler.
func (h *conversionHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if _, isProbe := message.(*wire.InspectHealth); isProbe {
		connection.Send(&h.health)
	} else if hello, isHello := message.(*wire.Hello); !isHello || !hello.IsCheckOnly {
		connection.Send(h.refusal.Load())
		connection.Close()
	}
}

// HandleClose implements eventloop.Handler.
func (*conversionHandler) HandleClose(eventloop.Connection, error) {}
