package model_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// insist repeats a call that a stall of the machine has made look like a delayed one.
func insist(t *testing.T, change func(context.Context) error) {
	t.Helper()
	err := change(t.Context())
	for deadline := time.Now().Add(time.Minute); err != nil && strings.Contains(err.Error(), "delayed") && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		err = change(t.Context())
	}
	must(t, err)
}

func liveKeys[K client.Key](t *testing.T, c *client.Collection[K]) (keys []K) {
	t.Helper()
	result, err := c.Query(t.Context(), 16384, client.Options{Level: client.Strong})
	must(t, err)
	for _, hit := range result.Hits {
		keys = append(keys, hit.Key)
	}
	return keys
}

func TestNamesThatMove(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	admin, err := client.Dial(nodes.Gateways[0])
	must(t, err)
	defer admin.Close()
	t.Run("takedowns hold through a change of model", func(t *testing.T) { changeModel(t, nodes, admin) })
	t.Run("bans follow a name", func(t *testing.T) { passBansOn(t, nodes, admin) })
	t.Run("a gateway that cannot read the catalog takes nothing for the old collection", func(t *testing.T) {
		old := open[int64](t, nodes, client.Spec{Name: "blue", Dim: 2})
		open[int64](t, nodes, client.Spec{Name: "green", Dim: 2})
		_, err := old.Insert(t.Context(), rowsWith(0, 1, "a", 1)...)
		must(t, errors.Join(err, admin.CreateAlias(t.Context(), "live", "blue")))
		other, err := client.Dial(nodes.Gateways[1])
		must(t, err)
		defer other.Close()
		stale, err := client.Open[int64](t.Context(), other, "live")
		must(t, err)
		gateway := nodes.WithRole(meta.GatewayRole)[1]
		setFailpoint(t, gateway, "blob/read", "fail")
		insist(t, func(ctx context.Context) error { return admin.AlterAlias(ctx, "live", "green") })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var calls sync.WaitGroup
		calls.Go(func() { _, _ = stale.Delete(ctx, 0) })
		if result, _ := stale.Count(ctx, client.Options{}); result.Count != 0 {
			t.Error("a read was answered from the old collection")
		}
		calls.Wait()
		setFailpoint(t, gateway, "blob/read", "")
		if len(liveKeys(t, old)) != 1 || len(liveKeys(t, stale)) != 0 {
			t.Error("a call reached the old collection")
		}
	})
}

// changeModel backfills a new collection from an old snapshot and switches the alias, while a moderator takes rows down through it.
func changeModel(t *testing.T, nodes *local.Cluster, admin *client.Client) {
	const rows = 2000
	ctx := t.Context()
	old := open[int64](t, nodes, client.Spec{Name: "v1", Dim: 2, Shards: 2})
	next := open[int64](t, nodes, client.Spec{Name: "v2", Dim: 3, Shards: 3, Fields: []client.Field{{Name: "version", Type: client.Int64}}})
	_, err := old.Insert(ctx, rowsWith(0, rows, "version", 1)...)
	must(t, errors.Join(err, admin.CreateAlias(ctx, "listings", "v1")))

	var takenDown atomic.Int64 // every key below it
	var finished atomic.Bool
	var traffic errgroup.Group
	for i, address := range nodes.Gateways {
		c, err := client.Dial(address)
		must(t, err)
		defer c.Close()
		listings, err := client.Open[int64](ctx, c, "listings")
		must(t, err)
		traffic.Go(func() error {
			defer finished.Store(true)
			for !finished.Load() {
				below := takenDown.Load()
				result, err := listings.Count(ctx, client.Options{Filter: fmt.Sprint("id < ", below)})
				if err != nil || result.Count != 0 {
					return fmt.Errorf("%d rows below %d are shown after their takedowns: %v", result.Count, below, err)
				}
			}
			return nil
		})
		if i == 0 {
			continue
		}
		traffic.Go(func() error {
			for key := int64(0); !finished.Load() && key < rows; key = takenDown.Load() {
				var err error
				if keys := []int64{key, key + 1, key + 2, key + 3}; key%12 == 0 {
					_, err = listings.Ban(ctx, "counterfeit", keys...)
				} else {
					_, err = listings.Delete(ctx, keys...)
				}
				if err == nil {
					takenDown.Add(4)
				} else {
					t.Log("a takedown must be repeated:", err)
				}
			}
			return nil
		})
	}
	defer traffic.Wait()
	defer finished.Store(true)
	awaitTakedowns := func() {
		for from := takenDown.Load(); takenDown.Load() < min(from+24, rows) && !finished.Load(); {
			time.Sleep(time.Millisecond)
		}
	}

	awaitTakedowns()
	insist(t, func(ctx context.Context) error { return admin.ForwardTakedowns(ctx, "v1", "v2") })
	var copies []client.Row[int64]
	for _, key := range liveKeys(t, old) {
		copies = append(copies, client.Row[int64]{Key: key, Vector: []float32{1, 2, float32(key)}, Fields: map[string]any{"version": 1}})
	}
	awaitTakedowns()
	insist(t, func(ctx context.Context) error {
		_, err := next.Edit(ctx, client.EditOptions{Version: "version", OnMissing: client.InsertMissing}, copies...)
		return err
	})
	insist(t, func(ctx context.Context) error { return admin.AlterAlias(ctx, "listings", "v2") })
	awaitTakedowns()
	finished.Store(true)
	must(t, traffic.Wait())
	if left := int64(len(liveKeys(t, next))); left > rows-takenDown.Load() || left < rows-takenDown.Load()-4 {
		t.Errorf("%d rows are left, after %d takedowns of %d", left, takenDown.Load(), rows)
	}
}

