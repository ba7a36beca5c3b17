package model_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

var versioned = []client.Field{{Name: "version", Type: client.Int64}}

func copyRows(t *testing.T, to *client.Collection[int64], rows []client.Row[int64]) {
	t.Helper()
	insist(t, func(ctx context.Context) error {
		_, err := to.Edit(ctx, client.EditOptions{Version: "version", OnMissing: client.InsertMissing}, rows...)
		return err
	})
}

// copyExpiringRows copies a row after it has expired, and after a purge has had its turn.
func copyExpiringRows(t *testing.T, nodes *local.Cluster, admin *client.Client) {
	old := open[int64](t, nodes, client.Spec{Name: "brief1", Dim: 2, TTL: time.Second, Fields: versioned})
	next := open[int64](t, nodes, client.Spec{Name: "brief2", Dim: 2, TTL: 6 * time.Second, Fields: versioned})
	insist(t, func(ctx context.Context) error { return admin.ForwardTakedowns(ctx, "brief1", "brief2") })
	rows := rowsWith(0, 1, "version", 1)
	_, err := old.Insert(t.Context(), rows...)
	must(t, err)
	time.Sleep(7 * time.Second)
	copyRows(t, next, rows)
	if keys := liveKeys(t, next); len(keys) != 0 {
		t.Errorf("the copy of an expired row shows: %v", keys)
	}
}

func deleteUncopiedRows(t *testing.T, nodes *local.Cluster, admin *client.Client) {
	old := open[int64](t, nodes, client.Spec{Name: "stall1", Dim: 2, Fields: versioned})
	next := open[int64](t, nodes, client.Spec{Name: "stall2", Dim: 2, Fields: versioned})
	rows := rowsWith(0, 4, "version", 1)
	_, err := old.Insert(t.Context(), rows...)
	must(t, errors.Join(err, admin.CreateAlias(t.Context(), "stall", "stall1")))
	insist(t, func(ctx context.Context) error { return admin.ForwardTakedowns(ctx, "stall1", "stall2") })
	copyRows(t, next, rows[:2])
	insist(t, func(ctx context.Context) error { return admin.AlterAlias(ctx, "stall", "stall2") })
	copyRows(t, next, rowsWith(0, 1, "version", 2)) // Row 0 now matches only in the old collection.
	insist(t, func(ctx context.Context) error {
		_, err := next.DeleteWhere(ctx, "version == 1 and id < 3")
		return err
	})
	copyRows(t, next, rows[2:])
	if keys := liveKeys(t, next); !slices.Equal(keys, []int64{0, 3}) {
		t.Errorf("rows %v are left, where 0 and 3 should be", keys)
	}
}

// copyRenewedRows copies a row's renewal after its earlier copy has expired, and after a purge has had its turn.
func copyRenewedRows(t *testing.T, nodes *local.Cluster, admin *client.Client) {
	old := open[int64](t, nodes, client.Spec{Name: "auction1", Dim: 2, TTL: time.Hour, Fields: versioned})
	next := open[int64](t, nodes, client.Spec{Name: "auction2", Dim: 2, TTL: time.Second, Fields: versioned})
	insist(t, func(ctx context.Context) error { return admin.ForwardTakedowns(ctx, "auction1", "auction2") })
	_, err := old.Insert(t.Context(), rowsWith(0, 2, "version", 1)...)
	must(t, err)
	copyRows(t, next, rowsWith(0, 2, "version", 1))
	time.Sleep(7 * time.Second)

	_, err = old.Insert(t.Context(), rowsWith(0, 1, "version", 2)...)
	must(t, err)
	result, err := next.Edit(t.Context(), client.EditOptions{Version: "version", OnMissing: client.InsertMissing}, rowsWith(0, 2, "version", 2)...)
	must(t, err)
	if !slices.Equal(result.Keys, []int64{0}) {
		t.Errorf("rows %v were written, where just 0 has been renewed in the old collection", result.Keys)
	}
}

// halfCopied is a change of model whose alias was switched when the successor had version 1 of rows 0 and 1, at a price of 10.
// Version 2 of row 0, at a price of 20, had been acknowledged in the old collection.
type halfCopied struct {
	alias, next *client.Collection[int64]
	owed        []client.Row[int64]
}

