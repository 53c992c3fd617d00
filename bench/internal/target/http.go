package target

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// FetchURL returns the body of a successful GET request.
func FetchURL(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}

// FetchMetrics returns the Prometheus samples at url whose names start with prefix,
// without prefix. They are summed over their labels, except that histogram buckets keep theirs.
func FetchMetrics(ctx context.Context, client *http.Client, url, prefix string) (map[string]float64, error) {
	body, err := FetchURL(ctx, client, url)
	if err != nil {
		return nil, err
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(body)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || !strings.HasPrefix(line, prefix) {
			continue
		}
		name, _, _ := strings.Cut(fields[0][len(prefix):], "{")
		if strings.HasSuffix(name, "_bucket") {
			name = fields[0][len(prefix):]
		}
		if value, err := strconv.ParseFloat(fields[len(fields)-1], 64); err == nil {
			metrics[name] += value
		}
	}
	return metrics, nil
}

// FetchCounters returns the counters, histogram sums and buckets of FetchMetrics, without the _total or _sum suffix.
func FetchCounters(ctx context.Context, client *http.Client, url, prefix string) (map[string]float64, error) {
	metrics, err := FetchMetrics(ctx, client, url, prefix)
	if err != nil {
		return nil, err
	}
	counters := map[string]float64{}
	for name, value := range metrics {
		name, isCounter := strings.CutSuffix(name, "_total")
		if name, isSum := strings.CutSuffix(name, "_sum"); isCounter || isSum || strings.Contains(name, "_bucket{") {
			counters[name] += value
		}
	}
	return counters, nil
}

// RetryUntilSuccess calls attempt until it returns nil. If ctx ends first, it
// returns the last error of attempt that the end of ctx did not cause.
func RetryUntilSuccess(ctx context.Context, interval time.Duration, attempt func() error) error {
	var lastError error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		select {
		case <-ctx.Done():
			return lastError
		case <-time.After(interval):
		}
	}
}
