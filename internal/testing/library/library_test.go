//go:build linux

// Package library tests libringkv from C, C++ and C# programs.
package library

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

const (
	programTimeout  = 3 * time.Minute
	nodeCount       = 4
	rootDirectory   = "../../../"
	sourceDirectory = rootDirectory + "libringkv/"
)

// fixture holds the built library and the ringkv command.
type fixture struct{ directory string }

func TestLibrary(t *testing.T) {
	testutil.RequirePrograms(t, "cc", "c++")
	testutil.TrackSources(t, rootDirectory)
	f := fixture{t.TempDir()}
	f.run(t, rootDirectory+"scripts/build-library.sh", f.getPath("staging"), "v1.2.3")
	// Every test then uses an installation that has been moved.
	require.NoError(t, os.Rename(f.getPath("staging"), f.getPath("prefix")))
	f.run(t, "go", "build", "-o", f.getPath("ringkv"), rootDirectory+"cmd/ringkv")
	for name, test := range map[string]func(*testing.T){
		"calls":      f.testCalls,
		"guarantees": f.testGuarantees,
		"outage":     f.testOutage,
		"recovery":   f.testRecovery,
		"host":       f.testHost,
		"relays":     f.testRelays,
		"ticks":      f.testTicks,
		"messages":   f.testMessages,
		"CMake":      f.testCMake,
		"pkg-config": f.testPkgConfig,
		"C++ zones": func(t *testing.T) {
			f.testZones(t, f.compileNative(t, "c++", "-std=c++17", rootDirectory+"examples/zones-cpp/zones.cc"))
		},
		"C# zones": func(t *testing.T) {
			f.testZones(t, "mono", f.compileManaged(t, rootDirectory+"examples/zones-csharp/Zones.cs"))
		},
		"C# unload":      f.testCollectibleContext,
		"managed heap":   f.testManagedRuntimes,
		"table, address": func(t *testing.T) { f.testTable(t, "address,undefined") },
		"table, thread":  func(t *testing.T) { f.testTable(t, "thread") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (f fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f fixture) newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), programTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "LD_LIBRARY_PATH="+f.getPath("prefix/lib"), "PKG_CONFIG_PATH="+f.getPath("prefix/lib/pkgconfig"))
	return command
}

func (f fixture) run(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := f.newCommand(t, arguments...).CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
	return string(output)
}

func (f fixture) compileNative(t *testing.T, compiler ...string) string {
	path := filepath.Join(t.TempDir(), "program")
	f.run(t, append(compiler, "-O1", "-Wall", "-Wextra", "-Wpedantic", "-Werror", "-pthread", "-I"+f.getPath("prefix/include"), "-o", path, "-L"+f.getPath("prefix/lib"), "-lringkv")...)
	return path
}

func (f fixture) compileManaged(t *testing.T, source string) string {
	testutil.RequirePrograms(t, "mcs")
	path := filepath.Join(t.TempDir(), "program.exe")
	f.run(t, "mcs", "-unsafe", "-warnaserror", "-out:"+path, f.getPath("prefix/share/ringkv/RingKV.cs"), source)
	return path
}

// program is a running command whose output is read by line.
type program struct {
	*exec.Cmd
	input  io.WriteCloser
	lines  *bufio.Scanner
	output strings.Builder
}

func (f fixture) start(t *testing.T, arguments ...string) *program {
	started := &program{Cmd: f.newCommand(t, arguments...)}
	output, err := started.StdoutPipe()
	require.NoError(t, err)
	started.input, err = started.StdinPipe()
	require.NoError(t, err)
	started.Stderr, started.lines = started.Stdout, bufio.NewScanner(output)
	require.NoError(t, started.Start())
	return started
}

// waitForLine returns the next line that starts with prefix.
func (p *program) waitForLine(t *testing.T, prefix string) string {
	t.Helper()
	for p.lines.Scan() {
		if fmt.Fprintln(&p.output, p.lines.Text()); strings.HasPrefix(p.lines.Text(), prefix) {
			return p.lines.Text()
		}
	}
	require.FailNow(t, "the program ended early", "expected %q; %v:\n%s", prefix, p.Wait(), &p.output)
	return ""
}

