package model_test

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

// Query nodes hear of new views from the meta nodes, and serve an old one for only 3 s unless they are asked to keep it.
func TestAGatewayThatCannotReadNewViewsKeepsAnswering(t *testing.T) {
	t.Parallel()
	nodes, fresh, _ := startWithRow(t, 1)
	var through [2]*client.Collection[int64]
	for i := range through {
		c, err := client.Dial(nodes.Gateways[i])
		must(t, err)
		defer c.Close()
		through[i], err = client.Open[int64](t.Context(), c, "c")
		must(t, err)
	}
	must(t, through[1].Flush(t.Context()))
	awaitTrim(t, nodes, "c", 2)
	awaitNeedOfQueryNodes(t, nodes, through[1])

	setFailpoint(t, nodes.WithRole(meta.GatewayRole)[1], "blob/read", "fail")
	must(t, fresh.insert("c", 2))
	must(t, through[0].Flush(t.Context()))
	count := func() {
		result, err := through[1].Count(t.Context(), client.Options{Level: client.Strong})
		if err != nil || result.Count != 2 {
			t.Fatalf("counted %d of 2 rows: %v", result.Count, err)
		}
	}
	waittest.Until(t, "a view to end the need for the gateway's", func() bool {
		count()
		return trimmed(nodes, "c", 2)
	})
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		count()
	}
}
