package main

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/recovery"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

var advisedCommandPattern = regexp.MustCompile(`: ringkv (recover .*)$`)

// waitForAdvisedCommand returns the arguments of the one recover command that status prints. DIR is a new directory.
func (c *testCluster) waitForAdvisedCommand() (arguments []string) {
	c.t.Helper()
	waitUntil(c.t, "status prints a recover command", func() bool {
		status := c.run("status")
		status.waitForExit()
		for line := range strings.Lines(status.stdout.String()) {
			if match := advisedCommandPattern.FindStringSubmatch(strings.TrimSpace(line)); match != nil {
				require.Empty(c.t, arguments, "status prints several commands:\n%s", status.stdout.String())
				arguments = strings.Fields(match[1])
			}
		}
		return arguments != nil
	})
	if last := len(arguments) - 1; arguments[last] == "DIR" {
		arguments[last] = c.t.TempDir()
	}
	return arguments
}

func (c *testCluster) findNode(address string) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.address == address })]
}

// losePower kills every node, and starts all but lost again.
func (c *testCluster) losePower(lost ...*testNode) {
	for _, node := range c.nodes {
		node.kill()
	}
	c.startNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(lost, node) })...)
}

func (c *testCluster) startOnEmptyDisk(node *testNode) {
	node.kill()
	node.directory = c.t.TempDir()
	c.startNode(node)
}

func (c *testCluster) waitUntilNodeIsRemoved(node *testNode) {
	c.t.Helper()
	waitUntil(c.t, "the stopped node has no vote", func() bool {
		status := c.getStatus()
		return status.Leader != "" && !slices.ContainsFunc(status.Ranges, func(current wire.RangeStatus) bool {
			return current.IsChanging || slices.Contains(current.Voters, node.address)
		})
	})
}

func joinAddresses(nodes ...*testNode) string {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.address)
	}
	slices.Sort(addresses)
	return strings.Join(addresses, ",")
}

// requireLosslessRecovery runs the command that status prints, which must keep every key and a running writer.
func (c *testCluster) requireLosslessRecovery(lost *testNode, writer *ringkv.Writer, expected map[string][2]string) {
	c.t.Helper()
	arguments := c.waitForAdvisedCommand()
	require.Equal(c.t, []string{"recover", "--lost", lost.address, "--disks-not-restored"}, arguments)
	plan := c.run("recover", "--lost", lost.address)
	plan.requireFailure("nothing was changed")
	require.Contains(c.t, plan.stdout.String(), strings.Join(arguments, " "))
	c.run(arguments...).requireSuccess()
	require.Equal(c.t, expected, c.readAll())
	_, err := writer.Put(c.t.Context(), "after", []byte("recovery"))
	require.NoError(c.t, err)
	require.Nil(c.t, c.getStatus().Recovery)
}

func TestPowerLossThatOneNodeDoesNotSurviveNeedsOneCommand(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		nodeCount                  int
		isController, hasEmptyDisk bool
	}{
		"3 nodes":                        {nodeCount: 3, isController: true},
		"3 nodes, empty volume":          {nodeCount: 3, isController: true, hasEmptyDisk: true},
		"6 nodes, controller replica":    {nodeCount: 6, isController: true},
		"6 nodes, no controller replica": {nodeCount: 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, testCase.nodeCount, "")
			c.writeKeys("owner", 50)
			writer := c.openSetupWriter("zone")
			members := c.getStatus("--wait").Nodes
			expected := c.readAll()
			lost := c.findNode(members[slices.IndexFunc(members, func(member wire.NodeStatus) bool { return member.IsController == testCase.isController })].Address)
			if c.losePower(lost); testCase.hasEmptyDisk {
				c.startOnEmptyDisk(lost)
			}
			c.requireLosslessRecovery(lost, writer, expected)
			if !testCase.hasEmptyDisk {
				c.run("recover", "--lost", lost.address, "--disks-not-restored").requireSuccess()
				// The retired disk stops if it returns, and keeps its data.
				c.startNode(lost)
				lost.waitForLog("stopped serving")
				require.NotContains(t, c.run("export", "--node", lost.address, filepath.Join(t.TempDir(), "backup")).requireSuccess(), "exported 0 keys")
			}
			if testCase.nodeCount > 3 {
				c.run("leave", "--timeout", "2m", lost.address).requireSuccess()
				lost.kill()
			} else if !testCase.hasEmptyDisk {
				c.startOnEmptyDisk(lost)
			}
			if c.requireConvergence(); testCase.nodeCount == 3 {
				c.run("recover", "--lost", lost.address, "--disks-not-restored").requireFailure("If it has rejoined after an earlier ringkv recover")
			}
		})
	}
}

