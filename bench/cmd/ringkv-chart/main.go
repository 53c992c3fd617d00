// Command ringkv-chart reads the output of compare.sh from standard input, and writes the README's chart as SVG.
package main

import (
	"bufio"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"text/template"
)

// These lengths are in pixels. The template has the positions that do not depend on the data.
const (
	firstGroupY, groupTitleHeight, barSpacing, footerHeight = 66, 34, 26, 34
	maxLatencyWidth, maxCPUWidth                            = 340, 130
)

// maxStealPercent is the steal time above which a run describes the host, and is left out.
const maxStealPercent = 3

//go:embed chart.svg.tmpl
var chartTemplate string

var summaryPattern = regexp.MustCompile(`^(current|release|valkey)\S* load=(\S+) .*saved/s=(\d+) p50=([\d.]+) p99=([\d.]+) .*server_us=(\d+) .*steal=(\d+)% failed=0 violations=0$`)

var storeStyles = map[string]struct{ label, color string }{
	"current": {"ringkv 0.5", "#0b62d6"}, "release": {"ringkv 0.4", "#5f7f9f"}, "valkey": {"Valkey", "#b85a00"},
}

// series has one figure of each run.
type series []float64

// GetMedian returns the mean of the middle two for an even count.
func (s series) GetMedian() float64 {
	sorted := slices.Sorted(slices.Values(s))
	return (sorted[(len(s)-1)/2] + sorted[len(s)/2]) / 2
}

// bar has the runs of one store at one load.
type bar struct {
	Label, Color        string
	P50, P99, ServerCPU series
	Y                   int
}

// group has the stores at one load.
type group struct {
	loadFactor string
	writeRate  int
	Bars       []*bar
	Y          int
}

// FormatTitle returns the highest saved rate of the runs, in whole hundreds.
func (g *group) FormatTitle() string {
	return fmt.Sprintf("%d,%d00 writes/s", g.writeRate/1000, g.writeRate/100%10)
}

func main() {
	if err := drawChart(os.Stdout, os.Stdin); err != nil {
		fmt.Fprintln(os.Stderr, "ringkv-chart:", err)
		os.Exit(2)
	}
}

// parseGroups keeps the order in which loads and stores first appear.
func parseGroups(summaries io.Reader) (groups []*group, err error) {
	lines := bufio.NewScanner(summaries)
	for lines.Scan() {
		fields := summaryPattern.FindStringSubmatch(lines.Text())
		if fields == nil {
			return nil, fmt.Errorf("line is %q, expected compare.sh's summary of a run without a failed write or a violation", lines.Text())
		}
		var numbers [5]float64
		for index := range numbers {
			if numbers[index], err = strconv.ParseFloat(fields[3+index], 64); err != nil {
				return nil, err
			}
		}
		writeRate, p50, p99, serverCPU, stealPercent := numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]
		style := storeStyles[fields[1]]
		load := findOrAppend(&groups, &group{loadFactor: fields[2]}, func(g *group) string { return g.loadFactor })
		load.writeRate = max(load.writeRate, int(writeRate))
		store := findOrAppend(&load.Bars, &bar{Label: style.label, Color: style.color}, func(b *bar) string { return b.Label })
		if stealPercent <= maxStealPercent {
			store.P50, store.P99, store.ServerCPU = append(store.P50, p50), append(store.P99, p99), append(store.ServerCPU, serverCPU)
		}
	}
	return groups, lines.Err()
}

// findOrAppend returns the element of list that has the key of added, after appending added if there is none.
func findOrAppend[T any](list *[]*T, added *T, getKey func(*T) string) *T {
	if index := slices.IndexFunc(*list, func(element *T) bool { return getKey(element) == getKey(added) }); index >= 0 {
		return (*list)[index]
	}
	*list = append(*list, added)
	return added
}

func drawChart(output io.Writer, summaries io.Reader) error {
	groups, err := parseGroups(summaries)
	if err != nil {
		return err
	}
	if len(groups) == 0 {
		return errors.New("the input has no run")
	}
	y, maxLatency, maxCPU := firstGroupY, 0.0, 0.0
	for _, load := range groups {
		load.Y, y = y, y+groupTitleHeight
		for _, store := range load.Bars {
			if len(store.P99) == 0 {
				return fmt.Errorf("%s at %s has no run with at most %d%% of steal time", store.Label, load.FormatTitle(), maxStealPercent)
			}
			store.Y, y = y, y+barSpacing
			maxLatency, maxCPU = max(maxLatency, slices.Max(store.P99)), max(maxCPU, store.ServerCPU.GetMedian())
		}
	}
	return template.Must(template.New("chart").Funcs(template.FuncMap{
		"scaleLatency": func(milliseconds float64) int { return int(maxLatencyWidth * milliseconds / maxLatency) },
		"scaleCPU":     func(microseconds float64) int { return int(maxCPUWidth * microseconds / maxCPU) },
	}).Parse(chartTemplate)).Execute(output, map[string]any{"Groups": groups, "FooterY": y, "Height": y + footerHeight})
}
