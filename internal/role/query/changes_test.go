package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Bug 54: every count sent, and looked up, every unsealed key again.
func TestNamedChangesAreFetchedOnceAndHideTheirRows(t *testing.T) {
	h := start(t, 1, schema.Int64, vector.L2)
	h.publish(h.seal(h.draft()))
	w := h.seal(h.draft())
	h.publish(w)

	const changes = 40
	var runs []protocol.KeyRun
	for i := range changes {
		run := protocol.KeyRun{Time: w.Frontier + hlc.Timestamp(1+i), Deleted: h.rand.IntN(2) == 0}
		for range keySpace / changes {
			run.Keys = append(run.Keys, h.key(h.rand.IntN(keySpace)))
		}
		runs = append(runs, run)
	}
	var pages atomic.Int64
	h.node.Net.Serve(protocol.KindChangedKeys, 1, func(_ context.Context, body []byte) ([]byte, error) {
		var ask protocol.AskChangedKeys
		if err := codec.Unmarshal(body, &ask); err != nil || ask.Mirror != 7 {
			return nil, failure.NotServed.Errorf("no such mirror")
		}
		pages.Add(1)
		run := runs[ask.From.Through-w.Frontier]
		return codec.Marshal(&protocol.ChangedKeys{Runs: []protocol.KeyRun{run}, Next: protocol.KeyPosition{Through: run.Time}}), nil
	})

	for i := range 200 {
		masked := read.Changes{Mirror: 7, Snapshot: runs[h.rand.IntN(changes)].Time, Through: runs[h.rand.IntN(changes)].Time}
		q := h.randomRequest(i % kindsOfRead)
		q.Exclude = nil
		listed := q
		for _, run := range runs {
			if run.Time <= masked.Through && (run.Deleted || run.Time <= masked.Snapshot) {
				listed.Exclude = append(listed.Exclude, run.Keys...)
			}
		}
		q.Masked = []read.Changes{masked}
		for _, request := range []read.Request{q, listed} {
			got, err := h.read(w, w.owned(), request)
			h.must(err)
			if err := compare(&listed, got, h.matching(w, w.owned(), &listed)); err != nil {
				t.Fatalf("mode %d with %+v: %v", i%kindsOfRead, request.Masked, err)
			}
		}
	}
	if n := pages.Load(); n == 0 || n > changes {
		t.Errorf("%d pages were fetched for %d changes", n, changes)
	}

	_, err := h.read(w, w.owned(), read.Request{
		Source:     read.Source{From: read.AllRows},
		Collector:  read.Collector{Count: true},
		Visibility: read.Visibility{Masked: []read.Changes{{Mirror: 8, Through: w.Frontier + 1}}},
	})
	if !errors.Is(err, failure.Unavailable) {
		t.Errorf("with changes that cannot be fetched: got %v", err)
	}
}

// Bug 157: each view had a whole backlog fetched again, even a view that changed no row.
func TestAViewWithTheSameRowsFetchesNoChangesAgain(t *testing.T) {
	h := start(t, 1, schema.Int64, vector.L2)
	h.publish(h.seal(h.draft()))
	w := h.seal(h.draft())
	h.publish(w)
	run := protocol.KeyRun{Time: w.Frontier + 1<<40, Deleted: true}
	for i := range keySpace / 2 {
		run.Keys = append(run.Keys, h.key(i))
	}
	var pages atomic.Int64
	h.node.Net.Serve(protocol.KindChangedKeys, 1, func(context.Context, []byte) ([]byte, error) {
		pages.Add(1)
		return codec.Marshal(&protocol.ChangedKeys{Runs: []protocol.KeyRun{run}, Next: protocol.KeyPosition{Through: run.Time}}), nil
	})
	count := func(wantPages int64) {
		t.Helper()
		masked := []read.Changes{{Mirror: 7, Snapshot: run.Time, Through: run.Time}}
		got, err := h.read(w, w.owned(), read.Request{
			Source:     read.Source{From: read.AllRows},
			Collector:  read.Collector{Count: true},
			Visibility: read.Visibility{Masked: masked},
		})
		h.must(err)
		listed := read.Request{
			Source:     read.Source{From: read.AllRows},
			Collector:  read.Collector{Count: true},
			Visibility: read.Visibility{Exclude: run.Keys},
		}
		h.must(compare(&listed, got, h.matching(w, w.owned(), &listed)))
		if n := pages.Load(); n != wantPages {
			t.Fatalf("%d pages have been fetched, want %d", n, wantPages)
		}
	}
	count(1)
	w = h.draft()
	h.publish(w)
	count(1)
	w = h.seal(h.draft())
	h.publish(w)
	count(1)
}

