package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// childStopTimeout is the time from SIGTERM to SIGKILL.
	childStopTimeout = 8 * time.Second
	maxLogTailBytes  = 1024
)

// processGroup runs copies of this binary, each with a log file.
type processGroup struct {
	logDirectory string
	processes    []*os.Process
	running      sync.WaitGroup
	// exits describes each process that has ended.
	exits chan error
}

func newProcessGroup(logDirectory string, maxProcessCount int) *processGroup {
	return &processGroup{logDirectory: logDirectory, exits: make(chan error, maxProcessCount)}
}

// start runs this binary with arguments, listening on address and without credentials.
func (g *processGroup) start(name, address string, arguments ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(filepath.Join(g.logDirectory, name+".log"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := exec.Command(executable, append(arguments, "--listen", address)...)
	command.Env = append(os.Environ(), credentialsVariable+"=")
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newChildAttributes()
	if err := command.Start(); err != nil {
		_ = logFile.Close() // Nothing was written.
		return fmt.Errorf("start %s: %w", name, err)
	}
	fmt.Fprintf(stderr, "started %s on %s, process %d\n", name, address, command.Process.Pid)
	g.processes = append(g.processes, command.Process)
	g.running.Go(func() {
		_ = command.Wait() // ProcessState has the result.
		g.exits <- fmt.Errorf("%s ended (%v); the last line of its log: %s", name, command.ProcessState, readLastLine(logFile))
		_ = logFile.Close() // Only the child wrote to it.
	})
	return nil
}

// runWhileAlive runs step, and cancels it if a process ends meanwhile.
func (g *processGroup) runWhileAlive(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- step(ctx) }()
	select {
	case err := <-results:
		return err
	case exit := <-g.exits:
		return exit
	}
}

// stop returns when every process has ended.
func (g *processGroup) stop() {
	g.signalAll(syscall.SIGTERM)
	g.signalAll(syscall.SIGCONT)
	timer := time.AfterFunc(childStopTimeout, func() { g.signalAll(syscall.SIGKILL) })
	g.running.Wait()
	timer.Stop()
}

func (g *processGroup) signalAll(signal os.Signal) {
	for _, process := range g.processes {
		_ = process.Signal(signal) // It fails only for a process that has ended.
	}
}

func readLastLine(file *os.File) string {
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, min(info.Size(), maxLogTailBytes))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(tail))
	return text[strings.LastIndexByte(text, '\n')+1:]
}
