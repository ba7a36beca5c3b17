package main

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"
	"golang.org/x/mod/module"
	"golang.org/x/mod/semver"

	"github.com/parcelbright/tidewater/internal/base/compat"
)

// releaseVersion is set by scripts/release.sh.
var releaseVersion string

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version and commit",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { say(cmd, "%s", describeThisBuild()) },
	}
}

func describeThisBuild() string {
	info, _ := debug.ReadBuildInfo()
	return describeBuild(cmp.Or(info, &debug.BuildInfo{}))
}

// describeBuild uses what the Go toolchain records. After `go install`, only a pseudo-version names the commit.
func describeBuild(info *debug.BuildInfo) string {
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	installed, _ := module.PseudoVersionRev(info.Main.Version) // empty for any other version
	if installed == "" && semver.IsValid(info.Main.Version) {
		installed = "tagged " + info.Main.Version
	}
	commit := cmp.Or(settings["vcs.revision"], installed, "unknown")
	if settings["vcs.modified"] == "true" {
		commit += " with local changes"
	}
	return fmt.Sprintf("tidewater %s, commit %s, node protocol %v", cmp.Or(releaseVersion, info.Main.Version, "(devel)"), commit, compat.Supported())
}
