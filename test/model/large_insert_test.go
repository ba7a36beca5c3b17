package model_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/local"
	"github.com/parcelbright/tidewater/internal/local/localtest"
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
