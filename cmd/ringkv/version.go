package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// version is the number of this release. The release script replaces it by its argument.
var version = "0.6"

func formatVersion() string {
	return fmt.Sprintf("%s (wire format %d, %s, %s/%s)", version, wire.FormatVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  requireArguments(0, 0),
		Run:   func(*cobra.Command, []string) { fmt.Fprintln(stdout, "ringkv", formatVersion()) },
	}
}
