package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/protocol"
)

// addVersion adds `version` and `--version`. The go command takes the version from the checkout's tag or commit.
func addVersion(root *cobra.Command) {
	version := "devel"
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "(devel)" {
		version = build.Main.Version
	}
	root.Version = fmt.Sprintf("%s (protocol %d, %s, %s/%s)", version, protocol.Number, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	root.SetVersionTemplate("mayfly {{.Version}}\n")
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print this program's version and protocol number",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), "mayfly", root.Version) },
	})
}
