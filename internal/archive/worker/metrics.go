package worker

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/operations/metrics"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// stats is safe for concurrent use.
type stats struct {
	repeatedRoundCount, resyncCount, hedgedShareCount, entryCount, fileBytes atomic.Int64

	mutex sync.Mutex
	// sequence identifies the newest cut that the worker knows. The archive has every write that was saved before cutTime.
	sequence   uint64
	cutTime    time.Time
	roundTimes latency.Histogram
}

func (s *stats) recordCut(sequence uint64, age time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sequence, s.cutTime = sequence, time.Now().Add(-age)
}

// recordIntactCut records a cut that another process has taken, with its age by the wall clock.
// The zero Cut has no time, so the age continues: a change of the coordinator must not hide that there is no restore point.
func (s *stats) recordIntactCut(intact archive.Cut) {
	age := s.getCutAge()
	if intact.Sequence > 0 {
		age = max(0, time.Since(intact.Time))
	}
	s.recordCut(intact.Sequence, age)
}

// recordRound follows the publication of a cut whose round took duration.
func (s *stats) recordRound(sequence uint64, duration time.Duration) {
	s.recordCut(sequence, duration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.roundTimes.Add(duration)
}

func (s *stats) addFiles(files []archive.File) {
	for _, file := range files {
		s.entryCount.Add(file.EntryCount)
		s.fileBytes.Add(file.Bytes)
	}
}

func (s *stats) getSequence() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sequence
}

func (s *stats) getCutAge() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.cutTime)
}

// snapshot is the state of a worker at one scrape, beside its counters.
type snapshot struct {
	workerIndex, workerCount int
	roundTimes               latency.Histogram
}

// NewCollector returns the worker's metrics.
func (w *Worker) NewCollector() prometheus.Collector {
	c := metrics.NewCollector("ringkv_archive_", func() (taken snapshot, _ error) {
		taken.workerIndex, taken.workerCount = w.getShare()
		w.stats.mutex.Lock()
		defer w.stats.mutex.Unlock()
		taken.roundTimes = w.stats.roundTimes
		return taken, nil
	})
	c.AddGauge("cut_age_seconds", "Age of the newest cut that this worker knows to be published, or the worker's uptime if there is none.",
		func(*snapshot) float64 { return w.stats.getCutAge().Seconds() })
	c.AddGauge("cut_sequence", "Number of cuts that the archive has had.", func(*snapshot) float64 { return float64(w.stats.getSequence()) })
	c.AddGauge("workers", "Workers that this one sees, or 0 if it has not joined them.", func(s *snapshot) float64 { return float64(s.workerCount) })
	c.AddFlag("coordinator", "Whether this worker takes and publishes the cuts.", func(s *snapshot) bool { return s.workerCount > 0 && s.workerIndex == 0 })
	c.AddHistogram("round_seconds", "Time from the start of a round to the publication of its cut.", func(s *snapshot) *latency.Histogram { return &s.roundTimes })
	addCounter := func(name, help string, counter *atomic.Int64) {
		c.AddCounter(name, help, func(*snapshot) float64 { return float64(counter.Load()) })
	}
	addCounter("repeated_rounds", "Rounds that published no cut.", &w.stats.repeatedRoundCount)
	addCounter("resyncs", "Rounds that compared some range with the archive.", &w.stats.resyncCount)
	addCounter("hedged_shares", "Shares that the coordinator began itself, since their worker had failed or was late.", &w.stats.hedgedShareCount)
	addCounter("written_changes", "Changes that this worker has stored for cuts.", &w.stats.entryCount)
	addCounter("written_bytes", "Size of the files that this worker has stored for cuts.", &w.stats.fileBytes)
	return c
}
