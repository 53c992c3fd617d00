// Package cpuprofile attributes the samples of Go CPU profiles, and summarizes them as text.
package cpuprofile

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"
)

const (
	modulePrefix    = "github.com/helmsgate/ringkv"
	benchmarkPrefix = modulePrefix + "/bench/"
	driverPrefix    = benchmarkPrefix + "internal/target"
	// fusePrefix is the library behind the slow disks.
	fusePrefix = "github.com/hanwen/"
	// nanosecondsIndex is the position of the CPU time among the values of a sample.
	nanosecondsIndex = 1
)

// Sample is the CPU time of one call stack.
type Sample struct {
	// Functions starts with the innermost one.
	Functions []string
	CPUTime   time.Duration
}

// ParseSamples decodes a CPU profile in the format of runtime/pprof.
func ParseSamples(data []byte) ([]Sample, error) {
	parsed, err := profile.ParseData(data)
	if err != nil {
		return nil, fmt.Errorf("parse CPU profile: %w", err)
	}
	samples := make([]Sample, len(parsed.Sample))
	for index, sample := range parsed.Sample {
		samples[index].CPUTime = time.Duration(sample.Value[nanosecondsIndex])
		for _, location := range sample.Location {
			for _, line := range location.Line {
				samples[index].Functions = append(samples[index].Functions, line.Function.Name)
			}
		}
	}
	return samples, nil
}

// Component is the part of the benchmark's process that a sample is charged to.
type Component int

// The components.
const (
	// Generator is the pacing, the generation of values and the checks, also inside a library's callback.
	Generator Component = iota
	// Library is the store's client library and the driver around it.
	Library
	// Runtime is the stacks with no caller outside the standard library: the scheduler and the collector.
	Runtime
)

func isStandardLibrary(function string) bool {
	domain, _, hasPath := strings.Cut(trimTypeArguments(function), "/")
	return !hasPath && !strings.HasPrefix(function, "main.") || hasPath && !strings.Contains(domain, ".")
}

func trimTypeArguments(function string) string {
	name, _, _ := strings.Cut(function, "[")
	return name
}

// FindComponent returns the component of the innermost function of this repository.
func (s Sample) FindComponent() Component {
	component := Runtime
	for _, function := range s.Functions {
		if strings.HasPrefix(function, benchmarkPrefix) && !strings.HasPrefix(function, driverPrefix) || strings.HasPrefix(function, fusePrefix) {
			return Generator
		}
		if strings.HasPrefix(function, modulePrefix) {
			return Library
		}
		if !isStandardLibrary(function) {
			component = Library
		}
	}
	return component
}

// ComputeShares returns the fraction of the CPU time of samples in each component.
func ComputeShares(samples []Sample) map[Component]float64 {
	var total time.Duration
	for _, sample := range samples {
		total += sample.CPUTime
	}
	shares := map[Component]float64{}
	for _, sample := range samples {
		shares[sample.FindComponent()] += float64(sample.CPUTime) / float64(total)
	}
	return shares
}

// findOwningFunction returns the innermost function outside the standard library, or else the outermost function.
func (s Sample) findOwningFunction() string {
	name := "unknown"
	for _, name = range s.Functions {
		if !isStandardLibrary(name) {
			break
		}
	}
	return strings.NewReplacer("(*", "", ")", "").Replace(path.Base(trimTypeArguments(name)))
}

// FormatTopFunctions lists the functionCount functions with the most CPU time, in microseconds
// for each of writeCount writes. A function's time includes its calls into the standard library.
func FormatTopFunctions(samples []Sample, functionCount int, writeCount int64) string {
	cpuTimes := map[string]time.Duration{}
	for _, sample := range samples {
		cpuTimes[sample.findOwningFunction()] += sample.CPUTime
	}
	names := slices.SortedFunc(maps.Keys(cpuTimes), func(left, right string) int {
		return cmp.Or(cmp.Compare(cpuTimes[right], cpuTimes[left]), cmp.Compare(left, right))
	})
	var entries []string
	for _, name := range names[:min(len(names), functionCount)] {
		entries = append(entries, fmt.Sprintf("%.1f %s", float64(cpuTimes[name].Microseconds())/float64(writeCount), name))
	}
	return strings.Join(entries, ", ")
}
