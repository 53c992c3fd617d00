package server

import (
	"flag"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// TestMain runs the tests in private namespaces if it has the permission and the tools.
// With -short it does not, so the tests that need them are skipped.
func TestMain(m *testing.M) {
	flag.Parse()
	if _, err := exec.LookPath("nft"); err == nil && !testing.Short() && !IsInNamespace() {
		if code, err := RunInNamespace(); err == nil {
			os.Exit(code)
		}
	}
	m.Run()
}

func startNode(t *testing.T, config GroupConfig, script string) *Process {
	t.Helper()
	if !IsInNamespace() && config.HasVolumes {
		t.Skip("needs root and nft")
	}
	if IsInNamespace() {
		require.NoError(t, runCommand("ip", "link", "set", "lo", "up"))
	}
	config.Directory = t.TempDir()
	group := NewGroup(config)
	t.Cleanup(func() { require.NoError(t, group.Close()) })
	node, err := group.AddNode(1)
	require.NoError(t, err)
	node.Command = []string{"sh", "-c", script}
	require.NoError(t, node.Start())
	return node
}

func TestOnlyUnexpectedExitIsCrash(t *testing.T) {
	killed := startNode(t, GroupConfig{}, "exec sleep 60")
	require.NoError(t, killed.Pause())
	KillAll([]*Process{killed})
	require.Empty(t, killed.GetCrashes())

	crashed := startNode(t, GroupConfig{}, "echo 'panic: example'; exit 2")
	require.Eventually(t, func() bool { return len(crashed.GetCrashes()) > 0 }, 10*time.Second, time.Millisecond)
	require.ErrorContains(t, crashed.GetCrashes()[0], "panic: example")
}

func TestRestoreDiskReturnsToSnapshot(t *testing.T) {
	node := startNode(t, GroupConfig{}, "exec sleep 60")
	earlier, later := filepath.Join(node.DataDirectory, "earlier"), filepath.Join(node.DataDirectory, "later")
	require.NoError(t, os.WriteFile(earlier, nil, 0o600))
	require.NoError(t, node.SnapshotDisk())
	require.NoError(t, os.WriteFile(later, nil, 0o600))
	KillAll([]*Process{node})
	require.NoError(t, node.RestoreDisk())
	require.FileExists(t, earlier)
	require.NoFileExists(t, later)
}

func TestPowerOffKeepsOnlySyncedWrites(t *testing.T) {
	if _, err := os.Stat("/dev/loop-control"); err != nil {
		t.Skip("needs loop devices")
	}
	node := startNode(t, GroupConfig{HasVolumes: true}, "exec sleep 60")
	path := filepath.Join(node.DataDirectory, "log")
	file, err := os.Create(path)
	require.NoError(t, err)
	_, err = file.WriteString("synced")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	_, err = file.WriteString(" and unsynced")
	require.NoError(t, err)
	require.NoError(t, file.Close())

	require.NoError(t, PowerOff([]*Process{node}))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "synced", string(contents))
}

func TestFirewallSeparatesServersFromClients(t *testing.T) {
	if !IsInNamespace() {
		t.Skip("needs root and nft")
	}
	firewall, err := NewFirewall()
	require.NoError(t, err)
	group := NewGroup(GroupConfig{Directory: t.TempDir(), IsIdentified: true})
	for range 2 {
		node, err := group.AddNode(1)
		require.NoError(t, err)
		listener, err := net.Listen("tcp", node.Addresses[0])
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, listener.Close()) })
	}
	nodes, clientAddress := group.GetNodes(), FormatClientAddress(3, 0)
	canNodeConnect := func(source, destination *Process) bool {
		marker := filepath.Join(source.Directory, "connected")
		host, port, _ := net.SplitHostPort(destination.Addresses[0])
		source.Command = []string{"timeout", "1", "bash", "-c", "true <>/dev/tcp/" + host + "/" + port + " && touch " + marker}
		require.NoError(t, source.Start())
		<-source.exited
		return os.Remove(marker) == nil
	}
	// listReachable covers node 0 to node 1, node 1 to node 0, and the client to node 0.
	listReachable := func() []bool {
		dialer := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientAddress)}}
		connection, err := dialer.Dial("tcp", nodes[0].Addresses[0])
		if err == nil {
			require.NoError(t, connection.Close())
		}
		return []bool{canNodeConnect(nodes[0], nodes[1]), canNodeConnect(nodes[1], nodes[0]), err == nil}
	}
	for _, test := range []struct {
		isolate  func() (func() error, error)
		expected []bool
	}{
		{func() (func() error, error) { return firewall.IsolateNodes("test", nodes[:1], true, false) }, []bool{false, false, true}},
		{func() (func() error, error) { return firewall.IsolateNodes("test", nodes[:1], false, true) }, []bool{true, true, false}},
		{func() (func() error, error) { return firewall.IsolateClient("test", clientAddress) }, []bool{true, true, false}},
	} {
		heal, err := test.isolate()
		require.NoError(t, err)
		require.Equal(t, test.expected, listReachable())
		require.NoError(t, heal())
	}
	require.Equal(t, []bool{true, true, true}, listReachable())
}

func TestShiftClockMovesOnlyTheWallClock(t *testing.T) {
	testutil.SkipIfShort(t, "a build of the standard library")
	const program = `package main
import "time"
func main() {
	start := time.Now()
	println("started")
	for time.Now().Unix()-start.Unix() < 3600 { time.Sleep(time.Millisecond) }
	println(int(time.Since(start).Hours()), time.Now().Unix())
}`
	directory := t.TempDir()
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	overlayPath, err := WriteClockOverlay(strings.TrimSpace(string(goRoot)), directory)
	require.NoError(t, err)
	sourcePath, executablePath := filepath.Join(directory, "main.go"), filepath.Join(directory, "main")
	require.NoError(t, os.WriteFile(sourcePath, []byte(program), 0o600))
	require.NoError(t, runCommand("go", "build", "-overlay", overlayPath, "-o", executablePath, sourcePath))

	node := startNode(t, GroupConfig{}, "exec "+executablePath)
	require.False(t, node.CanShiftClock())
	require.True(t, (&Process{Command: []string{executablePath}}).CanShiftClock())
	readLog := func() []byte {
		log, _ := os.ReadFile(node.getLogPath())
		return log
	}
	require.Eventually(t, func() bool { return len(readLog()) > 0 }, 10*time.Second, time.Millisecond)
	require.NoError(t, node.ShiftClock(24*time.Hour))
	<-node.exited
	fields := strings.Fields(string(readLog()))
	require.Equal(t, []string{"started", "0"}, fields[:2])
	wallSeconds, err := strconv.ParseInt(fields[2], 10, 64)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(24*time.Hour), time.Unix(wallSeconds, 0), time.Minute)
}
