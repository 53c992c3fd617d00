package runner

import (
	"fmt"
	"strings"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

// FormatSummary returns the top functions, if there are any, and then the main figures on one line.
// Latencies are in milliseconds, and CPU times in microseconds for each saved write.
func (r *Result) FormatSummary() string {
	var text strings.Builder
	if r.ServerTopFunctions != "" {
		fmt.Fprintf(&text, "server: %s\n", r.ServerTopFunctions)
	}
	if r.ClientTopFunctions != "" {
		fmt.Fprintf(&text, "client: %s\n", r.ClientTopFunctions)
	}
	fmt.Fprintf(&text, "%s %s saved/s=%.0f p50=%.2f p99=%.2f save_p99=%.2f worst_second=%.1f", r.Target, r.Workload,
		r.SavedWritesPerSecond, r.VisibleP50, r.VisibleP99, r.SaveP99, r.WorstSecondVisibleP99)
	if len(r.Faults) > 0 {
		fmt.Fprintf(&text, " fault_p99=%.1f fault_saved/s=%.0f recovery_s=%.1f", r.FaultVisibleP99, r.Faults[0].SavedWritesPerSecond, r.Faults[0].RecoverySeconds)
	}
	fmt.Fprintf(&text, " server_us=%.0f library_us=%.0f runtime_us=%.0f generator_us=%.0f",
		r.ServerCPUPerWrite, r.LibraryCPUPerWrite, r.RuntimeCPUPerWrite, r.GeneratorCPUPerWrite)
	fmt.Fprintf(&text, " rss_mb=%d", r.ServerMaxResidentBytes/1e6)
	if r.IdleCPUPercent > 0 {
		fmt.Fprintf(&text, " idle=%.2f%%", r.IdleCPUPercent)
	}
	if r.Relays != nil {
		fmt.Fprintf(&text, " relay_cores=%.2f", r.Relays.MaxCores)
	}
	if crossRackBytes := r.ClientCounters[target.CrossRackBytes]; crossRackBytes > 0 {
		fmt.Fprintf(&text, " cross_rack=%.2f%%", 100*crossRackBytes/r.ClientCounters[target.ClientBytes])
	}
	if r.ServerMessagesPerWrite > 0 {
		fmt.Fprintf(&text, " messages=%.2f", r.ServerMessagesPerWrite)
	}
	for _, name := range []string{"batch", "commit", "save"} {
		if measured, exists := r.ServerLatencies[name]; exists {
			fmt.Fprintf(&text, " node_%s=%.2f/%.2f", name, measured.P50, measured.P99)
		}
	}
	fmt.Fprintf(&text, " late_p99=%.2f steal=%.0f%% failed=%d violations=%d", r.GeneratorLatenessP99, r.HostStealPercent, r.FailedWrites, r.Violations)
	return text.String()
}
