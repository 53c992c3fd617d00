package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/helmsgate/ringkv/internal/operations/printable"
)

// All output goes through these, except the exact bytes of a value that get writes to a pipe or with --raw.
var stdout, stderr = printable.NewWriter(os.Stdout), printable.NewWriter(os.Stderr)

// printJSON prints value as one line.
func printJSON(value any) error { return json.NewEncoder(stdout).Encode(value) }

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

// progressBar shows a percentage and the remaining time on standard error, if that is a terminal.
type progressBar struct {
	bar *progressbar.ProgressBar
}

const progressStepCount = 1000

func newProgressBar(description string) progressBar {
	return progressBar{progressbar.NewOptions(progressStepCount,
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(isTerminal(os.Stderr)),
		progressbar.OptionSetDescription(description),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)}
}

// update shows that done of total is finished. A failure to draw is ignored.
func (p progressBar) update(done, total int64) {
	if total > 0 {
		_ = p.bar.Set(min(progressStepCount-1, int(progressStepCount*float64(done)/float64(total))))
	}
}

// clear removes the bar from the terminal.
func (p progressBar) clear() { _ = p.bar.Finish() }

// progressLineInterval is the least time before and between lines about an unfinished command.
const progressLineInterval = time.Second

// commandProgress shows a bar on a terminal if the controller counts a command's
// remaining slots, and otherwise prints what the command waits for.
type commandProgress struct {
	bar          progressBar
	slotCount    int
	lastMessage  string
	lastLineTime time.Time
}

func newCommandProgress(description string) *commandProgress {
	return &commandProgress{bar: newProgressBar(description), lastLineTime: time.Now()}
}

func (p *commandProgress) report(remainingSlots int, message string) {
	p.slotCount = max(p.slotCount, remainingSlots)
	if remainingSlots > 0 && isTerminal(os.Stderr) {
		p.bar.update(int64(p.slotCount-remainingSlots), int64(p.slotCount))
	} else if message != p.lastMessage && time.Since(p.lastLineTime) >= progressLineInterval {
		p.lastMessage, p.lastLineTime = message, time.Now()
		fmt.Fprintln(stderr, "waiting:", message)
	}
}
