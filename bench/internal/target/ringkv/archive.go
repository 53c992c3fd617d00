package ringkv

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

// startArchiveWorkers starts count workers that archive to url on the CPUs in cpuList, and returns once they have published a cut.
func (c *Cluster) startArchiveWorkers(ctx context.Context, url string, count int, cpuList string) error {
	for range count {
		worker, err := c.Servers.AddUnconfined("archive")
		if err != nil {
			return err
		}
		worker.Command = []string{
			c.Binary, "archive", "run", url, "--http", worker.Addresses[0],
			"--cluster", strings.Join(c.listAddresses(), ","), "--credentials", c.getCredentialsPath("operator"),
		}
		if cpuList != "" {
			worker.Command = append([]string{"taskset", "--cpu-list", cpuList}, worker.Command...)
		}
		if err := worker.Start(); err != nil {
			return err
		}
		c.archiveAddresses = append(c.archiveAddresses, worker.Addresses[0])
	}
	return target.RetryUntilSuccess(ctx, 100*time.Millisecond, func() error {
		_, err := c.runCommand(ctx, "archive", "status", url)
		return err
	})
}

// addArchiveCounters adds the sums of the workers' counters to counters, with the prefix "archive_".
func (c *Cluster) addArchiveCounters(ctx context.Context, counters map[string]float64) error {
	for _, address := range c.archiveAddresses {
		metrics, err := target.FetchMetrics(ctx, c.httpClient, c.httpScheme+"://"+address+"/metrics", "ringkv_")
		if err != nil {
			return fmt.Errorf("archive worker %s: %w", address, err)
		}
		for _, name := range []string{"round_seconds_count", "round_seconds_sum", "repeated_rounds_total", "written_changes_total", "written_bytes_total"} {
			counters["archive_"+strings.TrimSuffix(name, "_total")] += metrics["archive_"+name]
		}
	}
	return nil
}
