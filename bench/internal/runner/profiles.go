package runner

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/bench/internal/cpuprofile"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

// profiles holds the CPU samples of one run.
type profiles struct {
	mutex         sync.Mutex
	client, nodes []cpuprofile.Sample
}

// startProfiles profiles this process and, if the run asks for profiles, each storage node and relay that survives it.
func (r *runner) startProfiles(ctx context.Context, group *errgroup.Group) {
	group.Go(func() error { return r.profileClient(ctx) })
	profiler, canProfile := r.cluster.(target.Profiler)
	if !canProfile || r.ProfileDirectory == "" && r.TopFunctionCount == 0 {
		return
	}
	startProfile := func(name string, destination *[]cpuprofile.Sample, fetch func(ctx context.Context, seconds int) ([]byte, error)) {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, r.Workload.GetDuration()+requestTimeout)
			defer cancel()
			r.clock.sleepUntil(ctx, r.getWarmup())
			data, err := fetch(ctx, max(1, int(r.Workload.DurationSeconds-r.Workload.WarmupSeconds)))
			if err != nil {
				r.Logger.Printf("no CPU profile of %s: %v", name, err)
				return nil
			}
			return r.storeProfile(name+".pprof", data, destination)
		})
	}
	for _, node := range r.servers.GetNodes() {
		startProfile(fmt.Sprint("node", node.Index), &r.profiles.nodes, func(ctx context.Context, seconds int) ([]byte, error) {
			return profiler.FetchProfile(ctx, node.Index, seconds)
		})
	}
	for _, relay := range r.servers.GetRelays() {
		startProfile(fmt.Sprint("relay", relay.Index), new([]cpuprofile.Sample), func(ctx context.Context, seconds int) ([]byte, error) {
			return r.cluster.(target.RelayHost).FetchRelayProfile(ctx, relay, seconds)
		})
	}
}

func (r *runner) profileClient(ctx context.Context) error {
	r.clock.sleepUntil(ctx, r.getWarmup()-startDelay)
	var data bytes.Buffer
	if err := pprof.StartCPUProfile(&data); err != nil {
		r.Logger.Printf("the clients' CPU time is not split into generator and library: %v", err)
		return nil
	}
	r.clock.sleepUntil(ctx, r.Workload.GetDuration())
	pprof.StopCPUProfile()
	return r.storeProfile("client.pprof", data.Bytes(), &r.profiles.client)
}

func (r *runner) storeProfile(fileName string, data []byte, destination *[]cpuprofile.Sample) error {
	samples, err := cpuprofile.ParseSamples(data)
	if err != nil {
		return err
	}
	r.profiles.mutex.Lock()
	defer r.profiles.mutex.Unlock()
	*destination = append(*destination, samples...)
	if r.ProfileDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(r.ProfileDirectory, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.ProfileDirectory, fileName), data, 0o600)
}

// fillProfileResults splits result.ClientCPUPerWrite by the shares of the client's profile.
func (r *runner) fillProfileResults(result *Result, savedCount int64) {
	shares := cpuprofile.ComputeShares(r.profiles.client)
	result.GeneratorCPUPerWrite = roundNumber(result.ClientCPUPerWrite * shares[cpuprofile.Generator])
	result.LibraryCPUPerWrite = roundNumber(result.ClientCPUPerWrite * shares[cpuprofile.Library])
	result.RuntimeCPUPerWrite = roundNumber(result.ClientCPUPerWrite * shares[cpuprofile.Runtime])
	if r.TopFunctionCount == 0 {
		return
	}
	librarySamples := slices.DeleteFunc(r.profiles.client, func(sample cpuprofile.Sample) bool { return sample.FindComponent() == cpuprofile.Generator })
	result.ServerTopFunctions = cpuprofile.FormatTopFunctions(r.profiles.nodes, r.TopFunctionCount, savedCount)
	result.ClientTopFunctions = cpuprofile.FormatTopFunctions(librarySamples, r.TopFunctionCount, savedCount)
}
