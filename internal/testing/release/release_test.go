//go:build linux

// Package release tests the files that scripts/release.sh builds, and runs those for Windows under Wine.
package release

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const (
	// commandTimeout allows for a build with an empty cache on two busy cores.
	commandTimeout = 20 * time.Minute
	waitTimeout    = 3 * time.Minute
	pollInterval   = 50 * time.Millisecond
	version        = "v1.2.3"
	nodeCount      = 3
)

var rootDirectory, _ = filepath.Abs("../../..")

// fixture is a directory with the unpacked archives of a release, and a Wine prefix.
type fixture struct{ directory string }

func TestRelease(t *testing.T) {
	testutil.RequirePrograms(t, "x86_64-w64-mingw32-g++-posix", "bwrap", "cmake", "make", "mcs", "zip", "unzip", filepath.Join(rootDirectory, "bin/wine/usr/lib/wine/wine64"))
	testutil.TrackSources(t, rootDirectory)
	f := fixture{t.TempDir()}
	f.run(t, "env", "PLATFORMS=linux-amd64 windows-amd64", filepath.Join(rootDirectory, "scripts/release.sh"), version, f.getPath("dist"))
	f.run(t, "sh", "-ec", `cd dist; sha256sum --check *.sha256; for name in *gz; do tar -xzf "$name" -C ..; done; unzip -q '*.zip' -d ..`)
	f.startWine(t)
	for name, test := range map[string]func(*testing.T){
		"manual":           f.testManual,
		"NuGet":            f.testNuGet,
		"C# source":        f.testBindingSource,
		"Unity":            f.testUnity,
		"Wine, command":    f.testWindowsCommand,
		"Wine, library":    f.testWindowsLibrary,
		"Wine, Go package": f.testWindowsPackages,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (f fixture) getPath(elements ...string) string {
	return filepath.Join(append([]string{f.directory}, elements...)...)
}

// getReleasedPath returns the path of name in the archive of product, which is ringkv or libringkv, for system.
func (f fixture) getReleasedPath(product, system, name string) string {
	return f.getPath(product+"-"+version+"-"+system+"-amd64", name)
}

func getTestdataPath(name string) string {
	return filepath.Join(rootDirectory, "internal/testing/release/testdata", name)
}

func (f fixture) newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	// The context of the test would end before its cleanup functions, which run commands too.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), commandTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = f.directory
	command.Env = append(os.Environ(), "WINEPREFIX="+f.getPath("wine"), "NUGET_PACKAGES="+f.getPath("nuget-cache"),
		"DOTNET_CLI_TELEMETRY_OPTOUT=1", "DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1", "DOTNET_GENERATE_ASPNET_CERTIFICATE=false")
	return command
}

// run returns the output of a command that must succeed. A file collects it, since Wine's services would keep a pipe open.
func (f fixture) run(t *testing.T, arguments ...string) string {
	t.Helper()
	logFile, err := os.CreateTemp(f.directory, "*.log")
	require.NoError(t, err)
	defer logFile.Close()
	command := f.newCommand(t, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	err = command.Run()
	output := readFile(t, logFile.Name())
	require.NoError(t, err, "%q: %s", arguments, output)
	return output
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// startLinuxCluster returns the addresses of the nodes.
func (f fixture) startLinuxCluster(t *testing.T) string {
	command := f.newCommand(t, f.getReleasedPath("ringkv", "linux", "ringkv"))
	return testutil.StartDevCluster(t, command, nodeCount, f.getPath("data", t.Name())).FormatNodeAddresses()
}

func (f fixture) testManual(t *testing.T) {
	linkPattern := regexp.MustCompile(`\]\(([^):#]+)[)#]`)
	for _, system := range []string{"linux", "windows"} {
		directory := f.getReleasedPath("ringkv", system, "")
		require.Contains(t, readFile(t, filepath.Join(directory, "docs/operations.md")), "](../CHANGELOG.md")
		require.Contains(t, readFile(t, filepath.Join(directory, "README.md")), " (`journal/README.md` in the source tree)")
		require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && filepath.Ext(path) == ".md" {
				for _, match := range linkPattern.FindAllStringSubmatch(readFile(t, path), -1) {
					_, err := os.Stat(filepath.Join(filepath.Dir(path), match[1]))
					require.NoError(t, err, "a link of %s", path)
				}
			}
			return err
		}))
	}
}
