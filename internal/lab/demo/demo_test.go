package demo

import (
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

func TestTheDemoRunsToItsEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("the demo takes most of a minute")
	}
	var out strings.Builder
	if err := Run(t.Context(), localtest.Build(t), &out); err != nil {
		t.Fatalf("%v, after:\n%s", err, &out)
	}
	for _, want := range []string{"queries/s", "takedown is confirmed", "strong queries resumed", "caught up", "removing its files"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}
