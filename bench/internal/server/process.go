package server

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"
)

// Process is a server that can be stopped and started again with the same configuration.
type Process struct {
	Index int
	// Addresses are the loopback addresses reserved for the process.
	Addresses []string
	// Directory is the working directory. It contains DataDirectory.
	Directory, DataDirectory string
	// Command is the executable and its arguments.
	Command []string

	environment []string
	cpuList     string
	groupID     uint32
	volume      *volume
	isRemote    bool

	mutex   sync.Mutex
	running *localcluster.Process
	// exited is closed once the end of running has been recorded.
	exited   chan struct{}
	isPaused bool
	// isStopping is true from SIGKILL or SIGTERM, and isExitExpected from ExpectExit, until the next Start.
	isStopping, isExitExpected bool
	startCount                 int
	clockOffset                time.Duration
	crashes                    []error
	// finishedUsage sums the earlier runs of the process; currentUsage is the last sample of this one.
	finishedUsage, currentUsage Usage
}

func (p *Process) getLogPath() string           { return p.Directory + ".log" }
func (p *Process) getSnapshotDirectory() string { return p.Directory + ".snapshot" }

// Start runs Command, unless the process is running.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running != nil {
		return nil
	}
	if err := os.MkdirAll(p.DataDirectory, 0o700); err != nil {
		return err
	}
	command := exec.Command(p.Command[0], p.Command[1:]...)
	if p.cpuList != "" {
		command = exec.Command("taskset", append([]string{"--cpu-list", p.cpuList}, p.Command...)...)
	}
	command.Dir, command.Env = p.Directory, append(os.Environ(), p.environment...)
	command.Env = append(command.Env, clockVariable+"="+p.getClockPath())
	if p.groupID != 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(os.Getuid()), Gid: p.groupID, NoSetGroups: true}}
	}
	running, err := localcluster.StartWithLog(command, p.getLogPath())
	if err != nil {
		return err
	}
	p.running, p.exited, p.isStopping, p.isExitExpected = running, make(chan struct{}), false, false
	p.startCount++
	go p.recordExit(running)
	return nil
}

func (p *Process) recordExit(running *localcluster.Process) {
	state := running.WaitForExit()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isStopping && (!p.isExitExpected || !state.Success()) {
		p.crashes = append(p.crashes, fmt.Errorf("%s ended: %s", filepath.Base(p.Directory), running.DescribeExit()))
	}
	p.finishedUsage, p.currentUsage = p.finishedUsage.Add(p.currentUsage), Usage{}
	p.running, p.isPaused = nil, false
	close(p.exited)
}

// GetCrashes returns one error for each time that the process ended by itself.
func (p *Process) GetCrashes() []error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.crashes
}

// GetState returns how often the process was started, and whether it is neither stopped nor paused.
func (p *Process) GetState() (startCount int, isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.startCount, p.isRemote || p.running != nil && !p.isPaused
}

// ExpectExit keeps the next exit from counting as a crash, if its status is 0.
func (p *Process) ExpectExit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isExitExpected = true
}

// sendSignal signals the process and its children, and returns a channel that closes when it has ended.
func (p *Process) sendSignal(signal syscall.Signal) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return nil
	}
	p.sampleUsage()
	p.isPaused = signal != syscall.SIGCONT
	p.isStopping = p.isStopping || signal == syscall.SIGKILL || signal == syscall.SIGTERM
	p.running.SendSignal(signal)
	return p.exited
}

// KillAll sends SIGKILL to all processes, then waits until they have ended.
func KillAll(processes []*Process) { StopAll(processes, syscall.SIGKILL) }

// StopAll sends signal to all processes, then waits until they have ended.
func StopAll(processes []*Process, signal syscall.Signal) {
	var exits []<-chan struct{}
	for _, process := range processes {
		if exited := process.sendSignal(signal); exited != nil {
			exits = append(exits, exited)
		}
	}
	for _, exited := range exits {
		<-exited
	}
}

// Pause sends SIGSTOP and waits until every thread has stopped.
func (p *Process) Pause() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return nil
	}
	p.isPaused = true
	return p.running.Pause()
}

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

// WipeDisk deletes the data of a stopped process.
func (p *Process) WipeDisk() error { return os.RemoveAll(p.DataDirectory) }

// SnapshotDisk takes a crash-consistent copy of the data. The process is paused meanwhile.
func (p *Process) SnapshotDisk() error {
	if _, isRunning := p.GetState(); isRunning {
		defer p.Resume()
		if err := p.Pause(); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(p.getSnapshotDirectory()); err != nil {
		return err
	}
	return runCommand("cp", "--archive", "--reflink=auto", p.DataDirectory, p.getSnapshotDirectory())
}

// RestoreDisk replaces the data of a stopped process by the copy of SnapshotDisk.
func (p *Process) RestoreDisk() error {
	if err := p.WipeDisk(); err != nil {
		return err
	}
	return runCommand("mv", p.getSnapshotDirectory(), p.DataDirectory)
}

// PowerOff kills processes and discards the writes that they had not synced.
func PowerOff(processes []*Process) error {
	var err error
	for _, process := range processes {
		process.sendSignal(syscall.SIGKILL)
	}
	for _, process := range processes {
		err = errors.Join(err, process.volume.discardUnsyncedWrites())
	}
	KillAll(processes)
	for _, process := range processes {
		err = errors.Join(err, process.volume.remount())
	}
	return err
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}