// The ranges that both nodes shared keep one voter of two, which has every write.
func TestPowerLossBesideANodeThatWasDownLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6, "")
	voters := c.getStatus("--wait").Ranges[0].Voters
	absent, lost := c.findNode(voters[0]), c.findNode(voters[1])
	absent.kill()
	c.waitUntilNodeIsRemoved(absent)
	c.writeKeys("owner", 30)
	writer := c.openSetupWriter("zone")
	expected := map[string][2]string{}
	waitUntil(t, "every key is readable", func() bool { expected = c.readAll(); return len(expected) == 30 })
	c.losePower(lost)
	c.requireLosslessRecovery(lost, writer, expected)
}

// Only the lost node could confirm that it has not gone on with the excluded one.
func TestPowerLossBesideAnExcludedReplicaNeedsANewIncarnation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	survivor, lost, absent := c.nodes[0], c.nodes[1], c.nodes[2]
	c.writeKeys("owner", 10)
	absent.kill()
	for _, node := range []*testNode{survivor, lost} {
		node.waitForLog(`msg="excluding absent controller replicas" addresses=` + absent.address)
	}
	c.waitUntilNodeIsRemoved(absent)
	c.writeKeys("owner", 30)
	expected := map[string][2]string{}
	waitUntil(t, "every key is readable", func() bool { expected = c.readAll(); return len(expected) == 30 })
	c.losePower(lost)

	arguments := c.waitForAdvisedCommand()
	require.Equal(t, []string{"recover", "--lost", lost.address, "--accept-data-loss", "--save-to"}, arguments[:5])
	c.run("recover", "--lost", lost.address, "--disks-not-restored").requireFailure("--accept-data-loss --save-to")
	require.Contains(t, c.run(append(arguments, "--disks-not-restored")...).requireSuccess(), "restarted from "+survivor.address+" (a voter): 0 keys withheld")
	c.run("resume").requireSuccess()
	c.startOnEmptyDisk(lost)
	c.requireConvergence()
	require.Equal(t, expected, c.readAll())
}

func TestRecoverRestartsRangesFromTheLastReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, generateCredentials(t))
	c.writeKeys("zone", 100)
	c.requireConvergence()
	expected, writer, lostList := c.readAll(), c.openSetupWriter("running"), joinAddresses(c.nodes[1:]...)
	require.Equal(t, "no range needs recovery\n", c.run("recover").requireSuccess())
	c.run("resume").requireFailure("refused")
	c.run("recover", "--lost", lostList, "--disks-not-restored").requireFailure("is not lost")
	c.run("recover", "--lost", "127.0.0.1:1").requireFailure("no member advertises")
	c.run("recover", "--accept-data-loss").requireFailure("requires --save-to")
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.run("export", backupPath).requireSuccess()
	for _, lost := range c.nodes[1:] {
		lost.kill()
	}

	arguments := c.waitForAdvisedCommand()
	require.Equal(t, []string{"recover", "--lost", lostList, "--accept-data-loss", "--save-to"}, arguments[:5])
	c.run("recover").requireFailure("--lost " + lostList)
	c.run("recover", "--lost", c.nodes[1].address, "--accept-data-loss", "--save-to", t.TempDir()).requireFailure(c.nodes[2].address + " does not answer")
	c.run(append(arguments, "--source", c.nodes[1].address)...).requireFailure("--source has " + c.nodes[1].address)
	c.run("recover", "--lost", lostList, "--accept-data-loss", "--save-to", filepath.Join(c.getCredentials("node"), "saved")).requireFailure("nothing was changed")
	require.Nil(t, c.getStatus().Recovery)
	firstOutput := c.run(arguments...).requireSuccess()
	require.Contains(t, firstOutput, "restarted from "+c.nodes[0].address)
	require.Contains(t, firstOutput, "may be lost: see ringkv resume --help")

	c.startNode(c.nodes[1])
	c.nodes[1].waitForLog("node started")
	c.run("resume").requireFailure("gave up " + c.nodes[1].address)
	for _, lost := range c.nodes[1:] {
		c.startOnEmptyDisk(lost)
	}
	c.run("put", "--timeout", "1m", "--writer", "tool", "held", "value").requireSuccess()
	c.run("export", backupPath).requireFailure("is a backup from before ringkv recover")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: c.addresses, CredentialsFile: c.getCredentials("operator")})
	if err == nil {
		_, err = client.Get(ctx, "held")
		require.NoError(t, client.Close())
	}
	require.ErrorContains(t, err, "after ringkv resume")

	c.run("resume").requireSuccess()
	c.run("resume").requireSuccess()
	c.requireConvergence()
	incarnation := c.getStatus().Incarnation
	repetition := c.run(arguments...).requireSuccess()
	require.Contains(t, repetition, "an earlier run has started this recovery")
	// The first command may have died before it printed anything.
	require.Subset(t, strings.Split(repetition, "\n"), strings.Split(firstOutput, "\n"))
	require.Equal(t, incarnation, c.getStatus("--wait").Incarnation)
	expected["held"] = [2]string{"tool", "value"}
	require.Equal(t, expected, c.readAll())
	_, err = writer.Put(t.Context(), "after", []byte("recovery"))
	require.ErrorIs(t, err, ringkv.ErrRecovered)
	c.run("put", "--writer", "zone", "data/1", "after recovery").requireSuccess()
}

// startSnapshotBesideDamagedDisk returns a cluster whose first node runs on an old snapshot, whose second is lost,
// and whose third has every write but a corrupt one. Since the snapshot, Alice has sold her sword, and Bob has changed.
func startSnapshotBesideDamagedDisk(t *testing.T) *testCluster {
	t.Helper()
	c := startCluster(t, 3, "")
	writer := c.openSetupWriter("zone")
	for key, value := range map[string]string{"{alice}/gold": "0", "{alice}/sword": "1", "{bob}/gold": "old", "market": "open"} {
		writer.PutAsync(key, []byte(value))
	}
	require.NoError(t, writer.Flush(t.Context()))
	c.requireConvergence()
	c.stopNodes(c.nodes...)
	snapshot := copyDirectory(t, c.nodes[0].directory)
	c.startNodes(c.nodes...)
	c.requireConvergence()

	// A corrupt key damages the directory, while a corrupt value would cost only itself.
	corruptKey := rand.Text()
	writer.PutAsync(corruptKey, []byte("value"))
	require.NoError(t, writer.Flush(t.Context()))
	c.requireConvergence()
	writer.DeleteAsync("{alice}/sword")
	writer.PutAsync("{alice}/gold", []byte("100"))
	writer.PutAsync("{bob}/gold", []byte("new"))
	writer.PutAsync("{carol}/gold", []byte("new"))
	require.NoError(t, writer.Close())
	c.requireConvergence()
	for _, node := range c.nodes {
		node.kill()
	}
	c.nodes[0].directory = snapshot
	corruptValue(t, c.nodes[2].directory, []byte(corruptKey))
	c.startNodes(c.nodes[0], c.nodes[2])
	c.nodes[2].waitForLog("data directory is corrupt")
	return c
}

