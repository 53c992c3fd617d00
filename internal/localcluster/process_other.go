//go:build unix && !linux

package localcluster

import (
	"os"
	"syscall"
)

// setChildAttributes leaves a child in this process group, so that closing the terminal ends it.
func setChildAttributes(*syscall.SysProcAttr) {}

func signalChild(child *os.Process, signal syscall.Signal) {
	_ = child.Signal(signal) // It fails only for a process that has just ended.
}

// Pause sends SIGSTOP. Only Linux can tell when it has taken effect.
func (p *Process) Pause() error { return p.command.Process.Signal(syscall.SIGSTOP) }
