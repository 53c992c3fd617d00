//go:build linux

package release

import (
	"encoding/json"
	"io/fs"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// createProject returns the directory of a new console project whose program is testdata/Program.cs.
func (f fixture) createProject(t *testing.T) string {
	testutil.RequirePrograms(t, "dotnet")
	directory := filepath.Join(t.TempDir(), "Zone")
	f.run(t, "dotnet", "new", "console", "--no-restore", "--no-update-check", "--output", directory)
	f.run(t, "cp", getTestdataPath("Program.cs"), directory)
	return directory
}

func (f fixture) buildProject(t *testing.T, directory string, flags ...string) {
	f.run(t, append([]string{"dotnet", "build", directory, "--source", f.getPath("dist"), "--output", filepath.Join(directory, "output"),
		"--disable-build-servers", "-warnaserror"}, flags...)...)
}

func (f fixture) testNuGet(t *testing.T) {
	directory := f.createProject(t)
	f.run(t, "dotnet", "add", directory, "package", "RingKV", "--version", "1.2.3", "--no-restore")
	f.buildProject(t, directory)
	program := filepath.Join(directory, "output/Zone.dll")
	dotnet, err := exec.LookPath("dotnet")
	require.NoError(t, err)
	addresses := f.startLinuxCluster(t)
	require.Equal(t, "passed\n", f.run(t, "env", "--ignore-environment", dotnet, program, addresses))

	t.Run("Wine", func(t *testing.T) {
		windowsDotnet := filepath.Join(rootDirectory, "bin/dotnet-windows/dotnet/dotnet.exe")
		testutil.RequirePrograms(t, windowsDotnet)
		require.Equal(t, "passed\r\n", f.run(t, wineScript, windowsDotnet, program, addresses))
	})
}

// testBindingSource compiles RingKV.cs with the warnings of a new project, which include the warnings about nullable references.
func (f fixture) testBindingSource(t *testing.T) {
	directory := f.createProject(t)
	f.run(t, "cp", f.getReleasedPath("libringkv", "linux", "share/ringkv/RingKV.cs"), directory)
	f.buildProject(t, directory, "-p:AllowUnsafeBlocks=true")
}

// testUnity checks the package's files, and runs them on Mono with a stub of the editor.
func (f fixture) testUnity(t *testing.T) {
	testutil.RequirePrograms(t, "dotnet")
	directory := f.getPath("package")
	var manifest struct{ Version, Description string }
	require.NoError(t, json.Unmarshal([]byte(readFile(t, filepath.Join(directory, "package.json"))), &manifest))
	require.Equal(t, "1.2.3", manifest.Version)
	require.Contains(t, manifest.Description, "not tested in the Unity editor")
	var guids []string
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && path != directory && !strings.HasSuffix(path, ".meta") {
			guid := regexp.MustCompile(`(?m)^guid: [0-9a-f]{32}$`).FindString(readFile(t, path+".meta"))
			require.NotContains(t, append(guids, ""), guid, path)
			guids = append(guids, guid)
		}
		return err
	}))
	plugins := filepath.Join(directory, "Runtime/Plugins/x86_64")
	require.FileExists(t, filepath.Join(plugins, "ringkv.dll"))

	program := filepath.Join(t.TempDir(), "Zone.exe")
	f.run(t, "mcs", "-unsafe", "-warnaserror", "-define:UNITY_EDITOR", "-out:"+program, "-recurse:"+directory+"/*.cs",
		getTestdataPath("Program.cs"), getTestdataPath("UnityEditor.cs"))
	require.Equal(t, "passed\n", f.run(t, "env", "LD_LIBRARY_PATH="+plugins, "mono", program, f.startLinuxCluster(t)))
}
