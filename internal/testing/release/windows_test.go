//go:build linux

package release

import (
	"debug/pe"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/localcluster"
	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

var wineScript = filepath.Join(rootDirectory, "scripts/wine.sh")

// startWine starts a Wine server for the fixture's prefix. If the test is killed, it ends 20 minutes after its last program.
func (f fixture) startWine(t *testing.T) {
	require.NoError(t, os.Mkdir(f.getPath("wine"), 0o700))
	f.run(t, wineScript, "wineserver", "--persistent=1200")
	t.Cleanup(func() {
		f.run(t, wineScript, "wineserver", "--kill")
		f.run(t, wineScript, "wineserver", "--wait")
	})
	f.run(t, wineScript, "wineboot", "--init")
}

// requirePrivateFiles uses the modes into which Wine translates access lists. It grants the owner's entry to the
// group too, and a file that has no list of its own is readable by others.
func requirePrivateFiles(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0), info.Mode().Perm()&0o007, path)
	}
}

func (f fixture) testWindowsCommand(t *testing.T) {
	executable, directory := f.getReleasedPath("ringkv", "windows", "ringkv.exe"), filepath.Join("data", "windows")
	cluster := testutil.StartDevCluster(t, f.newCommand(t, wineScript, executable), nodeCount, directory)
	runCommand := func(arguments ...string) string {
		t.Helper()
		return f.run(t, append(append([]string{wineScript, executable}, arguments...), "--cluster", cluster.FormatNodeAddresses(), "--timeout", waitTimeout.String())...)
	}
	// A read may lag behind the write of another process.
	waitForValue := func(key, expected string) {
		t.Helper()
		for deadline := time.Now().Add(waitTimeout); !strings.Contains(runCommand("scan", key), expected); {
			require.True(t, time.Now().Before(deadline), "key %s lacks the value %q", key, expected)
		}
	}
	agent := redis.NewClient(&redis.Options{Addr: cluster.Addresses[nodeCount], ReadTimeout: waitTimeout})
	defer agent.Close()
	largeValue := strings.Repeat("v", 1<<20)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NoError(collect, agent.Set(t.Context(), "agent/key", largeValue, 0).Err())
	}, waitTimeout, pollInterval)
	require.True(t, agent.Get(t.Context(), "agent/key").Val() == largeValue)
	runCommand("put", "--writer", "zone", "player/1", "é 1")
	waitForValue("player/1", "é 1")
	// The first export replaces a partial file that others can read, and the second replaces the first.
	f.run(t, "install", "--mode=644", "/dev/null", "backup.partial")
	for range 2 {
		runCommand("export", "backup")
	}
	requirePrivateFiles(t, f.getPath("backup"))
	f.run(t, wineScript, executable, "credentials", "generate", "credentials")
	f.run(t, wineScript, executable, "credentials", "issue", "--authority", "credentials/authority.pem", "--role", "operator", "--name", "new", "credentials/operator.pem")
	requirePrivateFiles(t, f.getPath("credentials/*"))

	// The job object ends the nodes and the agent.
	localcluster.Stop(syscall.SIGKILL, cluster.Process)
	require.Eventually(t, func() bool { return server.CheckAddressesFree(cluster.Addresses...) == nil }, waitTimeout, pollInterval)
	cluster = testutil.StartDevCluster(t, f.newCommand(t, wineScript, executable), nodeCount, directory)
	// The output also has a line about the lag, if that is over 1 s.
	require.Contains(t, strings.Split(runCommand("get", "player/1"), "\n"), "é 1")
	runCommand("put", "--writer", "zone", "player/1", "replaced")
	waitForValue("player/1", "replaced")
	runCommand("import", "--force", "--prefix", "player/", "backup")
	waitForValue("player/1", "é 1")
	runCommand("delete", "--writer", "zone", "player/1")
	// "verify" fails while a slow replica is not a voter.
	runCommand("status", "--wait")
	runCommand("verify")
}

func (f fixture) testWindowsLibrary(t *testing.T) {
	directory, prefix := t.TempDir(), f.getReleasedPath("libringkv", "windows", "")
	library, err := pe.Open(filepath.Join(prefix, "bin/ringkv.dll"))
	require.NoError(t, err)
	defer library.Close()
	symbols, err := library.ImportedSymbols()
	require.NoError(t, err)
	require.NotEmpty(t, symbols)
	for _, symbol := range symbols {
		require.Regexp(t, `:(KERNEL32|msvcrt)\.dll$`, symbol, "the library needs a DLL that Windows lacks")
		// Wine does not implement all of these, so host.c cannot see their effect.
		require.NotRegexp(t, `^(WerSetFlags|SetProcessPriorityBoost|SetConsoleCtrlHandler|SetUnhandledExceptionFilter|AddVectoredContinueHandler):`, symbol)
	}

	f.run(t, "cmake", "-S", getTestdataPath("cmake"), "-B", directory, "-DCMAKE_PREFIX_PATH="+prefix,
		"-DCMAKE_SYSTEM_NAME=Windows", "-DCMAKE_C_COMPILER=x86_64-w64-mingw32-gcc-posix")
	f.run(t, "cmake", "--build", directory)
	addresses := f.startLinuxCluster(t)
	f.run(t, wineScript, filepath.Join(directory, "calls.exe"), addresses)
	require.Equal(t, "the host's filter got the fault\r\n", f.run(t, wineScript, filepath.Join(directory, "host.exe"), addresses))
}

// testWindowsPackages runs the tests of the code that differs on Windows, and of package ringkvtest.
func (f fixture) testWindowsPackages(t *testing.T) {
	runTests := func(arguments ...string) {
		// -trimpath shares the compiled packages with the release.
		output := f.run(t, append([]string{"env", "GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0",
			"go", "-C", rootDirectory, "test", "-trimpath", "-vet=off", "-count=1", "-exec", wineScript}, arguments...)...)
		require.NotContains(t, output, "no tests to run")
	}
	runTests("./internal/runtime/oserror", "./internal/runtime/vfs", "./ringkvtest")
	runTests("-run", "TestClockStep", "./internal/runtime/transport")
}
