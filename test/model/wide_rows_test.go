package model_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// With these seals a region may have 640 rows or 8 MiB. The rows would fit one region, but their fields need five.
func TestRegionsOfWideRowsAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	const rows, width, largestFile = 600, 60_000, 12 << 20
	store := t.TempDir()
	nodes := localtest.Start(t, local.Options{Store: store, Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_SEAL=1000,200ms"}})
	c := open[int64](t, nodes, client.Spec{Name: "wide", Dim: 2})
	for first := 0; first < rows; first += 50 {
		insert(t, c, line(first, 50, map[string]any{"text": strings.Repeat("x", width)}))
	}
	must(t, c.Flush(t.Context()))
	must(t, c.Compact(t.Context()))

	files, _ := filepath.Glob(filepath.Join(store, "collections/*/files/*.base"))
	if len(files) == 0 {
		t.Fatal("there is no base file")
	}
	for _, file := range files {
		info, err := os.Stat(file)
		if err == nil && info.Size() > largestFile {
			t.Errorf("%s has %d bytes", filepath.Base(file), info.Size())
		}
	}
	got, err := c.Count(t.Context(), client.Options{Level: client.Strong})
	if err != nil || got.Count != rows {
		t.Errorf("%d rows, %v", got.Count, err)
	}
}
