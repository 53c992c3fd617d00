package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/helmsgate/ringkv/internal/operations/printable"
)

// logFlushTimeout bounds the wait for a blocked standard error when a process exits.
const logFlushTimeout = 2 * time.Second

// flushLog must run before the process exits.
var flushLog = func() {}

// logFlags configures the structured log on standard error.
type logFlags struct {
	level  slog.Level
	format string
}

func (f *logFlags) register(flags *pflag.FlagSet) {
	flags.TextVar(&f.level, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	flags.StringVar(&f.format, "log-format", "text", "`FORMAT` of the log: text or json")
}

// newLogger returns the logger of a long-running process. From then on, a standard
// error that is blocked or closed costs lines, and neither stalls nor ends the process.
func (f *logFlags) newLogger() (logger *slog.Logger, err error) {
	queue := newLogQueue(os.Stderr, func(lineCount int) {
		logger.Warn("log lines were dropped, because standard error was blocked or failed", "line_count", lineCount)
	})
	output, options := printable.NewWriter(queue), &slog.HandlerOptions{Level: f.level}
	switch f.format {
	case "text":
		logger = slog.New(slog.NewTextHandler(output, options))
	case "json":
		logger = slog.New(slog.NewJSONHandler(output, options))
	default:
		return nil, fmt.Errorf("--log-format is %q, expected text or json", f.format)
	}
	signal.Ignore(syscall.SIGPIPE)
	stderr, flushLog = output, func() { queue.Flush(logFlushTimeout) }
	return logger, nil
}