// finish ends the program's input, and returns its output once it has succeeded.
func (p *program) finish(t *testing.T) string {
	t.Helper()
	require.NoError(t, p.input.Close())
	for p.lines.Scan() {
		fmt.Fprintln(&p.output, p.lines.Text())
	}
	require.NoError(t, p.Wait(), "%s", &p.output)
	return p.output.String()
}

// startCluster runs "ringkv dev", and returns its addresses and the process ID of each node.
func (f fixture) startCluster(t *testing.T) (addresses string, processIDs []int) {
	cluster := testutil.StartDevCluster(t, f.newCommand(t, f.getPath("ringkv")), nodeCount, t.TempDir())
	return cluster.FormatNodeAddresses(), cluster.NodeProcessIDs
}

func (f fixture) testCalls(t *testing.T) {
	path := f.compileNative(t, "cc", "-std=c99", "testdata/calls.c")
	addresses, _ := f.startCluster(t)
	f.run(t, path, addresses)
}

func (f fixture) testRelays(t *testing.T) {
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	relay, err := cluster.AddRelay()
	require.NoError(t, err)
	f.run(t, f.compileNative(t, "cc", "-std=c99", "testdata/relay.c"), relay)
	require.Equal(t, "from C\n", f.run(t, f.getPath("ringkv"), "get", "--cluster", cluster.GetAddresses()[0], "key"))
	require.Equal(t, "watched\n", f.run(t, "mono", f.compileManaged(t, "testdata/Relay.cs"), relay))
}

func (f fixture) testTicks(t *testing.T) {
	addresses, _ := f.startCluster(t)
	f.run(t, f.compileNative(t, "cc", "-std=gnu99", "testdata/tick.c"), addresses)
	require.Equal(t, "from C#\n", f.run(t, "mono", f.compileManaged(t, "testdata/Tick.cs"), addresses))
}

func (f fixture) testOutage(t *testing.T) {
	path := f.compileNative(t, "cc", "-std=c99", "testdata/outage.c")
	addresses, processIDs := f.startCluster(t)
	zone := f.start(t, path, addresses)
	sendSignal := func(signal syscall.Signal) {
		for _, processID := range processIDs[:2] {
			require.NoError(t, syscall.Kill(processID, signal))
		}
	}
	zone.waitForLine(t, "saved")
	sendSignal(syscall.SIGSTOP)
	_, err := io.WriteString(zone.input, "\n")
	require.NoError(t, err)
	time.Sleep(2 * time.Second) // A scan yields a range last if it is over 1 s late.
	sendSignal(syscall.SIGCONT)
	zone.waitForLine(t, "loaded")
	sendSignal(syscall.SIGKILL)
	zone.finish(t)
}

func (f fixture) testRecovery(t *testing.T) {
	path := f.compileNative(t, "cc", "-std=c99", "testdata/recovery.c")
	addresses, processIDs := f.startCluster(t)
	zone := f.start(t, path, addresses)
	zone.waitForLine(t, "opened")
	for _, processID := range processIDs[:2] {
		require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
	}
	lostList := strings.Join(strings.Split(addresses, ",")[:2], ",")
	f.run(t, f.getPath("ringkv"), "recover", "--cluster", addresses, "--lost", lostList, "--accept-data-loss", "--save-to", t.TempDir())
	f.run(t, f.getPath("ringkv"), "resume", "--cluster", addresses, "--any-epoch")
	zone.finish(t)
}

func (f fixture) testHost(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	f.run(t, "c++", "-std=c++17", "-O1", "-pthread", "-I"+f.getPath("prefix/include"), "-o", path, "testdata/host.cc", "-ldl")
	addresses, _ := f.startCluster(t)
	f.run(t, path, "libringkv.so.1", addresses)
	f.run(t, path, "libringkv.so.1", addresses, "")

	unpatched := filepath.Join(t.TempDir(), "libringkv.so")
	f.run(t, "go", "build", "-buildmode=c-shared", "-o", unpatched, sourceDirectory)
	f.run(t, path, unpatched, addresses)
	f.run(t, path, unpatched, addresses, "needs seccomp")
}

