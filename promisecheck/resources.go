//go:build linux

package main

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"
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

// getProcessUsage returns zeros for a process that has exited.
func getProcessUsage(processID int) (residentMebibytes, fileCount float64) {
	var totalPages, residentPages int
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", processID))
	_, _ = fmt.Sscan(string(content), &totalPages, &residentPages)
	files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processID))
	return float64(residentPages*os.Getpagesize()) / mebibyte, float64(len(files))
}

// getDiskMebibytes skips the files that are deleted during the walk.
func getDiskMebibytes(directory string) (total float64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Stat(path, &status) == nil {
			total += float64(status.Blocks) * 512 / mebibyte
		}
		return nil
	})
	return total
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
			resident, fileCount := getProcessUsage(int(node.processID.Load()))
			for name, value := range map[string]float64{"rss-mib": resident, "files": fileCount, "disk-mib": getDiskMebibytes(node.directory)} {
				record(filepath.Base(node.directory)+" "+name, value, node.isPersistent)
				maxima[name] = max(maxima[name], value)
			}
		}
		for name, value := range maxima {
			record("node-maximum "+name, value, true)
		}
		for name, processID := range map[string]int{"agent": int(s.agent.processID.Load()), "clients": os.Getpid()} {
			resident, fileCount := getProcessUsage(processID)
			record(name+" rss-mib", resident, true)
			record(name+" files", fileCount, true)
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
