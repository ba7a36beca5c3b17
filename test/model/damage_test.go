package model_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/local"
	"github.com/parcelbright/tidewater/internal/local/localtest"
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
			for _, n := range nodes.WithRole(cluster.Query) {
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
