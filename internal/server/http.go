package server

import (
	"context"
	"errors"

	"github.com/helmsgate/ringkv/internal/admin"
	"github.com/helmsgate/ringkv/internal/monitor"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/statuspage"
)

func (s *Server) startHTTP() (err error) {
	s.adminClient = admin.NewClient([]string{s.config.ListenAddress}, s.config.Credentials)
	s.monitor, err = monitor.Start(monitor.Config{
		Address:     s.config.HTTPAddress,
		Credentials: s.config.Credentials,
		IsInsecure:  s.config.IsInsecure,
		Logger:      s.config.Logger,
		CheckHealth: s.checkHealth,
		CheckReady:  s.checkReady,
		StatusPage:  statuspage.NewHandler(s.config.AdvertiseAddress, s.adminClient.GetStatus),
	})
	if err != nil {
		return err
	}
	return s.monitor.Registry.Register(s.newCollector())
}

// checkHealth succeeds while the event loop responds.
func (s *Server) checkHealth(ctx context.Context) error {
	_, err := readNode(ctx, s, func() bool { return true })
	return err
}

// checkReady succeeds while the node is a member that has caught up and is not draining.
func (s *Server) checkReady(ctx context.Context) error {
	cause, err := readNode(ctx, s, func() error {
		switch {
		case s.handler.isDraining:
			return errors.New("the node is draining")
		case s.node.GetRing() == nil:
			return errors.New("the node has not joined a cluster")
		case s.isInMaintenance():
			return errors.New("the node is in maintenance")
		case !s.node.IsReady():
			return errors.New("the node is catching up or cannot reach its neighbors")
		default:
			return nil
		}
	})
	return errors.Join(cause, err)
}

// isInMaintenance must run on the loop, once the node has a ring.
func (s *Server) isInMaintenance() bool {
	member := s.node.GetRing().FindNodeByAddress(s.config.AdvertiseAddress)
	return member != nil && member.State == ring.NodeMaintenance
}
