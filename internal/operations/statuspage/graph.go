package statuspage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/helmsgate/ringkv/internal/operations/activity"
)

// graphHeight is the height of the SVG view box, whose width is activity.PointCount - 1.
const graphHeight = 20

// graph is the current value of one figure, and a line of its history from zero to Peak.
type graph struct {
	Title, Value, Peak, Path string
	// IsFailed colors Value.
	IsFailed bool
}

// series describes one graph. getValue reports false for a point that has no value.
type series struct {
	title       string
	getValue    func(activity.ClusterPoint) (float64, bool)
	formatValue func(float64) string
}

func formatDuration(nanoseconds float64) string {
	duration := time.Duration(nanoseconds)
	if duration >= time.Second {
		return humanize.FtoaWithDigits(duration.Seconds(), 1) + " s"
	}
	return humanize.FtoaWithDigits(duration.Seconds()*1000, min(2, int(10*time.Millisecond/max(duration, 1)))) + " ms"
}

var allSeries = []series{
	{"Keys", func(p activity.ClusterPoint) (float64, bool) { return float64(p.KeyCount), p.HasAllRanges }, func(count float64) string { return humanize.Comma(int64(count)) }},
	{"Stored bytes", func(p activity.ClusterPoint) (float64, bool) { return float64(p.LiveBytes), p.HasAllRanges }, formatBytes},
	{"Saved writes/s", func(p activity.ClusterPoint) (float64, bool) { return p.SavedWritesPerSecond, p.HasAllRanges }, activity.FormatRate},
	{"Save latency, p99", func(p activity.ClusterPoint) (float64, bool) { return float64(p.SaveP99), p.SaveP99 > 0 }, formatDuration},
}

var readerLagSeries = series{"Highest reader lag", func(p activity.ClusterPoint) (float64, bool) { return float64(p.ReaderLag), p.ReaderLag > 0 }, formatDuration}

// drawGraphs takes clients with the highest lag first.
func drawGraphs(history []activity.ClusterPoint, clients []activity.Client) (graphs []graph) {
	for _, drawn := range allSeries {
		graphs = append(graphs, drawn.drawGraph(history))
	}
	// The last point is a few seconds old, which a lag that grows would show.
	if history = slices.Clone(history); len(history) > 0 && len(clients) > 0 {
		history[len(history)-1].ReaderLag = clients[0].Lag
	}
	readerLag := readerLagSeries.drawGraph(history)
	readerLag.IsFailed = len(history) > 0 && history[len(history)-1].ReaderLag > slowLag
	return append(graphs, readerLag)
}

func (s series) drawGraph(history []activity.ClusterPoint) graph {
	drawn, peak := graph{Title: s.title, Value: "-", Peak: "-"}, 0.0
	for _, point := range history {
		if value, hasValue := s.getValue(point); hasValue && value >= peak {
			peak, drawn.Peak = value, s.formatValue(value)
		}
	}
	var path strings.Builder
	isConnected := false
	for index, point := range history {
		value, hasValue := s.getValue(point)
		if hasValue {
			// A subpath begins with a line of no length, so that a lone point shows as a dot.
			x, y := activity.PointCount-len(history)+index, graphHeight*(1-value/max(peak, 1))
			if !isConnected {
				fmt.Fprintf(&path, "M%d %.1f", x, y)
			}
			fmt.Fprintf(&path, "L%d %.1f", x, y)
		}
		if isConnected = hasValue; hasValue && index == len(history)-1 {
			drawn.Value = s.formatValue(value)
		}
	}
	drawn.Path = path.String()
	return drawn
}
