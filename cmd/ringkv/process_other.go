//go:build !linux

package main

import "syscall"

// newChildAttributes leaves a child in this process group, so that closing the terminal ends it.
func newChildAttributes() *syscall.SysProcAttr { return nil }