// passBansOn hands the name "shop" on in every way. Each holder bans one more key, and must refuse all of them.
func passBansOn(t *testing.T, nodes *local.Cluster, admin *client.Client) {
	ctx := t.Context()
	row := func(key string) client.Row[string] { return client.Row[string]{Key: key, Vector: []float32{1, 1}} }
	create := func(name string) *client.Collection[string] {
		return open[string](t, nodes, client.Spec{Name: name, Dim: 2})
	}
	// take has a new collection take the name, which it can only once it has no banned row.
	take := func(name string, move func(ctx context.Context) error) {
		stocked := create(name)
		_, err := stocked.Insert(ctx, row("0"), row("kept"))
		must(t, err)
		insist(t, func(ctx context.Context) error {
			err := move(ctx)
			if err != nil && strings.HasSuffix(err.Error(), `1 in all: "0"`) {
				return nil
			}
			return cmp.Or(err, errors.New("the name has passed to a banned row"))
		})
		_, err = stocked.Delete(ctx, "0")
		must(t, err)
		insist(t, move)
	}
	rename := func(from, to string) {
		insist(t, func(ctx context.Context) error { return admin.Rename(ctx, from, to) })
	}
	drop := func(name string) { insist(t, func(ctx context.Context) error { return admin.Drop(ctx, name) }) }
	for step, handOn := range []func(){
		func() { create("shop") },
		func() { rename("shop", "first"); create("shop") },
		func() {
			rename("shop", "second")
			take("third", func(ctx context.Context) error { return admin.Rename(ctx, "third", "shop") })
		},
		func() {
			drop("shop")
			take("fourth", func(ctx context.Context) error { return admin.CreateAlias(ctx, "shop", "fourth") })
		},
		func() {
			take("fifth", func(ctx context.Context) error { return admin.AlterAlias(ctx, "shop", "fifth") })
		},
		func() {
			insist(t, func(ctx context.Context) error { return admin.DropAlias(ctx, "shop") })
			drop("fifth")
			drop("first")
			create("shop")
		},
	} {
		handOn()
		shop, err := client.Open[string](ctx, admin, "shop")
		must(t, err)
		if slices.Contains(liveKeys(t, shop), "0") {
			t.Fatalf("step %d shows a banned row", step)
		}
		for key := range step {
			if _, err := shop.Insert(ctx, row(fmt.Sprint(key))); !errors.Is(err, client.ErrBanned) {
				t.Fatalf("step %d has lost the ban of key %d: %v", step, key, err)
			}
		}
		_, err = shop.Ban(ctx, "counterfeit", fmt.Sprint(step))
		must(t, err)
		for _, n := range nodes.Nodes {
			_, err := localtest.Metrics(n) // Two collections under one label would break the page.
			must(t, err)
		}
	}
	second, err := client.Open[string](ctx, admin, "second")
	must(t, err)
	_, err = second.Insert(ctx, row("2"))
	must(t, err) // That key was banned after this collection had given up the name.
}
