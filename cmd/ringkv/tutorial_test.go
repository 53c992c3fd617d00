package main

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestTutorial follows docs/tutorial.md, on other ports and with a shorter tick.
func TestTutorial(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	source, err := os.ReadFile("../../examples/tutorial/main.go")
	require.NoError(t, err)
	require.Contains(t, string(page), string(source[strings.Index(string(source), "func runZone"):]))
	zonePath := filepath.Join(t.TempDir(), "zone")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", zonePath, "../../examples/tutorial").CombinedOutput()
	require.NoError(t, err, string(output))

	addresses := allocateAddresses(7)
	_, basePort, err := net.SplitHostPort(addresses[0])
	require.NoError(t, err)
	cluster := &testCluster{t: t, addresses: addresses[:1]}
	devArguments := []string{"dev", "--nodes", "3", "--base-port", basePort, "--data-dir", t.TempDir()}
	dev := cluster.run(devArguments...)
	dev.waitForOutput("ready")
	// runPageCommand runs the line of the page that starts with prefix.
	runPageCommand := func(prefix string) *process {
		line := regexp.MustCompile("(?m)^" + regexp.QuoteMeta(prefix) + ".*$").FindString(string(page))
		require.NotEmpty(t, line, prefix)
		return cluster.run(strings.Fields(strings.ReplaceAll(line, "'", ""))[1:]...)
	}
	runPageCommand("ringkv put --writer zone-1").requireSuccess()
	require.Equal(t, "{\"hp\":100}\n", runPageCommand("ringkv get").requireSuccess())
	runPageCommand("ringkv put --writer zone-2 player").requireFailure(`its owner is "zone-1"`)
	runPageCommand("ringkv release").requireSuccess()
	runPageCommand("ringkv put --writer zone-2 --take-ownership").requireSuccess()

	startZone := func(name string) *process {
		return startCommand(t, nil, exec.Command(zonePath, "-cluster", addresses[0], "-name", name, "-tick", "50ms"))
	}
	first, second := startZone("zone-1"), startZone("zone-2")
	countPattern := regexp.MustCompile(`ticks/zone-1 = (\d+), lag (\d+)\.\d s\n`)
	readLastLine := func() (tickCount, lagSeconds int) {
		if matches := countPattern.FindAllStringSubmatch(second.stdout.String(), -1); matches != nil {
			tickCount, _ = strconv.Atoi(matches[len(matches)-1][1])
			lagSeconds, _ = strconv.Atoi(matches[len(matches)-1][2])
		}
		return tickCount, lagSeconds
	}
	waitForTicks := func() (tickCount int) {
		startCount, _ := readLastLine()
		waitUntil(t, "zone-2 is current, and shows 5 more ticks of zone-1", func() bool {
			var lagSeconds int
			tickCount, lagSeconds = readLastLine()
			return tickCount >= startCount+5 && lagSeconds == 0
		})
		return tickCount
	}
	seenCount := waitForTicks()

	successor := startZone("zone-1")
	require.NotZero(t, first.waitForExit())
	require.Contains(t, first.stderr.String(), "writer is fenced")
	successor.waitForOutput("ticks/")
	startCount, err := strconv.Atoi(regexp.MustCompile(`starts after tick (\d+)`).FindStringSubmatch(successor.stdout.String())[1])
	require.NoError(t, err)
	require.GreaterOrEqual(t, startCount, seenCount)

	killNode := func(name string) {
		id, err := strconv.Atoi(regexp.MustCompile(name + ` on \S+, process (\d+)`).FindStringSubmatch(dev.stderr.String())[1])
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(id, syscall.SIGKILL))
	}
	killNode("node-0")
	waitForTicks()
	waitUntil(t, "status reports the node as down", func() bool {
		status := cluster.run("status", "--cluster", addresses[1])
		status.waitForExit()
		return regexp.MustCompile(regexp.QuoteMeta(addresses[0]) + ` +down`).MatchString(status.stdout.String())
	})
	killNode("node-1")
	waitUntil(t, "the lag has grown to 2 s", func() bool {
		_, lagSeconds := readLastLine()
		return lagSeconds >= 2
	})

	dev.sendSignal(syscall.SIGINT)
	dev.waitForExit()
	dev = cluster.run(devArguments...)
	dev.waitForOutput("ready")
	waitForTicks()
	require.Equal(t, "{\"hp\":90}\n", runPageCommand("ringkv get").requireSuccess())
	dev.sendSignal(syscall.SIGINT)
	dev.requireSuccess()
}
