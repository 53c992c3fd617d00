//go:build !linux

package storage

func adviseHugePages([]bucket) {}
