// Package localtest gives a test a cluster of real processes.
package localtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// Build compiles the tidewater program, and returns its path. Linking takes seconds,
// so make test builds it once and names it in the variable TIDEWATER, which serves if there are no flags.
func Build(t testing.TB, flags ...string) string {
	t.Helper()
	if built := os.Getenv("TIDEWATER"); built != "" && len(flags) == 0 {
		return built
	}
	binary := filepath.Join(t.TempDir(), "tidewater")
	args := append(append([]string{"build", "-o", binary}, flags...), "github.com/parcelbright/tidewater/cmd/tidewater")
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		t.Fatalf("building tidewater: %v\n%s", err, out)
	}
	return binary
}

// Start starts a cluster that stops with the test, and shows the end of each
// node's log if the test fails. It fills in o.Dir and o.Binary if they are empty.
func Start(t testing.TB, o local.Options) *local.Cluster {
	t.Helper()
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	if o.Binary == "" {
		o.Binary = Build(t)
	}
	// A node that recovered from a panic would hide the bug from the test.
	o.Env = append([]string{"TIDEWATER_EXIT_ON_PANIC=1"}, o.Env...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, err := local.Start(ctx, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, n := range c.Nodes {
				t.Logf("the end of %s's log:\n%s", n.Name, n.LogTail())
			}
		}
		c.Stop()
	})
	return c
}
