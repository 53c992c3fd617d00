package runner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/histogram"
)

// The names of the phases. The phases of a restart all run from its start.
const (
	phaseConnect, phaseLoad, phaseWatch                       = "connect", "load", "watch"
	phaseRestartClose, phaseRestartConnect, phaseRestartWatch = "restart_close", "restart_connect", "restart_watch"
)

// SharePhase is one process's part of a phase.
type SharePhase struct {
	// Duration ends with the process's last request.
	Duration time.Duration
	// Requests has a sample for each write of phaseLoad, and for each client in any other phase.
	Requests histogram.Histogram
}

// phaseRecorder is safe for concurrent use. Its zero value is empty.
type phaseRecorder struct {
	mutex  sync.Mutex
	phases map[string]*SharePhase
}

// recordRequest adds a request that ends now.
func (p *phaseRecorder) recordRequest(name string, phaseStart, requestStart time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.phases == nil {
		p.phases = map[string]*SharePhase{}
	}
	if p.phases[name] == nil {
		p.phases[name] = &SharePhase{}
	}
	p.phases[name].Duration = time.Since(phaseStart)
	p.phases[name].Requests.Record(time.Since(requestStart))
}

// runClientPhase is visitApplications, with a sample for each call of visit.
func (r *runner) runClientPhase(ctx context.Context, name string, visit func(*application, context.Context) error) error {
	phaseStart := time.Now()
	return r.visitApplications(ctx, func(node *application, ctx context.Context) error {
		defer r.phases.recordRequest(name, phaseStart, time.Now())
		return visit(node, ctx)
	})
}

// Spread describes one figure of every load process: the value that half of them and 90% do not exceed, and the highest.
type Spread struct {
	Half        float64 `json:"half"`
	Ninety      float64 `json:"ninety"`
	Last        float64 `json:"last"`
	LastProcess int     `json:"last_process"`
}

// computeSpread takes at least one value, indexed by process.
func computeSpread(values map[int]float64) Spread {
	indexes := slices.SortedFunc(maps.Keys(values), func(a, b int) int { return cmp.Or(cmp.Compare(values[a], values[b]), a-b) })
	getValue := func(percent int) float64 { return roundNumber(values[indexes[(len(indexes)*percent-1)/100]]) }
	return Spread{Half: getValue(50), Ninety: getValue(90), Last: getValue(100), LastProcess: indexes[len(indexes)-1]}
}

// MergedPhase says when the processes finished a phase, and how long its single requests took.
type MergedPhase struct {
	ProcessSeconds Spread  `json:"process_s"`
	RequestCount   int64   `json:"requests"`
	RequestP50     float64 `json:"request_p50_ms"`
	RequestP99     float64 `json:"request_p99_ms"`
}

// mergePhase takes the parts of one phase, indexed by process.
func mergePhase(parts map[int]*SharePhase) MergedPhase {
	var requests histogram.Histogram
	seconds := map[int]float64{}
	for processIndex, part := range parts {
		seconds[processIndex] = part.Duration.Seconds()
		requests.Merge(&part.Requests)
	}
	return MergedPhase{computeSpread(seconds), requests.GetCount(), requests.GetQuantileMilliseconds(0.5), requests.GetQuantileMilliseconds(0.99)}
}
