package reader

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// planned returns a search for ten rows, ready to run.
func (s *shopper) planned(query uint64) *search {
	search := &search{
		Reader: s.Reader, view: s.view, request: read.Nearest(vector.L2, shopData.Query(query), 10), patience: fanout.Scan.Timeout,
		snapshot: SnapshotAt(s.view.Frontier, growing.New(s.view.Frontier)),
	}
	search.plan(recall.Default)
	return search
}

func TestAGuessedCeilingLosesHardlyAnyRowsHoweverWrongItIs(t *testing.T) {
	store := blob.NewMemory()
	v := writeShop(t, store)
	nodes := make([]*transport.Network, shopRegions)
	for i := range nodes {
		nodes[i] = listen(t)
	}
	serveShopOn(t, nodes, sealed.NewHost(store, t.TempDir()), v, vector.L2)

	const queries = 300
	answers := func(guess recall.Guess) (keys [queries][]int64) {
		s := newGatewayFor(t, store, v, vector.L2)
		for query := range keys {
			search := s.planned(uint64(query))
			search.calibration.Guess, search.nprobe = guess, 200
			result, err := search.run(t.Context())
			must(t, err)
			for _, hit := range result.Hits {
				keys[query] = append(keys[query], hit.Key.Int)
			}
		}
		return keys
	}
	want := answers(recall.Guess{})
	for _, multiple := range []float32{0.01, 0.9, 1.1, 100} {
		lost := 0
		for query, got := range answers(recall.Guess{Multiple: multiple, Use: true}) {
			if distinct := slices.Compact(slices.Sorted(slices.Values(got))); len(distinct) != 10 {
				t.Fatalf("with a multiple of %v, query %d found %v", multiple, query, got)
			}
			lost += len(slices.DeleteFunc(got, func(key int64) bool { return slices.Contains(want[query], key) }))
		}
		t.Logf("a multiple of %v lost %d rows of %d", multiple, lost, 10*queries)
		if lost > 10*queries/50 {
			t.Fail()
		}
	}

	s, used := newGatewayFor(t, store, v, vector.L2), false
	for query := uint64(0); query < 5000 && !used; query++ {
		search := s.planned(query)
		_, err := search.run(t.Context())
		must(t, err)
		used = search.calibration.Guess.Use && search.calibration.Guess.Held
	}
	if !used {
		t.Error("the gateway never learnt to guess")
	}
}

// One node's estimate of a row may lie within the guess, while another node scores its copies exactly, and leaves them out.
func TestAGuessDoesNotHoldIfCopiesOfItsLastRowMayLieBeyondIt(t *testing.T) {
	for _, c := range []struct {
		last read.Hit
		held bool
	}{{read.Hit{Distance: 9.99, Error: 0.05}, false}, {read.Hit{Distance: 10}, false}, {read.Hit{Distance: 9.9, Error: 0.05}, true}} {
		var m machine
		m.search, m.guessed, m.prober.asking.Limit = new(search), 10, 2
		m.checkGuess([]read.Result{{Hits: []read.Hit{{Distance: 1}, c.last}}, {}})
		if m.calibration.Guess.Held != c.held {
			t.Errorf("with a last row at %v ± %v, Held is %t", c.last.Distance, c.last.Error, !c.held)
		}
	}
}
