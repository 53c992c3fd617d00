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

func (s *Server) checkReady(ctx context.Context) error {
	cause, err := readNode(ctx, s, s.findReadinessProblem)
	return errors.Join(cause, err)
}

// findReadinessProblem returns nil while the node is a member that has caught up, and is
// neither draining nor in maintenance. It runs on the loop.
func (s *Server) findReadinessProblem() error {
	current := s.node.GetRing()
	if s.handler.isDraining {
		return errors.New("the node is draining")
	}
	if current == nil {
		return errors.New("the node has not joined a cluster")
	}
	if member := current.FindNode(s.node.GetID()); member != nil && member.State == ring.NodeMaintenance {
		return errors.New("the node is in maintenance")
	}
	if !s.node.IsReady() {
		return errors.New("the node is catching up or cannot reach its neighbors")
	}
	return nil
}
