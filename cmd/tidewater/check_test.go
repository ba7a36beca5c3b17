package main

import (
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
)

func TestACheckInPartsMergesTheirWrites(t *testing.T) {
	binary := localtest.Build(t)
	cluster := localtest.Start(t, local.Options{Binary: binary, Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 2})
	meet := portstest.Addr(t)
	var parts sync.WaitGroup
	for part := range 2 {
		parts.Go(func() {
			out, err := exec.CommandContext(t.Context(), binary, "check", "--address", strings.Join(cluster.Gateways, ","),
				"--parts=2", "--part", strconv.Itoa(part), "--meet", meet, "--rows=500", "--duration=2s").CombinedOutput()
			if err != nil || !strings.Contains(string(out), "writes of the other parts") {
				t.Errorf("part %d: %v\n%s", part, err, out)
			}
		})
	}
	parts.Wait()
}
