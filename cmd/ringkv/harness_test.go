package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"
	"github.com/helmsgate/ringkv/internal/testing/testutil"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// runMainVariable makes the test binary act as the ringkv command.
	runMainVariable = "RINGKV_TEST_RUN_MAIN"
	waitTimeout     = time.Minute
	pollInterval    = 50 * time.Millisecond
	// smokeTestName is the only test for which startNode starts nodes with -short. It covers an archive worker and a follower.
	smokeTestName = "TestStandbyContinuesAfterARecoveryThatLosesNothing"
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// allocateAddresses returns count free loopback addresses with consecutive ports.
func allocateAddresses(count int) []string {
	addresses, err := localcluster.AllocateAddresses(count)
	if err != nil {
		panic(err)
	}
	return addresses
}

// process is one run of the ringkv command. It is killed at the end of the test.
type process struct {
	*localcluster.Process
	t              *testing.T
	arguments      []string
	stdout, stderr testutil.LockedBuffer
}

func startProcess(t *testing.T, environment []string, arguments ...string) *process {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	return startCommand(t, environment, exec.Command(executable, arguments...))
}

// startCommand starts command, which runs the test's executable as the program.
func startCommand(t *testing.T, environment []string, command *exec.Cmd) *process {
	t.Helper()
	p := &process{t: t, arguments: command.Args[1:]}
	command.Env = append(append(os.Environ(), runMainVariable+"=1", credentialsVariable+"="), environment...)
	command.Stdout, command.Stderr = &p.stdout, &p.stderr
	var err error
	p.Process, err = localcluster.Start(command)
	require.NoError(t, err)
	t.Cleanup(func() {
		p.kill()
		if strings.Contains(p.stderr.String(), "WARNING: DATA RACE") {
			t.Error("the race detector reported a race in a child process")
		}
		if t.Failed() && p.stderr.String() != "" {
			t.Logf("standard error of %.200q:\n%s", p.arguments, p.stderr.String())
		}
	})
	return p
}

// sendSignal returns from a SIGSTOP once the process is paused.
func (p *process) sendSignal(signal syscall.Signal) {
	p.t.Helper()
	if signal == syscall.SIGSTOP {
		require.NoError(p.t, p.Pause())
	} else {
		p.SendSignal(signal)
	}
}

func (p *process) kill() { localcluster.Stop(syscall.SIGKILL, p.Process) }

func (p *process) waitForExit() int {
	p.t.Helper()
	select {
	case <-p.Exited():
	case <-time.After(waitTimeout):
		p.t.Fatalf("%.200q did not exit within %v", p.arguments, waitTimeout)
	}
	return p.WaitForExit().ExitCode()
}

// requireSuccess waits for exit code 0 and returns the standard output.
func (p *process) requireSuccess() string {
	p.t.Helper()
	require.Zero(p.t, p.waitForExit(), "%.200q printed %s%s", p.arguments, p.stdout.String(), p.stderr.String())
	return p.stdout.String()
}

// requireFailure waits for exitFailure, with expectedText in the error message.
func (p *process) requireFailure(expectedText string) {
	p.t.Helper()
	require.Equal(p.t, exitFailure, p.waitForExit(), "%.200q printed %s%s", p.arguments, p.stdout.String(), p.stderr.String())
	require.Contains(p.t, p.stderr.String(), expectedText)
}

func (p *process) waitForOutput(expectedText string) {
	p.t.Helper()
	waitUntil(p.t, fmt.Sprintf("the output has %q", expectedText), func() bool { return strings.Contains(p.stdout.String(), expectedText) })
}

func (p *process) waitForLog(expectedText string) {
	p.t.Helper()
	waitUntil(p.t, fmt.Sprintf("the log has %q", expectedText), func() bool { return strings.Contains(p.stderr.String(), expectedText) })
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

type testNode struct {
	*process
	address, httpAddress, directory string
}

type testCluster struct {
	t     *testing.T
	nodes []*testNode
	// addresses has the addresses of the nodes that formed the cluster.
	addresses []string
	// credentialsDirectory is empty for plaintext.
	credentialsDirectory string
	// exportLog has the logs of exportWithFault.
	exportLog testutil.LockedBuffer
}

// startCluster forms a cluster. It runs init first, which must wait for the nodes.
func startCluster(t *testing.T, nodeCount int, credentialsDirectory string) *testCluster {
	t.Helper()
	c := &testCluster{t: t, addresses: allocateAddresses(nodeCount), credentialsDirectory: credentialsDirectory}
	initialization := c.run("init")
	for _, address := range c.addresses {
		c.addNode(address)
	}
	initialization.requireSuccess()
	return c
}

func (c *testCluster) getCredentials(role string) string {
	if c.credentialsDirectory == "" {
		return ""
	}
	return filepath.Join(c.credentialsDirectory, role+".pem")
}

func (c *testCluster) addNode(address string, flags ...string) *testNode {
	added := &testNode{address: address, httpAddress: allocateAddresses(1)[0], directory: c.t.TempDir()}
	c.nodes = append(c.nodes, added)
	c.startNode(added, flags...)
	return added
}

func (c *testCluster) startNode(node *testNode, flags ...string) {
	if c.t.Name() != smokeTestName {
		testutil.SkipIfShort(c.t, "a cluster of processes")
	}
	location := localcluster.Node{DataDirectory: node.directory, Address: node.address, HTTPAddress: node.httpAddress}
	node.process = c.run(append(location.ListArguments(c.addresses, "--credentials", c.getCredentials("node")), flags...)...)
}

// run starts a command against the cluster, as the operator.
func (c *testCluster) run(arguments ...string) *process {
	c.t.Helper()
	return startProcess(c.t, []string{clusterVariable + "=" + strings.Join(c.addresses, ","), credentialsVariable + "=" + c.getCredentials("operator")}, arguments...)
}

func decodeJSON[T any](t *testing.T, text string) (decoded T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &decoded), "text %q", text)
	return decoded
}

