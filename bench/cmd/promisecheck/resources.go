package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"
)

const (
	sampleInterval = 10 * time.Second
	windowCount    = 6
	// growthLimit bounds the ratio of the last window's median to the highest median of the first half of the windows.
	growthLimit = 1.25
	mebibyte    = 1 << 20
)

// resourceSampler records the memory, disk use and open files of the nodes, the agent and the clients.
type resourceSampler struct {
	*cluster
	agent *process
	// series holds the samples of each process that is never restarted, and the maxima over all nodes.
	series map[string][]float64
}

// sampleResources also writes every sample to resources.csv, until ctx ends.
func (s *resourceSampler) sampleResources(ctx context.Context) {
	file, err := os.Create(filepath.Join(s.directory, "resources.csv"))
	requireNoError(err)
	defer file.Close()
	record := func(name string, value float64, isChecked bool) {
		_, err := fmt.Fprintf(file, "%.0f,%s,%.1f\n", s.history.getTime().Seconds(), name, value)
		requireNoError(err)
		if isChecked {
			s.series[name] = append(s.series[name], value)
		}
	}
	for sleepUntilDone(ctx, sampleInterval) {
		maxima := map[string]float64{}
		for _, node := range s.getMembers() {
			usage := node.GetCurrentUsage()
			for name, value := range map[string]float64{
				"rss-mib": float64(usage.ResidentBytes) / mebibyte, "files": float64(usage.OpenFileCount),
				"disk-mib": float64(node.GetStoredBytes()) / mebibyte,
			} {
				record(filepath.Base(node.Directory)+" "+name, value, node.isPersistent)
				maxima[name] = max(maxima[name], value)
			}
		}
		for name, value := range maxima {
			record("node-maximum "+name, value, true)
		}
		for name, usage := range map[string]localcluster.Usage{"agent": s.agent.GetCurrentUsage(), "clients": localcluster.GetOwnUsage()} {
			record(name+" rss-mib", float64(usage.ResidentBytes)/mebibyte, true)
			record(name+" files", float64(usage.OpenFileCount), true)
		}
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/sched/goroutines:goroutines"}}
		metrics.Read(samples)
		record("clients live-heap-mib", float64(samples[0].Value.Uint64())/mebibyte, true)
		record("clients goroutines", float64(samples[1].Value.Uint64()), true)
	}
}

// checkSeries checks and prints every series of a soak.
func (s *resourceSampler) checkSeries() {
	for _, name := range slices.Sorted(maps.Keys(s.series)) {
		if samples := s.series[name]; s.isSoak && len(samples) >= windowCount {
			fmt.Printf("%-26s medians=%.0f maximum=%.0f\n", name, s.history.checkGrowth(name, samples), slices.Max(samples))
		}
	}
}

// getWindowMedians splits samples into windowCount equal windows.
func getWindowMedians(samples []float64) []float64 {
	medians := make([]float64, windowCount)
	for index := range medians {
		window := slices.Sorted(slices.Values(samples[index*len(samples)/windowCount : (index+1)*len(samples)/windowCount]))
		medians[index] = window[len(window)/2]
	}
	return medians
}

// checkGrowth reports a series that does not level off, and returns its window medians.
func (h *history) checkGrowth(name string, samples []float64) []float64 {
	medians := getWindowMedians(samples)
	if medians[windowCount-1] > growthLimit*slices.Max(medians[:windowCount/2]) {
		h.addViolation("resource-growth", "", "%s has the window medians %.0f", name, medians)
	}
	return medians
}
