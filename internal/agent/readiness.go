package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client"
)

const (
	// probeInterval is the period of the agent's probes, and probeTimeout bounds each.
	probeInterval = time.Second
	probeTimeout  = time.Second
	// maxFailedProbes is the number of consecutive failures at which the agent is cut off.
	maxFailedProbes = 3
)

// checkReady returns why the agent should get no traffic, or nil.
func (s *server) checkReady() error {
	if err := s.sharedWriter.CheckFenced(); err != nil {
		return err
	}
	if cause := s.cutOffCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// runProbes lets an idle agent notice that it is cut off, until ctx ends.
func (s *server) runProbes(ctx context.Context) {
	failureCount := 0
	runPeriodically(ctx, probeInterval, func() {
		err := s.probeCluster(ctx)
		if err == nil {
			failureCount = 0
			if s.cutOffCause.Swap(nil) != nil {
				s.config.Logger.Info("the agent reaches the cluster again")
			}
			// During an outage, a client that reconnects could not load them again.
			expiryContext := client.WithStallTimeout(ctx, DefaultWriteTimeout)
			for now := time.Now(); time.Since(now) < probeInterval && s.cache.ExpirePrefixes(expiryContext, now); {
			}
		} else if failureCount++; failureCount >= maxFailedProbes && ctx.Err() == nil {
			cause := fmt.Errorf("the agent is cut off from the cluster: %w", err)
			if s.cutOffCause.Swap(&cause) == nil {
				s.config.Logger.Error("the agent is not ready", "error", cause)
			}
		}
	})
}

// probeCluster asks a random range, so that one unavailable range fails few probes.
func (s *server) probeCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return client.GetTarget(s.client).Probe(ctx)
}

// runPeriodically calls task once in each interval, until ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			task()
		case <-ctx.Done():
			return
		}
	}
}
