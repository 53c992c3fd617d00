// Package localcluster runs the processes of a cluster on one machine, for "ringkv dev",
// the tests of the command, and the bench module.
package localcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

const maxLogTailBytes = 64 << 10

// Process is one run of a program. On Linux, signals also reach its children. On Linux and
// Windows, it is killed if this process ends. Its methods are safe for concurrent use.
type Process struct {
	command *exec.Cmd
	// logPath is empty unless StartWithLog started the process.
	logPath string
	exited  chan struct{}
}

// Start runs command, and takes ownership of it.
func Start(command *exec.Cmd) (*Process, error) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	setChildAttributes(command.SysProcAttr)
	p, startErrors := &Process{command: command, exited: make(chan struct{})}, make(chan error)
	go func() {
		// Linux sends the parent-death signal when the thread that started the child ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := startChild(command)
		if startErrors <- err; err == nil {
			_ = command.Wait() // ProcessState has the result.
			close(p.exited)
		}
	}()
	if err := <-startErrors; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Args[0], err)
	}
	return p, nil
}

// StartWithLog is Start with the standard output and error appended to the file at logPath.
func StartWithLog(command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	p, err := Start(command)
	if err == nil {
		p.logPath = logPath
	}
	return p, err
}

// GetID returns the process ID.
func (p *Process) GetID() int { return p.command.Process.Pid }

// Exited returns a channel that is closed once the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// WaitForExit returns how the process ended.
func (p *Process) WaitForExit() *os.ProcessState {
	<-p.exited
	return p.command.ProcessState
}

// SendSignal does nothing once the process has ended.
func (p *Process) SendSignal(signal syscall.Signal) {
	select {
	case <-p.exited:
	default:
		signalChild(p.command.Process, signal)
	}
}

// Stop sends signal to all processes, resumes the paused ones, and waits until they have ended.
func Stop(signal syscall.Signal, processes ...*Process) {
	for _, p := range processes {
		p.SendSignal(signal)
		p.resume()
	}
	for _, p := range processes {
		p.WaitForExit()
	}
}

// DescribeExit waits for the process to end. It returns the exit status, and from the
// log the start of a Go panic or else the last line.
func (p *Process) DescribeExit() string {
	const maxExcerptBytes = 1500
	state := p.WaitForExit()
	tail, err := readTail(p.logPath)
	if err != nil {
		return fmt.Sprintf("%v; %v", state, err)
	}
	tail = bytes.TrimSpace(tail)
	start := bytes.LastIndex(tail, []byte("panic: "))
	if start < 0 {
		start = bytes.LastIndexByte(tail, '\n') + 1
	}
	return fmt.Sprintf("%v; its log ends with: %s", state, tail[start:min(len(tail), start+maxExcerptBytes)])
}

func readTail(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, max(0, info.Size()-maxLogTailBytes), maxLogTailBytes))
}