func (c *testCluster) getStatus(flags ...string) wire.ClusterStatus {
	c.t.Helper()
	return decodeJSON[wire.ClusterStatus](c.t, c.run(append([]string{"status", "--json"}, flags...)...).requireSuccess())
}

// unfinishedVerification matches the output of a verify whose only findings are a timeout or a demotion of a slow node.
var unfinishedVerification = regexp.MustCompile(`^((slots \d+-\d+: )?(node \S+ is catching up or cannot reach a second voter|` +
	`node \S+: no reply: context deadline exceeded|the range has 2 voters, expected 3)\n)+NOT VERIFIED: .*\n$`)

// requireConvergence waits for a healthy cluster, and verifies it. The first difference or corruption fails the test.
func (c *testCluster) requireConvergence() {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; {
		require.True(c.t, c.getStatus("--wait").IsHealthy)
		verification := c.run("verify")
		if verification.waitForExit() != exitNegative || !unfinishedVerification.MatchString(verification.stdout.String()) || time.Now().After(deadline) {
			verification.requireSuccess()
			return
		}
		c.t.Logf("verify is repeated after:\n%s", verification.stdout.String())
	}
}

func (c *testCluster) connect() *ringkv.Client {
	c.t.Helper()
	return c.connectWithTimeout(ringkv.DefaultTimeout)
}

func (c *testCluster) connectWithTimeout(timeout time.Duration) *ringkv.Client {
	c.t.Helper()
	client, err := ringkv.Connect(c.t.Context(), ringkv.Config{Addresses: c.addresses, CredentialsFile: c.getCredentials("operator"), Timeout: timeout})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() }) // Tests check the writes that they depend on.
	return client
}

func (c *testCluster) openWriter(name string) *ringkv.Writer {
	c.t.Helper()
	writer, err := c.connect().OpenWriter(c.t.Context(), name)
	require.NoError(c.t, err)
	return writer
}

// openSetupWriter is openWriter with a timeout of waitTimeout, for bulk writes whose duration the test does not check.
func (c *testCluster) openSetupWriter(name string) *ringkv.Writer {
	c.t.Helper()
	writer, err := c.connectWithTimeout(waitTimeout).OpenWriter(c.t.Context(), name)
	require.NoError(c.t, err)
	return writer
}

// writeKeys saves keyCount keys under "data/", owned by name, and closes the writer.
func (c *testCluster) writeKeys(name string, keyCount int) {
	c.t.Helper()
	writer := c.openSetupWriter(name)
	for index := range keyCount {
		writer.PutAsync("data/"+strconv.Itoa(index), bytes.Repeat([]byte(strconv.Itoa(index)), index%500))
	}
	require.NoError(c.t, writer.Close())
}

// readAll returns the owner and the value of every key.
func (c *testCluster) readAll() map[string][2]string {
	c.t.Helper()
	contents := map[string][2]string{}
	for item, err := range c.connect().Scan(c.t.Context(), "") {
		require.NoError(c.t, err)
		contents[item.Key] = [2]string{item.Owner, string(item.Value)}
	}
	return contents
}

// startLoad writes counters to a few keys until the returned function is called.
// That function requires that no write failed and that the last values are readable.
func (c *testCluster) startLoad() (finish func()) {
	writer := c.openWriter("load")
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	counters, errs := make([]int, 16), make([]error, 16)
	for index := range counters {
		group.Go(func() {
			for ; errs[index] == nil && (ctx.Err() == nil || counters[index] == 0); time.Sleep(time.Millisecond) {
				counters[index]++
				_, errs[index] = writer.Put(c.t.Context(), "load/"+strconv.Itoa(index), []byte(strconv.Itoa(counters[index])))
			}
		})
	}
	return func() {
		c.t.Helper()
		cancel()
		group.Wait()
		contents := c.readAll()
		for index, counter := range counters {
			require.NoError(c.t, errs[index])
			require.Equal(c.t, strconv.Itoa(counter), contents["load/"+strconv.Itoa(index)][1])
		}
	}
}

// fetchURL returns the status code and the body, or 0 and the error.
func fetchURL(t *testing.T, client *http.Client, url string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode, string(body)
}
