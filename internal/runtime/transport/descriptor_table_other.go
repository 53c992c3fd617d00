//go:build !linux

package transport

func growDescriptorTable() {}
