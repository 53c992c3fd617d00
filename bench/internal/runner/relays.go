package runner

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// RelayResult describes the relays during the measured part of a run.
type RelayResult struct {
	// MaxCores is the CPU use of the busiest relay, and TotalCores the sum over all relays.
	MaxCores         float64 `json:"max_cores"`
	TotalCores       float64 `json:"total_cores"`
	MaxResidentBytes int64   `json:"max_rss_bytes"`
	// Counters sums the relays' counters. It is absent if one was restarted, or did not answer.
	Counters map[string]float64 `json:"counters,omitempty"`
	// Latencies holds their histograms, by name.
	Latencies map[string]ServerLatency `json:"latencies,omitempty"`
}

// relaySample is the consumption of one relay so far. counters is nil if it did not answer.
type relaySample struct {
	server.Usage
	startCount int
	counters   map[string]float64
}

func (r *runner) startRelays(ctx context.Context) error {
	host, hasRelays := r.cluster.(target.RelayHost)
	switch {
	case r.RelayCount == 0 && (r.Workload.HasRelayFault() || r.Workload.RelayRoundTripMilliseconds > 0):
		return fmt.Errorf("%w: the workload has a fault or a round trip of relays, and needs --relays", ErrUnsupported)
	case r.RelayCount == 0:
		return nil
	case !hasRelays:
		return fmt.Errorf("%w: %s has no relays", ErrUnsupported, r.TargetName)
	}
	if err := host.StartRelays(ctx, r.RelayCount); err != nil || r.Workload.RelayRoundTripMilliseconds == 0 {
		return err
	}
	r.firewall.SetLinkDelay(workload.ToDuration(r.Workload.RelayRoundTripMilliseconds / 2000))
	return r.firewall.DelayConnections("site", server.MatchOpeners(r.servers.GetRelays()...))
}

func (r *runner) sampleRelays(ctx context.Context) (samples []relaySample) {
	ctx, cancel := context.WithTimeout(ctx, counterTimeout)
	defer cancel()
	for _, relay := range r.servers.GetRelays() {
		sample := relaySample{Usage: relay.GetUsage()}
		if startCount, isRunning := relay.GetState(); isRunning {
			sample.startCount = startCount
			sample.counters, _ = r.cluster.(target.RelayHost).GetRelayCounters(ctx, relay) // An error leaves them nil.
		}
		samples = append(samples, sample)
	}
	return samples
}

// summarizeRelays returns nil for a run without relays.
func summarizeRelays(before, after []relaySample, duration time.Duration) *RelayResult {
	if len(after) == 0 {
		return nil
	}
	result, counters := &RelayResult{}, map[string]float64{}
	for index, last := range after {
		cores := (last.CPUTime - before[index].CPUTime).Seconds() / duration.Seconds()
		result.MaxCores, result.TotalCores = max(result.MaxCores, roundNumber(cores)), roundNumber(result.TotalCores+cores)
		result.MaxResidentBytes = max(result.MaxResidentBytes, last.MaxResidentBytes)
		if last.counters == nil || before[index].counters == nil || last.startCount != before[index].startCount {
			counters = nil
		} else if counters != nil {
			addCounters(counters, subtractCounters(last.counters, before[index].counters))
		}
	}
	result.Counters, result.Latencies = counters, summarizeHistograms(counters)
	maps.DeleteFunc(counters, func(name string, _ float64) bool { return strings.Contains(name, bucketMarker) })
	return result
}

// selectRelays returns all relays, or a random one that has had the fewest faults, and so still has its clients. It requires mutex.
func (f *faultRunner) selectRelays(current *fault, random *rand.Rand) []*server.Process {
	relays := f.servers.GetRelays()
	if current.Target == workload.TargetAllRelays {
		return relays
	}
	countFaults := func(relay *server.Process) (count int) {
		for _, other := range f.list {
			if slices.Contains(other.relays, relay) {
				count++
			}
		}
		return count
	}
	random.Shuffle(len(relays), func(left, right int) { relays[left], relays[right] = relays[right], relays[left] })
	return []*server.Process{slices.MinFunc(relays, func(left, right *server.Process) int { return countFaults(left) - countFaults(right) })}
}

// listRackRelays returns the relays that the silent loss of a rack includes, and nil for any other fault.
func (f *faultRunner) listRackRelays(current *fault) []*server.Process {
	if current.Target != workload.TargetRack || current.Action != workload.ActionSilentKill || len(current.nodeIndexes) == 0 {
		return nil
	}
	rack := f.Workload.GetRack(current.nodeIndexes[0])
	return slices.DeleteFunc(f.servers.GetRelays(), func(relay *server.Process) bool { return f.Workload.GetRack(relay.Index) != rack })
}

func (f *faultRunner) applyRelayFault(fault *fault, ruleName string) (end func() error, err error) {
	restart := func() error { return visitConcurrently(fault.relays, (*server.Process).Start) }
	switch fault.Action {
	case workload.ActionKill:
		server.KillAll(fault.relays)
		return restart, nil
	case workload.ActionRestart:
		server.StopAll(fault.relays, syscall.SIGTERM)
		return restart, nil
	case workload.ActionPause:
		return pauseProcesses(fault.relays)
	default:
		return f.firewall.IsolateNodes(ruleName, fault.relays, fault.IsolateFrom != workload.IsolateApplication, fault.IsolateFrom != workload.IsolateStorage)
	}
}
