// Package ringkvmetrics exports the statistics of a ringkv client to Prometheus.
// It is separate so that package ringkv does not depend on Prometheus.
package ringkvmetrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/helmsgate/ringkv"
	internalclient "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/operations/metrics"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

type snapshot struct {
	ringkv.Stats
	viewLag   time.Duration
	viewBytes int64
	// readsStandby is 1 or 0.
	readsStandby float64
}

// NewCollector returns the ringkv_client_* metrics of client and of its views. To
// register several, give each a label with [prometheus.WrapRegistererWith].
func NewCollector(client *ringkv.Client, views ...*ringkv.View) prometheus.Collector {
	c := metrics.NewCollector("ringkv_client_", func() (snapshot, error) {
		current := snapshot{Stats: client.Stats()}
		if internalclient.GetTarget(client).IsStandby() {
			current.readsStandby = 1
		}
		for _, view := range views {
			current.viewLag = max(current.viewLag, view.Lag())
			current.viewBytes += view.GetBytes()
		}
		return current, nil
	})
	c.AddGauge("view_lag_seconds", "Highest lag of any watched key.", func(s *snapshot) float64 { return s.viewLag.Seconds() })
	c.AddGauge("reads_standby", "1 while the cluster is a standby, whose lag the views include.", func(s *snapshot) float64 { return s.readsStandby })
	c.AddGauge("view_bytes", "Memory of the watched keys and values.", func(s *snapshot) float64 { return float64(s.viewBytes) })
	c.AddGauge("ring_version", "Version of the client's ring.", func(s *snapshot) float64 { return float64(s.RingVersion) })
	c.AddGauge("connected_nodes", "Nodes with an open connection.", func(s *snapshot) float64 { return float64(s.ConnectedNodes) })
	c.AddGauge("suspected_nodes", "Nodes that the client avoids.", func(s *snapshot) float64 { return float64(s.SuspectedNodes) })
	c.AddGauge("pending_bytes", "Memory of incomplete writes.", func(s *snapshot) float64 { return float64(s.PendingBytes) })
	c.AddGauge("hedge_delay_seconds", "Wait before a write goes to a second replica: twice the 90th percentile of write latency, within limits.",
		func(s *snapshot) float64 { return s.HedgeDelay.Seconds() })
	c.AddCounter("saved_writes", "Writes and acquisitions that were saved.", func(s *snapshot) float64 { return float64(s.SavedWrites) })
	c.AddHistogram("save_seconds", "Time that those took, with their queueing and retries.", func(s *snapshot) *latency.Histogram { return (*latency.Histogram)(&s.SaveLatency) })
	c.AddCounter("failed_writes", "Writes and acquisitions that failed, other than for an unmet condition.", func(s *snapshot) float64 { return float64(s.FailedWrites) })
	c.AddCounter("coalesced_writes", "Writes replaced by a later one before they were sent.", func(s *snapshot) float64 { return float64(s.CoalescedWrites) })
	c.AddCounter("sent_value_bytes", "Bytes of values in writes, after compression or as deltas.", func(s *snapshot) float64 { return float64(s.SentValueBytes) })
	c.AddCounter("hedges", "Requests sent to a second replica because the first was slow.", func(s *snapshot) float64 { return float64(s.Hedges) })
	c.AddCounter("retries", "Requests that were refused or lost.", func(s *snapshot) float64 { return float64(s.Retries) })
	c.AddCounter("disconnects", "Connections to nodes that failed.", func(s *snapshot) float64 { return float64(s.Disconnects) })
	c.AddCounter("relay_changes", "Times that the client has left or lost its relay.", func(s *snapshot) float64 { return float64(s.RelayChanges) })
	c.AddCounter("sent_bytes", "Bytes sent to nodes.", func(s *snapshot) float64 { return float64(s.SentBytes) })
	c.AddCounter("received_bytes", "Bytes received from nodes.", func(s *snapshot) float64 { return float64(s.ReceivedBytes) })
	c.AddCounter("cross_rack_bytes", "The part of both that was exchanged with another rack.", func(s *snapshot) float64 { return float64(s.CrossRackBytes) })
	return c
}