func (f fixture) testCMake(t *testing.T) {
	testutil.RequirePrograms(t, "cmake", "make")
	directory := t.TempDir()
	f.run(t, "cmake", "-S", "testdata/package", "-B", directory, "-DCMAKE_PREFIX_PATH="+f.getPath("prefix"))
	f.run(t, "cmake", "--build", directory)
	f.run(t, filepath.Join(directory, "zone_shared"))
	f.run(t, filepath.Join(directory, "zone_static"))
	require.Contains(t, f.run(t, "readelf", "--dynamic", filepath.Join(directory, "zone_shared")), "[libringkv.so.1]")
	require.NotContains(t, f.run(t, "readelf", "--dynamic", filepath.Join(directory, "zone_static")), "libringkv")
}

func (f fixture) testPkgConfig(t *testing.T) {
	testutil.RequirePrograms(t, "pkg-config")
	require.Equal(t, "1.2.3\n", f.run(t, "pkg-config", "--modversion", "ringkv"))
	path := filepath.Join(t.TempDir(), "zone")
	for linkFlag, queryFlag := range map[string]string{"-pthread": "--libs", "-static": "--static"} {
		flags := strings.Fields(f.run(t, "pkg-config", "--cflags", "--libs", queryFlag, "ringkv"))
		f.run(t, append([]string{"c++", linkFlag, "-o", path, "testdata/package/zone.cc"}, flags...)...)
		f.run(t, path)
	}
}

// compileTable returns the path of testdata/table.cc, built with the library's C++ part and flags.
func (f fixture) compileTable(t *testing.T, flags ...string) string {
	path := filepath.Join(t.TempDir(), "table")
	arguments := append([]string{"c++", "-std=c++17", "-I" + sourceDirectory, "-Wl,--wrap=pthread_mutex_unlock", "-o", path, "testdata/table.cc"}, flags...)
	for _, name := range []string{"table.cc", "reader.cc", "reclaimer.cc", "future.cc", "queue.cc"} {
		arguments = append(arguments, sourceDirectory+name)
	}
	f.run(t, arguments...)
	return path
}

func TestReaderThatNeverEndsItsTickIsRefusedUntilItDoes(t *testing.T) {
	testutil.RequirePrograms(t, "c++")
	testutil.TrackSources(t, rootDirectory)
	f := fixture{t.TempDir()}
	f.run(t, f.compileTable(t), "endless-tick")
}

func TestLargeTableGrowsAndIsListedInSteps(t *testing.T) {
	const maxStepKeys = 16_384
	testutil.RequirePrograms(t, "c++")
	testutil.TrackSources(t, rootDirectory)
	f := fixture{t.TempDir()}
	var movedCount, listedCount int
	_, err := fmt.Sscan(f.run(t, f.compileTable(t), "largest-steps"), &movedCount, &listedCount)
	require.NoError(t, err)
	require.LessOrEqual(t, movedCount, maxStepKeys, "one insertion moved %d records", movedCount)
	require.LessOrEqual(t, listedCount, maxStepKeys, "the first take listed %d keys under one lock", listedCount)
}

func (f fixture) testTable(t *testing.T, sanitizers string) {
	path := f.compileTable(t, "-O1", "-g", "-fsanitize="+sanitizers, "-fno-sanitize-recover=all")
	// These sanitizers need an address space that some kernels' randomization does not leave.
	f.run(t, "setarch", "--addr-no-randomize", path)
}

func (f fixture) testMessages(t *testing.T) {
	addresses := strings.Join(ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses(), ",")
	f.run(t, f.compileNative(t, "cc", "testdata/messages.c"), addresses)
	require.Equal(t, "8 order thanks gold\n", f.run(t, "mono", f.compileManaged(t, "testdata/Messages.cs"), addresses))
}

func (f fixture) testGuarantees(t *testing.T) {
	path := f.compileNative(t, "c++", "-std=c++17", "testdata/guarantees.cc")
	addresses, processIDs := f.startCluster(t)
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: strings.Split(addresses, ",")})
	require.NoError(t, err)
	defer client.Close()
	waitForRounds := func() {
		getCount := func() (count int) {
			item, _ := client.Get(t.Context(), "checked/key/0")
			_, _ = fmt.Sscan(string(item.Value), &count)
			return count
		}
		initialCount := getCount()
		require.Eventually(t, func() bool { return getCount() > initialCount+50 }, time.Minute, 10*time.Millisecond)
	}
	checker := f.start(t, path, addresses)
	checker.waitForLine(t, "running")
	defer checker.finish(t)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT, syscall.SIGKILL} {
		require.NoError(t, syscall.Kill(processIDs[0], signal))
		waitForRounds()
	}
}

