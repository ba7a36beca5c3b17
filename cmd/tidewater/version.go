package main

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/base/compat"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version and commit",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			info, _ := debug.ReadBuildInfo()
			fmt.Fprintln(cmd.OutOrStdout(), describeBuild(cmp.Or(info, &debug.BuildInfo{})))
		},
	}
}

// describeBuild uses what the Go toolchain records, which lacks the commit if the program was built outside a checkout.
func describeBuild(info *debug.BuildInfo) string {
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	commit := cmp.Or(settings["vcs.revision"], "unknown")
	if settings["vcs.modified"] == "true" {
		commit += " with local changes"
	}
	return fmt.Sprintf("tidewater %s, commit %s, node protocol %v", cmp.Or(info.Main.Version, "(devel)"), commit, compat.Supported())
}
