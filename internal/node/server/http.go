package server

import (
	"context"
	"errors"
	"net"
	"net/url"

	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/monitor"
	"github.com/helmsgate/ringkv/internal/operations/statuspage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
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
		StatusPage:  statuspage.NewHandler(statuspage.Config{Address: s.config.AdvertiseAddress, GetStatus: s.adminClient.GetStatus, GetActivity: s.getActivity}),
	})
	if err != nil {
		return err
	}
	return s.monitor.Registry.Register(s.newCollector())
}

// getPageURL returns the address at which others reach the status page, or "" if there is none.
func (s *Server) getPageURL() string {
	host, port, err := net.SplitHostPort(s.config.HTTPAddress)
	if err != nil {
		return ""
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(s.config.AdvertiseAddress)
	}
	page := url.URL{Scheme: "http", Host: net.JoinHostPort(host, port), Path: "/"}
	if s.config.Credentials != nil {
		page.Scheme = "https"
	}
	return page.String()
}

func (s *Server) getActivity(ctx context.Context, maxClientCount int) (activity.Summary, error) {
	current, err := transport.ReadOnLoop(ctx, s.loop, s.node.GetRing)
	if current == nil {
		return activity.Summary{}, err
	}
	return s.adminClient.GetActivity(ctx, current, maxClientCount)
}

// checkHealth succeeds while the event loop responds.
func (s *Server) checkHealth(ctx context.Context) error {
	_, err := transport.ReadOnLoop(ctx, s.loop, func() bool { return true })
	return err
}

func (s *Server) checkReady(ctx context.Context) error {
	cause, err := transport.ReadOnLoop(ctx, s.loop, s.findReadinessProblem)
	return errors.Join(cause, err)
}

// findReadinessProblem returns nil while the node is a member that has caught up, and is
// neither draining nor in maintenance. It runs on the loop.
func (s *Server) findReadinessProblem() error {
	current := s.node.GetRing()
	if s.node.IsDraining() {
		return errors.New("the node is draining")
	}
	if current == nil {
		return errors.New("the node has not joined a cluster")
	}
	if member := current.FindNode(s.node.GetID()); member != nil && member.State == ring.NodeMaintenance {
		return errors.New("the node is in maintenance")
	}
	if !s.node.IsReady() {
		return errors.New("the node is catching up, cannot reach its neighbors, or has yet to be reached by the leader at its advertised address")
	}
	return nil
}
