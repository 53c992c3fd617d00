// Package metrics exports the fields of a statistics snapshot to Prometheus.
package metrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// Collector takes one snapshot of type Snapshot for each scrape. Metrics must be
// added before it is registered.
type Collector[Snapshot any] struct {
	namePrefix   string
	takeSnapshot func() (Snapshot, error)
	definitions  []definition[Snapshot]
}

type definition[Snapshot any] struct {
	description *prometheus.Desc
	newSample   func(*Snapshot) prometheus.Metric
}

// NewCollector returns a collector whose metric names start with namePrefix. An
// error of takeSnapshot fails the scrape.
func NewCollector[Snapshot any](namePrefix string, takeSnapshot func() (Snapshot, error)) *Collector[Snapshot] {
	return &Collector[Snapshot]{namePrefix: namePrefix, takeSnapshot: takeSnapshot}
}

// AddCounter adds the metric name_total.
func (c *Collector[Snapshot]) AddCounter(name, help string, read func(*Snapshot) float64) {
	c.add(name+"_total", help, prometheus.CounterValue, read)
}

// AddGauge adds the metric name.
func (c *Collector[Snapshot]) AddGauge(name, help string, read func(*Snapshot) float64) {
	c.add(name, help, prometheus.GaugeValue, read)
}

// AddFlag adds a gauge that is 1 if read returns true, and otherwise 0.
func (c *Collector[Snapshot]) AddFlag(name, help string, read func(*Snapshot) bool) {
	c.AddGauge(name, help, func(snapshot *Snapshot) float64 {
		if read(snapshot) {
			return 1
		}
		return 0
	})
}

// AddLabeledFlag adds a gauge whose label has the result of read. It is 0 if that is empty, and otherwise 1.
func (c *Collector[Snapshot]) AddLabeledFlag(name, help, label string, read func(*Snapshot) string) {
	description := prometheus.NewDesc(c.namePrefix+name, help, []string{label}, nil)
	c.definitions = append(c.definitions, definition[Snapshot]{description, func(snapshot *Snapshot) prometheus.Metric {
		if value := read(snapshot); value != "" {
			return prometheus.MustNewConstMetric(description, prometheus.GaugeValue, 1, strings.ToValidUTF8(value, "?"))
		}
		return prometheus.MustNewConstMetric(description, prometheus.GaugeValue, 0, "")
	}})
}

// AddHistogram adds the metrics name_bucket, name_sum and name_count, in seconds.
func (c *Collector[Snapshot]) AddHistogram(name, help string, read func(*Snapshot) *latency.Histogram) {
	description := prometheus.NewDesc(c.namePrefix+name, help, nil, nil)
	c.definitions = append(c.definitions, definition[Snapshot]{description, func(snapshot *Snapshot) prometheus.Metric {
		histogram, buckets := read(snapshot), map[float64]uint64{}
		for upperBound, count := range histogram.Buckets() {
			buckets[upperBound.Seconds()] = count
		}
		return prometheus.MustNewConstHistogram(description, histogram.GetCount(), histogram.GetSum().Seconds(), buckets)
	}})
}

func (c *Collector[Snapshot]) add(name, help string, valueType prometheus.ValueType, read func(*Snapshot) float64) {
	description := prometheus.NewDesc(c.namePrefix+name, help, nil, nil)
	c.definitions = append(c.definitions, definition[Snapshot]{description, func(snapshot *Snapshot) prometheus.Metric {
		return prometheus.MustNewConstMetric(description, valueType, read(snapshot))
	}})
}

// Describe implements prometheus.Collector.
func (c *Collector[Snapshot]) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range c.definitions {
		descriptions <- metric.description
	}
}

// Collect implements prometheus.Collector.
func (c *Collector[Snapshot]) Collect(samples chan<- prometheus.Metric) {
	snapshot, err := c.takeSnapshot()
	if err != nil {
		samples <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	for _, metric := range c.definitions {
		samples <- metric.newSample(&snapshot)
	}
}
