package query

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// TestModel takes a node through seals, compactions, merges and moves. Some views are
// abandoned for rivals, and the node hears of some late, or never. At every view that
// it was told of, every kind of read must agree with a map.
func TestModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := start(t, seed, []schema.Type{schema.Int64, schema.String}[seed%2], vector.Metric(seed%3))
			h.followModel(100, h.change)
		})
	}
}

func (h *harness) followModel(views int, change func() *world) {
	h.publish(h.seal(h.draft()))
	var served []*world
	for range views {
		if h.rand.IntN(4) == 0 {
			rival := change()
			h.prepare(rival)
			h.check(rival)
		}
		next := change()
		switch h.rand.IntN(6) {
		case 0, 1: // the node is cut off
			h.now = next
			continue
		case 2: // it misses the Prepare
			h.publish(next)
		case 3: // it misses the notice
			h.prepare(next)
			h.now = next
		default:
			h.preload(next)
			h.prepare(next)
			h.publish(next)
		}
		served = append(served, next)
		h.check(next)
		h.check(served[h.rand.IntN(len(served))])
	}
}

func (h *harness) change() *world {
	w := h.draft()
	for _, change := range []func(*world) *world{h.compact, h.merge, h.move} {
		if h.rand.IntN(4) == 0 {
			change(w)
		}
	}
	if h.rand.IntN(8) > 0 {
		h.seal(w)
	}
	return w
}

func (h *harness) preload(w *world) {
	draft := view.View{Collection: w.Collection, Regions: []view.Region{w.Regions[h.rand.IntN(len(w.Regions))]}}
	draft.Regions[0].ID = 1 // which means nothing
	_, err := protocol.PreloadMethod.Call(h.Context(), h.node.Net, h.node.Net.Self(), draft)
	h.must(err)
}

// kindsOfRead counts an approximate search, an exact one, a scan and a count.
const kindsOfRead = 4

func (h *harness) randomRequest(kind int) read.Request {
	q := read.Nearest(h.def.Metric, h.floats(dim), 1+h.rand.IntN(keySpace)>>h.rand.IntN(7))
	exact := q
	exact.Exact = true
	q = [kindsOfRead]read.Request{q, exact, read.Scan(nil, q.Limit), read.Count(nil)}[kind]
	q.WantAttrs, q.WantVector = h.rand.IntN(2) == 0, h.rand.IntN(2) == 0
	for _, n := range h.rand.Perm(keySpace)[:h.rand.IntN(2)*50] {
		q.Exclude = append(q.Exclude, h.key(n))
	}
	keys := `""`
	if h.def.Schema.Key.Type == schema.Int64 {
		keys = "0"
	}
	for range 20 {
		keys += ", " + h.key(1+h.rand.IntN(keySpace)).String()
	}
	if filters := []string{"price < 50", "price == 7", "id in [" + keys + "]", "price > 30 and id in [" + keys + "]"}; h.rand.IntN(2) == 0 {
		var err error
		q.Filter, err = filter.Parse(filters[h.rand.IntN(len(filters))], &h.def.Schema, nil)
		h.must(err)
	}
	return q
}

// matching returns every row that q could return, best first.
func (h *harness) matching(w *world, regions []view.RegionID, q *read.Request) (hits []read.Hit) {
	_, byKey, _ := q.Filter.Keys()
	for key, row := range w.rows {
		if cells := h.cells[row.region]; q.Approximate() && !byKey && cells != nil && !slices.Contains(cells, row.cell) {
			continue
		}
		if slices.Contains(regions, row.region) && !slices.Contains(q.Exclude, key) && q.Filter.Match(key, row.Attrs) {
			hit := read.Hit{Row: row.Row}
			if q.Ranked() {
				hit.Distance = q.Metric.Distance(q.Vector, row.Vector)
			}
			hits = append(hits, hit)
		}
	}
	slices.SortFunc(hits, read.Compare)
	return hits
}

func (h *harness) check(w *world) {
	defer func() { h.cells = nil }()
	if owned := w.owned(); len(owned) > 0 {
		h.checkPages(w, owned[int(w.Number)%len(owned)])
		h.checkKeys(w, owned)
	} else { // Nothing else waits for a view that gives the node no region.
		h.await("an empty view", func() bool { _, err := h.read(w, nil, read.Count(nil)); return err == nil })
	}
	for mode := range kindsOfRead {
		regions := slices.DeleteFunc(w.owned(), func(view.RegionID) bool { return h.rand.IntN(5) == 0 })
		q := h.randomRequest(mode)
		h.cells = map[view.RegionID][]uint32{}
		for _, id := range regions {
			if w.Region(id).Normalized == (q.Metric == vector.Cosine) && h.rand.IntN(2) == 0 {
				h.cells[id] = [][]uint32{{0}, {2}, {2, 1}}[h.rand.IntN(3)]
			}
		}
		got, err := h.read(w, regions, q)
		h.must(err)
		for _, id := range got.Complete { // The node claims to have searched all their cells.
			delete(h.cells, view.RegionID(id))
		}
		if err := compare(&q, got, h.matching(w, regions, &q)); err != nil {
			h.Fatalf("view %d, mode %d, limit %d: %v", w.Number, mode, q.Limit, err)
		}
	}
}

