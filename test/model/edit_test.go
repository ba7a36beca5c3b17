package model_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// edit changes the group or the version of some keys, which may have no rows.
func (d *driver[K]) edit() {
	keys, oneShard := d.keys(60)
	live := d.model.at(^client.Timestamp(0))
	var rows []client.Row[K]
	var written []K
	var values []*value
	for _, key := range keys {
		var v value
		if live[key] != nil {
			v = *live[key]
			live[key], written, values = &v, append(written, key), append(values, &v)
		}
		if d.IntN(2) == 0 {
			v.group = d.IntN(groups)
			rows = append(rows, client.Row[K]{Key: key, Fields: map[string]any{"group": v.group}})
		} else {
			v.version = fmt.Sprint(d.Uint32())
			rows = append(rows, client.Row[K]{Key: key, Fields: map[string]any{"version": v.version}})
		}
	}
	edited, err := d.session().Edit(d.Context(), client.EditOptions{}, rows...)
	d.must(err)
	if !slices.Equal(edited.Keys, written) {
		d.Fatalf("promise 16: an edit of %v wrote %v, and should have written %v", keys, edited.Keys, written)
	}
	d.model.write(written, values, edited.Time, oneShard)
}

// patchesOf returns patches that set one field of the keys in [0, n).
func patchesOf(n int64, field string, value any) []client.Row[int64] {
	rows := rowsWith(0, n, field, value)
	for i := range rows {
		rows[i].Vector = nil
	}
	return rows
}

func TestEdits(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Env: []string{"TIDEWATER_SEAL=1000,50ms", "TIDEWATER_FAILPOINTS=1"}})

	// editAtOnce has each of some clients set its own field of the same rows, over and over.
	editAtOnce := func(t *testing.T, name string, rows int64, dim, clients, rounds int) {
		spec := client.Spec{Name: name, Dim: dim, Shards: 2}
		c, listed := open[int64](t, nodes, spec), rowsWith(0, rows, "title", "<lamp>")
		var keys []int64
		for i := range listed {
			listed[i].Vector, keys = slices.Repeat(listed[i].Vector, dim/2), append(keys, listed[i].Key)
		}
		_, err := c.Insert(t.Context(), listed...)
		must(t, err)
		var editors errgroup.Group
		for field := range clients {
			own := open[int64](t, nodes, spec)
			editors.Go(func() error {
				n := rows
				if field > 1 {
					n = min(rows, 10) // These overtake the large edits.
				}
				for round := range rounds * int(rows/n+49) / 50 {
					if _, err := own.Edit(t.Context(), client.EditOptions{}, patchesOf(n, fmt.Sprint("f", field), fmt.Sprint(round))...); err != nil {
						return err
					}
				}
				_, err := own.Edit(t.Context(), client.EditOptions{}, patchesOf(n, fmt.Sprint("f", field), "last")...)
				return err
			})
		}
		must(t, editors.Wait())
		result, err := c.Get(t.Context(), keys, client.Options{Level: client.Strong, Fields: []string{"*"}})
		must(t, err)
		if len(result.Hits) != len(keys) {
			t.Fatalf("%d of %d rows are left", len(result.Hits), len(keys))
		}
		for _, row := range result.Hits {
			whole := row.Fields["title"] == "<lamp>" && slices.Equal(row.Vector, listed[row.Key].Vector)
			for field := range clients {
				whole = whole && (row.Fields[fmt.Sprint("f", field)] == "last") == (field <= 1 || row.Key < 10)
			}
			if !whole {
				t.Fatalf("promise 16: key %d has %v", row.Key, row.Fields)
			}
		}
	}
	t.Run("edits of different fields all take effect", func(t *testing.T) { editAtOnce(t, "hot", 5, 2, 8, 20) })
	t.Run("so do edits large enough to be staged", func(t *testing.T) { editAtOnce(t, "large", 2400, 1024, 3, 2) })

	t.Run("an edit that is held up while a delete is sealed revives nothing", func(t *testing.T) {
		holdEdits := func(action string) {
			for _, gateway := range nodes.WithRole(meta.GatewayRole) {
				setFailpoint(t, gateway, "edit/read", action)
			}
		}
		c := open[int64](t, nodes, client.Spec{Name: "slow", Dim: 2, Shards: 2})
		_, err := c.Insert(t.Context(), rowsWith(0, 8, "price", 1)...)
		must(t, err)
		holdEdits("sleep 2s")
		var editor errgroup.Group
		editor.Go(func() error {
			_, err := c.Edit(t.Context(), client.EditOptions{}, patchesOf(8, "price", 2)...)
			return err
		})
		must(t, c.Flush(t.Context()))
		_, err = c.Delete(t.Context(), 0)
		must(t, err)
		must(t, c.Flush(t.Context()))
		holdEdits("")
		// The guard may stop the edit as a delayed write. That is also right.
		if err := editor.Wait(); err != nil && !strings.Contains(err.Error(), "delayed") {
			t.Fatal(err)
		}
		result, err := c.Count(t.Context(), client.Options{Level: client.Strong})
		if err != nil || result.Count != 7 {
			t.Fatalf("promise 16: there are %d rows: %v", result.Count, err)
		}
	})

	t.Run("a value that would grow too large refuses the whole call", func(t *testing.T) {
		c := open[int64](t, nodes, client.Spec{Name: "full", Dim: 2, Shards: 2})
		long := strings.Repeat("x", 40_000)
		_, err := c.Insert(t.Context(), append(rowsWith(0, 1, "a", long), rowsWith(1, 9, "a", "")...)...)
		must(t, err)
		_, err = c.Edit(t.Context(), client.EditOptions{}, patchesOf(9, "b", long)...)
		if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "key 0 would be over") {
			t.Fatalf("got %v", err)
		}
		result, err := c.Count(t.Context(), client.Options{Level: client.Strong, Filter: `b like "x%"`})
		if err != nil || result.Count != 0 {
			t.Fatalf("%d rows were edited: %v", result.Count, err)
		}
	})
}