func (c *testCluster) readValues() map[string]string {
	values := map[string]string{}
	for key, content := range c.readAll() {
		values[key] = content[1]
	}
	return values
}

func findSavedFile(t *testing.T, saveDirectory, pattern string) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(saveDirectory, "*", pattern))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func TestRecoveryFromASnapshotRevivesNoKeyAndSavesTheLaterWrites(t *testing.T) {
	t.Parallel()
	c := startSnapshotBesideDamagedDisk(t)
	arguments := c.waitForAdvisedCommand()
	require.Equal(t, []string{"recover", "--lost", joinAddresses(c.nodes[1:]...), "--accept-data-loss", "--save-to"}, arguments[:5])
	plan, saveDirectory := c.run(arguments[:3]...), arguments[5]
	plan.requireFailure("nothing was changed")
	require.Contains(t, plan.stdout.String(), "would restart from "+c.nodes[0].address+" (an unverified voter): 2 keys withheld")
	require.Contains(t, plan.stdout.String(), "add --disks-not-restored")

	// This command dies once the ring has changed.
	operator := recovery.Operator{Admin: admin.NewClient(c.addresses, nil), LostAddresses: splitList(arguments[2]), StepTimeout: waitTimeout, OnProgress: func(int, string) {}}
	defer operator.Admin.Close()
	_, err := operator.StartIncarnation(t.Context(), saveDirectory)
	require.NoError(t, err)
	c.run("resume").requireFailure("withheld keys")
	c.run(append(slices.Clone(arguments[:5]), t.TempDir())...).requireFailure("pass the same --save-to")
	// The repetition would delete what these commands write.
	for _, write := range [][]string{
		{"import", "--released", findSavedFile(t, saveDirectory, recovery.WithheldBackupName)},
		{"put", "--writer", "support", "--take-ownership", "{alice}/gold", "1"},
		{"put", "--writer", "zone", "--force", "{alice}/gold", "1"},
		{"writer", "deliver"}, {"writer", "retire", "--force", "zone"}, {"writer", "close", "--force", "zone"},
	} {
		c.run(write...).requireFailure("yet to delete its withheld keys")
	}
	require.Contains(t, c.run(arguments...).requireSuccess(), "deleted 2 withheld keys")
	c.run("resume").requireSuccess()
	c.startOnEmptyDisk(c.nodes[1])
	c.requireConvergence()
	require.Equal(t, map[string]string{"{bob}/gold": "old", "market": "open"}, c.readValues())
	keyList, err := os.ReadFile(findSavedFile(t, saveDirectory, recovery.KeyListName))
	require.NoError(t, err)
	require.Regexp(t, `withheld-maybe-deleted\t\S+\t\S+\t"{alice}/sword"`, string(keyList))

	// A repetition must not delete the keys that the operator has imported since.
	c.run("import", "--released", findSavedFile(t, saveDirectory, recovery.WithheldBackupName)).requireSuccess()
	c.run(arguments...).requireSuccess()
	c.requireConvergence()
	require.Equal(t, map[string]string{"{alice}/gold": "0", "{alice}/sword": "1", "{bob}/gold": "old", "market": "open"}, c.readValues())
	c.run("import", "--released", findSavedFile(t, saveDirectory, "*.newer.backup")).requireSuccess()
	c.requireConvergence()
	require.Subset(t, c.readValues(), map[string]string{"{alice}/gold": "100", "{bob}/gold": "new", "{carol}/gold": "new"})
}

