package server

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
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

func newTestFirewall(t *testing.T) *Firewall {
	t.Helper()
	firewall, err := NewFirewall()
	require.NoError(t, err)
	// A deletion fails if the test has not added that discipline.
	t.Cleanup(func() {
		_, _ = runScript("tc", "qdisc delete dev lo clsact"), runScript("tc", "qdisc delete dev lo root")
	})
	return firewall
}

// connectTo returns both ends of a connection to the address of node.
func connectTo(t *testing.T, node *Process) (client, accepted net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", node.Addresses[0])
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.DialTimeout("tcp", node.Addresses[0], 10*time.Second)
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return client, accepted
}

// measureEcho returns the time in which byteCount bytes reach the address of node and return.
func measureEcho(t *testing.T, node *Process, byteCount int64) time.Duration {
	t.Helper()
	client, accepted := connectTo(t, node)
	go func() { _, _ = io.CopyN(accepted, accepted, byteCount) }()
	start := time.Now()
	go func() { _, _ = client.Write(make([]byte, byteCount)) }()
	_, err := io.CopyN(io.Discard, client, byteCount)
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
	firewall := newTestFirewall(t)
	node := startNode(t, GroupConfig{IsIdentified: true}, "exec sleep 60")
	heal, err := firewall.SlowLinks("slow", []*Process{node}, 8e6)
	require.NoError(t, err)
	require.Greater(t, measureEcho(t, node, 600_000), 400*time.Millisecond)
	require.NoError(t, heal())
}

func TestAddRoundTripDelaysPackets(t *testing.T) {
	requireDevices(t, "/dev/net/tun")
	firewall := newTestFirewall(t)
	firewall.SetLinkDelay(50 * time.Millisecond)
	require.NoError(t, firewall.redirectLoopback(allPacketsFilter))
	require.GreaterOrEqual(t, measureEcho(t, startNode(t, GroupConfig{}, "exec sleep 60"), 1), 100*time.Millisecond)
}

func TestLinkDelayAppliesOnlyToSlowLinks(t *testing.T) {
	requireDevices(t, "/dev/net/tun")
	firewall := newTestFirewall(t)
	require.NoError(t, firewall.PrepareLinkDelay())
	node := startNode(t, GroupConfig{IsIdentified: true}, "exec sleep 60")
	// The dial of measureEcho would time out.
	firewall.SetLinkDelay(time.Hour)
	measureEcho(t, node, 1)

	firewall.SetLinkDelay(50 * time.Millisecond)
	heal, err := firewall.SlowLinks("slow", []*Process{node}, 8e6)
	require.NoError(t, err)
	require.GreaterOrEqual(t, measureEcho(t, node, 1), 100*time.Millisecond)
	require.NoError(t, heal())
}

func TestResetConnectionsDiscardsStalledData(t *testing.T) {
	requireDevices(t)
	firewall := newTestFirewall(t)
	node := startNode(t, GroupConfig{IsIdentified: true}, "exec sleep 60")
	for isReset, expected := range map[bool]string{false: "data", true: ""} {
		client, accepted := connectTo(t, node)
		heal, err := firewall.DropPackets("stall", []Condition{MatchAcceptors(node)})
		require.NoError(t, err)
		_, err = client.Write([]byte("data"))
		require.NoError(t, errors.Join(err, client.Close()))
		if isReset {
			require.NoError(t, firewall.ResetConnections(node))
		}
		require.NoError(t, heal())
		received, err := io.ReadAll(accepted)
		require.Equal(t, isReset, err != nil, "error %v", err)
		require.Equal(t, expected, string(received))
	}
}

func TestFreezeDiskDelaysAndFillDiskFailsWrites(t *testing.T) {
	requireDevices(t, "/dev/loop-control")
	node := startNode(t, GroupConfig{HasVolumes: true, VolumeBytes: 64 << 20}, "exec sleep 60")
	writeFile := func(name string) error {
		return os.WriteFile(filepath.Join(node.DataDirectory, name), make([]byte, 1<<20), 0o600)
	}
	thaw, err := node.FreezeDisk()
	require.NoError(t, err)
	start, thawed := time.Now(), make(chan error)
	time.AfterFunc(200*time.Millisecond, func() { thawed <- thaw() })
	require.NoError(t, writeFile("frozen"))
	require.GreaterOrEqual(t, time.Since(start), 200*time.Millisecond)
	require.NoError(t, <-thawed)

	free, err := node.FillDisk()
	require.NoError(t, err)
	require.ErrorIs(t, writeFile("full"), syscall.ENOSPC)
	require.NoError(t, free())
	require.NoError(t, writeFile("full"))
}
