package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// version is set by the release script. Other builds report the module's version.
var version string

func formatVersion() string {
	moduleVersion := "unknown"
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		moduleVersion = info.Main.Version
	}
	return fmt.Sprintf("%s (wire format %d, %s, %s/%s)",
		cmp.Or(version, moduleVersion), wire.FormatVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  requireArguments(0, 0),
		Run:   func(*cobra.Command, []string) { fmt.Fprintln(stdout, "ringkv", formatVersion()) },
	}
}
