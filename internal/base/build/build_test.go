package build

import (
	"runtime/debug"
	"strings"
	"testing"
)

func TestTheVersionNamesTheCommit(t *testing.T) {
	built := &debug.BuildInfo{Main: debug.Module{Version: "v1.2.3"}, Settings: []debug.BuildSetting{{Key: "vcs.revision", Value: "abc123"}, {Key: "vcs.modified", Value: "true"}}}
	const pseudo = "v0.0.0-20270108120000-0123456789ab"
	for info, want := range map[*debug.BuildInfo]string{
		built:                                 "tidewater v1.2.3, commit abc123 with local changes,",
		{}:                                    "tidewater (devel), commit unknown,",
		{Main: debug.Module{Version: pseudo}}: "tidewater " + pseudo + ", commit 0123456789ab,",
	} {
		if got := describe(info).String(); !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want it to begin %q", got, want)
		}
	}
}
