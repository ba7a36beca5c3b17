package model_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// An insert near the size limit crosses the log in many entries. Readers must still see all
// of it or none, and deletes must go on meanwhile.
func TestTheLargestInsertsAreAtomic(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves more than a gigabyte")
	}
	const calls, perCall = 3, 1000 // 60 MB a call
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 1, Index: 1})
	c := open[int64](t, nodes, client.Spec{Name: "wide", Dim: 2, Shards: 1})
	count := func() int64 {
		got, err := c.Count(t.Context(), client.Options{Level: client.Strong})
		if err != nil {
			t.Error(err)
			return 0
		}
		return got.Count
	}
	var others sync.WaitGroup
	var done atomic.Bool
	defer others.Wait()
	defer done.Store(true)
	others.Go(func() {
		for !done.Load() && !t.Failed() {
			if _, err := c.Delete(t.Context(), -1); err != nil {
				t.Error(err)
			}
			if n := count(); n%perCall != 0 {
				t.Errorf("counted %d rows, which is part of an insert", n)
			}
		}
	})
	for i := range calls {
		insert(t, c, line(i*perCall, perCall, map[string]any{"text": strings.Repeat("x", 60_000)}))
	}
	if n := count(); n != calls*perCall {
		t.Errorf("counted %d rows", n)
	}
}

func TestALargeInsertSurvivesItsLeaderWholeOrNotAtAll(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves most of a gigabyte")
	}
	const rows = 1000
	// Nothing is sealed, so the log is the rows' only home.
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	nodes.WithRole(meta.IndexRole)[0].Kill()
	c := open[int64](t, nodes, client.Spec{Name: "wide", Dim: 2, Shards: 1})
	insert(t, c, line(-1, 1, nil))
	streams := nodes.WithRole(meta.StreamRole)
	var leader *local.Node
	for _, n := range streams {
		setFailpoint(t, n, "log/sync", "sleep 200ms") // so that the test can catch the insert half staged
		status, err := n.Status(t.Context())
		must(t, err)
		if len(status.LeaderOf) > 0 {
			leader = n
		}
	}
	batch := line(0, rows, map[string]any{"text": strings.Repeat("x", 60_000)})
	first := make(chan error, 1)
	go func() {
		_, err := c.Insert(t.Context(), batch...)
		first <- err
	}()
	for len(first) == 0 && metric(t, `tidewater_stream_log_bytes{shard="wide/0"}`, leader) < 20<<20 {
		time.Sleep(5 * time.Millisecond)
	}
	leader.Kill()
	for _, n := range streams {
		if n != leader {
			setFailpoint(t, n, "log/sync", "")
		}
	}
	err := <-first
	got, countErr := c.Count(t.Context(), client.Options{Level: client.Strong})
	must(t, countErr)
	if got.Count != rows+1 && (got.Count != 1 || err == nil) {
		t.Fatalf("counted %d rows after an insert that returned %v", got.Count, err)
	}
	if err != nil {
		insert(t, c, batch)
	}

	// Every replica must make the same of its disk, abandoned chunks and all.
	for _, n := range append(streams, nodes.WithRole(meta.GatewayRole)...) {
		if n != leader {
			n.Kill()
		}
	}
	for _, n := range nodes.Nodes {
		if !n.Running() {
			must(t, nodes.Launch(n))
		}
	}
	awaitReady(t, nodes)
	got, err = c.Count(t.Context(), client.Options{Level: client.Strong})
	must(t, err)
	if got.Count != rows+1 {
		t.Errorf("counted %d rows after a restart", got.Count)
	}
}
