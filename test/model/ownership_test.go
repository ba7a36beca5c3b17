package model_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

func TestAClusterSurvivesAStoreThatIsNotMounted(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1})
	spec := client.Spec{Name: "kept", Dim: 2}
	c := open[int64](t, nodes, spec)
	insert(t, c, line(0, 100, nil))
	must(t, c.Flush(t.Context()))
	for _, n := range nodes.Nodes {
		waittest.Until(t, n.Name+"'s identity", func() bool {
			_, err := os.Stat(filepath.Join(n.Dir, "identity"))
			return err == nil
		})
	}

	store, unmounted := filepath.Join(nodes.Dir, "store"), filepath.Join(nodes.Dir, "unmounted")
	must(t, os.Rename(store, unmounted))
	must(t, os.MkdirAll(filepath.Join(store, ".drafts"), 0o755))
	insert(t, c, line(100, 10, nil))
	awaitProblem(t, nodes.WithRole(meta.MetaRole)[0], "wrong_store", true)
	for _, n := range nodes.Nodes {
		n.Kill()
		must(t, nodes.Launch(n))
		if err := nodes.AwaitReady(t.Context(), n); err == nil || !strings.Contains(err.Error(), "refusing to start") {
			t.Fatalf("%s on an empty store: %v", n.Name, err)
		}
	}

	must(t, os.RemoveAll(store))
	must(t, os.Rename(unmounted, store))
	for _, n := range nodes.Nodes {
		must(t, os.Remove(filepath.Join(n.Dir, "identity"))) // as earlier versions left their folders
		must(t, nodes.Launch(n))
	}
	awaitReady(t, nodes)
	got, err := open[int64](t, nodes, spec).Query(t.Context(), 0, client.Options{Level: client.Strong})
	if err != nil || len(got.Hits) != 110 {
		t.Errorf("%d rows, %v", len(got.Hits), err)
	}
}
