package model_test

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// TestGets has more gateways than hold any one key, and regions of a few rows, which
// split and dissolve all the time. A get names so few keys that a region left out of
// it by mistake would seldom be asked for another's sake.
func TestGets(t *testing.T) {
	nodes := localtest.Start(t, local.Options{
		Binary: localtest.Build(t), Env: []string{"TIDEWATER_SEAL=40,60ms"}, Meta: 1, Index: 1, Query: 5, Gateways: 4,
	})
	t.Run("int64", func(t *testing.T) { runGets[int64](t, nodes, "numbered") })
	t.Run("string", func(t *testing.T) { runGets[string](t, nodes, "named") })
}

func runGets[K client.Key](t *testing.T, nodes *local.Cluster, name string) {
	d := newDriver[K](t, nodes, client.Spec{Name: name, Dim: dim, Metric: client.L2, Shards: 2})
	d.victims = slices.Concat(nodes.WithRole(meta.QueryRole), nodes.WithRole(meta.GatewayRole))
	d.play(*steps/5, []operation{
		{"insert", 40, d.insert}, {"delete", 15, d.delete}, {"get", 100, d.getRecent},
		{"flush", 8, d.flush}, {"compact", 2, d.compact}, {"kill or restart", 5, d.killOrRestart},
	})
	d.moveRegions()
	d.awaitFewCalls()
	t.Log(d.done, "; through the directory:", metric(t, `tidewater_keyed_reads_total{regions="named"}`, nodes.WithRole(meta.GatewayRole)...),
		"; without:", metric(t, `tidewater_keyed_reads_total{regions="all"}`, nodes.WithRole(meta.GatewayRole)...))
}

// getRecent favours the keys that were written last, which a directory that lagged
// would be the first to miss.
func (d *driver[K]) getRecent() {
	for range 4 {
		keys, _ := d.keys(2)
		if changes := d.model.changes; len(changes) > 0 {
			keys = append(keys, changes[len(changes)-1-d.IntN(min(len(changes), 200))].key)
		}
		d.getKeys(keys)
	}
}

// moveRegions empties a query node, and lets it fill again.
func (d *driver[K]) moveRegions() {
	nodes := d.nodes.WithRole(meta.QueryRole)
	n := nodes[d.IntN(len(nodes))]
	for _, args := range [][]string{{"drain", n.Name}, {"drain", n.Name, "--undo"}} {
		command := exec.CommandContext(d.Context(), n.Argv[0], append(args, "--node", d.nodes.Nodes[0].StatusURL)...)
		ended := make(chan error, 1)
		go func() { ended <- command.Run() }()
		for len(ended) == 0 {
			d.getRecent()
		}
		d.must(<-ended)
	}
}

// awaitFewCalls requires that, in the end, a get asks one query node about a row and
// none about a key that never had one.
func (d *driver[K]) awaitFewCalls() {
	var present, absent K
	switch p := any(&present).(type) {
	case *int64:
		*p, *any(&absent).(*int64) = keyspace, keyspace+1
	case *string:
		*p, *any(&absent).(*string) = "present", "absent"
	}
	_, err := d.session().Insert(d.Context(), client.Row[K]{Key: present, Vector: d.vector()})
	d.must(err)
	d.flush()
	for key, want := range map[K]int{present: 1, absent: 0} {
		waittest.Until(d.T, fmt.Sprintf("a get of %v that makes %d calls", key, want), func() bool {
			before := d.callsByKey()
			result, err := d.session().Get(d.Context(), []K{key}, client.Options{Level: client.Strong})
			if d.must(err); len(result.Hits) != want {
				d.Fatalf("a get of %v found %d rows, want %d", key, len(result.Hits), want)
			}
			return d.callsByKey()-before == want
		})
	}
}

func (d *driver[K]) callsByKey() int {
	return int(metric(d.T, `tidewater_keyed_read_calls_total{to="query"}`, d.nodes.WithRole(meta.GatewayRole)...))
}
