// Package model_test holds a cluster of real processes to what a plain map would do.
package model_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

var (
	seed  = flag.Uint64("seed", 1, "chooses the operations, though not their timing")
	steps = flag.Int("steps", 800, "operations for each cluster")
)

const (
	dim      = 12
	wideDim  = 44 * dim // enough for query nodes to keep coarse codes
	keyspace = 1500     // small enough that most writes replace or delete a row
	groups   = 20
)

func TestAgainstAMap(t *testing.T) {
	binary := localtest.Build(t)
	for i, c := range []struct {
		run    func(*testing.T, *local.Cluster, client.Spec)
		metric client.Metric
		shards int
		seal   string
		dim    int
	}{
		{run[int64], client.L2, 3, "40,60ms", dim},
		{run[string], client.Cosine, 2, "300,400ms", dim},
		{run[int64], client.IP, 1, "10,20ms", dim},
		{run[string], client.L2, 5, "100000,2s", dim},
		{run[int64], client.Cosine, 2, "200,100ms", wideDim},
	} {
		if i > 0 && testing.Short() {
			break
		}
		t.Run(fmt.Sprintf("%s,shards=%d,seal=%s", c.metric, c.shards, c.seal), func(t *testing.T) {
			if runtime.GOMAXPROCS(0) >= 8 { // a cluster is 13 processes
				t.Parallel()
			}
			nodes := localtest.Start(t, local.Options{Binary: binary, Env: []string{"TIDEWATER_SEAL=" + c.seal}})
			c.run(t, nodes, client.Spec{Name: "model", Dim: c.dim, Metric: c.metric, Shards: c.shards})
		})
	}
}

// driver does one thing at a time, to the cluster and to the model.
type driver[K client.Key] struct {
	*testing.T
	*rand.Rand
	spec     client.Spec
	nodes    *local.Cluster
	sessions []*client.Collection[K] // each with a connection of its own
	model    history[K]
	victims  []*local.Node
	down     *local.Node
	done     map[string]int
}

func newDriver[K client.Key](t *testing.T, nodes *local.Cluster, spec client.Spec) *driver[K] {
	d := &driver[K]{T: t, Rand: rand.New(rand.NewPCG(*seed, uint64(spec.Shards))), spec: spec, nodes: nodes, done: map[string]int{}}
	d.victims = nodes.Nodes
	for range 6 {
		d.sessions = append(d.sessions, open[K](t, nodes, spec))
	}
	return d
}

func run[K client.Key](t *testing.T, nodes *local.Cluster, spec client.Spec) {
	d := newDriver[K](t, nodes, spec)
	d.play(*steps, []operation{
		{"insert", 60, d.insert}, {"delete", 25, d.delete}, {"delete by filter", 4, d.deleteGroup}, {"edit", 20, d.edit},
		{"search", 50, d.search}, {"count", 25, d.count}, {"scan", 20, d.scan}, {"get", 10, d.get},
		{"ordinary search", 50, d.searchRoughly}, {"range search", 20, d.searchRange},
		{"grouped search", 12, d.searchGrouped}, {"search by ID", 6, d.searchByID}, {"search iterator", 4, d.iterateSearch},
		{"ordered scan", 8, d.scanOrdered}, {"facets", 8, d.facets},
		{"flush", 4, d.flush},
		{"compact", 2, d.compact},
		{"kill or restart", 4, d.killOrRestart},
	})
	d.requireRecall()
	t.Log(d.done)
}

type operation struct {
	name   string
	weight int
	do     func()
}

// play draws operations by their weights, and leaves every node running.
func (d *driver[K]) play(steps int, operations []operation) {
	var deck []int
	for i, op := range operations {
		deck = append(deck, slices.Repeat([]int{i}, op.weight)...)
	}
	for range steps {
		op := operations[deck[d.IntN(len(deck))]]
		op.do()
		d.done[op.name]++
	}
	if d.down != nil {
		d.killOrRestart()
	}
	requireNoDuplicates(d.T, d.nodes.WithRole(meta.GatewayRole)...)
}

func (d *driver[K]) flush() { d.must(d.session().Flush(d.Context())) }

func (d *driver[K]) compact() { d.must(d.session().Compact(d.Context())) }

func (d *driver[K]) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatalf("with node %v down, after %v: %v", d.down, d.done, err)
	}
}

func (d *driver[K]) session() *client.Collection[K] { return d.sessions[d.IntN(len(d.sessions))] }

func (d *driver[K]) vector() []float32 {
	v := make([]float32, dim)
	for i := range v {
		v[i] = float32(d.NormFloat64())
	}
	// Wide noise would have no neighbours to speak of.
	return slices.Repeat(v, d.spec.Dim/dim)
}

// keys draws up to n keys, with repeats, and usually all from one shard.
func (d *driver[K]) keys(n int) (keys []K, oneShard bool) {
	shard := d.IntN(d.spec.Shards)
	oneShard = d.spec.Shards == 1 || d.IntN(5) > 0
	for n = 1 + d.IntN(n); len(keys) < n; {
		number := d.Int64N(keyspace) - keyspace/2
		key, stored := any(number), schema.Key{Int: number}
		if _, named := any(*new(K)).(string); named {
			stored = schema.Key{Str: fmt.Sprintf(`it's "%d\`, number)}
			key = stored.Str
		}
		if !oneShard || stored.Shard(d.spec.Shards) == shard {
			keys = append(keys, key.(K))
		}
	}
	return keys, oneShard
}

func (d *driver[K]) insert() {
	keys, oneShard := d.keys(60)
	var rows []client.Row[K]
	var values []*value
	for _, key := range keys {
		v := &value{vector: d.vector(), group: d.IntN(groups), version: fmt.Sprint(d.Uint32())}
		rows = append(rows, client.Row[K]{Key: key, Vector: v.vector, Fields: map[string]any{"group": v.group, "version": v.version, "lean": v.lean()}})
		values = append(values, v)
	}
	at, err := d.session().Insert(d.Context(), rows...)
	d.must(err)
	d.model.write(keys, values, at, oneShard)
}

func (d *driver[K]) delete() {
	keys, oneShard := d.keys(40)
	at, err := d.session().Delete(d.Context(), keys...)
	d.must(err)
	d.model.write(keys, make([]*value, len(keys)), at, oneShard)
}

func (d *driver[K]) deleteGroup() {
	group := d.IntN(groups)
	var keys []K
	for key, v := range d.model.at(^client.Timestamp(0)) {
		if v.group == group {
			keys = append(keys, key)
		}
	}
	// Unlike any other write, this one may be left in doubt by a dead gateway.
	// Nothing else is writing, so repeating it is safe.
	session := d.session()
	at, err := session.DeleteWhere(d.Context(), fmt.Sprint("group == ", group))
	if errors.Is(err, client.ErrUnknown) {
		at, err = session.DeleteWhere(d.Context(), fmt.Sprint("group == ", group))
	}
	d.must(err)
	d.model.write(keys, make([]*value, len(keys)), at, false)
}

func (d *driver[K]) killOrRestart() {
	if d.down != nil {
		d.must(d.nodes.Launch(d.down))
		awaitReady(d.T, d.nodes)
		d.down = nil
		return
	}
	d.down = d.victims[d.IntN(len(d.victims))]
	if slices.Contains(d.down.Roles, meta.GatewayRole) {
		requireNoDuplicates(d.T, d.down)
	}
	d.down.Kill()
}
