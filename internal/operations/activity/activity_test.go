package activity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func newTestSampler() (*simnet.World, *Sampler) {
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	return world, NewSampler(world.StartProcess("node"), func(eventloop.Connection) uint64 { return 1 })
}

func TestSamplesEstimateRatesAtAnyLoad(t *testing.T) {
	// The pattern repeats, which a fixed distance between samples would miss or exaggerate.
	keys := []string{"cold:0", "cold:1", "cold:2", "hot/{a}/x", "hot/{a}/x", "cold:3", "cold:4", "hot/{a}/x", "cold:5", "cold:6"}
	for _, rate := range []int{10, 2000, 1_000_000} {
		world, sampler := newTestSampler()
		for range 15 {
			world.After(time.Second, func() {})
			world.RunUntil(time.Second, func() bool { return false })
			for index := range rate {
				sampler.AddRecord(nil, keys[index%len(keys)], 100)
			}
			sampler.AdaptInterval()
		}
		samples := sampler.CopySamples()
		require.Less(t, len(samples), 3*samplesPerSecond*int(Window.Seconds()))
		report := Report{Clients: []Client{{ID: 1}}}
		report.AddSamples(samples, nil, nil, Window, 1)
		require.Equal(t, "hot/{a}/x", string(report.Keys[0].Name))
		require.InEpsilon(t, 0.3*float64(rate), report.Keys[0].Writes, 0.15)
		require.InEpsilon(t, rate, report.Clients[0].Writes, 0.11)
		require.Equal(t, [][]byte{[]byte("cold:"), []byte("hot/"), []byte("hot/{a}")}, [][]byte{report.Prefixes[0].Name, report.Prefixes[1].Name, report.Prefixes[2].Name})
	}
}

func TestRareReadsDoNotOutrankBusyKeys(t *testing.T) {
	probe, written, read := Rates{Reads: 1, ReadBytes: 26}, Rates{Writes: 20, WrittenBytes: 30_000}, Rates{Reads: 5000, ReadBytes: 5000}
	total := Rates{Writes: 800, WrittenBytes: 1_200_000, Reads: 1, ReadBytes: 26}
	require.Equal(t, []Rates{written, probe}, SelectBusiest([]Rates{probe, written}, ByLargestShare, total, 2))
	total.add(read)
	require.Equal(t, []Rates{read}, SelectBusiest([]Rates{probe, written, read}, ByLargestShare, total, 1))
}

func TestMergeCountsEachClientOnce(t *testing.T) {
	summary := MergeReports([]*Report{
		{Clients: []Client{{ID: 1, Writers: []string{"a"}, WatchedKeyCount: 3, WatchedPrefixCount: 1}}},
		{Clients: []Client{{ID: 1, Writers: []string{"a", "b"}, WatchedKeyCount: 4, WatchedPrefixCount: 1}, {ID: 2, Lag: time.Second}}},
	}, requestTime)
	require.Equal(t, []Client{{ID: 2, Writers: []string{}, Lag: time.Second}, {ID: 1, Writers: []string{"a", "b"}, WatchedKeyCount: 7, WatchedPrefixCount: 1}}, summary.Clients)
}

var requestTime = time.Unix(1000, 0).Add(pointDelay)

// newReport returns a report of two ranges, each with one of rates in each of the last points. A negative rate is a missing point.
// The node's clock and the phase of its points depend on its ID.
func newReport(node ring.NodeID, rates ...float64) *Report {
	report := &Report{Node: node, Time: time.Duration(node) * time.Hour, ArrivalTime: requestTime}
	for index, rate := range rates {
		end := report.Time - pointDelay - time.Duration(len(rates)-1-index)*PointInterval + time.Duration(node)*PointInterval/4
		if rate >= 0 {
			report.History = append(report.History, Point{Load: Load{SaveP99: time.Duration(node)}, Start: end - PointInterval, End: end, Ranges: []RangeLoad{
				{Span: ring.Span{Last: 99}, KeyCount: 1, LiveBytes: 10, SavedWritesPerSecond: rate},
				{Span: ring.Span{First: 100, Last: ring.SlotCount - 1}, KeyCount: 2, LiveBytes: 20, SavedWritesPerSecond: rate},
			}})
		}
	}
	return report
}