func switchHalfCopied(t *testing.T, nodes *local.Cluster, admin *client.Client, alias string, oldTTL, nextTTL time.Duration) halfCopied {
	row := func(key, version int64) client.Row[int64] {
		return client.Row[int64]{Key: key, Vector: []float32{1, 1}, Fields: map[string]any{"version": version, "price": 10 * version}}
	}
	old := open[int64](t, nodes, client.Spec{Name: alias + "1", Dim: 2, Shards: 1, TTL: oldTTL, Fields: versioned})
	next := open[int64](t, nodes, client.Spec{Name: alias + "2", Dim: 2, Shards: 2, TTL: nextTTL, Fields: versioned})
	first, owed := []client.Row[int64]{row(0, 1), row(1, 1)}, []client.Row[int64]{row(0, 2)}
	_, err := old.Insert(t.Context(), first...)
	must(t, errors.Join(err, admin.CreateAlias(t.Context(), alias, alias+"1")))
	insist(t, func(ctx context.Context) error { return admin.ForwardTakedowns(ctx, alias+"1", alias+"2") })
	copyRows(t, next, first)
	_, err = old.Insert(t.Context(), owed...)
	must(t, err)
	insist(t, func(ctx context.Context) error { return admin.AlterAlias(ctx, alias, alias+"2") })
	aliased, err := client.Open[int64](t.Context(), admin, alias)
	must(t, err)
	return halfCopied{aliased, next, owed}
}

func (h halfCopied) wantCount(t *testing.T, filter string, want int) {
	t.Helper()
	result, err := h.alias.Query(t.Context(), 10, client.Options{Level: client.Strong, Filter: filter})
	must(t, err)
	if len(result.Hits) != want {
		t.Errorf("%d rows pass %q, where %d should", len(result.Hits), filter, want)
	}
}

func wantHeldUp(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "when they have been copied") {
		t.Errorf("a write that depends on a copy that never came returned %v", err)
	}
}

func writeOverOutdatedCopies(t *testing.T, nodes *local.Cluster, admin *client.Client) {
	run := func(name, alias string, oldTTL, nextTTL time.Duration, test func(*testing.T, halfCopied)) {
		t.Run(name, func(t *testing.T) {
			h := switchHalfCopied(t, nodes, admin, alias, oldTTL, nextTTL)
			t.Parallel()
			test(t, h)
		})
	}
	run("a delete by filter that matches only the newer version", "dear", 0, 0, func(t *testing.T, h halfCopied) {
		insist(t, func(ctx context.Context) error {
			_, err := h.alias.DeleteWhere(ctx, "price == 20")
			return err
		})
		copyRows(t, h.next, h.owed)
		h.wantCount(t, "id == 0", 0)
		h.wantCount(t, "id == 1", 1)
	})
	run("a delete by filter that matches only the older version", "cheap", 0, 0, func(t *testing.T, h halfCopied) {
		wantHeldUp(t, undelayed(t, func(ctx context.Context) error {
			_, err := h.alias.DeleteWhere(ctx, "price == 10")
			return err
		}))
		copyRows(t, h.next, h.owed)
		h.wantCount(t, "id == 0 and price == 20", 1)
		h.wantCount(t, "id == 1", 0)
	})
	run("an edit and a compare-and-set", "painted", 0, 0, func(t *testing.T, h halfCopied) {
		paint := func(ctx context.Context) error {
			_, err := h.alias.Edit(ctx, client.EditOptions{Version: "version"}, client.Row[int64]{Fields: map[string]any{"version": 3, "colour": "red"}})
			return err
		}
		outdated, err := h.alias.Get(t.Context(), []int64{0}, client.Options{Level: client.Strong})
		must(t, err)
		var calls sync.WaitGroup
		calls.Go(func() { wantHeldUp(t, paint(t.Context())) })
		_, err = h.alias.DeleteIfUnchanged(t.Context(), outdated.Snapshot, 0)
		wantHeldUp(t, err)
		calls.Wait()

		painted := make(chan error, 1)
		go func() { painted <- undelayed(t, paint) }()
		copyRows(t, h.next, h.owed)
		must(t, <-painted)
		h.wantCount(t, `price == 20 and colour == "red"`, 1)
	})
	run("rows whose versions start again", "relisted", 0, 0, func(t *testing.T, h halfCopied) {
		fields := map[string]any{"version": 0, "price": 5}
		_, err := h.alias.Insert(t.Context(), client.Row[int64]{Key: 0, Vector: []float32{1, 1}, Fields: fields})
		must(t, err)
		for _, key := range []int64{1, 1, 0} {
			_, err = h.alias.Edit(t.Context(), client.EditOptions{}, client.Row[int64]{Key: key, Fields: fields})
			must(t, err)
		}
		insist(t, func(ctx context.Context) error {
			_, err := h.alias.DeleteWhere(ctx, "price >= 10")
			return err
		})
		h.wantCount(t, "price == 5", 2)
	})
	run("a renewal", "renewed", time.Hour, time.Second, func(t *testing.T, h halfCopied) {
		time.Sleep(7 * time.Second) // The first copy expires, and a purge has its turn.
		result, err := h.next.Edit(t.Context(), client.EditOptions{Version: "version", OnMissing: client.InsertMissing}, h.owed...)
		must(t, err)
		if len(result.Keys) != 1 {
			t.Error("the copy of a row that was renewed in time was skipped")
		}
	})
}
