package model_test

import (
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// There are far more unsealed changes than sealed rows, and too many to go with the request to the query nodes.
func TestCountsBehindAnUnsealedBulkDelete(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{
		Meta: 1, Stream: 1, Query: 2, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_FAILPOINTS=1", "TIDEWATER_SEAL=1000000,1h"},
	})
	c := open[int64](t, nodes, client.Spec{Name: "c", Dim: 2, Shards: 2})
	insert := func(first, end int64) {
		var rows []client.Row[int64]
		for key := first; key < end; key++ {
			rows = append(rows, client.Row[int64]{Key: key, Vector: []float32{float32(key), 1}})
		}
		_, err := c.Insert(t.Context(), rows...)
		must(t, err)
	}
	insert(0, 1000)
	stream := nodes.WithRole(meta.StreamRole)[0]
	backlog := func() float64 { return metric(t, `tidewater_stream_backlog_bytes{shard="c/0"}`, stream) }
	held := backlog()
	must(t, c.Flush(t.Context()))
	// With so long a seal age, only another seal makes the gateway let go of those rows,
	// and only one that begins after both query nodes have loaded them.
	waittest.Until(t, "the log to let go of the first rows", func() bool {
		insert(0, 1)
		must(t, c.Flush(t.Context()))
		return backlog() <= held/2
	})
	awaitNeedOfQueryNodes(t, nodes, c)
	deleted := make([]int64, 80_000)
	for i := range deleted {
		deleted[i] = int64(900 + i)
	}
	_, err := c.Delete(t.Context(), deleted...)
	must(t, err)
	insert(850, 920) // Fifty replace sealed rows, and twenty bring deleted keys back.
	insert(2000, 2005)
	for filter, want := range map[string]int{"": 925, "id >= 800": 125, "id in [1, 860, 910, 950, 2001]": 4} {
		result, err := c.Count(t.Context(), client.Options{Level: client.Strong, Filter: filter})
		if err != nil || int(result.Count) != want {
			t.Errorf("with the filter %q, counted %d of %d rows: %v", filter, result.Count, want, err)
		}
	}
}
