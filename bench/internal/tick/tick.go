// Package tick times a zone server's tick of reads through each interface, under updates: a Go
// view, the C library, the agent, and a local Valkey. It also times a write until each can read it.
package tick

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/histogram"
	"github.com/helmsgate/ringkv/bench/internal/server"
)

const (
	// roundCount is the number of turns that each measurement gets, so that all share the machine's noise.
	roundCount = 4
	// warmupCount is the number of samples that are discarded at the start of each turn.
	warmupCount = 10
	// probeInterval separates two writes whose latency is measured.
	probeInterval = time.Millisecond
	// headerBytes holds a value's key index and sequence number.
	headerBytes = 16
)

// Config configures a run.
type Config struct {
	KeyCount, ValueBytes, UpdatesPerSecond int
	// TickCount and ProbeCount are the samples of each tick and of each latency.
	TickCount, ProbeCount int
	TickInterval          time.Duration
	// Binary is the ringkv command, and Driver a compiled driver/driver.c. Each is built if it is empty.
	Binary, Driver string
	// ValkeyBinary is empty to leave Valkey out.
	ValkeyBinary string
}

// measurement is one way to take samples. Its name starts the fields of its result.
type measurement struct {
	name        string
	sampleCount int
	takeSamples func(ctx context.Context, count int) ([]time.Duration, error)
}

// Run returns NAME_p50_ms and NAME_p99_ms for each measurement. It fails at the first wrong value.
func Run(ctx context.Context, config Config) (result map[string]float64, err error) {
	if config.KeyCount < 1 || config.ValueBytes < headerBytes || config.TickCount < roundCount || config.ProbeCount < 0 || config.UpdatesPerSecond < 0 {
		return nil, fmt.Errorf("expected at least 1 key, %d value bytes and %d ticks, and no negative count", headerBytes, roundCount)
	}
	directory, err := os.MkdirTemp("", "ringkv-tick-")
	if err != nil {
		return nil, err
	}
	r := &run{Config: config, servers: server.NewGroup(server.GroupConfig{Directory: directory})}
	defer func() { err = errors.Join(err, r.close(), os.RemoveAll(directory)) }()
	if err := r.start(ctx); err != nil {
		return nil, err
	}
	ctx, stopUpdates := context.WithCancel(ctx)
	defer stopUpdates()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.updateValues(ctx) })
	group.Go(func() (err error) {
		result, err = runMeasurements(ctx, r.listMeasurements())
		if err == nil {
			stopUpdates()
		}
		return err
	})
	err = group.Wait()
	return result, err
}

func (r *run) listMeasurements() []measurement {
	measurements := []measurement{
		{"go_tick", r.TickCount, r.timeGoBatches},
		{"c_tick", r.TickCount, r.newDriverSampler("batch", "", r.TickInterval)},
		{"agent_tick", r.TickCount, r.newDriverSampler("batch", r.agentSocket, r.TickInterval)},
		{"go_single_tick", r.TickCount, r.timeGoReads},
		{"c_single_tick", r.TickCount, r.newDriverSampler("single", "", r.TickInterval)},
		{"agent_single_tick", r.TickCount, r.newDriverSampler("single", r.agentSocket, r.TickInterval)},
		{"go_visible", r.ProbeCount, r.timeGoProbes},
		{"c_visible", r.ProbeCount, r.newDriverSampler("probe", "", probeInterval)},
		{"agent_visible", r.ProbeCount, r.newDriverSampler("probe", r.agentSocket, probeInterval)},
	}
	if r.valkey != nil {
		measurements = append(measurements,
			measurement{"valkey_tick", r.TickCount, r.newDriverSampler("batch", r.valkeySocket, r.TickInterval)},
			measurement{"valkey_single_tick", r.TickCount, r.newDriverSampler("single", r.valkeySocket, r.TickInterval)})
	}
	return measurements
}

func runMeasurements(ctx context.Context, measurements []measurement) (map[string]float64, error) {
	histograms := make([]histogram.Histogram, len(measurements))
	result := map[string]float64{}
	for range roundCount {
		for index, current := range measurements {
			if current.sampleCount < roundCount {
				continue
			}
			samples, err := current.takeSamples(ctx, warmupCount+current.sampleCount/roundCount)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", current.name, err)
			}
			for _, sample := range samples[warmupCount:] {
				histograms[index].Record(sample)
			}
			result[current.name+"_p50_ms"] = histograms[index].GetQuantileMilliseconds(0.5)
			result[current.name+"_p99_ms"] = histograms[index].GetQuantileMilliseconds(0.99)
		}
	}
	return result, nil
}