// checkPages reads a region as a compaction would.
func (h *harness) checkPages(w *world, region view.RegionID) {
	var got read.Result
	for ask := (protocol.AskPage{Collection: w.Collection, Stamp: w.Stamp, Region: region}); ; {
		body, err := h.node.Net.Call(h.Context(), h.node.Net.Self(), transport.Bulk, protocol.KindPage, codec.Marshal(&ask))
		if ask.Cursor != 0 && err != nil && strings.Contains(err.Error(), "has been loaded again") {
			got, ask.Cursor = read.Result{}, 0 // A node with a small cache reloads regions at any time, and a loan must then start again.
			continue
		}
		h.must(err)
		var page protocol.Page
		h.must(codec.Unmarshal(body, &page))
		for i := range page.Rows.Len() {
			row := page.Rows.Row(i)
			if len(page.Hashes) > 0 {
				files := &segment.Files{Region: region, Base: w.Region(region).File, Deltas: [][]view.Delta{w.Deltas, view.Runs(w.Checkpoints, region)}}
				row.Vector = make([]float32, dim)
				want := segment.Want{Files: files, Key: row.Key, Origin: segment.Origin(page.Origins[i]), Hash: page.Hashes[i], Vector: row.Vector}
				h.must(segment.NewFetcher(h.node.Store).Fetch(h.Context(), []segment.Want{want}))
			}
			got.Hits = append(got.Hits, read.Hit{Row: row})
		}
		if ask.Cursor = page.Next; ask.Cursor == 0 {
			break
		}
	}
	slices.SortFunc(got.Hits, read.Compare)
	q := read.Request{
		Source:     read.Source{From: read.AllRows},
		Collector:  read.Collector{Limit: keySpace},
		Projection: read.Projection{WantAttrs: true, WantVector: true},
	}
	if err := compare(&q, got, h.matching(w, []view.RegionID{region}, &q)); err != nil {
		h.Fatalf("view %d, pages of region %d: %v", w.Number, region, err)
	}
}

// checkKeys carries on reading the regions' keys, as a directory would. It does so
// from views in any order, and from some that are never published.
func (h *harness) checkKeys(w *world, regions []view.RegionID) {
	const half = protocol.Partitions(1<<32 - 1)
	ask := protocol.AskKeys{Collection: w.Collection, Stamp: w.Stamp, Partitions: half}
	for _, id := range regions {
		from := h.keys[w.Region(id).File].Bookmark
		from.Region = id
		ask.From = append(ask.From, from)
	}
	body, err := h.node.Net.Call(h.Context(), h.node.Net.Self(), transport.Bulk, protocol.KindKeys, codec.Marshal(&ask))
	h.must(err)
	var reply protocol.Keys
	h.must(codec.Unmarshal(body, &reply))
	for _, got := range reply.Regions {
		file := w.Region(got.Region).File
		if had := h.keys[file]; had.Copy == got.Copy {
			got.Hashes = append(had.Hashes, got.Hashes...)
		}
		h.keys[file] = got
	}
	for key, row := range w.rows {
		if slices.Contains(regions, row.region) && slices.Contains(h.keys[w.Region(row.region).File].Hashes, key.Hash()) != half.Holds(key.Hash()) {
			h.Fatalf("view %d: the keys of region %d are wrong about %v", w.Number, row.region, key)
		}
	}
}

func compare(q *read.Request, got read.Result, all []read.Hit) error {
	if q.Count {
		if int(got.Count) != len(all) {
			return fmt.Errorf("counted %d rows of %d", got.Count, len(all))
		}
		return nil
	}
	if len(got.Hits) != min(q.Limit, len(all)) || !slices.IsSortedFunc(got.Hits, read.Compare) {
		return fmt.Errorf("%d hits, perhaps out of order, when %d rows match", len(got.Hits), len(all))
	}
	for _, hit := range got.Hits {
		i := slices.IndexFunc(all, func(want read.Hit) bool { return want.Key == hit.Key })
		if i < 0 || i > 0 && !q.Approximate() {
			return fmt.Errorf("%v is dead, repeated or out of place", hit.Key)
		}
		want := all[i]
		all = slices.Delete(all, i, i+1)
		if !q.WantAttrs {
			want.Attrs = nil
		}
		if !q.WantVector {
			want.Vector = nil
		}
		near := math.Abs(float64(hit.Distance-want.Distance)) <= 0.01*math.Abs(float64(want.Distance))+1e-6
		if !near || !bytes.Equal(hit.Attrs, want.Attrs) || !slices.Equal(hit.Vector, want.Vector) {
			return fmt.Errorf("got %v, want %v", hit, want)
		}
	}
	return nil
}
