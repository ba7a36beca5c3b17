package model_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// Each query node is restarted in turn, so the second can load only mended files.
func TestADamagedFileIsMendedFromTheOtherCopy(t *testing.T) {
	binary := localtest.Build(t)
	for name, damage := range map[string]struct {
		suffix string
		offset func(size int) int
	}{
		"rows":      {".base", func(size int) int { return size / 2 }},
		"directory": {".base", func(int) int { return 20 }},
		"delta":     {".delta", func(size int) int { return size / 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			store := t.TempDir()
			nodes := localtest.Start(t, local.Options{Binary: binary, Store: store, Meta: 1, Query: 2})
			c := open[int64](t, nodes, client.Spec{Name: "damaged", Dim: 2})
			for _, rows := range [][]client.Row[int64]{line(0, 2000, nil), line(2000, 100, nil)} {
				insert(t, c, rows)
				must(t, c.Flush(t.Context()))
			}
			files, _ := filepath.Glob(filepath.Join(store, "collections/*/files/*"+damage.suffix))
			if len(files) == 0 {
				t.Fatal("there is no file to damage")
			}
			for _, file := range files {
				data, err := os.ReadFile(file)
				must(t, err)
				data[damage.offset(len(data))] ^= 1
				must(t, os.WriteFile(file, data, 0o644))
			}
			for _, n := range nodes.WithRole(meta.QueryRole) {
				n.Kill()
				must(t, nodes.Launch(n))
				awaitReady(t, nodes)
			}
			got, err := c.Query(t.Context(), 0, client.Options{Level: client.Strong})
			if err != nil || len(got.Hits) != 2100 {
				t.Errorf("%d rows, %v", len(got.Hits), err)
			}
		})
	}
}

// The record before the catalog's newest still has the dropped collection, and every view that
// has the rows is damaged. The earlier ones lack rows that the log no longer has.
func TestAClusterRestartsWithTheNewestRecordOfEveryLedgerDamaged(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	nodes := localtest.Start(t, local.Options{Store: store, Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1})
	kept := open[int64](t, nodes, client.Spec{Name: "kept", Dim: 2})
	const views = "collections/1/views"
	newest := func(ledger, kind string) string {
		files, _ := filepath.Glob(filepath.Join(store, ledger, kind, "*"))
		return filepath.Base(slices.Max(append(files, "")))
	}
	lastEmpty := newest(views, "records")
	insert(t, kept, line(0, 100, nil))
	must(t, kept.Flush(t.Context()))
	awaitTrim(t, nodes, "kept", 1)
	open[int64](t, nodes, client.Spec{Name: "dropped", Dim: 2})
	c, err := client.Dial(nodes.Gateways...)
	must(t, err)
	defer c.Close()
	must(t, c.Drop(t.Context(), "dropped"))

	ledgers := []string{"catalog", "meta/generations", views}
	waittest.Until(t, "spares of the newest records", func() bool {
		return !slices.ContainsFunc(ledgers, func(l string) bool {
			return newest(l, "records") != newest(l, "spares")
		})
	})
	for _, n := range nodes.Nodes {
		n.Kill()
	}
	for _, ledger := range ledgers {
		must(t, os.Truncate(filepath.Join(store, ledger, "records", newest(ledger, "spares")), 10))
	}
	records, _ := filepath.Glob(filepath.Join(store, views, "records", "*"))
	for _, record := range records {
		if name := filepath.Base(record); name > lastEmpty && name < newest(views, "spares") {
			must(t, os.Truncate(record, 10))
		}
	}
	for _, n := range nodes.Nodes {
		must(t, nodes.Launch(n))
	}
	awaitReady(t, nodes)
	got, err := open[int64](t, nodes, client.Spec{Name: "kept", Dim: 2}).Query(t.Context(), 0, client.Options{Level: client.Strong})
	if err != nil || len(got.Hits) != 100 {
		t.Errorf("%d rows, %v", len(got.Hits), err)
	}
	if _, err := client.Open[int64](t.Context(), c, "dropped"); err == nil {
		t.Error("the dropped collection is back")
	}
}