// Bug 157: each view that sealed or compacted something had the rest of the backlog fetched again.
func TestABacklogIsFetchedOnceWhileItIsSealed(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			// Every sixth seed has room for all vectors, so that no region is loaded again behind the test's back.
			h := start(t, 6*seed, []schema.Type{schema.Int64, schema.String}[seed%2], vector.L2)
			h.publish(h.seal(h.draft()))
			worlds, runs := h.planBacklog(80)
			var pages atomic.Int64
			h.node.Net.Serve(protocol.KindChangedKeys, 1, func(_ context.Context, body []byte) ([]byte, error) {
				var ask protocol.AskChangedKeys
				if err := codec.Unmarshal(body, &ask); err != nil {
					return nil, err
				}
				pages.Add(1)
				page := runs[slices.IndexFunc(runs, func(run protocol.KeyRun) bool { return run.Time > ask.From.Through }):]
				page = page[:min(len(page), runsInPage)]
				return codec.Marshal(&protocol.ChangedKeys{Runs: page, Next: protocol.KeyPosition{Through: page[len(page)-1].Time}}), nil
			})

			last := runs[len(runs)-1].Time
			for _, w := range worlds {
				h.prepare(w)
				h.publish(w)
				// Most views get no read, so a mask is inherited across several.
				for i := range h.rand.IntN(3) / 2 * 3 * kindsOfRead {
					ahead := func() hlc.Timestamp { return min(last, w.Frontier+hlc.Timestamp(h.rand.IntN(120))) }
					masked := read.Changes{Mirror: 7, Snapshot: ahead(), Through: ahead()}
					q := h.randomRequest(i % kindsOfRead)
					q.Exclude = nil
					listed := q
					for _, run := range runs {
						if run.Time > w.Frontier && run.Time <= masked.Through && (run.Deleted || run.Time <= masked.Snapshot) {
							listed.Exclude = append(listed.Exclude, run.Keys...)
						}
					}
					q.Masked = []read.Changes{masked}
					got, err := h.read(w, w.owned(), q)
					h.must(err)
					if err := compare(&listed, got, h.matching(w, w.owned(), &listed)); err != nil {
						t.Fatalf("view %d, mode %d with %+v: %v", w.Number, i%kindsOfRead, masked, err)
					}
				}
			}
			if n, all := int(pages.Load()), (len(runs)+runsInPage-1)/runsInPage; n == 0 || n > all {
				t.Errorf("%d pages were fetched, and the backlog has %d", n, all)
			}
		})
	}
}

// runsInPage is odd, so that frontiers fall both within pages and between them.
const runsInPage = 5

// planBacklog returns some views that can follow the published one, and the changes that they seal.
func (h *harness) planBacklog(views int) (worlds []*world, runs []protocol.KeyRun) {
	published := h.now
	defer func() { h.now = published }()
	for range views {
		before, w := h.now, h.change()
		h.now, worlds = w, append(worlds, w)
		if w.Frontier == before.Frontier {
			continue
		}
		deleted, written := protocol.KeyRun{Time: w.Frontier - 1, Deleted: true}, protocol.KeyRun{Time: w.Frontier}
		for n := range keySpace {
			key := h.key(n)
			row, live := w.rows[key]
			if slices.Equal(row.Vector, before.rows[key].Vector) {
				continue
			}
			if !live || h.rand.IntN(3) == 0 {
				deleted.Keys = append(deleted.Keys, key)
			}
			if live {
				written.Keys = append(written.Keys, key)
			}
		}
		runs = append(runs, deleted, written)
	}
	return worlds, runs
}