func TestSecondRecoveryNamesTheBackupsOfAnUnfinishedOne(t *testing.T) {
	t.Parallel()
	c := startSnapshotBesideDamagedDisk(t)
	arguments := c.waitForAdvisedCommand()
	operator := recovery.Operator{Admin: admin.NewClient(c.addresses, nil), LostAddresses: splitList(arguments[2]), StepTimeout: waitTimeout, OnProgress: func(int, string) {}}
	defer operator.Admin.Close()
	_, err := operator.StartIncarnation(t.Context(), arguments[5])
	require.NoError(t, err)
	withheldPath, newerPath := findSavedFile(t, arguments[5], recovery.WithheldBackupName), findSavedFile(t, arguments[5], "*.newer.backup")

	// Another --lost starts a second incarnation.
	arguments[2] = c.nodes[1].address
	output := c.run(arguments...).requireSuccess()
	require.NotContains(t, output, "an earlier run has started")
	for _, expected := range []string{"deleted 2 withheld keys", "saved " + withheldPath, "saved " + newerPath} {
		require.Contains(t, output, expected)
	}
}

func TestRecoverAcceptsAnySpellingOfAnAddress(t *testing.T) {
	t.Parallel()
	c := startSnapshotBesideDamagedDisk(t)
	arguments := append(c.waitForAdvisedCommand(), "--source", c.nodes[2].address)
	mapped := slices.Clone(arguments)
	for _, index := range []int{2, len(mapped) - 1} {
		mapped[index] = strings.ReplaceAll(mapped[index], "127.0.0.1", "[::FFFF:127.0.0.1]")
	}
	require.NotEqual(t, arguments, mapped)
	require.Contains(t, c.run(mapped...).requireSuccess(), "restarted from "+c.nodes[2].address)
	require.Contains(t, c.run(arguments...).requireSuccess(), "an earlier run has started")
}

func TestRecoveryFromTheChosenDamagedDiskKeepsTheLaterWrites(t *testing.T) {
	t.Parallel()
	c := startSnapshotBesideDamagedDisk(t)
	arguments := c.waitForAdvisedCommand()
	require.Contains(t, c.run(append(arguments, "--source", c.nodes[2].address)...).requireSuccess(), "restarted from "+c.nodes[2].address+" (an incomplete copy)")
	c.run("resume").requireSuccess()
	c.startOnEmptyDisk(c.nodes[1])
	c.requireConvergence()
	require.Equal(t, map[string]string{"{alice}/gold": "100", "{bob}/gold": "new", "{carol}/gold": "new", "market": "open"}, c.readValues())
}

func TestResumeServesWithheldKeysOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := startSnapshotBesideDamagedDisk(t)
	operator := recovery.Operator{Admin: admin.NewClient(c.addresses, nil), LostAddresses: splitList(c.waitForAdvisedCommand()[2]), StepTimeout: waitTimeout, OnProgress: func(int, string) {}}
	defer operator.Admin.Close()
	_, err := operator.StartIncarnation(t.Context(), t.TempDir())
	require.NoError(t, err)
	c.run("resume").requireFailure("withheld keys")
	c.run("resume", "--serve-withheld-keys").requireSuccess()
	require.Equal(t, "1\n", c.run("get", "--timeout", "1m", "{alice}/sword").requireSuccess())
}

// The first recovery has chosen the wrong side of a partition.
func TestSecondRecoveryRestoresTheNodesThatWereGivenUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	minority, majority := c.nodes[0], c.nodes[1:]
	c.stopNodes(minority)
	c.run("put", "--timeout", "1m", "--writer", "zone", "key", "saved").requireSuccess()
	c.stopNodes(majority...)
	c.startNode(minority)
	c.run(c.waitForAdvisedCommand()...).requireSuccess()
	c.run("resume").requireSuccess()
	c.startNodes(majority...)
	for _, node := range majority {
		node.waitForLog("stopped serving")
	}

	c.stopNodes(minority)
	arguments := c.waitForAdvisedCommand()
	require.Equal(t, []string{"recover", "--lost", minority.address, "--accept-data-loss"}, arguments[:4])
	c.run(arguments...).requireSuccess()
	c.run("resume").requireSuccess()
	c.startOnEmptyDisk(minority)
	c.requireConvergence()
	require.Equal(t, "saved\n", c.run("get", "key").requireSuccess())
}