func (f fixture) testZones(t *testing.T, command ...string) {
	addresses, processIDs := f.startCluster(t)
	// This is the command of the README.
	f.run(t, f.getPath("ringkv"), "put", "--cluster", addresses, "--writer", "zone-1", "player/42", `{"hp":100}`)
	zones := f.start(t, append(command, addresses, "40")...)
	zones.waitForLine(t, "kill a storage node")
	require.NoError(t, syscall.Kill(processIDs[0], syscall.SIGKILL))
	output := zones.finish(t)
	require.Contains(t, output, "released at step 40, acquired at step 40")
	// The last reports show changes that were written after the kill. A phase has 2 s, since a view may lag by 1 s.
	require.Regexp(t, `zone-3 restarts\n  zone-1: 19 players, [1-9]\d+ market.*\n  zone-2: 21 players, [1-9]\d+ market.*\n  zone-3: 20 players.*\n\nevery write was saved`, output)
}

func (f fixture) testCollectibleContext(t *testing.T) {
	if sdks, err := exec.Command("dotnet", "--list-sdks").Output(); err != nil || len(sdks) == 0 {
		t.Skip("the .NET SDK is not installed")
	}
	directory := t.TempDir()
	sources, err := filepath.Abs(".")
	require.NoError(t, err)
	project := fmt.Sprintf(`<Project Sdk="Microsoft.NET.Sdk"><ItemGroup><Compile Include="%[1]s/testdata/Collectible.cs;%[1]s/%[2]sRingKV.cs"/></ItemGroup>
<PropertyGroup><TargetFramework>net$(BundledNETCoreAppTargetFrameworkVersion)</TargetFramework><OutputType>Exe</OutputType><UseAppHost>false</UseAppHost>
<AllowUnsafeBlocks>true</AllowUnsafeBlocks><InvariantGlobalization>true</InvariantGlobalization><NuGetAudit>false</NuGetAudit></PropertyGroup></Project>`, sources, sourceDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "zone.csproj"), []byte(project), 0o600))
	f.run(t, "env", "DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1", "DOTNET_CLI_TELEMETRY_OPTOUT=1", "DOTNET_GENERATE_ASPNET_CERTIFICATE=false", "DOTNET_CLI_HOME="+directory,
		"dotnet", "build", "--disable-build-servers", "-o", filepath.Join(directory, "output"), directory)
	addresses, _ := f.startCluster(t)
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: strings.Split(addresses, ","), Timeout: programTimeout})
	require.NoError(t, err)
	defer client.Close()
	for ending, expected := range map[string]ringkv.WriterState{"unload": ringkv.WriterClosed, "exit": ringkv.WriterLeaseLapsed} {
		f.run(t, "dotnet", filepath.Join(directory, "output", "zone.dll"), addresses, ending, ending)
		for event, err := range client.WatchWriters(t.Context(), ending) {
			if require.NoError(t, err); event.State != ringkv.WriterAlive {
				require.Equal(t, expected, event.State, ending)
				break
			}
		}
	}
}

// testManagedRuntimes runs on Mono, and on .NET if it is installed.
func (f fixture) testManagedRuntimes(t *testing.T) {
	path := f.compileManaged(t, "testdata/Runtime.cs")
	addresses, _ := f.startCluster(t)
	f.run(t, "mono", path, addresses, "100")
	if _, err := exec.LookPath("dotnet"); err == nil {
		config := `{"runtimeOptions": {"rollForward": "LatestMajor", "framework": {"name": "Microsoft.NETCore.App", "version": "6.0.0"}, "configProperties": {"System.Globalization.Invariant": true}}}`
		require.NoError(t, os.WriteFile(strings.TrimSuffix(path, "exe")+"runtimeconfig.json", []byte(config), 0o600))
		f.run(t, "dotnet", path, addresses, "500")
	}
}
