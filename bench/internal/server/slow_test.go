package server

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests assert only lower bounds of durations, which hold on a machine of any speed.

func requireDevices(t *testing.T, paths ...string) {
	t.Helper()
	if !IsInNamespace() {
		t.Skip("needs root and nft")
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			t.Skip(err)
		}
	}
}

// measureEcho returns the time in which byteCount bytes reach the address of node and return.
func measureEcho(t *testing.T, node *Process, byteCount int64) time.Duration {
	t.Helper()
	listener, err := net.Listen("tcp", node.Addresses[0])
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTimeout("tcp", node.Addresses[0], 10*time.Second)
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	go func() { _, _ = io.CopyN(accepted, accepted, byteCount) }()
	start := time.Now()
	go func() { _, _ = client.Write(make([]byte, byteCount)) }()
	_, err = io.CopyN(io.Discard, client, byteCount)
	require.NoError(t, err)
	return time.Since(start)
}

func TestSetFlushTimeDelaysFsync(t *testing.T) {
	requireDevices(t, "/dev/loop-control", "/dev/fuse")
	node := startNode(t, GroupConfig{HasSlowVolumes: true}, "exec sleep 60")
	require.NoError(t, node.SetFlushTime(200*time.Millisecond))
	file, err := os.Create(filepath.Join(node.DataDirectory, "log"))
	require.NoError(t, err)
	defer file.Close()
	start := time.Now()
	require.NoError(t, file.Sync())
	require.GreaterOrEqual(t, time.Since(start), 200*time.Millisecond)
}

func TestSlowLinksLimitsTheRate(t *testing.T) {
	requireDevices(t)
	firewall, err := NewFirewall()
	require.NoError(t, err)
	node := startNode(t, GroupConfig{IsIdentified: true}, "exec sleep 60")
	heal, err := firewall.SlowLinks("slow", []*Process{node}, 8e6)
	require.NoError(t, err)
	require.Greater(t, measureEcho(t, node, 600_000), 400*time.Millisecond)
	require.NoError(t, heal())
}

func TestAddRoundTripDelaysPackets(t *testing.T) {
	requireDevices(t, "/dev/net/tun")
	require.NoError(t, redirectLoopback(50*time.Millisecond))
	t.Cleanup(func() { require.NoError(t, runScript("tc", "qdisc delete dev lo clsact")) })
	require.GreaterOrEqual(t, measureEcho(t, startNode(t, GroupConfig{}, "exec sleep 60"), 1), 100*time.Millisecond)
}
