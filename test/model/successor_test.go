package model_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

var (
	marketPartitions = []string{"_default", "drafts", "live"}
	marketFields     = []string{"version", "price", "phone", "ends"}
)

// market is an application that follows docs/guide/aliases.md.
type market struct {
	t           *testing.T
	alias, next *client.Collection[int64]
	copying     atomic.Bool
	steps       atomic.Int64
}

func (m *market) until(ctx context.Context, call func() error) {
	for err := call(); err != nil; err = call() {
		if wait.Sleep(ctx, 50*time.Millisecond) != nil {
			m.t.Error("a call never succeeded:", err)
			return
		}
	}
}

func (m *market) copy(ctx context.Context, partition string, rows ...client.Row[int64]) {
	if m.copying.Load() && len(rows) > 0 {
		newer := client.EditOptions{Version: "version", OrEqual: true, OnMissing: client.InsertMissing}
		m.until(ctx, func() error { return failureOf(m.next.Partition(partition).Edit(ctx, newer, rows...)) })
	}
}

// read returns the rows under the alias.
func (m *market) read(ctx context.Context) map[int64]listing {
	found := map[int64]listing{}
	for _, partition := range marketPartitions {
		m.until(ctx, func() error {
			result, err := m.alias.Query(ctx, 16384, client.Options{Level: client.Strong, Partitions: []string{partition}, Fields: marketFields})
			for _, hit := range result.Hits {
				found[hit.Key] = listing{partition, hit.Fields}
			}
			return err
		})
	}
	return found
}

// trade lets the sellers make some writes.
func (m *market) trade(ctx context.Context, steps int64) {
	for goal := m.steps.Load() + steps; m.steps.Load() < goal && wait.Sleep(ctx, time.Millisecond) == nil; {
	}
}

// Sellers make every kind of write throughout a change of model, while forwards fail and nodes are killed.
func TestAChangeOfModelKeepsEveryRow(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	admin, err := client.Dial(nodes.Gateways[0])
	must(t, err)
	defer admin.Close()
	m := &market{t: t}
	for i, name := range []string{"v1", "v2"} {
		m.next = open[int64](t, nodes, client.Spec{Name: name, Dim: 2, Shards: 2 + i, Fields: []client.Field{
			{Name: "version", Type: client.Int64}, {Name: "ends", Type: client.Timestamptz, Nullable: true},
		}})
		m.until(ctx, func() error {
			return errors.Join(m.next.CreatePartition(ctx, "drafts"), m.next.CreatePartition(ctx, "live"), m.next.SetProperties(ctx, map[string]string{"ttl_field": "ends"}))
		})
	}
	insist(t, func(ctx context.Context) error { return admin.CreateAlias(ctx, "listings", "v1") })
	both, err := client.Dial(nodes.Gateways...)
	must(t, err)
	defer both.Close()
	m.alias, err = client.Open[int64](ctx, both, "listings")
	must(t, err)

	// Half the sellers stop before the switch, so that no later write can hide what it did to their rows.
	var working [2]sync.WaitGroup
	var stopped [2]atomic.Bool
	stop := func(half int) {
		stopped[half].Store(true)
		working[half].Wait()
	}
	defer stop(0)
	defer stop(1)
	sellers := make([]*seller, 8)
	for i := range sellers {
		s := &seller{Rand: rand.New(rand.NewPCG(1, uint64(i))), market: m, first: int64(i) * keysPerSeller, listings: map[int64]listing{}, bans: map[int64]bool{}}
		sellers[i] = s
		working[i%2].Go(func() {
			for !stopped[i%2].Load() && ctx.Err() == nil {
				s.step(ctx)
				m.steps.Add(1)
			}
		})
	}

	m.trade(ctx, 500)
	m.until(ctx, func() error { return admin.ForwardTakedowns(ctx, "v1", "v2") })
	m.copying.Store(true)
	backfill := m.read(ctx)
	gateways := nodes.WithRole(meta.GatewayRole)
	for _, victim := range []*local.Node{gateways[1], nodes.WithRole(meta.StreamRole)[0]} {
		m.trade(ctx, 50)
		victim.Kill()
		m.trade(ctx, 50)
		must(t, nodes.Launch(victim))
	}
	for key, l := range backfill {
		m.copy(ctx, l.partition, rowOf(key, l.fields))
	}
	for range 10 {
		setFailpoint(t, gateways[0], "takedown/forward", "fail")
		time.Sleep(30 * time.Millisecond)
		setFailpoint(t, gateways[0], "takedown/forward", "")
		m.trade(ctx, 10)
	}
	stop(0)
	m.until(ctx, func() error { return admin.AlterAlias(ctx, "listings", "v2") })
	stop(1)

	began := time.Now()
	found := m.read(ctx)
	for key := range int64(len(sellers) * keysPerSeller) {
		want := sellers[key/keysPerSeller].listings[key]
		if _, shown := found[key]; want.endsBy(began.Add(-time.Second)) || !shown && want.endsBy(time.Now()) {
			want = listing{}
		}
		if found[key].String() != want.String() {
			t.Errorf("key %d has %q after the switch, and the model has %q", key, found[key], want)
		}
	}
	t.Logf("%d rows are left after %d writes", len(found), m.steps.Load())
}
