package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// cgroupVariable names a cgroup directory, of version 1 or 2, in which the tests may create cgroups with a memory limit.
const cgroupVariable = "RINGKV_TEST_CGROUP"

// cgroupClientCount is enough clients of large values to take a node without a limit to twice testMemoryBytes.
const cgroupClientCount = 96

// memoryCgroup is the cgroup of one node.
type memoryCgroup struct {
	t *testing.T
	// limitFile and eventsFile are the file names of the cgroup's version.
	directory, limitFile, eventsFile string
}

// createMemoryCgroup returns a new cgroup in parentDirectory with a limit of testMemoryBytes and no swap.
func createMemoryCgroup(t *testing.T, parentDirectory string) memoryCgroup {
	directory, err := os.MkdirTemp(parentDirectory, "node") //nolint:usetesting // The directory is a cgroup.
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.Remove(directory)) })
	group, swapFile := memoryCgroup{t, directory, "memory.max", "memory.events"}, "memory.swap.max"
	if _, err := os.Stat(filepath.Join(directory, "memory.limit_in_bytes")); err == nil {
		group.limitFile, group.eventsFile, swapFile = "memory.limit_in_bytes", "memory.oom_control", "memory.swappiness"
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, group.limitFile), []byte(strconv.Itoa(testMemoryBytes)), 0),
		"%s must be a cgroup whose children have the memory controller", cgroupVariable)
	require.NoError(t, os.WriteFile(filepath.Join(directory, swapFile), []byte("0"), 0))
	return group
}

// hasOOMKill reports whether the kernel has killed a process of g for lack of memory.
func (g memoryCgroup) hasOOMKill() bool {
	events, err := os.ReadFile(filepath.Join(g.directory, g.eventsFile))
	require.NoError(g.t, err)
	match := regexp.MustCompile(`(?m)^oom_kill (\d+)$`).FindSubmatch(events)
	require.NotNil(g.t, match, "%s has no oom_kill count: %s", g.eventsFile, events)
	return string(match[1]) != "0"
}

// startCgroupCluster starts three nodes with the further flags, each in a cgroup of its own.
func startCgroupCluster(t *testing.T, flags ...string) (cluster *testCluster, groups []memoryCgroup) {
	parentDirectory := os.Getenv(cgroupVariable)
	if parentDirectory == "" {
		t.Skipf("%s is not set", cgroupVariable)
	}
	skipUnderRaceDetector(t)
	executable, err := os.Executable()
	require.NoError(t, err)
	cluster = startCluster(t, 3, "")
	for _, node := range cluster.nodes {
		group := createMemoryCgroup(t, parentDirectory)
		groups = append(groups, group)
		node.kill()
		// The shell joins the cgroup first, so that the node finds the limit when it starts.
		launcher := []string{"-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, group.directory, executable}
		node.process = startCommand(t, nil, exec.Command("sh", slices.Concat(launcher, node.arguments, flags)...))
	}
	cluster.getStatus("--wait")
	return cluster, groups
}

func TestCgroupLimitIsTheDefaultAndNoNodeIsKilled(t *testing.T) {
	for name, applyLoad := range map[string]func(cluster *testCluster){
		"large values": func(cluster *testCluster) {
			require.Greater(cluster.t, overloadWithLargeValues(cluster, cgroupClientCount, 10*time.Second), cgroupClientCount)
		},
		"small values": func(cluster *testCluster) { overloadWithSmallValues(cluster, 24, 10*time.Second) },
		"full index and large values": func(cluster *testCluster) {
			overloadWithLargeValues(cluster, cgroupClientCount, 3*time.Second) // A full index admits only existing keys.
			fillIndex(cluster)
			require.Greater(cluster.t, overloadWithLargeValues(cluster, cgroupClientCount, 10*time.Second), cgroupClientCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, groups := startCgroupCluster(t)
			defer func() {
				for index, node := range cluster.nodes {
					t.Logf("node %s peaked at %d MiB", node.address, node.GetUsage().MaxResidentBytes>>20)
					assert.False(t, groups[index].hasOOMKill(), "the kernel killed node %s", node.address)
					assert.Regexp(t, fmt.Sprintf(`memory_bytes\W+%d\b`, testMemoryBytes), node.stderr.String())
				}
			}()
			applyLoad(cluster)
			waitUntilOnlyIndexesAreFull(cluster)
			cluster.run("verify").requireSuccess()
		})
	}
}

// This is the control of the test above: the limit is enforced, and the load can exceed it.
func TestCgroupKillsNodeWhoseFlagExceedsTheLimit(t *testing.T) {
	cluster, groups := startCgroupCluster(t, "--memory-bytes", "64GiB")
	overloadWithLargeValues(cluster, cgroupClientCount, 10*time.Second)
	require.True(t, slices.ContainsFunc(groups, memoryCgroup.hasOOMKill), "the kernel killed no node")
}
