package localcluster

import (
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startScript(t *testing.T, script string) *Process {
	t.Helper()
	p, err := StartWithLog(exec.Command("sh", "-c", script), filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() { Stop(syscall.SIGKILL, p) })
	return p
}

func TestDescribeExitQuotesPanicOrLastLine(t *testing.T) {
	require.Equal(t, "exit status 2; its log ends with: panic: example\nstack", startScript(t, "echo a; echo 'panic: example'; echo stack; exit 2").DescribeExit())
	require.Equal(t, "exit status 0; its log ends with: b", startScript(t, "echo a; echo b").DescribeExit())
}

func TestPauseAndStopReachChildren(t *testing.T) {
	p := startScript(t, "sleep 60 & wait")
	require.Eventually(t, func() bool { return len(p.listMembers()) == 2 }, time.Minute, time.Millisecond)
	require.NoError(t, p.Pause())
	for _, member := range p.listMembers() {
		stat, err := member.Stat()
		require.NoError(t, err)
		require.Equal(t, "T", stat.State)
	}
	require.Positive(t, p.GetUsage().ResidentBytes)
	Stop(syscall.SIGTERM, p)
	require.Equal(t, "signal: terminated", p.WaitForExit().String())
	require.Zero(t, p.GetUsage())
}

func TestProcessOutlivesTheThreadOfItsCaller(t *testing.T) {
	started := make(chan *Process)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		p, _ := Start(exec.Command("sleep", "0.2"))
		started <- p
	}()
	require.True(t, (<-started).WaitForExit().Success())
}

func TestAllocateAddressesSkipsUsedPortsAndNeverRepeats(t *testing.T) {
	first, err := AllocateAddresses(1)
	require.NoError(t, err)
	used := FormatAddresses(allocator.nextPort, 1)[0]
	listener, err := net.Listen("tcp", used)
	require.NoError(t, err)
	defer listener.Close()
	seen := map[string]bool{first[0]: true, used: true}
	for range 30 {
		addresses, err := AllocateAddresses(7)
		require.NoError(t, err)
		for _, address := range addresses {
			require.False(t, seen[address], address)
			seen[address] = true
		}
	}
}
