package runner

import (
	"maps"
	"math"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/histogram"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

// Result is the report of one run. The benchmark's README defines every field.
type Result struct {
	Workload   string  `json:"workload"`
	Target     string  `json:"target"`
	LoadFactor float64 `json:"load_factor"`

	Visibility
	FaultVisibleP99       float64 `json:"fault_visible_p99_ms"`
	WorstSecondVisibleP99 float64 `json:"worst_second_visible_p99_ms"`
	MaxHealthyLag         float64 `json:"max_healthy_lag_ms"`
	SaveP50               float64 `json:"save_p50_ms"`
	SaveP99               float64 `json:"save_p99_ms"`
	TickP99               float64 `json:"tick_p99_ms"`
	ColdReadP99           float64 `json:"cold_read_p99_ms"`
	GeneratorLatenessP99  float64 `json:"generator_lateness_p99_ms"`
	HostStealPercent      float64 `json:"host_steal_percent"`

	OfferedWritesPerSecond float64 `json:"offered_writes_per_s"`
	SavedWritesPerSecond   float64 `json:"saved_writes_per_s"`
	FailedWrites           int64   `json:"failed_writes"`
	ReadsPerSecond         float64 `json:"reads_per_s"`
	DeliveriesPerSecond    float64 `json:"deliveries_per_s"`

	ServerCPUPerWrite       float64 `json:"server_cpu_us_per_write"`
	ClientCPUPerWrite       float64 `json:"client_cpu_us_per_write"`
	LibraryCPUPerWrite      float64 `json:"library_cpu_us_per_write"`
	RuntimeCPUPerWrite      float64 `json:"runtime_cpu_us_per_write"`
	GeneratorCPUPerWrite    float64 `json:"generator_cpu_us_per_write"`
	ServerMessagesPerWrite  float64 `json:"server_messages_per_write,omitempty"`
	ClientCollectionCount   uint32  `json:"client_gc_count"`
	IdleCPUPercent          float64 `json:"idle_cpu_percent,omitempty"`
	ServerMaxResidentBytes  int64   `json:"server_max_rss_bytes"`
	SegmentsPerSecond       float64 `json:"tcp_segments_per_s"`
	StoredBytes             []int64 `json:"stored_bytes"`
	DiskBytesPerByte        float64 `json:"disk_bytes_per_byte"`
	PeerNetworkBytesPerByte float64 `json:"peer_network_bytes_per_byte"`

	InitialConnectSeconds float64 `json:"initial_connect_s"`
	InitialWriteSeconds   float64 `json:"initial_write_s"`
	InitialWatchSeconds   float64 `json:"initial_watch_s"`
	ConvergenceSeconds    float64 `json:"convergence_s"`
	Violations            int     `json:"violations"`

	Classes        []ClassResult      `json:"classes"`
	Relays         *RelayResult       `json:"relays,omitempty"`
	Faults         []FaultResult      `json:"faults,omitempty"`
	ServerCounters map[string]float64 `json:"server_counters,omitempty"`
	// ServerLatencies holds the servers' own histograms during the measured time, by name.
	ServerLatencies    map[string]ServerLatency `json:"server_latencies,omitempty"`
	ClientCounters     map[string]float64       `json:"client_counters,omitempty"`
	ServerTopFunctions string                   `json:"server_top_functions,omitempty"`
	ClientTopFunctions string                   `json:"client_top_functions,omitempty"`
	ErrorCounts        map[string]int           `json:"error_counts,omitempty"`
	FirstErrors        map[string]string        `json:"first_errors,omitempty"`
	ViolationCounts    map[check.Kind]int       `json:"violation_counts,omitempty"`
	ViolationExamples  []string                 `json:"violation_examples,omitempty"`
}

// Visibility is the write-to-visible latency without a fault, in milliseconds.
type Visibility struct {
	VisibleP50  float64 `json:"visible_p50_ms"`
	VisibleP99  float64 `json:"visible_p99_ms"`
	VisibleP999 float64 `json:"visible_p999_ms"`
}

// ClassResult is the latency of one class without a fault.
type ClassResult struct {
	Prefix string `json:"prefix"`
	Visibility
	SaveP99 float64 `json:"save_p99_ms"`
	// HasTooFewWrites keeps the class out of the run's own latencies, and of the search for capacity.
	HasTooFewWrites bool `json:"too_few_writes,omitempty"`
}

// FaultResult describes one fault as it was applied.
type FaultResult struct {
	Description  string  `json:"description"`
	StartSeconds float64 `json:"start_s"`
	// EndSeconds is 0 for a permanent fault.
	EndSeconds float64 `json:"end_s,omitempty"`
	VisibleP99 float64 `json:"visible_p99_ms"`
	// VisibleP99BySecond has each window, of which VisibleP99 is the worst.
	VisibleP99BySecond   []float64 `json:"visible_p99_by_second_ms"`
	SavedWritesPerSecond float64   `json:"saved_writes_per_s"`
	RecoverySeconds      float64   `json:"recovery_s"`
	ChangedBytes         int64     `json:"changed_bytes"`
	CatchUpBytes         int64     `json:"catch_up_bytes"`
	CopyRate             float64   `json:"copy_mib_per_s,omitempty"`
}

func roundNumber(value float64) float64 { return math.Round(value*1000) / 1000 }

func toMilliseconds(value time.Duration) float64 { return roundNumber(1000 * value.Seconds()) }

// divideRounded returns 0 for a zero denominator, which JSON could not represent.
func divideRounded(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return roundNumber(numerator / denominator)
}

// fillResult completes result from the resources before and after the load, and after convergence.
func (r *runner) fillResult(result *Result, before, after, final resources) {
	statistics := r.computeStatistics()
	statistics.printTimeline(r)
	statistics.fillLatencies(r, result)

	var tickLatency, coldReadLatency histogram.Histogram
	var localReadCount int64
	for _, node := range r.applications {
		tickLatency.Merge(&node.tickLatency)
		coldReadLatency.Merge(&node.coldReadLatency)
		localReadCount += node.localReadCount
		result.MaxHealthyLag = max(result.MaxHealthyLag, toMilliseconds(r.findMaxHealthyLag(node.tickLags)))
	}
	result.TickP99, result.ColdReadP99 = tickLatency.GetQuantileMilliseconds(0.99), coldReadLatency.GetQuantileMilliseconds(0.99)

	seconds, savedCount, savedBytes := r.Workload.DurationSeconds, float64(statistics.savedCount), float64(statistics.savedBytes)
	result.OfferedWritesPerSecond = divideRounded(float64(statistics.issuedCount), seconds-r.Workload.WarmupSeconds)
	result.SavedWritesPerSecond = divideRounded(savedCount, max(seconds, statistics.lastSavedAt.Seconds())-r.Workload.WarmupSeconds)
	result.FailedWrites = statistics.failedCount
	result.ReadsPerSecond = divideRounded(float64(localReadCount+coldReadLatency.GetCount()), seconds)
	result.DeliveriesPerSecond = divideRounded(float64(statistics.deliveryCount), seconds)

	result.ServerCPUPerWrite = divideRounded(float64((after.servers.CPUTime - before.servers.CPUTime).Microseconds()), savedCount)
	result.ClientCPUPerWrite = divideRounded(float64((after.clientCPUTime - before.clientCPUTime).Microseconds()), savedCount)
	r.fillProfileResults(result, statistics.savedCount)
	result.ServerMessagesPerWrite = divideRounded(after.counters[target.SentMessages]-before.counters[target.SentMessages], savedCount)
	result.HostStealPercent = divideRounded(100*(after.machine.Steal-before.machine.Steal), sumBusySeconds(after.machine)-sumBusySeconds(before.machine))
	result.SegmentsPerSecond = divideRounded(after.segmentCount-before.segmentCount, after.time.Sub(before.time).Seconds())
	result.Relays = summarizeRelays(before.relays, after.relays, after.time.Sub(before.time))
	result.ClientCollectionCount = after.collectionCount - before.collectionCount
	result.ServerMaxResidentBytes = final.servers.MaxResidentBytes
	result.DiskBytesPerByte = divideRounded(float64(after.servers.DiskWrittenBytes-before.servers.DiskWrittenBytes), savedBytes)
	result.PeerNetworkBytesPerByte = divideRounded(after.counters[target.PeerSentBytes]-before.counters[target.PeerSentBytes], savedBytes)
	result.ServerCounters = subtractCounters(final.counters, before.counters)
	result.ServerLatencies = summarizeHistograms(subtractCounters(after.counters, before.counters))
	maps.DeleteFunc(result.ServerCounters, func(name string, _ float64) bool { return strings.Contains(name, bucketMarker) })
	result.ClientCounters = subtractCounters(after.clientCounters, before.clientCounters)
	for _, node := range r.servers.GetNodes() {
		result.StoredBytes = append(result.StoredBytes, node.GetStoredBytes())
	}

	r.errors.mutex.Lock()
	result.ErrorCounts, result.FirstErrors = maps.Clone(r.errors.counts), maps.Clone(r.errors.firstErrors)
	r.errors.mutex.Unlock()
	result.ViolationCounts, result.ViolationExamples = r.violations.GetSummary()
	for _, count := range result.ViolationCounts {
		result.Violations += count
	}
}
