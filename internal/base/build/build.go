// Package build identifies the running program.
//
// Invariant: it gives a version however the program was built or installed.
package build

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"

	"golang.org/x/mod/module"
	"golang.org/x/mod/semver"

	"github.com/parcelbright/tidewater/internal/base/compat"
)

// releaseVersion is set by scripts/release.sh.
var releaseVersion string

// Info identifies a build.
type Info struct{ Version, Commit string }

func (i Info) String() string {
	return fmt.Sprintf("tidewater %s, commit %s, node protocol %v", i.Version, i.Commit, compat.Supported())
}

// This returns the running program's Info.
var This = sync.OnceValue(func() Info {
	info, _ := debug.ReadBuildInfo()
	return describe(cmp.Or(info, &debug.BuildInfo{}))
})

// describe uses what the Go toolchain records. After `go install`, only a pseudo-version names the commit.
func describe(info *debug.BuildInfo) Info {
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
	return Info{cmp.Or(releaseVersion, info.Main.Version, "(devel)"), commit}
}
