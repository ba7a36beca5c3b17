package model_test

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/local"
	"github.com/parcelbright/tidewater/internal/local/localtest"
	"github.com/parcelbright/tidewater/internal/meta"
)

func reshard(t *testing.T, nodes *local.Cluster, name string, shards int) error {
	first := nodes.Nodes[0]
	out, err := exec.CommandContext(t.Context(), first.Argv[0], "reshard", name, fmt.Sprint(shards), "--node", first.StatusURL).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// TestAgainstAMapWhileResharding compares every answer with the model while one reshard follows another.
func TestAgainstAMapWhileResharding(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Index: 1, Env: []string{"TIDEWATER_SEAL=300,400ms"}})
	// The driver draws some writes from one of 12 shards. Those lie on one shard for every count below.
	d := newDriver[int64](t, nodes, client.Spec{Name: "model", Dim: dim, Metric: client.L2, Shards: 12})
	finished := make(chan error, 1)
	go func() {
		var err error
		for _, shards := range []int{2, 3, 1, 6, 4} {
			if err == nil {
				err = reshard(t, nodes, "model", shards)
			}
		}
		finished <- err
	}()
	for len(finished) == 0 {
		d.play(20, []operation{
			{"insert", 60, d.insert}, {"delete", 25, d.delete}, {"delete by filter", 4, d.deleteGroup},
			{"search", 50, d.search}, {"count", 25, d.count}, {"scan", 20, d.scan}, {"get", 10, d.get},
			{"ordinary search", 50, d.searchRoughly}, {"flush", 2, d.flush},
		})
	}
	must(t, <-finished)
	t.Log(d.done)
}

func TestAnIteratorOutlastsReshards(t *testing.T) {
	const rows = 300
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Env: []string{"TIDEWATER_SEAL=1000,500ms"}})
	c := open[int64](t, nodes, client.Spec{Name: "pages", Dim: 2, Shards: 2})
	_, err := c.Insert(t.Context(), rowsWith(0, rows, "edition", 1)...)
	must(t, err)
	it, deleted := &iterator{collection: "pages"}, []int64{}
	for turn := 0; ; turn++ {
		n, err := it.page(t.Context(), milvusStub(t, nodes.Gateways[turn%len(nodes.Gateways)]))
		must(t, err)
		if n == 0 {
			break
		}
		// One row goes through the old logs and one through the new, and then both are written again.
		_, err = c.Delete(t.Context(), it.next+1)
		must(t, err)
		must(t, reshard(t, nodes, "pages", []int{3, 1, 5, 2}[turn%4]))
		_, err = c.Delete(t.Context(), it.next+2)
		must(t, err)
		deleted = append(deleted, it.next+1, it.next+2)
		_, err = c.Insert(t.Context(), rowsWith(0, rows, "edition", 2)...)
		must(t, err)
	}
	var want []int64
	for key := range int64(rows) {
		if !slices.Contains(deleted, key) {
			want = append(want, key)
		}
	}
	if !slices.Equal(it.keys, want) {
		t.Fatalf("the iterator returned %v, want %v", it.keys, want)
	}
	requireNoDuplicates(t, nodes.WithRole(meta.GatewayRole)...)
}
