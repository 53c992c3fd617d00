package main

import "syscall"

// newChildAttributes keeps terminal signals from a child, and kills it if this process is killed.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