func listRates(history []ClusterPoint, count int) (rates []float64) {
	for _, point := range history[len(history)-count:] {
		if rates = append(rates, point.SavedWritesPerSecond); !point.HasAllRanges {
			rates[len(rates)-1] = -1
		}
	}
	return rates
}

func TestHistoryShowsAnOutageWhicheverNodesAnswer(t *testing.T) {
	expected, survivor := []float64{-1, 100, 100, 0, 0, 100}, newReport(1, 50, 50, 0, 0, 50)
	cutOff := newReport(2, 50, 0, 0, 0, 0)
	for index := range cutOff.History[1:] {
		cutOff.History[index+1].Ranges[0].IsStale, cutOff.History[index+1].Ranges[1].IsStale = true, true
	}
	for name, reports := range map[string][]*Report{
		"two are silent":     {survivor},
		"two were paused":    {survivor, newReport(2, 50, 50, -1, -1, 50), newReport(3, 50, 50, -1, -1, 90)},
		"two have restarted": {survivor, newReport(2, 50), newReport(3, 90)},
		"one is cut off":     {cutOff, survivor},
	} {
		require.Equal(t, expected, listRates(mergeHistories(reports, requestTime), 6), name)
	}
	before := mergeHistories([]*Report{survivor, newReport(2, 50)}, requestTime)
	require.Equal(t, ClusterPoint{time.Unix(1000, 0), Load{SavedWritesPerSecond: 100, SaveP99: 2}, 3, 30, true}, before[PointCount-1])

	restarted := newReport(1, 10)
	restarted.ArrivalTime = requestTime.Add(PointInterval)
	require.Equal(t, append(expected, 20), listRates(ExtendHistory(before, mergeHistories([]*Report{restarted}, restarted.ArrivalTime)), 7))
}

func TestReaderIsSilentOnlyIfNoReceiverHearsIt(t *testing.T) {
	reports := []*Report{newReport(1, 0), newReport(2, 0), newReport(3, 0)}
	for index, report := range reports {
		report.SilentReaders = []SilentReader{{ID: 7, Lag: time.Minute, Receivers: []ring.NodeID{1, 2, 3}}}
		report.History[0].SilentReaders = report.SilentReaders
		if summary := MergeReports(reports, requestTime); index < len(reports)-1 {
			require.Empty(t, summary.Clients)
			require.Zero(t, summary.History[PointCount-1].ReaderLag)
		}
	}
	for _, answering := range [][]*Report{reports, reports[:1]} {
		summary := MergeReports(answering, requestTime)
		require.Equal(t, []Client{{ID: 7, Writers: []string{}, Lag: time.Minute, IsSilent: true}}, summary.Clients)
		require.Equal(t, time.Minute, summary.History[PointCount-1].ReaderLag)
	}
}

func TestReaderStaysSilentAfterItsOtherReceiversRestart(t *testing.T) {
	reports := []*Report{newReport(1, 0), newReport(2, 0), newReport(3, 0)}
	reports[0].SilentReaders = []SilentReader{{ID: 7, Lag: time.Minute, Silence: time.Minute, Receivers: []ring.NodeID{1, 2, 3}}}
	reports[0].History[0].SilentReaders = reports[0].SilentReaders
	for _, restarted := range reports[1:] {
		require.Empty(t, MergeReports(reports, requestTime).Clients)
		restarted.StartTime = restarted.Time - 30*time.Second
	}
	summary := MergeReports(reports, requestTime)
	require.Equal(t, []Client{{ID: 7, Writers: []string{}, Lag: time.Minute, IsSilent: true}}, summary.Clients)
	require.Equal(t, time.Minute, summary.History[PointCount-1].ReaderLag)
}

// BenchmarkAddRecord is the cost for each write at a million writes a second.
func BenchmarkAddRecord(b *testing.B) {
	_, sampler := newTestSampler()
	for count := 1; b.Loop(); count++ {
		if sampler.AddRecord(nil, "player/12345/position", 300); count%1_000_000 == 0 {
			sampler.AdaptInterval()
		}
	}
}
