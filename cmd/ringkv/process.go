package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"
)

// childStopTimeout is the time from SIGTERM to SIGKILL.
const childStopTimeout = 8 * time.Second

// processGroup runs copies of this binary, each with a log file.
type processGroup struct {
	logDirectory string
	processes    []*localcluster.Process
	// exits describes each process that has ended.
	exits chan error
}

func newProcessGroup(logDirectory string, maxProcessCount int) *processGroup {
	return &processGroup{logDirectory: logDirectory, exits: make(chan error, maxProcessCount)}
}

// start runs this binary with arguments and without credentials. It will listen on address.
func (g *processGroup) start(name, address string, arguments ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), credentialsVariable+"=")
	process, err := localcluster.StartWithLog(command, filepath.Join(g.logDirectory, name+".log"))
	if err != nil {
		return err
	}
	fmt.Fprintf(stderr, "started %s on %s, process %d\n", name, address, process.GetID())
	g.processes = append(g.processes, process)
	go func() { g.exits <- fmt.Errorf("%s ended: %s", name, process.DescribeExit()) }()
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
	timer := time.AfterFunc(childStopTimeout, func() { localcluster.Stop(syscall.SIGKILL, g.processes...) })
	localcluster.Stop(syscall.SIGTERM, g.processes...)
	timer.Stop()
}
