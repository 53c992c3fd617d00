//go:build unix

package localcluster

import (
	"os/exec"
	"syscall"
)

func startChild(command *exec.Cmd) error { return command.Start() }

func (p *Process) resume() { p.SendSignal(syscall.SIGCONT) }
