package steady

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// The phase "empty" overwrites emptyKeyCount keys in turn for emptyTime, which leaves nothing to clean.
	emptyKeyCount, emptyTime = 2000, 15 * time.Second
	// A killed node starts again after downtime. At the default rate, it has then missed more than the others' logs retain.
	downtime     = 5 * time.Second
	pollInterval = 20 * time.Millisecond
	// repairTimeout bounds the phases "restart" and "replace".
	repairTimeout = 2 * time.Hour
)

// runPhases measures overwrites on nearly empty nodes, on full ones, and while victim restarts and is replaced.
func (r *reporter) runPhases(ctx context.Context, victim *server.Process) error {
	l := r.load
	keyCount := min(emptyKeyCount, l.keyCount)
	if err := l.fillKeys(ctx, 0, keyCount); err != nil {
		return err
	}
	stop := l.startOverwrites(ctx, func(count int) int { return count % keyCount })
	err := r.measurePhase(ctx, "empty", func() error { return clock.Sleep(ctx, min(emptyTime, l.duration)) })
	if stop(); err != nil {
		return err
	}
	start := time.Now()
	if err := l.fillKeys(ctx, keyCount, l.keyCount); err != nil {
		return err
	}
	metrics, err := r.cluster.GetMetrics(ctx, victim.Index)
	if err != nil {
		return err
	}
	fmt.Printf("fill seconds=%.1f live_GB=%.2f volume_GB=%.2f index_MB=%.0f\n",
		time.Since(start).Seconds(), metrics["live_bytes"]/1e9, float64(l.computeVolumeBytes())/1e9, metrics["index_bytes"]/1e6)
	defer l.startOverwrites(ctx, func(int) int { return rand.IntN(l.keyCount) })()
	for _, name := range []string{"warm-up", "steady"} {
		if err := r.measurePhase(ctx, name, func() error { return clock.Sleep(ctx, l.duration/2) }); err != nil {
			return err
		}
	}
	if l.skipsFaults {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	server.KillAll([]*server.Process{victim})
	if err := r.measurePhase(ctx, "down", func() error { return clock.Sleep(ctx, downtime) }); err != nil {
		return err
	}
	if err := r.measurePhase(ctx, "restart", func() error { return r.startNode(ctx, victim) }); err != nil {
		return err
	}
	server.KillAll([]*server.Process{victim})
	if err := r.measurePhase(ctx, "lost", func() error { return errors.Join(victim.WipeDisk(), r.waitForDemotion(ctx, victim)) }); err != nil {
		return err
	}
	return r.measurePhase(ctx, "replace", func() error { return r.startNode(ctx, victim) })
}

// startNode returns once node votes in a healthy cluster. It prints when the node had opened its store.
func (r *reporter) startNode(ctx context.Context, node *server.Process) error {
	start := time.Now()
	if err := node.Start(); err != nil {
		return err
	}
	if err := target.RetryUntilSuccess(ctx, pollInterval, func() error {
		metrics, err := r.cluster.GetMetrics(ctx, node.Index)
		if _, isOpen := metrics["live_bytes"]; err == nil && !isOpen {
			err = errors.New("the node reports no live_bytes")
		}
		return err
	}); err != nil {
		return err
	}
	fmt.Printf("open seconds=%.2f\n", time.Since(start).Seconds())
	if err := target.RetryUntilSuccess(ctx, pollInterval, func() error { return r.cluster.CheckReady(ctx, node.Index) }); err != nil {
		return err
	}
	return r.cluster.WaitUntilHealthy(ctx)
}

func (r *reporter) waitForDemotion(ctx context.Context, node *server.Process) error {
	return target.RetryUntilSuccess(ctx, 5*pollInterval, func() error {
		placement, err := r.cluster.GetPlacement(ctx)
		if err == nil && slices.ContainsFunc(placement.Shards, func(shard target.Shard) bool { return len(shard.Voters) == ring.ReplicaCount }) {
			err = fmt.Errorf("node %d still votes", node.Index)
		}
		return err
	})
}
