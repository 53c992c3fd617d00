package raft

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. The library's information is debug detail here.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logLine(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft", "detail", fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)          {}
func (l raftLogger) Debugf(string, ...any) {}
func (l raftLogger) Info(values ...any)    { l.Infof("%v", values) }
func (l raftLogger) Infof(format string, values ...any) {
	l.logLine(slog.LevelDebug, format, values...)
}
func (l raftLogger) Warning(values ...any) { l.Warningf("%v", values) }
func (l raftLogger) Warningf(format string, values ...any) {
	l.logLine(slog.LevelWarn, format, values...)
}
func (l raftLogger) Error(values ...any) { l.Errorf("%v", values) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.logLine(slog.LevelError, format, values...)
}
func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
